// Finding groups below maintenance margin, and closing their positions on the book.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

// The group is liquidated below it.
Integer Model::get_required_equity(AccountIndex account, Group group) const {
  const bool omits_settled = get_equity(account, group) >= 0;
  Integer margin;
  for (const MarketId market : list_markets(account, group)) {
    if (!omits_settled || listings_[market].state != MarketState::settled)
      margin += get_position_maintenance(account, market);
  }
  return margin;
}

// Beyond entry, before entry and paused. Then the loss since entry that is not recent.
std::array<Integer, 4> Model::get_recent_loss(AccountIndex account, MarketId market) const {
  const Holding& holding = get_holding(account, market);
  Integer loss;
  for (const auto& [height, old_mark] : listings_[market].replaced_marks)
    loss = std::max(loss, get_value(market, old_mark - listings_[market].mark, holding.size));
  if (listings_[market].state == MarketState::paused) return {0, 0, loss, 0};
  const Integer entry_loss =
      std::max<Integer>(holding.size.sign() * (holding.entry_notional - get_notional(account, market)) +
                            get_owed_funding(account, market),
                        0);
  const Integer part = std::min(entry_loss, loss);
  return {part, loss - part, 0, entry_loss - part};
}

Integer Model::get_deficit_share(AccountIndex account, MarketId market) const {
  const Group group = get_group(account, market);
  Integer rest = -get_equity(account, group);
  Integer share;
  std::array<Integer, 4> totals;
  Integer corrected;
  for (const MarketId id : list_markets(account, group)) {
    const auto loss = get_recent_loss(account, id);
    std::ranges::transform(totals, loss, totals.begin(), std::plus());
    if (is_corrected(id)) corrected += loss[1];
  }
  const Integer hidden = std::min(corrected, totals[3]);
  for (const auto& [part, limit] :
       {std::pair(0, totals[0]), {3, hidden}, {1, totals[1]}, {2, totals[2]}, {3, totals[3] - hidden}}) {
    if (limit > 0) share += round_up(std::min(rest, limit) * get_recent_loss(account, market)[part], totals[part]);
    rest -= std::min(rest, limit);
  }
  return share;
}

// mark x (1 - s x r x E / MM), where r is the position's maintenance margin over its notional.
int64_t Model::get_bankruptcy_price(AccountIndex account, MarketId market) const {
  const Group group = get_group(account, market);
  const Integer& size = get_holding(account, market).size;
  const int64_t mark = listings_[market].mark;
  Integer distance = round_down(mark * get_position_maintenance(account, market) * get_equity(account, group),
                                get_notional(account, market) * get_required_equity(account, group));
  if (get_equity(account, group) < 0)
    distance = -round_up(get_deficit_share(account, market), get_value(market, 1, abs(size)));
  const Integer highest =
      std::min(raise_two(46) / get_value(market, 1, 1), raise_two(62) / get_value(market, 1, abs(size)));
  return static_cast<int64_t>(std::clamp<Integer>(mark - size.sign() * distance, 1, highest));
}

bool Model::needs_backstop(AccountIndex account, Group group) const {
  return get_equity(account, group) * 3 < get_required_equity(account, group) * 2;
}

void Model::sell_slices(AccountIndex account, MarketId market) {
  const Group group = get_group(account, market);
  const auto get_lots = [&] { return abs(get_holding(account, market).size); };
  const int sign = -get_holding(account, market).size.sign();
  const Integer slice =
      std::max(round_up(get_lots(), 5), round_up(listings_[market].parameters.liquidation_slice_notional.value,
                                                 get_value(market, listings_[market].mark, 1)));
  while (get_lots() > 0 && get_equity(account, group) < get_required_equity(account, group)) {
    const int64_t bankruptcy_price = get_bankruptcy_price(account, market);
    const int64_t limit = needs_backstop(account, group)
                              ? sign * std::max(sign * bankruptcy_price, sign * get_band_limit(market, sign))
                              : bankruptcy_price;
    PlaceOrder order{0,
                     market,
                     sign > 0 ? Side::buy : Side::sell,
                     Price(limit),
                     Size(static_cast<int64_t>(std::min(slice, get_lots()))),
                     TimeInForce::ioc,
                     true};
    int64_t steps_left = INT64_MAX;
    match(account, order, bankruptcy_price, steps_left);
    if (order.size.value > 0) return;
  }
}

void Model::liquidate(AccountIndex account, Group group) {
  std::vector<MarketId> markets = list_fresh_markets(account, group);
  if (markets.empty() || get_equity(account, group) >= get_required_equity(account, group)) return;
  if (!traders_[account].groups_in_liquidation.contains(group)) {
    events.push_back({account, LiquidationEvent{group, to_money(get_equity(account, group)),
                                                to_money(get_required_equity(account, group))}});
  }
  cancel_where(account, CancelReason::liquidation, [&](const PlaceOrder& order) {
    const Holding& holding = get_holding(account, order.market);
    const bool is_spared = holding.is_isolated && holding.size.sign() == -to_sign(order.side) && is_due(order);
    return group ? group == order.market : !is_spared;
  });
  std::ranges::stable_sort(markets, std::greater(),
                           [&](MarketId market) { return get_position_maintenance(account, market); });
  const auto is_settled = [&](MarketId market) { return listings_[market].state == MarketState::settled; };
  for (const MarketId market : markets) {
    if (!is_settled(market)) sell_slices(account, market);
  }
  for (const MarketId market : markets) {
    if (is_settled(market) && get_equity(account, group) >= 0) continue;
    if (get_holding(account, market).size != 0 && needs_backstop(account, group)) deleverage(account, market);
  }
  if (list_fresh_markets(account, group).empty()) write_off_unexplained(account, markets.front(), 0);
  traders_[account].groups_in_liquidation.erase(group);
  if (get_equity(account, group) < get_required_equity(account, group))
    traders_[account].groups_in_liquidation.insert(group);
}

void Model::queue_liquidation(AccountIndex account) {
  std::set<Integer> priorities;
  for (const Group group : list_groups(account)) {
    std::set<Group>& in_liquidation = traders_[account].groups_in_liquidation;
    if (get_equity(account, group) >= get_required_equity(account, group)) {
      in_liquidation.erase(group);
    } else if (!list_fresh_markets(account, group).empty()) {
      const Integer ratio = round_down(get_equity(account, group) * raise_two(20), get_required_equity(account, group));
      const bool is_waiting = in_liquidation.contains(group) && !needs_backstop(account, group);
      Integer priority = std::max(ratio, -raise_two(62)) + (is_waiting ? raise_two(20) : 0);
      const Integer equity = get_equity(account, group);
      const Integer usable_equity = get_usable_equity(account, group);
      if (equity < 0)
        priority =
            usable_equity == equity ? priority - raise_two(20) : round_down(equity * raise_two(20), -usable_equity);
      priorities.insert(priority);
    }
  }
  if (!priorities.empty())
    liquidation_priorities_[account] = *priorities.begin() * (bug_ == Bug::best_account_liquidated_first ? -1 : 1);
}

void Model::run_liquidations() {
  for (AccountIndex account = 0; account < traders_.size(); ++account) queue_liquidation(account);
  while (!liquidation_priorities_.empty()) {
    const auto first =
        std::ranges::min_element(liquidation_priorities_, {}, [](const auto& entry) { return entry.second; });
    const AccountIndex account = liquidation_priorities_.extract(first).key();
    run_account_triggers(account);
    for (const Group group : list_groups(account)) liquidate(account, group);
  }
}

}  // namespace tuvalo::reference
