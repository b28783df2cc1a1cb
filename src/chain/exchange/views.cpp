#include "exchange/views.hpp"

#include <boost/sort/pdqsort/pdqsort.hpp>

#include "exchange/bulk_cancel.hpp"
#include "exchange/collateral.hpp"
#include "exchange/fees.hpp"
#include "exchange/open_orders.hpp"
#include "exchange/order_entry.hpp"
#include "exchange/settings.hpp"

namespace tuvalo::exchange {
namespace {

const Market& get_viewed_market(const State& state, MarketId id) {
  const Market& market = state.markets[id];
  return market.at_report ? *market.at_report : market;
}

// Whether only a new mark of the position's own market charges its due funding.
bool is_funding_deferred(const State& state, const Position& position) {
  return state.rules.omits_deferred_funding && !state.markets[position.market].is_fresh(state.time_ms);
}

// What a group can lose before it is liquidated, at the time when the next marks are applied.
struct Slack {
  Wide equity = 0;
  Wide kept_profit_limit = 0;
  Wide maintenance = 0;
  Wide kept_profit = 0;
  Wide exact_due_funding = 0;  // In 10^-9 micro-USD. `equity` counts it.

  void add_position(const State& state, const Position& position) {
    const Market& market = get_viewed_market(state, position.market);
    equity += compute_net_profit(market, position);
    if (!is_funding_deferred(state, position)) add_due_funding(state, position);
    maintenance +=
        market.compute_maintenance_margin(position.get_lots()) - compute_settled_maintenance(market, position);
    kept_profit += compute_kept_profit(market, position);
  }

  void add_due_funding(const State& state, const Position& position) {
    const Market& market = state.markets[position.market];
    const Wide due_funding = position.size * market.due_funding;
    exact_due_funding += due_funding;
    equity -= divide_up(compute_exact_funding(market, position) + due_funding, ppb_scale) -
              compute_unsettled_funding(market, position);
  }
};

// Maintenance rates never fall from tier to tier, so the margin is the largest of the tiers' linear functions, and the
// group is under water as soon as it is below any of them. Kept profit is one more such function, with a rate of zero.
Price compute_liquidation_price(const Market& market, const Position& position, const Slack& slack) {
  if (position.size == 0 || market.is_settled()) return Price(0);
  const int64_t sign = get_sign(position.get_side());
  const Wide tick_value = multiply(position.get_lots(), market.parameters.tick_lot_value);
  const Wide value = multiply(position.size, market.lot_value);
  const Wide slack_at_zero =
      slack.equity - slack.maintenance + market.compute_maintenance_margin(position.get_lots()) - value;
  std::optional<Wide> signed_price;
  const Wide floor = std::min(slack.kept_profit - compute_kept_profit(market, position), slack.kept_profit_limit);
  if (floor > 0) {
    // The move that replaces a kept mark may take back this position's kept profit, whatever the floor.
    const Wide own_profit = market.awaits_correction ? compute_frozen_gain(market, position, market.get_mark()) : 0;
    const Wide correction = own_profit == 0 ? 0 : own_profit - divide_up(slack.exact_due_funding, ppb_scale);
    signed_price = divide_up(value - std::max<Wide>({slack.equity - floor, correction, 0}), tick_value) - 1;
  }
  for (const Tier& tier : market.tiers) {
    const Wide last_safe =
        divide_up(-slack_at_zero * bps_scale - tier.deduction, tick_value * (bps_scale - sign * tier.maintenance_bps));
    signed_price = std::max(signed_price.value_or(last_safe - 1), last_safe - 1);
  }
  const Wide price = sign * *signed_price;
  // A group that is under water at every mark gets the limit on the side of its profit.
  if (sign > 0 ? price < 1 : price > market.max_price) return Price(0);
  return Price(clamp_to(price, 1, market.max_price));
}

protocol::PositionView make_position_view(const Market& market, const Position& position, const Slack& slack) {
  return {position.market,
          Size(position.size),
          Money(std::abs(position.cost)),
          Price(market.get_mark()),
          saturate_money(compute_unrealized_pnl(market, position)),
          saturate_money(compute_unsettled_funding(market, position)),
          saturate_money(market.compute_initial_margin(position.get_exposure(), position.leverage)),
          saturate_money(market.compute_initial_margin(position.get_lots(), position.leverage)),
          saturate_money(market.compute_maintenance_margin(position.get_lots())),
          compute_liquidation_price(market, position, slack),
          get_leverage(market, position),
          position.mode,
          saturate_money(position.isolated_margin)};
}

Wide compute_equity(const State& state, const Account& account) {
  Wide equity = account.cash;
  for (const Position& position : account.positions) {
    equity += compute_position_margins(get_viewed_market(state, position.market), position).equity;
  }
  return equity;
}

protocol::OpenOrderView describe_resting_order(const State& state, const Order& order) {
  return {describe_order(state, order), Size(order.filled_size)};
}

protocol::OpenOrderView describe_trigger_order(const TriggerOrder& trigger) {
  protocol::PlaceOrder order = trigger.order;
  if (trigger.phase == TriggerPhase::fired) {
    order.trigger = protocol::TriggerType::none;
    order.trigger_price = Price(0);
    order.trailing_bps = 0;
  }
  return {order, Size(trigger.filled_size)};
}

}  // namespace

Wide compute_balance(const Account& account) {
  Wide balance = account.cash;
  if (account.isolated_margin_count == 0) return balance;
  for (const Position& position : account.positions) balance += position.isolated_margin;
  return balance;
}

protocol::AccountView make_account_summary(const State& state, AccountIndex account) {
  const Account& owner = state.accounts[account];
  Margins cross{.equity = owner.cash};
  Slack cross_slack{owner.cash, owner.kept_profit_limit};
  for (const Position& position : owner.positions) {
    cross = cross + compute_cross_share(get_viewed_market(state, position.market), position);
    if (position.size != 0 && !position.is_isolated()) cross_slack.add_position(state, position);
  }
  protocol::AccountView view{
      saturate_money(compute_balance(owner)),
      saturate_money(compute_equity(state, owner)),
      saturate_money(cross.equity),
      saturate_money(cross.initial),
      saturate_money(cross.maintenance),
      saturate_money(state.treasury.bad_debt > 0 ? 0 : compute_withdrawal_limit(state, account).amount),
      saturate_money(std::max<Wide>(cross.equity - cross.held - cross.initial, 0))};
  view.rolling_volume = get_rolling_volume(state, account);
  for (const Position& position : owner.positions) {
    if (position.is_unused()) continue;
    Slack slack = position.is_isolated() ? Slack{position.isolated_margin} : cross_slack;
    if (position.is_isolated()) slack.add_position(state, position);
    if (is_funding_deferred(state, position)) slack.add_due_funding(state, position);
    view.positions.push_back(make_position_view(get_viewed_market(state, position.market), position, slack));
  }
  return view;
}

std::vector<protocol::OpenOrderView> list_open_orders(const State& state, AccountIndex account) {
  const Account& owner = state.accounts[account];
  boost::container::small_vector<OrderIndex, 16> cursors;
  for (const Position& position : owner.positions) {
    for (const OrderList* list : {&position.plain_orders, &position.reduce_only_orders}) {
      if (list->count > 0) cursors.push_back(list->first);
    }
  }
  // A key is a sixth of a view's size, so the keys are sorted and each view is written once.
  boost::container::small_vector<std::pair<ClientOrderId, const Order*>, 16> keys;
  keys.reserve(owner.resting_order_count);
  constexpr size_t prefetch_count = 16;
  for (size_t first = 0; first < cursors.size(); first += prefetch_count) {
    state.books.visit_chains(
        {&cursors[first], std::min(prefetch_count, cursors.size() - first)}, &Order::next_in_position, SIZE_MAX,
        [&](size_t /*chain*/, const Order& order) { keys.emplace_back(order.client_order_id, &order); });
  }
  const auto is_lower = [](const auto& left, const auto& right) { return left.first < right.first; };
  boost::sort::pdqsort_branchless(keys.begin(), keys.end(), is_lower);

  std::vector<protocol::OpenOrderView> orders;
  orders.reserve(keys.size() + owner.trigger_count);
  for (size_t index = 0; index < keys.size(); ++index) {
    if (index + prefetch_count < keys.size()) prefetch_line(keys[index + prefetch_count].second);
    orders.push_back(describe_resting_order(state, *keys[index].second));
  }
  visit_trigger_orders(state, account, [&](const TriggerOrder& trigger) {
    if (!trigger.cancel_reason) orders.push_back(describe_trigger_order(trigger));
  });
  std::ranges::inplace_merge(orders, orders.begin() + std::ssize(keys), {},
                             [](const protocol::OpenOrderView& view) { return view.order.client_order_id; });
  return orders;
}

std::vector<protocol::OpenOrderView> find_open_orders(const State& state, AccountIndex account,
                                                      std::span<const ClientOrderId> ids) {
  std::vector<protocol::OpenOrderView> orders;
  const bool has_triggers = state.accounts[account].trigger_count > 0;
  for (const ClientOrderId id : ids) {
    const OrderIndex index = state.books.find_order({account, id});
    if (index != no_index && !is_cancelled(state, state.books[index])) {
      orders.push_back(describe_resting_order(state, state.books[index]));
    } else if (const auto trigger = has_triggers ? state.triggers.find({account, id}) : state.triggers.end();
               trigger != state.triggers.end() && !trigger->second.cancel_reason) {
      orders.push_back(describe_trigger_order(trigger->second));
    }
  }
  return orders;
}

std::vector<ClientOrderId> list_deferred_cancels(const State& state, AccountIndex account, uint64_t after_height) {
  std::vector<ClientOrderId> ids;
  if (state.accounts[account].cancelled_trigger_count > 0) {
    visit_trigger_orders(state, account, [&](const TriggerOrder& trigger) {
      if (trigger.cancel_reason) ids.push_back(trigger.order.client_order_id);
    });
  }
  const auto entry = state.cancelled_orders.find(account);
  if (entry == state.cancelled_orders.end()) return ids;
  for (auto list = entry->second.rbegin(); list != entry->second.rend() && list->height > after_height; ++list) {
    state.books.visit_list(list->orders,
                           [&](OrderIndex /*index*/, const Order& order) { ids.push_back(order.client_order_id); });
  }
  return ids;
}

Totals compute_totals(const State& state) {
  const Treasury& treasury = state.treasury;
  Totals totals{0, treasury.insurance_fund, treasury.fees, treasury.bad_debt, treasury.net_deposits};
  Wide remainders = treasury.funding_remainder;
  for (AccountIndex index = 0; index < state.accounts.get_count(); ++index) {
    totals.equity += compute_equity(state, state.accounts[index]);
    for (const Position& position : state.accounts[index].positions) {
      const Market& market = state.markets[position.market];
      remainders += compute_unsettled_funding(market, position) * ppb_scale - compute_exact_funding(market, position);
    }
  }
  totals.insurance_fund += remainders / ppb_scale;
  return totals;
}

}  // namespace tuvalo::exchange
