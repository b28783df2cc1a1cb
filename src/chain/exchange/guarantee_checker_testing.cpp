#include "exchange/guarantee_checker_testing.hpp"

#include "exchange/exchange_testing.hpp"
#include "protocol/heartbeat.hpp"

namespace tuvalo::exchange::promises {
namespace {

using namespace protocol;

int64_t get_direction(Side side) { return side == Side::buy ? 1 : -1; }

bool is_deleveraging(const TradingEvent& event) {
  const auto* fill = std::get_if<FillEvent>(&event);
  return fill != nullptr && fill->type == FillType::auto_deleverage;
}

std::vector<Price> list_marks(const Observation& state) {
  std::vector<Price> marks;
  marks.reserve(state.markets.size());
  for (const MarketView& market : state.markets) marks.push_back(market.status.oracle_price);
  return marks;
}

// The margin group of one position, after the first events of a step.
class GroupReplay {
 public:
  GroupReplay(const Step& step, AccountIndex account, MarketId market, size_t event_count)
      : step_(step), sizes_(step.before.markets.size()), cash_(get_group(step.before, account, market).equity) {
    const auto is_isolated = [&](MarketId id) {
      return step.before.get_position(account, id).mode == MarginMode::isolated;
    };
    const auto add_lots = [&](MarketId id, int64_t lots, Price price, Money fee) {
      if (is_isolated(market) ? id != market : is_isolated(id)) return;
      sizes_[id] += lots;
      cash_ -= Money(compute_value(step.after.markets[id], price, lots)) + fee;
    };
    for (const PositionView& position : step.before.accounts[account].positions)
      add_lots(position.market, position.size.value, position.mark_price, Money(0));
    for (const FillEvent& fill : select_events<FillEvent>(step.events.first(event_count), account)) {
      add_lots(fill.market, get_direction(fill.side) * fill.size.value, fill.price, fill.fee);
      has_moved_margin |= is_isolated(fill.market) && (fill.type != FillType::liquidation || fill.market != market);
    }
  }

  Money compute_equity(std::span<const Price> marks) const {
    Money equity = cash_;
    for (size_t id = 0; id < sizes_.size(); ++id)
      equity.value += compute_value(step_.after.markets[id], marks[id], sizes_[id]);
    return equity;
  }

  // Two ticks of each position.
  Money compute_rounding() const {
    Money rounding(10);
    for (size_t id = 0; id < sizes_.size(); ++id)
      rounding.value += compute_value(step_.after.markets[id], Price(2), std::abs(sizes_[id]));
    return rounding;
  }

  // It counts the highest tier's rate.
  bool is_safe(std::span<const Price> marks, Money floor) const {
    Money maintenance;
    for (size_t id = 0; id < sizes_.size(); ++id) {
      const MarketView& market = step_.after.markets[id];
      const int64_t lots = std::abs(sizes_[id]);
      maintenance.value +=
          compute_value(market, marks[id], lots) / 10'000 * market.parameters.tiers.back().maintenance_margin_bps +
          10'000;
    }
    return compute_equity(marks) >= std::max(maintenance, floor) + compute_rounding();
  }

  std::vector<Price> list_worst_marks() const {
    std::vector<Price> marks;
    for (size_t id = 0; id < sizes_.size(); ++id) {
      const auto [low, high] = get_mark_range(step_, id);
      marks.push_back(sizes_[id] > 0 ? low : high);
    }
    return marks;
  }

  // An isolated fill may have moved margin between the account's groups, which the replay does not count.
  bool has_moved_margin = false;

 private:
  const Step& step_;
  std::vector<int64_t> sizes_;  // By market.
  Money cash_;                  // The equity if every mark were zero.
};

Result<> check_forced_price(const Step& step, const FillEvent& fill, bool is_deleveraged) {
  const auto [low, high] = get_mark_range(step, fill.market);
  const int64_t worst_mark = (fill.side == Side::buy ? high : low).value;
  const int64_t band_bps = is_deleveraged ? 0 : step.after.markets[fill.market].parameters.price_band_bps;
  if (get_direction(fill.side) * (fill.price.value - worst_mark) * 10'000 <= worst_mark * band_bps) return {};
  return make_error("{}", is_deleveraged ? "a group was deleveraged at a worse price than any mark"
                                         : "a liquidation traded outside the price band");
}

// The marks move on a straight line, so a group that is safe at both of its ends is safe all along it.
Result<> check_close_was_needed(const Step& step, size_t index, const FillEvent& fill, Money floor) {
  const AccountIndex account = step.events[index].account;
  // An account that has lost a hedge keeps a share of what it would have had.
  for (size_t earlier = 0; earlier < index; ++earlier) {
    if (step.events[earlier].account != account || !is_deleveraging(step.events[earlier].event)) continue;
    const GroupReplay hedge(step, account, fill.market, earlier);
    if (hedge.has_moved_margin) return {};
    floor = std::max(floor, Money(hedge.compute_equity(list_marks(step.after)).value / 10 * 9));
  }
  const GroupReplay group(step, account, fill.market, index);
  if (!group.has_moved_margin && group.is_safe(list_marks(step.before), floor) &&
      group.is_safe(list_marks(step.after), floor))
    return make_error("a liquidation continued although its group was safe");
  return {};
}

// A move that first deleverages a cross group takes at most a tenth of its equity, beyond what it would have lost
// anyway.
Result<> check_deleveraged_equity(const Step& step, AccountIndex account) {
  const std::vector<FillEvent> fills = select_events<FillEvent>(step.events, account);
  const auto is_forced_cross_fill = [&](const FillEvent& fill) {
    return !fill.client_order_id && step.before.get_position(account, fill.market).mode == MarginMode::cross;
  };
  if (fills.empty() || fills.front().type != FillType::auto_deleverage ||
      !std::ranges::all_of(fills, is_forced_cross_fill))
    return {};
  const GroupReplay group(step, account, fills.front().market, 0);
  const Money equity =
      std::min(group.compute_equity(list_marks(step.before)), group.compute_equity(list_marks(step.after)));
  if (step.after.accounts[account].cross_equity >= Money(equity.value / 10 * 9) - group.compute_rounding()) return {};
  return make_error("a hedge lost its equity after one leg was deleveraged");
}

Result<> check_book_was_tried(const Step& step, AccountIndex account, const FillEvent& fill) {
  const MarketView& market = step.after.markets[fill.market];
  const auto [low, high] = get_mark_range(step, fill.market);
  const int64_t notional =
      compute_value(market, low, std::abs(step.before.get_position(account, fill.market).size.value));
  const auto fill_count = std::ssize(select_events<FillEvent>(step.events, account));
  const auto visit_count = fill_count + std::ssize(select_events<OrderCancelledEvent>(step.events));
  if (fill_count > 16 + notional / to_usd(25).value || visit_count > 2'048 ||
      market.status.state == MarketState::settled)
    return {};
  for (AccountIndex maker = 0; maker < step.after.accounts.size(); ++maker) {
    for (const OpenOrderView& open : step.after.accounts[maker].open_orders) {
      const PlaceOrder& order = open.order;
      // By more than a liquidation's fee.
      const bool is_better = fill.side == Side::buy ? order.price.value * 102 < low.value * 100
                                                    : order.price.value * 100 > high.value * 102;
      if (order.market == fill.market && order.side != fill.side && is_better && order.trigger == TriggerType::none &&
          order.type == OrderType::limit && std::ranges::count(step.before.accounts[maker].open_orders, open) > 0)
        return make_error("a group was deleveraged before it had its allowance on the book");
    }
  }
  return {};
}

// The equity of `event` shows that the mark had passed a stop's price.
Result<> check_stops_fired(const Step& step, size_t index, const LiquidationEvent& event) {
  const AccountIndex account = step.events[index].account;
  const auto earlier_events = step.events.first(index);
  if (!select_events<FillEvent>(earlier_events, account).empty()) return {};
  for (const OpenOrderView& open : step.before.accounts[account].open_orders) {
    const PlaceOrder& order = open.order;
    const PositionView position = step.before.get_position(account, order.market);
    const bool is_member =
        position.mode == MarginMode::isolated ? event.isolated_market == order.market : !event.isolated_market;
    const auto is_of_order = [&](const AccountEvent& entry) {
      return entry.account == account && find_client_order_id(entry.event) == order.client_order_id;
    };
    if (order.trigger != TriggerType::stop || position.size.value * get_direction(order.side) >= 0 || !is_member ||
        !is_active(step.after.markets[order.market].status) || std::ranges::any_of(earlier_events, is_of_order))
      continue;
    const GroupReplay group(step, account, order.market, index);
    std::vector<Price> marks = group.list_worst_marks();
    marks[order.market] = order.trigger_price;
    if (group.compute_equity(marks) > event.equity)
      return make_error("a group was liquidated before its due stop fired");
  }
  return {};
}

// `event` ends the remainder of the order that `step` placed.
Result<> check_taker_cancel(const Step& step, AccountIndex account, const PlaceOrder& order,
                            const OrderCancelledEvent& event, Money floor) {
  const MarketView& market = step.after.markets[order.market];
  const int64_t direction = get_direction(order.side);
  const int64_t ticks_through_mark = direction * (order.price - market.status.oracle_price).value;
  if (event.reason == CancelReason::open_interest_cap && ticks_through_mark < 0)
    return make_error("an order that could not fill ended a quote");
  const int64_t lots =
      std::min(event.remaining_size.value, -direction * step.after.get_position(account, order.market).size.value);
  if (event.reason != CancelReason::insufficient_margin || lots <= 0) return {};
  const Group group = get_group(step.after, account, order.market);
  const Money cost(
      compute_value(market, Price(std::max<int64_t>(ticks_through_mark, 0) + order.price.value / 500 + 1), lots));
  if (floor == Money(0) && group.equity - cost >= group.maintenance + group.settled_maintenance)
    return make_error("a close that would have left maintenance margin was refused");
  return {};
}

Result<> check_opening(const Step& step, const FillEvent& fill) {
  if (step.after.markets[fill.market].status.state == MarketState::delisted &&
      fill.position_size.value * get_direction(fill.side) > 0)
    return make_error("a position opened in a delisted market");
  return {};
}

}  // namespace

std::set<std::string> check_guarantees(const Step& step, std::span<const Money> floors, bool has_funding) {
  std::set<std::string> violations;
  const auto record_error = [&](const Result<>& result) {
    if (!result) violations.insert(result.error().message);
  };
  const auto* accepted = step.events.empty() ? nullptr : std::get_if<OrderAcceptedEvent>(&step.events.front().event);
  for (size_t index = 0; index < step.events.size(); ++index) {
    const auto& [account, event] = step.events[index];
    if (const auto* liquidation = std::get_if<LiquidationEvent>(&event); liquidation != nullptr && !has_funding)
      record_error(check_stops_fired(step, index, *liquidation));
    const auto* cancel = std::get_if<OrderCancelledEvent>(&event);
    if (cancel != nullptr && accepted != nullptr && account == step.events.front().account &&
        cancel->client_order_id == accepted->order.client_order_id)
      record_error(check_taker_cancel(step, account, accepted->order, *cancel, floors[account]));
    const auto* fill = std::get_if<FillEvent>(&event);
    if (fill == nullptr) continue;
    record_error(check_opening(step, *fill));
    if (fill->type != FillType::liquidation) continue;
    const bool is_deleveraged = is_deleveraging(step.events[index - 1].event);
    record_error(check_forced_price(step, *fill, is_deleveraged));
    if (!has_funding) record_error(check_close_was_needed(step, index, *fill, floors[account]));
    if (is_deleveraged) record_error(check_book_was_tried(step, account, *fill));
  }
  if (step.kind != StepKind::prices || has_funding) return violations;
  for (AccountIndex account = 0; account < step.after.accounts.size(); ++account)
    record_error(check_deleveraged_equity(step, account));
  return violations;
}

Result<> check_post_only_refusal(Exchange exchange, AccountIndex account, PlaceOrder order) {
  exchange.clear_events();
  order.time_in_force = TimeInForce::ioc;
  if (!exchange.apply(account, order) || !select_events<FillEvent>(exchange.get_events()).empty()) return {};
  const std::vector<OrderCancelledEvent> cancels = select_events<OrderCancelledEvent>(exchange.get_events(), account);
  if (cancels.size() > 1) return {};  // It met an order of its own account.
  const Price report = exchange.get_market_status(order.market).oracle_price;
  const bool is_quote = get_direction(order.side) * (order.price - report).value < 0;
  if (cancels.at(0).reason == CancelReason::immediate_or_cancel ||
      (cancels.at(0).reason == CancelReason::open_interest_cap && is_quote))
    return make_error("an order that could not fill refused a post-only order");
  return {};
}

}  // namespace tuvalo::exchange::promises
