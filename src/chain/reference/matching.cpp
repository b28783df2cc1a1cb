// Matching an order against the book, and booking fills.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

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
    if (!is_fresh(market)) {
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
      return get_equity(account, group) >= needed_equity && after.get_usable_equity(account, group) >= 0 &&
             after.get_usable_equity(account, Group()) >= after.get_initial(account, Group());
    }
  }
  if (const Integer deficit = -get_equity(account, group); !group && deficit > 0) {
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

void Model::book_fill(const Leg& leg, MarketId market, int64_t price, int64_t size) {
  Trader& trader = traders_[leg.account];
  Holding& holding = trader.holdings[market];
  const Integer closed = holding.size.sign() == -leg.sign ? std::min<Integer>(abs(holding.size), size) : 0;
  const auto get_missing_margin = [&] {
    return std::max<Integer>(get_initial(leg.account, Group(market)) - get_equity(leg.account, market), 0);
  };
  const Integer kept_loss = holding.is_isolated && closed == 0 ? get_missing_margin() : 0;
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
    if (profit < 0 && listings_[other].state == MarketState::paused)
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

}  // namespace tuvalo::reference
