// The naive model: what happens at the beginning and the end of a block.
#include "exchange/model_testing.hpp"

namespace tuvalo::exchange::model {

using namespace protocol;

void Model::begin_block(uint64_t height, uint64_t time_ms, ProtocolVersion version) {
  for (Listing& listing : listings_) {
    std::erase_if(listing.replaced_marks, [&](const auto& entry) { return entry.first / 64 + 1 < height / 64; });
    if (version_ == 1 && version > 1) listing.rankings.clear();
  }
  version_ = version;
  has_found_bankrupt_positions_ = false;
  height_ = height;
  time_ms_ = time_ms;
  std::set<std::tuple<uint64_t, AccountIndex, std::optional<MarketId>>> expired;
  for (AccountIndex account = 0; account < traders_.size(); ++account) {
    const auto is_old = [&](const auto& entry) { return height > entry.second + 40; };
    std::erase_if(traders_[account].blocked_at_height, is_old);
    std::erase_if(traders_[account].switch_fired_at_height, is_old);
    for (const auto& [market, deadline_ms] : traders_[account].dead_man_deadlines_ms) {
      if (deadline_ms <= time_ms_) expired.emplace(deadline_ms, account, market);
    }
  }
  for (const auto& [deadline_ms, account, market] : expired) {
    traders_[account].dead_man_deadlines_ms.erase(market);
    if (version > 1) traders_[account].switch_fired_at_height[market] = height;
    cancel_where(account, CancelReason::dead_man_switch, [&, scope = market](const PlaceOrder& order) {
      return (version > 2 || order.trigger == TriggerType::none) && (!scope || scope == order.market);
    });
  }
}

void Model::end_block() {
  find_bankrupt_positions();
  run_funding();
  find_bankrupt_positions();
  run_triggers();
  run_liquidations();
  for (size_t market = 0; market < listings_.size(); ++market) {
    if (listings_[market].state == MarketState::settled) close_settled_market(market);
  }
  if (std::ranges::any_of(listings_, [](const Listing& listing) { return !listing.bankrupt_positions.empty(); })) {
    has_found_bankrupt_positions_ = false;
    find_bankrupt_positions();
    run_triggers();
  }
  if (const AccountIndex account = height_ % 1'024;
      version_ > 2 && account < traders_.size() && get_collateral(account) < 1'000'000) {
    const bool has_position =
        std::ranges::any_of(traders_[account].holdings, [](const Holding& holding) { return holding.size != 0; });
    cancel_where(account, CancelReason::insufficient_collateral,
                 [&](const PlaceOrder& /*order*/) { return !has_position; });
  }
  previous_block_time_ms_ = time_ms_;
}

// max(impact price - mark, 0) x `lots` for the bids (`sign` 1), and the mirror image for the asks.
Integer Model::get_impact_excess(MarketId market, int sign, Integer lots) const {
  Model book = *this;
  const int64_t limit = version_ > 2 ? get_band_limit(market, -sign) : -sign * INT64_MAX;
  Integer excess;
  for (std::optional<OpenOrder> best; lots > 0 && (best = book.find_best(market, -sign, limit));) {
    const PlaceOrder& order = best->order;
    auto size = static_cast<int64_t>(std::min<Integer>(lots, order.size.value));
    if (version_ > 2) {
      if (order.reduce_only)
        size = static_cast<int64_t>(std::clamp<Integer>(-sign * book.get_holding(best->owner, market).size, 0, size));
      const Integer fee =
          round_up(get_value(market, order.price.value, size) * listings_[market].parameters.maker_fee_ppm, 1'000'000);
      const Leg leg{best->owner, order.client_order_id, FillType::maker, sign, fee};
      if (size > 0 && !book.would_allow_fill(leg, market, order.price.value, size, true)) size = 0;
      if (size > 0) {
        book.pay_funding(best->owner, market);
        book.book_fill(leg, market, order.price.value, size);
      }
    }
    book.erase_order(best->owner, order.client_order_id);
    excess += Integer(size) * sign * (order.price.value - listings_[market].mark);
    lots -= size;
  }
  return lots > 0 || excess < 0 ? 0 : excess;
}

void Model::run_funding() {
  for (size_t market = 0; market < listings_.size(); ++market) {
    Listing& listing = listings_[market];
    const Integer lot_value = get_value(market, listing.mark, 1);
    if (time_ms_ / 3'600'000 > previous_block_time_ms_ / 3'600'000 && !listing.premiums.empty()) {
      const Integer mean =
          std::accumulate(listing.premiums.begin(), listing.premiums.end(), Integer()) / listing.premiums.size();
      const Integer cap = Integer(listing.parameters.max_funding_rate_ppm) * 1'000;
      const Integer rate =
          std::clamp<Integer>((mean + std::clamp<Integer>(100'000 - mean, -500'000, 500'000)) / 8, -cap, cap);
      listing.funding_index +=
          rate * (bug_ == Bug::funding_charges_halts ? 720 : listing.premiums.size()) / 720 * lot_value;
      listing.premiums.clear();
      has_found_bankrupt_positions_ = false;
    }
    if (time_ms_ / 5'000 > previous_block_time_ms_ / 5'000 && is_fresh(market) &&
        listing.state != MarketState::settled) {
      const Integer lots = round_up(listing.parameters.impact_notional.value, lot_value);
      listing.premiums.push_back((get_impact_excess(market, 1, lots) - get_impact_excess(market, -1, lots)) * billion /
                                 (lots * listing.mark));
    }
  }
}

void Model::find_bankrupt_positions() {
  if (std::exchange(has_found_bankrupt_positions_, true) || version_ < 3) return;
  for (size_t market = 0; market < listings_.size(); ++market) {
    listings_[market].bankrupt_positions.clear();
    listings_[market].reserves_profit =
        listings_[market].state == MarketState::paused || listings_[market].awaits_report;
    for (AccountIndex account = 0; account < traders_.size(); ++account) {
      const Integer& size = get_holding(account, market).size;
      if (size == 0 || get_equity(account, get_group(account, market)) >= 0) continue;
      const Integer deficit =
          get_value(market, get_bankruptcy_price(account, market) - listings_[market].mark, size.sign());
      listings_[market].bankrupt_positions.emplace(size.sign(), std::pair(abs(size), std::max<Integer>(deficit, 0)));
    }
  }
  add_hedges();
}

Integer Model::get_recoverable_loss(AccountIndex account, MarketId market) const {
  const auto loss = get_recent_loss(account, market);
  return loss[0] + loss[1];
}

void Model::add_hedges() {
  std::set<AccountIndex> added;
  for (size_t turn = 0; turn < traders_.size() * (added.size() + 1); ++turn) {
    const AccountIndex account = turn % traders_.size();
    const std::vector<MarketId> markets = list_fresh_markets(account, Group());
    Integer reserve;
    for (const MarketId market : markets) reserve += get_deficit_reserve(account, market);
    if (reserve == 0 || reserve + get_maintenance(account, Group()) <= get_equity(account, Group()) ||
        !added.insert(account).second)
      continue;
    for (const MarketId market : markets) {
      const Integer& size = get_holding(account, market).size;
      listings_[market].bankrupt_positions.emplace(
          size.sign(), std::pair(abs(size), get_recoverable_loss(account, market) / abs(size)));
    }
  }
}

bool Model::is_suspended(MarketId market) const {
  return has_deficit(market) && listings_[market].state != MarketState::settled;
}

bool Model::has_pending_bankruptcy() const {
  for (size_t market = 0; market < listings_.size(); ++market) {
    if (has_deficit(market)) return true;
  }
  return false;
}

bool Model::has_deficit(MarketId market) const {
  return is_fresh(market) && std::ranges::any_of(listings_[market].bankrupt_positions,
                                                 [](const auto& entry) { return entry.second.second > 0; });
}

bool Model::is_due(const PlaceOrder& order) const {
  return order.trigger != TriggerType::none && is_fresh(order.market) &&
         listings_[order.market].state != MarketState::settled &&
         get_direction(order) * (listings_[order.market].mark - order.trigger_price.value) >= 0;
}

void Model::fire_trigger(const OpenOrder& open) {
  PlaceOrder order = open.order;
  if (order.size.value == 0)
    order.size.value =
        static_cast<int64_t>(std::max<Integer>(-to_sign(order.side) * get_holding(open.owner, order.market).size, 0));
  if (find_order(open.owner, order.client_order_id) == nullptr) return;
  erase_order(open.owner, order.client_order_id);
  events.push_back({open.owner, OrderTriggeredEvent{order.client_order_id, order.market}});
  if (const Refusal refusal = enter_new(open.owner, order, std::nullopt)) {
    events.push_back({open.owner, OrderCancelledEvent{order.client_order_id, order.market,
                                                      CancelReason::trigger_refused, order.size, refusal}});
  }
}

void Model::run_triggers() {
  // Markets take turns going first. Within one, upward triggers precede downward ones, the nearest and oldest first.
  std::multimap<std::tuple<size_t, int, int64_t>, OpenOrder> due;
  for (const OpenOrder& open : orders_) {
    const PlaceOrder& order = open.order;
    const int direction = get_direction(order);
    if (!is_due(order) || is_suspended(order.market)) continue;
    const size_t turn = (order.market + listings_.size() - height_ % listings_.size()) % listings_.size();
    due.emplace(std::tuple(turn, -direction, direction * order.trigger_price.value), open);
  }
  for (const auto& [key, open] : due) fire_trigger(open);
}

void Model::run_account_triggers(AccountIndex account) {
  std::map<ClientOrderId, OpenOrder> due;
  for (const OpenOrder& open : orders_) {
    if (open.owner == account && is_due(open.order)) due.emplace(open.order.client_order_id, open);
  }
  for (const auto& [id, open] : due) {
    const PlaceOrder& order = open.order;
    const Group group = get_group(account, order.market);
    const Integer opposing = -to_sign(order.side) * get_holding(account, order.market).size;
    const bool only_reduces = opposing > 0 && (order.reduce_only || order.size.value <= opposing);
    if (!is_suspended(order.market) || (only_reduces && get_equity(account, group) < get_maintenance(account, group)))
      fire_trigger(open);
  }
}

// The group is liquidated below it.
Integer Model::get_required_equity(AccountIndex account, Group group) const {
  const bool omits_settled = version_ > 2 && get_equity(account, group) >= 0;
  Integer margin;
  for (const MarketId market : list_markets(account, group)) {
    if (!omits_settled || listings_[market].state != MarketState::settled)
      margin += get_position_maintenance(account, market);
  }
  return margin;
}

std::vector<Group> Model::list_groups(AccountIndex account) const {
  std::vector<Group> groups;
  for (size_t market = 0; market < listings_.size(); ++market) {
    if (get_holding(account, market).is_isolated) groups.emplace_back(market);
  }
  groups.emplace_back();
  return groups;
}

std::vector<MarketId> Model::list_fresh_markets(AccountIndex account, Group group) const {
  std::vector<MarketId> markets = list_markets(account, group);
  std::erase_if(markets, [&](MarketId market) { return !is_fresh(market); });
  return markets;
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

bool Model::is_corrected(MarketId market) const {
  const auto height = listings_[market].correction_height;
  return height && *height / 64 + 1 >= height_ / 64;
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
  if (version_ > 2 && get_equity(account, group) < 0)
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
    match(account, order, bankruptcy_price);
    if (order.size.value > 0) return;
  }
}

void Model::rank(MarketId market, int sign) {
  std::set<std::tuple<bool, Integer, AccountIndex>> keys;
  for (AccountIndex account = 0; account < traders_.size(); ++account) {
    const Holding& holding = get_holding(account, market);
    if (holding.size.sign() != sign) continue;
    const Integer equity = get_equity(account, get_group(account, market));
    const Integer notional = get_notional(account, market);
    const auto to_ratio = [](const Integer& numerator, const Integer& denominator) {
      return std::clamp<Integer>(round_down(numerator * raise_two(20), denominator), -raise_two(62), raise_two(62));
    };
    const Integer profit = sign * (notional - holding.entry_notional);
    keys.emplace(equity <= 0, equity <= 0 ? 0 : -to_ratio(profit, holding.entry_notional) * to_ratio(notional, equity),
                 account);
  }
  auto& [time_ms, accounts] = listings_[market].rankings[sign];
  time_ms = time_ms_;
  accounts.clear();
  for (const auto& key : keys) accounts.push_back(std::get<2>(key));
}

// Returns whether a holder paid less than it was asked to.
bool Model::close_down_ranking(AccountIndex account, MarketId market, int64_t base_price, int64_t& covered_ticks,
                               const Integer& recent_ticks, bool uses_hedges) {
  const Integer& size = get_holding(account, market).size;
  const int sign = size.sign();
  if (sign == 0) return false;
  bool is_unpaid = false;
  std::vector<AccountIndex>& ranking = listings_[market].rankings[-sign].second;
  while (size != 0 && !ranking.empty()) {
    if (version_ > 2 && get_value(market, covered_ticks, abs(size)) > get_available_fund(market))
      covered_ticks = static_cast<int64_t>(get_available_fund(market) / get_value(market, 1, abs(size)));
    const AccountIndex other = ranking.front();
    const Holding& holding = get_holding(other, market);
    const Integer profit =
        sign * (holding.entry_notional - get_notional(other, market)) - get_owed_funding(other, market);
    const Integer profit_ticks = holding.size == 0 ? Integer() : profit / get_value(market, 1, abs(holding.size));
    const Integer full_ticks = sign * (base_price - listings_[market].mark) - covered_ticks;
    const Integer ticks = version_ < 3 ? full_ticks : std::min(full_ticks, std::max(recent_ticks, profit_ticks));
    const auto price = static_cast<int64_t>(listings_[market].mark + sign * ticks);
    const Integer loss_per_lot = get_value(market, ticks, 1);
    Integer lots = std::min(abs(size), -sign * get_holding(other, market).size);
    Integer available = get_equity(other, get_group(other, market));
    for (const MarketId hedge : list_fresh_markets(other, get_group(other, market))) {
      if (uses_hedges && hedge != market) available += get_recoverable_loss(other, hedge);
    }
    if (loss_per_lot > 0 && bug_ != Bug::deleverage_below_zero) lots = std::min(lots, available / loss_per_lot);
    if (lots < abs(size)) ranking.erase(ranking.begin());
    if (lots <= 0) continue;
    execute_trade({other, {}, FillType::auto_deleverage, sign, 0, 0},
                  {account,
                   {},
                   FillType::liquidation,
                   -sign,
                   -get_value(market, covered_ticks, lots),
                   static_cast<int64_t>(abs(size) - lots)},
                  market, price, static_cast<int64_t>(lots));
    if (uses_hedges) queue_liquidation(other);
    is_unpaid |= ticks < full_ticks;
  }
  return is_unpaid;
}

void Model::deleverage(AccountIndex account, MarketId market) {
  const Integer& size = get_holding(account, market).size;
  const int sign = size.sign();
  const int64_t mark = listings_[market].mark;
  const int64_t bankruptcy_price = get_bankruptcy_price(account, market);
  auto covered_ticks =
      static_cast<int64_t>(std::min<Integer>(std::max<int64_t>(sign * (bankruptcy_price - mark), 0),
                                             get_available_fund(market) / get_value(market, 1, abs(size))));
  const auto loss = get_recent_loss(account, market);
  const Integer recent_ticks = round_up(
      loss[0] + loss[1] - (is_corrected(market) ? std::min(loss[1], listings_[market].losses_in_pause[account]) : 0),
      get_value(market, 1, abs(size)));
  bool is_unpaid = false;
  if (time_ms_ < listings_[market].rankings[-sign].first + 1'000)
    is_unpaid |= close_down_ranking(account, market, bankruptcy_price, covered_ticks, recent_ticks);
  if (size != 0) rank(market, -sign);
  is_unpaid |= close_down_ranking(account, market, bankruptcy_price, covered_ticks, recent_ticks);
  if (size != 0) rank(market, -sign);
  if (version_ > 2) {
    is_unpaid |=
        close_down_ranking(account, market, bankruptcy_price, covered_ticks, recent_ticks, /*uses_hedges=*/true);
    if (size != 0) rank(market, -sign);
  }
  if (size == 0 && !is_unpaid) return;
  covered_ticks = 0;
  close_down_ranking(account, market, mark, covered_ticks, recent_ticks);
  write_off_unexplained(account, market, loss[3]);
}

void Model::write_off_unexplained(AccountIndex account, MarketId market, const Integer& older_loss) {
  if (version_ < 3 || get_group(account, market)) return;
  Integer rest = -get_equity(account, Group());
  Integer corrected;
  for (const MarketId other : list_markets(account, Group())) {
    const auto loss = get_recent_loss(account, other);
    rest -= loss[0] + loss[1] + loss[2];
    if (is_corrected(other)) corrected += loss[1];
  }
  rest += std::min(older_loss, corrected);
  if (rest > 0) write_off(account, market, traders_[account].cash, rest);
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
    const bool is_spared =
        version_ > 2 && holding.is_isolated && holding.size.sign() == -to_sign(order.side) && is_due(order);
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
      if (version_ > 2 && equity < 0)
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

void Model::close_settled_market(MarketId market) {
  std::multimap<std::tuple<bool, int, int64_t>, OpenOrder> orders;
  for (const OpenOrder& open : orders_) {
    const PlaceOrder& order = open.order;
    const bool is_trigger = order.trigger != TriggerType::none;
    const int sign = is_trigger ? get_direction(order) : to_sign(order.side);
    if (order.market == market)
      orders.emplace(std::tuple(is_trigger, -sign, sign * (is_trigger ? order.trigger_price : -order.price).value),
                     open);
  }
  for (const auto& [key, open] : orders) {
    cancel_where(open.owner, CancelReason::market_settled,
                 [id = open.order.client_order_id](const PlaceOrder& order) { return order.client_order_id == id; });
  }
  const auto find_holder = [&](int sign) {
    const auto has_sign = [&](const Trader& trader) { return trader.holdings[market].size.sign() == sign; };
    return static_cast<AccountIndex>(std::ranges::find_if(traders_, has_sign) - traders_.begin());
  };
  while (find_holder(1) < traders_.size()) {
    const Integer lots = std::min(get_holding(find_holder(1), market).size, -get_holding(find_holder(-1), market).size);
    execute_trade({find_holder(1), {}, FillType::settlement, -1, 0, 0},
                  {find_holder(-1), {}, FillType::settlement, 1, 0, 0}, market, listings_[market].mark,
                  static_cast<int64_t>(lots));
  }
}

}  // namespace tuvalo::exchange::model
