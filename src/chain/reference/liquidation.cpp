// The turns of margin groups that must shrink or close.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

// The group is liquidated below it.
Integer Model::get_required_equity(AccountIndex account, Group group) const {
  Integer margin = get_maintenance(account, group);
  if (!has_settled_market_) return margin;
  for (const MarketId market : list_markets(account, group)) {
    if (has_final_mark(market)) margin -= get_position_maintenance(account, market);
  }
  return margin;
}

bool Model::is_under_water(AccountIndex account, Group group) const {
  return get_equity(account, group) < get_required_equity(account, group);
}

bool Model::needs_backstop(AccountIndex account, Group group) const {
  return get_equity(account, group) * 3 < get_required_equity(account, group) * 2;
}

// mark x (1 - s x r x E / MM), where r is the position's maintenance margin over its notional.
int64_t Model::get_bankruptcy_price(AccountIndex account, MarketId market) const {
  const Group group = get_group(account, market);
  const Integer& size = get_holding(account, market).size;
  const int64_t mark = listings_[market].mark;
  const Integer spendable =
      std::min(get_spendable_equity(account, group), get_equity(account, group) - get_hedge_floor(account, group));
  const Integer distance = round_down(mark * get_position_maintenance(account, market) * spendable,
                                      get_notional(account, market) * get_required_equity(account, group));
  const Integer highest =
      std::min(raise_two(46) / get_value(market, 1, 1), raise_two(62) / get_value(market, 1, abs(size)));
  return static_cast<int64_t>(std::clamp<Integer>(mark - size.sign() * distance, 1, highest));
}

// A counterparty's positions cost work once in a block.
void Model::charge_valuation(AccountIndex account) {
  if (std::exchange(traders_[account].valuation_block, block_count_) != block_count_)
    work_.liquidation -= count_positions(account) / 8;
}

// The bankruptcy price, within the price band around the mark.
int64_t Model::get_closing_limit(AccountIndex account, MarketId market) const {
  const int64_t price = get_bankruptcy_price(account, market);
  if (!rules_.limits_forced_closes) return price;
  const int sign = -get_holding(account, market).size.sign();
  return sign * std::min(sign * price, sign * get_band_limit(market, sign, listings_[market].mark));
}

Integer Model::get_slice(AccountIndex account, MarketId market) const {
  const Listing& listing = listings_[market];
  return std::max(round_up(abs(get_holding(account, market).size), 5),
                  round_up(listing.parameters.liquidation_slice_notional.value, get_value(market, listing.mark, 1)));
}

Integer Model::get_equity_at_reports(AccountIndex account, Group group) const {
  Integer equity = get_equity(account, group);
  for (const MarketId market : list_fresh_markets(account, group))
    equity += get_value(market, listings_[market].report - listings_[market].mark, get_holding(account, market).size);
  return equity;
}

bool Model::is_under_water_at_reports(AccountIndex account, Group group) const {
  Integer required = get_required_equity(account, group);
  for (const MarketId market : list_fresh_markets(account, group)) {
    const Listing& listing = listings_[market];
    if (listing.mark == listing.report) continue;
    const Integer lots = listing.state == MarketState::settled ? 0 : abs(get_holding(account, market).size);
    required +=
        get_maintenance_of(market, get_value(market, listing.report, lots)) - get_position_maintenance(account, market);
  }
  return get_equity_at_reports(account, group) < required;
}

// Whether the turn may end. A closing turn needs maintenance margin at the reports too, and no closing step.
bool Model::check_safety(AccountIndex account, Group group, Turn turn) {
  if (is_under_water(account, group)) return false;
  if (turn != Turn::closing || !rules_.limits_forced_closes) return turn != Turn::closing;
  work_.liquidation -= turn_position_count_ / 8;
  return !is_under_water_at_reports(account, group) &&
         find_closing_step(account, group).value_or(INT64_MAX) >= find_last_step();
}

void Model::sell_slices(AccountIndex account, MarketId market, Turn turn, int64_t& fills_left) {
  const Group group = get_group(account, market);
  const auto get_lots = [&] { return abs(get_holding(account, market).size); };
  const Side side = get_holding(account, market).size > 0 ? Side::sell : Side::buy;
  const int sign = to_sign(side);
  const Integer slice = get_slice(account, market);
  while (get_lots() > 0 && fills_left > 0 && can_liquidate() && !check_safety(account, group, turn)) {
    // The price with its least fee is within the limit.
    const Integer price = sign * round_down(Integer(sign * get_closing_limit(account, market)) * 1'000'000,
                                            1'000'000 + sign * get_least_liquidation_ppm(market));
    const Size size(static_cast<int64_t>(std::min(slice, get_lots())));
    PlaceOrder order{0, market, side, Price(static_cast<int64_t>(price)), size, TimeInForce::ioc, true};
    match(account, order, /*is_liquidation=*/true, work_.steps);
    if (rules_.limits_forced_closes ? order.size == size : order.size.value > 0) return;
    --fills_left;
  }
}

void Model::liquidate(AccountIndex account, Group group, Turn turn) {
  std::vector<MarketId> markets = list_fresh_markets(account, group);
  if (markets.empty() || (turn != Turn::closing && !is_under_water(account, group))) return;
  if (traders_[account].groups_in_liquidation.insert(group).second) {
    events.push_back({account, LiquidationEvent{group, to_money(get_equity(account, group)),
                                                to_money(get_required_equity(account, group))}});
  }
  work_.liquidation -=
      std::ssize(markets) + cancel_where(account, CancelReason::liquidation, [&](const PlaceOrder& order) {
        const Holding& holding = get_holding(account, order.market);
        const bool is_spared = holding.is_isolated && holding.size.sign() == -to_sign(order.side) &&
                               is_due(*find_order(account, order.client_order_id), listings_[order.market].report);
        return !is_protective(account, order) && (group ? group == order.market : !is_spared);
      });
  std::ranges::stable_sort(markets, std::greater(),
                           [&](MarketId market) { return get_position_maintenance(account, market); });

  turn_position_count_ = std::ssize(markets);
  const bool is_limited = rules_.limits_forced_closes;
  // The book gets at most half of what the block began with.
  const auto get_kept = [&](int64_t left, int64_t allowance) -> int64_t {
    if (is_limited) return std::max<int64_t>(left - allowance, 0);
    return turn == Turn::first ? 0 : left / 2;
  };
  const int64_t kept_steps = get_kept(work_.steps, (block_work_.steps + 1) / 2);
  const int64_t kept_work = get_kept(work_.liquidation, (block_work_.liquidation + 1) / 2);
  work_.steps -= kept_steps;
  work_.liquidation -= kept_work;
  int64_t fills_left = is_limited ? get_turn_steps(account, markets) : INT64_MAX;
  for (const MarketId market : markets) {
    if (listings_[market].state != MarketState::settled) sell_slices(account, market, turn, fills_left);
  }
  bool is_due = needs_backstop(account, group);
  if (turn == Turn::closing) {
    const int64_t step = find_closing_step(account, group).value_or(INT64_MAX);
    is_due = step <= move_.step + (bug_ == Bug::closes_one_step_late ? 1 : 0) ||
             (step < find_last_step() && (fills_left == 0 || !can_liquidate()));
  }
  const int64_t overdrawn_work = std::max<int64_t>(-work_.liquidation, 0);
  work_.steps += kept_steps;
  work_.liquidation += kept_work + overdrawn_work;
  for (const MarketId market : markets) {
    if (get_holding(account, market).size == 0 || !can_liquidate()) continue;
    const bool is_needed = is_limited ? is_due && !check_safety(account, group, turn)
                                      : turn == Turn::closing || needs_backstop(account, group);
    if (is_needed && !has_final_mark(market)) deleverage(account, market, turn);
  }
  work_.liquidation -= overdrawn_work;

  traders_[account].groups_in_liquidation.erase(group);
  if (is_under_water(account, group) ||
      (is_limited && turn == Turn::closing && is_under_water_at_reports(account, group)))
    traders_[account].groups_in_liquidation.insert(group);
  if (turn != Turn::closing && !can_liquidate() && needs_backstop(account, group)) interrupted_account_ = account;
}

void Model::run_turn(AccountIndex account, Turn turn, const std::function<bool(Group)>& is_selected) {
  const auto select_groups = [&] {
    std::vector<Group> groups = list_groups(account);
    std::erase_if(groups, std::not_fn(is_selected));
    return groups;
  };
  // A group that had to close before its stops fired still does, unless they have made it safe for the whole move.
  const bool has_stops = turn == Turn::closing && rules_.fires_stops_before_closing && count_orders(account, true) > 0;
  const std::vector<Group> closing_groups = has_stops ? select_groups() : std::vector<Group>();
  const int64_t trigger_steps = run_account_triggers(account, closing_groups);
  work_.liquidation -= 4 + count_positions(account);
  for (const Group group : has_stops ? closing_groups : select_groups()) {
    if (!has_stops || find_closing_step(account, group).value_or(INT64_MAX) < find_last_step())
      liquidate(account, group, turn);
  }
  work_.steps -= trigger_steps;
  queue_review(account);
}

void Model::run_liquidations() {
  const auto select_all = [](Group /*group*/) { return true; };
  if (const auto account = std::exchange(interrupted_account_, std::nullopt))
    run_turn(*account, Turn::resumed, select_all);
  while (can_liquidate() && !liquidation_queue_.empty())
    run_turn(liquidation_queue_.extract(liquidation_queue_.begin()).value().second, Turn::first, select_all);
}

}  // namespace tuvalo::reference
