#include "exchange/views.hpp"

#include "exchange/collateral.hpp"
#include "exchange/open_orders.hpp"
#include "exchange/order_entry.hpp"
#include "exchange/settings.hpp"

namespace tuvalo::exchange {
namespace {

const Market& get_viewed_market(const State& state, MarketId id) {
  const Market& market = state.markets[id];
  return market.at_report ? *market.at_report : market;
}

Price estimate_liquidation_price(const Market& market, const Position& position, const Margins& group) {
  if (position.size == 0) return Price(0);
  const int64_t sign = get_sign(position.get_side());
  const int64_t rate_bps = market.find_tier(multiply(position.get_lots(), market.lot_value)).maintenance_bps;
  const Wide slack_per_tick =
      multiply(position.get_lots(), market.parameters.tick_lot_value) * (bps_scale - sign * rate_bps);
  const Wide price =
      market.get_mark() - sign * divide_down((group.equity - group.maintenance) * bps_scale, slack_per_tick);
  return Price(price > 0 && price <= market.max_price ? static_cast<int64_t>(price) : 0);
}

protocol::PositionView make_position_view(const Market& market, const Position& position, const Margins& cross) {
  const Margins own = compute_position_margins(market, position);
  return {position.market,
          Size(position.size),
          Money(std::abs(position.cost)),
          Price(market.get_mark()),
          saturate_money(compute_unrealized_pnl(market, position)),
          saturate_money(compute_unsettled_funding(market, position)),
          saturate_money(market.compute_initial_margin(position.get_exposure(), position.leverage)),
          saturate_money(own.maintenance),
          estimate_liquidation_price(market, position, position.is_isolated() ? own : cross),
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
  for (const Position& position : owner.positions)
    cross = cross + compute_cross_share(get_viewed_market(state, position.market), position);
  protocol::AccountView view{
      saturate_money(compute_balance(owner)),
      saturate_money(compute_equity(state, owner)),
      saturate_money(cross.equity),
      saturate_money(cross.initial),
      saturate_money(cross.maintenance),
      saturate_money(state.treasury.bad_debt > 0 ? 0 : compute_withdrawal_limit(state, account).amount)};
  for (const Position& position : owner.positions) {
    if (!position.is_unused())
      view.positions.push_back(make_position_view(get_viewed_market(state, position.market), position, cross));
  }
  return view;
}

std::vector<protocol::OpenOrderView> list_open_orders(const State& state, AccountIndex account) {
  std::vector<protocol::OpenOrderView> orders;
  for (const Position& position : state.accounts[account].positions) {
    for (const bool reduce_only : {false, true}) {
      state.books.visit_list(position.get_order_list(reduce_only), [&](OrderIndex /*index*/, const Order& order) {
        orders.push_back({describe_order(order), Size(order.filled_size)});
      });
    }
  }
  visit_trigger_orders(state, account, [&](const TriggerOrder& trigger) {
    if (!trigger.cancel_reason) orders.push_back({trigger.order, Size(0)});
  });
  std::ranges::sort(orders, {}, [](const protocol::OpenOrderView& view) { return view.order.client_order_id; });
  return orders;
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
