// The naive model: valuation, fills and matching.
#include "exchange/model_testing.hpp"

namespace tuvalo::exchange::model {

using namespace protocol;

Integer round_down(const Integer& numerator, const Integer& denominator) {
  const Integer quotient = numerator / denominator;
  return quotient * denominator > numerator ? quotient - 1 : quotient;
}

Model::Model(const std::vector<MarketParameters>& markets, uint32_t account_count, Bug bug)
    : bug_(bug), traders_(account_count, {.holdings = std::vector<Holding>(markets.size())}) {
  for (const MarketParameters& parameters : markets) listings_.push_back({parameters});
}

bool Model::is_fresh(MarketId market) const {
  const Listing& listing = listings_[market];
  if (listing.state == MarketState::settled) return true;
  return listing.state != MarketState::paused && listing.mark != 0 &&
         time_ms_ <= listing.mark_time_ms + listing.parameters.oracle_max_age_ms;
}

Integer Model::get_value(MarketId market, const Integer& price, const Integer& size) const {
  return price * size * listings_[market].parameters.tick_lot_value;
}

Integer Model::get_notional(AccountIndex account, MarketId market) const {
  return get_value(market, listings_[market].mark, abs(get_holding(account, market).size));
}

Integer Model::get_owed_funding(AccountIndex account, MarketId market) const {
  const Holding& holding = get_holding(account, market);
  return round_up(holding.size * (listings_[market].funding_index - holding.funding_index), billion);
}

Integer Model::get_initial(AccountIndex account, MarketId market, const Integer& lots) const {
  const Integer notional = get_value(market, listings_[market].mark, lots);
  Integer margin;
  for (const MarginTier& tier : listings_[market].parameters.tiers) {
    if (notional >= tier.notional_floor.value) margin = round_up(notional * tier.initial_margin_bps, 10'000);
  }
  const int leverage = get_holding(account, market).leverage;
  return leverage == 0 ? margin : std::max(margin, round_up(notional, leverage));
}

Integer Model::get_open_lots(AccountIndex account, MarketId market, int sign) const {
  Integer lots;
  for (const auto& [owner, order, filled] : orders_) {
    if (owner == account && order.market == market && to_sign(order.side) == sign && !order.reduce_only &&
        order.trigger == TriggerType::none) {
      lots += order.size.value;
    }
  }
  return lots;
}

Integer Model::get_exposure(AccountIndex account, MarketId market) const {
  const Integer& size = get_holding(account, market).size;
  return std::max(abs(size + get_open_lots(account, market, 1)), abs(size - get_open_lots(account, market, -1)));
}

// Each band of notional pays its own tier's rate, like a progressive tax.
Integer Model::get_position_maintenance(AccountIndex account, MarketId market) const {
  const auto& tiers = listings_[market].parameters.tiers;
  Integer rest = get_notional(account, market);
  Integer total;
  for (auto tier = tiers.rbegin(); tier != tiers.rend(); ++tier) {
    if (rest < tier->notional_floor.value) continue;
    const Integer band = bug_ == Bug::no_tier_deduction ? rest : rest - tier->notional_floor.value;
    total += band * tier->maintenance_margin_bps;
    rest -= band;
  }
  return round_up(total, 10'000);
}

Group Model::get_group(AccountIndex account, MarketId market) const {
  return get_holding(account, market).is_isolated ? Group(market) : std::nullopt;
}

std::vector<MarketId> Model::list_markets(AccountIndex account, Group group) const {
  std::vector<MarketId> markets;
  for (size_t market = 0; market < listings_.size(); ++market) {
    if (get_group(account, market) == group && get_holding(account, market).size != 0) markets.push_back(market);
  }
  return markets;
}

Integer Model::get_equity(AccountIndex account, Group group) const {
  Integer equity = group ? get_holding(account, *group).margin : traders_[account].cash;
  for (const MarketId market : list_markets(account, group)) {
    const Holding& holding = get_holding(account, market);
    equity += holding.size.sign() * (get_notional(account, market) - holding.entry_notional) -
              get_owed_funding(account, market);
  }
  return equity;
}

Integer Model::get_initial(AccountIndex account, Group group) const {
  if (group) return get_initial(account, *group, abs(get_holding(account, *group).size));
  Integer margin;
  for (size_t market = 0; market < listings_.size(); ++market) {
    margin += get_initial(account, market, get_exposure(account, market));
    if (get_holding(account, market).is_isolated) margin -= get_initial(account, Group(market));
  }
  return margin;
}

Integer Model::get_maintenance(AccountIndex account, Group group) const {
  Integer margin;
  for (const MarketId market : list_markets(account, group)) margin += get_position_maintenance(account, market);
  return margin;
}

Integer Model::get_daily_gain(AccountIndex account, MarketId market) const {
  Integer gain;
  for (const std::set<int64_t>& marks : listings_[market].daily_marks) {
    for (const int64_t mark : marks)
      gain = std::max(gain, get_value(market, listings_[market].mark - mark, get_holding(account, market).size));
  }
  return gain;
}

Integer Model::get_deficit_reserve(AccountIndex account, MarketId market) const {
  const Integer& size = get_holding(account, market).size;
  Integer total;
  Integer worst;
  for (const auto& [sign, deficit] : listings_[market].bankrupt_positions) {
    if (sign != -size.sign()) continue;
    total += deficit.first * deficit.second;
    worst = std::max(worst, abs(size) * deficit.second);
  }
  return std::min(total, worst);
}

Integer Model::get_reserve(AccountIndex account, MarketId market) const {
  const Integer& size = get_holding(account, market).size;
  const Integer profit = size.sign() * (get_notional(account, market) - get_holding(account, market).entry_notional);
  const int64_t announced = listings_[market].announced_price;
  const Integer settlement_loss =
      announced == 0 ? Integer() : get_value(market, listings_[market].mark - announced, size);
  return std::max(std::max(get_deficit_reserve(account, market), settlement_loss),
                  listings_[market].reserves_profit ? std::max(profit, get_daily_gain(account, market)) : Integer());
}

Integer Model::get_usable_equity(AccountIndex account, Group group) const {
  Integer equity = get_equity(account, group);
  for (const MarketId market : list_markets(account, group)) equity -= get_reserve(account, market);
  return equity;
}

Integer Model::get_unpriced_notional(AccountIndex account) const {
  Integer notional;
  for (const MarketId market : list_markets(account, Group())) {
    if (version_ > 2 && !is_fresh(market)) notional += get_notional(account, market);
  }
  return notional;
}

std::pair<Integer, TradingRefusal> Model::get_free_equity(AccountIndex account, Group group) const {
  Integer notional;
  Integer reserve;
  for (const MarketId market : list_markets(account, group)) {
    if (!is_fresh(market) && (group || version_ == 1)) return {0, TradingRefusal::stale_oracle};
    if (!is_fresh(market)) reserve += get_notional(account, market);
    if (!is_fresh(market) && !listings_[market].reserves_profit && get_holding(account, market).size < 0)
      reserve += get_daily_gain(account, market);
    notional += get_notional(account, market);
  }
  const Integer amount = std::max<Integer>(
      get_usable_equity(account, group) - reserve - std::max(get_initial(account, group), round_up(notional, 10)), 0);
  const int64_t backed_count = std::max({count_orders(account, false), count_orders(account, true),
                                         std::ssize(traders_[account].dead_man_deadlines_ms)}) -
                               16;
  const Integer spare = std::max<Integer>(get_collateral(account) - backed_count * 1'000'000, 0);
  if (!group && version_ > 1 && spare < amount) return {spare, TradingRefusal::insufficient_collateral};
  if (!group && reserve == 0 && has_pending_bankruptcy() &&
      get_usable_equity(account, group) < get_equity(account, group))
    return {amount, TradingRefusal::liquidation_pending};
  return {amount, reserve > 0 ? TradingRefusal::stale_oracle : TradingRefusal::insufficient_margin};
}

Refusal Model::check_removal(AccountIndex account, Group group, const Integer& amount) const {
  const auto [limit, refusal] = get_free_equity(account, group);
  return amount > limit ? Refusal(refusal) : std::nullopt;
}

Integer Model::get_collateral(AccountIndex account) const {
  Integer collateral = std::max<Integer>(get_equity(account, Group()), 0);
  for (const Holding& holding : traders_[account].holdings) collateral += std::max<Integer>(holding.margin, 0);
  return collateral;
}

int64_t Model::count_orders(AccountIndex account, bool is_trigger) const {
  return std::ranges::count_if(orders_, [&](const OpenOrder& open) {
    return open.owner == account && (open.order.trigger != TriggerType::none) == is_trigger;
  });
}

bool Model::can_add_entry(AccountIndex account, int64_t entry_count) const {
  const Integer collateral = get_collateral(account);
  return version_ == 1 || entry_count < (collateral == 0 ? 2 : 16 + collateral / 1'000'000);
}

Integer Model::get_available_fund(MarketId market) const {
  if (bug_ == Bug::no_insurance_budget) return fund_;
  return std::min(fund_, listings_[market].parameters.insurance_budget.value - listings_[market].drawn);
}

int64_t Model::get_band_limit(MarketId market, int sign) const {
  const Listing& listing = listings_[market];
  const Integer limit = listing.mark + sign * (Integer(listing.mark) * listing.parameters.price_band_bps / 10'000);
  return static_cast<int64_t>(std::clamp<Integer>(limit, 1, raise_two(46) / listing.parameters.tick_lot_value));
}

void Model::receive_income(Integer& balance, const Integer& amount) {
  balance += std::max<Integer>(amount - bad_debt_, 0);
  bad_debt_ = std::max<Integer>(bad_debt_ - amount, 0);
}

void Model::move_fund(MarketId market, const Integer& amount) {
  if (amount > 0) receive_income(fund_, amount);
  if (amount < 0) fund_ += amount;
  listings_[market].drawn = std::max<Integer>(listings_[market].drawn - amount, 0);
}

void Model::pay_funding(AccountIndex account, MarketId market) {
  Holding& holding = traders_[account].holdings[market];
  const Integer owed = get_owed_funding(account, market);
  funding_dust_ += owed * billion - holding.size * (listings_[market].funding_index - holding.funding_index);
  receive_income(fund_, funding_dust_ / billion);
  funding_dust_ %= billion;
  holding.funding_index = listings_[market].funding_index;
  (holding.is_isolated ? holding.margin : traders_[account].cash) -= owed;
  if (owed != 0) events.push_back({account, FundingEvent{market, to_money(-owed)}});
}

void Model::book_fill(const Leg& leg, MarketId market, int64_t price, int64_t size) {
  Trader& trader = traders_[leg.account];
  Holding& holding = trader.holdings[market];
  const Integer closed = holding.size.sign() == -leg.sign ? std::min<Integer>(abs(holding.size), size) : 0;
  const auto get_missing_margin = [&] {
    return std::max<Integer>(get_initial(leg.account, Group(market)) - get_equity(leg.account, market), 0);
  };
  const Integer kept_loss = version_ > 2 && holding.is_isolated && closed == 0 ? get_missing_margin() : 0;
  Integer profit;
  if (closed > 0) {
    const Integer share = holding.size > 0 ? round_up(holding.entry_notional * closed, holding.size)
                                           : round_down(holding.entry_notional * closed, -holding.size);
    profit = holding.size.sign() * (get_value(market, price, closed) - share);
    holding.entry_notional -= share;
  }
  holding.entry_notional += get_value(market, price, size - closed);
  holding.size += leg.sign * size;
  for (const MarketId other : list_markets(leg.account, get_group(leg.account, market))) {
    if (version_ > 2 && profit < 0 && listings_[other].state == MarketState::paused)
      listings_[other].losses_in_pause[leg.account] -= profit;
  }
  (holding.is_isolated ? holding.margin : trader.cash) += profit - leg.fee;
  if (holding.is_isolated) {
    Integer moved;
    if (closed < size) moved = std::max<Integer>(get_missing_margin() - kept_loss, 0);
    if (holding.size == 0 && holding.margin > 0) moved = -holding.margin;
    holding.margin += moved;
    trader.cash -= moved;
  }
  if (leg.type == FillType::liquidation) {
    move_fund(market, leg.fee);
  } else {
    receive_income(fees_, leg.fee);
  }
  events.push_back(
      {leg.account, FillEvent{leg.id, market, leg.sign > 0 ? Side::buy : Side::sell, leg.type, Price(price), Size(size),
                              Size(leg.remaining), to_money(profit), to_money(leg.fee), to_money(profit - leg.fee),
                              Size(static_cast<int64_t>(holding.size)), to_money(holding.entry_notional)}});
}

bool Model::would_allow_fill(const Leg& leg, MarketId market, int64_t price, int64_t size, bool is_resting) const {
  Model after = *this;
  if (is_resting) after.find_order(leg.account, *leg.id)->order.size.value -= size;
  after.pay_funding(leg.account, market);
  after.book_fill(leg, market, price, size);
  const AccountIndex account = leg.account;
  const Holding& holding = after.get_holding(account, market);
  const Group group = get_group(account, market);
  if (holding.size.sign() == leg.sign) {
    if (abs(holding.size) > raise_two(40) ||
        std::max(holding.entry_notional, after.get_notional(account, market)) > raise_two(56))
      return false;
    if (const Integer unpriced = after.get_unpriced_notional(account);
        unpriced > 0 && after.get_usable_equity(account, Group()) < after.get_initial(account, Group()) + unpriced)
      return false;
    if (group) {
      const Integer& old_size = get_holding(account, market).size;
      const Integer needed_equity =
          old_size.sign() == leg.sign
              ? get_maintenance(account, group)
              : get_value(market, listings_[market].mark - price, old_size) + round_up(leg.fee * abs(old_size), size);
      return (version_ < 3 || get_equity(account, group) >= needed_equity) &&
             after.get_usable_equity(account, group) >= 0 &&
             after.get_usable_equity(account, Group()) >= after.get_initial(account, Group());
    }
  }
  if (const Integer deficit = -get_equity(account, group); version_ > 2 && !group && deficit > 0) {
    const auto loss = get_recent_loss(account, market);
    const Integer lots = abs(get_holding(account, market).size);
    const Integer owed = std::min(deficit, std::accumulate(loss.begin(), loss.end(), Integer()));
    if ((after.get_equity(account, group) + deficit) * lots < owed * std::min<Integer>(size, lots)) return false;
  }
  const Integer maintenance = after.get_maintenance(account, group);
  const auto allows_change = [&](const Integer& old_equity, const Integer& equity) {
    return equity >= after.get_initial(account, group) ||
           (maintenance <= get_maintenance(account, group) &&
            equity * get_maintenance(account, group) >= old_equity * maintenance);
  };
  return allows_change(get_equity(account, group), after.get_equity(account, group)) &&
         (get_maintenance(account, group) - maintenance >
              std::max<Integer>(get_equity(account, group) - after.get_equity(account, group), 0) ||
          (maintenance < get_maintenance(account, group) && after.get_usable_equity(account, group) >= maintenance) ||
          allows_change(get_usable_equity(account, group), after.get_usable_equity(account, group)));
}

void Model::execute_trade(const Leg& maker, const Leg& taker, MarketId market, int64_t price, int64_t size) {
  std::vector<std::pair<Leg, int>> legs;
  for (const Leg& leg : {maker, taker}) {
    pay_funding(leg.account, market);
    legs.emplace_back(leg, get_holding(leg.account, market).size.sign());
  }
  for (const auto& [leg, old_sign] : legs) book_fill(leg, market, price, size);
  for (const auto& [leg, old_sign] : legs) {
    if (old_sign != 0 && get_holding(leg.account, market).size.sign() != old_sign) finish_position(leg.account, market);
  }
}

void Model::finish_position(AccountIndex account, MarketId market) {
  cancel_where(account, CancelReason::reduce_only,
               [&](const PlaceOrder& order) { return order.market == market && order.reduce_only; });
  traders_[account].groups_in_liquidation.erase(market);
  const Group group = get_group(account, market);
  Integer& balance = group ? traders_[account].holdings[market].margin : traders_[account].cash;
  if (balance >= 0 || !list_markets(account, group).empty()) return;
  write_off(account, market, balance, -balance);
}

void Model::write_off(AccountIndex account, MarketId market, Integer& balance, const Integer& amount) {
  const Integer covered = std::min<Integer>(amount, get_available_fund(market));
  move_fund(market, -covered);
  bad_debt_ += amount - covered;
  events.push_back({account, WriteOffEvent{to_money(amount)}});
  balance += amount;
}

// The best resting order for a taker of `sign`.
std::optional<OpenOrder> Model::find_best(MarketId market, int sign, int64_t limit) const {
  std::optional<OpenOrder> best;
  for (const OpenOrder& open : orders_) {
    const PlaceOrder& order = open.order;
    if (order.market != market || order.trigger != TriggerType::none || to_sign(order.side) == sign ||
        sign * order.price.value > sign * limit)
      continue;
    if (!best || sign * order.price.value < sign * best->order.price.value ||
        (bug_ == Bug::newest_order_first && order.price == best->order.price)) {
      best = open;
    }
  }
  return best;
}

std::optional<CancelReason> Model::match(AccountIndex account, PlaceOrder& order,
                                         std::optional<int64_t> bankruptcy_price) {
  const MarketId market = order.market;
  const MarketParameters& parameters = listings_[market].parameters;
  const int sign = to_sign(order.side);
  while (order.size.value > 0) {
    if (order.reduce_only && get_holding(account, market).size == 0) return CancelReason::reduce_only;
    const std::optional<OpenOrder> best = find_best(market, sign, order.price.value);
    if (!best) break;
    const ClientOrderId id = best->order.client_order_id;
    const auto cancel_best = [&](CancelReason reason) {
      cancel_where(best->owner, reason, [&](const PlaceOrder& other) { return other.client_order_id == id; });
    };
    if (best->owner == account) {
      cancel_best(CancelReason::self_trade);
      continue;
    }
    const int64_t price = best->order.price.value;
    Integer lots = std::min(order.size, best->order.size).value;
    if (order.reduce_only) lots = std::min(lots, abs(get_holding(account, market).size));
    if (best->order.reduce_only && bug_ != Bug::no_reduce_only_cap)
      lots = std::min(lots, abs(get_holding(best->owner, market).size));
    if (version_ >= 3 && !is_fresh(market)) {
      lots = std::min<Integer>(lots, sign * get_holding(best->owner, market).size);
      if (lots <= 0) {
        cancel_best(CancelReason::stale_oracle);
        continue;
      }
    }
    const Integer surplus = bankruptcy_price ? get_value(market, sign * (*bankruptcy_price - price), 1) : 0;
    if (surplus < 0) lots = std::min(lots, get_available_fund(market) / -surplus);
    if (lots == 0) return CancelReason::reduce_only;

    const auto size = static_cast<int64_t>(lots);
    const auto get_fee = [&](uint32_t ppm) {
      return (bug_ == Bug::fee_rounds_down ? round_down : round_up)(get_value(market, price, size) * ppm, 1'000'000);
    };
    const Leg maker{
        best->owner, id, FillType::maker, -sign, get_fee(parameters.maker_fee_ppm), best->order.size.value - size};
    Leg taker{account,
              order.client_order_id,
              FillType::taker,
              sign,
              get_fee(parameters.taker_fee_ppm),
              order.size.value - size};
    if (bankruptcy_price)
      taker = {account, {}, FillType::liquidation, sign, std::min(get_fee(10'000), surplus * size), taker.remaining};
    if (bug_ != Bug::no_maker_margin_check && !would_allow_fill(maker, market, price, size, true)) {
      cancel_best(CancelReason::insufficient_margin);
      continue;
    }
    if (!bankruptcy_price && !would_allow_fill(taker, market, price, size, false))
      return CancelReason::insufficient_margin;

    order.size.value -= size;
    find_order(best->owner, id)->order.size.value -= size;
    find_order(best->owner, id)->filled += size;
    if (maker.remaining == 0) erase_order(best->owner, id);
    execute_trade(maker, taker, market, price, size);
  }
  return std::nullopt;
}

AccountView Model::get_view(AccountIndex account) const {
  Integer balance = traders_[account].cash;
  Integer equity;
  for (const Holding& holding : traders_[account].holdings) balance += holding.margin;
  for (const Group group : list_groups(account)) equity += get_equity(account, group);
  AccountView view{to_money(balance),
                   to_money(equity),
                   to_money(get_equity(account, Group())),
                   to_money(get_initial(account, Group())),
                   to_money(get_maintenance(account, Group())),
                   to_money(bad_debt_ > 0 || has_pending_bankruptcy() ? 0 : get_free_equity(account, Group()).first)};
  for (const OpenOrder& open : orders_) {
    if (open.owner == account) view.open_orders.push_back({open.order, Size(open.filled)});
  }
  std::ranges::sort(view.open_orders, {}, [](const OpenOrderView& open) { return open.order.client_order_id; });
  return view;
}

}  // namespace tuvalo::exchange::model
