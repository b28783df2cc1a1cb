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
  const Integer distance =
      round_down(mark * get_position_maintenance(account, market) * get_spendable_equity(account, group),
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

void Model::sell_slices(AccountIndex account, MarketId market, Turn turn) {
  const Group group = get_group(account, market);
  const auto get_lots = [&] { return abs(get_holding(account, market).size); };
  const Side side = get_holding(account, market).size > 0 ? Side::sell : Side::buy;
  const Integer slice =
      std::max(round_up(get_lots(), 5), round_up(listings_[market].parameters.liquidation_slice_notional.value,
                                                 get_value(market, listings_[market].mark, 1)));
  while (get_lots() > 0 && can_liquidate() && (turn == Turn::closing || is_under_water(account, group))) {
    const int64_t price = get_bankruptcy_price(account, market);
    PlaceOrder order{
        0, market, side, Price(price), Size(static_cast<int64_t>(std::min(slice, get_lots()))), TimeInForce::ioc, true};
    match(account, order, /*is_liquidation=*/true, work_.steps);
    if (order.size.value > 0) return;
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

  const int64_t kept_steps = turn == Turn::first ? 0 : work_.steps / 2;
  const int64_t kept_work = turn == Turn::first ? 0 : work_.liquidation / 2;
  work_.steps -= kept_steps;
  work_.liquidation -= kept_work;
  for (const MarketId market : markets) {
    if (listings_[market].state != MarketState::settled) sell_slices(account, market, turn);
  }
  const int64_t overdrawn_work = std::max<int64_t>(-work_.liquidation, 0);
  work_.steps += kept_steps;
  work_.liquidation += kept_work + overdrawn_work;
  for (const MarketId market : markets) {
    if (!has_final_mark(market) && (turn == Turn::closing || needs_backstop(account, group)))
      deleverage(account, market);
  }
  work_.liquidation -= overdrawn_work;

  traders_[account].groups_in_liquidation.erase(group);
  if (is_under_water(account, group)) traders_[account].groups_in_liquidation.insert(group);
  if (turn != Turn::closing && !can_liquidate() && needs_backstop(account, group)) interrupted_account_ = account;
}

void Model::run_turn(AccountIndex account, Turn turn, const std::function<bool(Group)>& is_selected) {
  const int64_t trigger_steps = run_account_triggers(account);
  work_.liquidation -= 4 + count_positions(account);
  std::vector<Group> groups = list_groups(account);
  std::erase_if(groups, std::not_fn(is_selected));
  for (const Group group : groups) liquidate(account, group, turn);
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
