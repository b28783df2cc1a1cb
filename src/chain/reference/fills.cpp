// Checking and booking fills.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

// Changes only the account's cash and its holding in `market`, so a Trial undoes it.
FillEvent Model::apply_fill(const Leg& leg, MarketId market, int64_t price, int64_t size) {
  deduct_funding(leg.account, market);
  Integer& cash = traders_[leg.account].cash;
  Holding holding = get_holding(leg.account, market);
  const Integer closed = holding.size.sign() == -leg.sign ? std::min<Integer>(abs(holding.size), size) : 0;
  const auto get_missing_margin = [&] {
    return std::max<Integer>(get_initial(leg.account, Group(market)) - get_equity(leg.account, market), 0);
  };
  const Integer kept_loss = holding.is_isolated && closed == 0 ? get_missing_margin() : 0;
  const Integer kept_lots = closed == 0 ? abs(holding.size) : 0;
  if (closed < size) holding.jump_count = listings_[market].jumps.size();
  Integer profit;
  if (closed > 0) {
    const Integer share = holding.size > 0 ? round_up(holding.entry_notional * closed, holding.size)
                                           : round_down(holding.entry_notional * closed, -holding.size);
    profit = holding.size.sign() * (get_value(market, price, closed) - share);
    holding.entry_notional -= share;
  }
  holding.entry_notional += get_value(market, price, size - closed);
  holding.size += leg.sign * size;
  (holding.is_isolated ? holding.margin : cash) += profit - leg.fee;
  set_holding(leg.account, market, holding);
  if (holding.is_isolated) {
    Integer moved;
    if (closed < size) moved = std::max<Integer>(get_missing_margin() - kept_loss, 0);
    if (closed < size && rules_.isolates_added_margin) {
      const int64_t mark = listings_[market].mark;
      const bool is_maker = leg.type == FillType::maker;
      const int64_t margin_price = is_maker ? std::min(price, mark) : mark;
      moved = get_initial_at(leg.account, market, margin_price, abs(holding.size)) -
              get_initial_at(leg.account, market, margin_price, kept_lots);
      if (!is_maker) moved += std::max<Integer>(get_value(market, leg.sign * (price - mark), size - closed), 0);
      moved += kept_lots > 0 ? leg.fee : -holding.margin;
    }
    if (holding.size == 0 && holding.margin > 0) moved = -holding.margin;
    holding.margin += moved;
    cash -= moved;
    set_holding(leg.account, market, holding);
  }
  return {leg.id,
          market,
          leg.sign > 0 ? Side::buy : Side::sell,
          leg.type,
          Price(price),
          Size(size),
          Size(leg.remaining),
          to_money(profit),
          to_money(leg.fee),
          to_money(profit - leg.fee),
          Size(static_cast<int64_t>(holding.size)),
          to_money(holding.entry_notional)};
}

// Whether `order` may trade `size` lots as `leg`. Changes nothing.
bool Model::would_allow_fill(const Leg& leg, const PlaceOrder& order, int64_t price, int64_t size) {
  const AccountIndex account = leg.account;
  const MarketId market = order.market;
  const Group group = get_group(account, market);
  const Integer old_size = get_holding(account, market).size;
  const Integer old_equity = get_equity(account, group);
  const Integer old_maintenance = get_maintenance(account, group);

  Trial trial(*this, market);
  trial.save_account(account);
  if (leg.type == FillType::maker) add_open_lots(account, order, -size);
  apply_fill(leg, market, price, size);
  const Holding& holding = get_holding(account, market);
  const Integer equity = get_equity(account, group);
  const Integer maintenance = get_maintenance(account, group);
  if (holding.size.sign() == leg.sign) {
    if (abs(holding.size) > raise_two(40) ||
        std::max(holding.entry_notional, get_notional(account, market)) > raise_two(56))
      return false;
    const Integer cross_spare = get_usable_equity(account, Group()) - get_initial(account, Group());
    if (get_valuation(account).held > 0 && cross_spare < 0) return false;
    if (group) {
      if (leg.type == FillType::maker && rules_.isolates_added_margin && equity < maintenance) return false;
      const Integer needed_equity =
          old_size.sign() == leg.sign
              ? old_maintenance
              : get_value(market, listings_[market].mark - price, old_size) + round_up(leg.fee * abs(old_size), size);
      return old_equity >= needed_equity && get_usable_equity(account, group) >= 0 && cross_spare >= 0;
    }
  }
  if (const Integer kept = group ? 0 : get_valuation(account).kept_profit; kept > 0 && equity < get_floor(account)) {
    if (old_equity >= kept || old_equity - equity > old_maintenance - maintenance) return false;
  }
  if (holding.size.sign() != leg.sign && rules_.allows_closes_above_maintenance) {
    const Integer rest = equity - (group ? get_held_loss(account, market) : get_valuation(account).held_loss);
    if (rest >= maintenance) return true;
    if (rest < 0 && equity - maintenance < old_equity - old_maintenance) return false;
  }
  return equity >= get_initial(account, group) ||
         (maintenance <= old_maintenance && equity * old_maintenance >= old_equity * maintenance);
}

void Model::book_fill(const Leg& leg, MarketId market, int64_t price, int64_t size) {
  const FillEvent fill = apply_fill(leg, market, price, size);
  (leg.type == FillType::liquidation ? fund_ : fees_) += leg.fee;
  queue_review(leg.account);
  events.push_back({leg.account, fill});
}

void Model::execute_trade(const Leg& maker, const Leg& taker, MarketId market, int64_t price, int64_t size) {
  const auto get_sign = [&](const Leg& leg) { return get_holding(leg.account, market).size.sign(); };
  const std::array legs{std::pair(maker, get_sign(maker)), std::pair(taker, get_sign(taker))};
  for (const auto& [leg, old_sign] : legs) pay_funding(leg.account, market);
  for (const auto& [leg, old_sign] : legs) book_fill(leg, market, price, size);
  if (taker.type == FillType::liquidation && maker.fee < 0) {
    fund_ += maker.fee;
    fees_ -= maker.fee;
  }
  const bool adds_volume =
      rules_.pays_rebates_in_liquidations ? maker.type == FillType::maker : taker.type == FillType::taker;
  if (adds_volume && !listings_[market].parameters.fee_tiers.empty()) {
    for (const auto& [leg, old_sign] : legs) add_volume(leg.account, get_value(market, price, size));
  }
  for (const auto& [leg, old_sign] : legs) {
    if (old_sign != 0 && get_sign(leg) != old_sign) finish_position(leg.account, market, leg.sign);
    if (get_sign(leg) != old_sign) arm_triggers(leg.account, market);
  }
  for (const Leg& leg : {maker, taker}) {
    const Integer held_size = leg.sign * get_holding(leg.account, market).size;
    if (leg.id) cover_fill(leg, static_cast<int64_t>(std::clamp<Integer>(held_size, 0, size)));
  }
}

void Model::finish_position(AccountIndex account, MarketId market, int closing_sign) {
  disarm_attachments(account, market, closing_sign);
  cancel_where(account, CancelReason::reduce_only, [&](const PlaceOrder& order) {
    return order.market == market && order.reduce_only && to_sign(order.side) == closing_sign &&
           !find_order(account, order.client_order_id)->is_unfilled;
  });
  traders_[account].groups_in_liquidation.erase(market);
  erase_level(account, market);
}

}  // namespace tuvalo::reference
