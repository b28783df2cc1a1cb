// Matching an order against the book.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

// The best resting order for a taker of `sign`, or null.
const OpenOrder* Model::find_best(MarketId market, int sign, int64_t limit) const {
  const OpenOrder* best = nullptr;
  visit_book(market, -sign, [&](const OpenOrder& resting) {
    if (sign * get_price(resting.order) <= sign * limit) best = &resting;
    return false;
  });
  return best;
}

Leg Model::make_maker_leg(const OpenOrder& resting, int64_t size) const {
  const PlaceOrder& order = resting.order;
  return {resting.owner,
          order.client_order_id,
          FillType::maker,
          to_sign(order.side),
          get_fee(order.market, get_price(order), size, get_rates(resting.owner, order.market).maker_fee_ppm),
          order.size.value - size};
}

// A liquidation's `order` is limited at the bankruptcy price. Changes nothing.
Step Model::plan_step(AccountIndex account, const PlaceOrder& order, const OpenOrder& resting, bool is_liquidation) {
  const MarketId market = order.market;
  const int sign = to_sign(order.side);
  const int64_t price = get_price(resting.order);
  Integer lots = cap_quote_fill(resting, std::min(order.size, resting.order.size).value);
  if (order.reduce_only) lots = std::min(lots, -sign * get_holding(account, market).size);
  if (lots <= 0) return {.taker_reason = CancelReason::reduce_only};
  if (const auto reason = find_lapse(resting)) return {.maker_reason = reason};
  if (resting.owner == account) return {.maker_reason = CancelReason::self_trade};
  const Integer closable_lots = sign * get_holding(resting.owner, market).size;
  if (resting.order.reduce_only && bug_ != Bug::no_reduce_only_cap) lots = std::min(lots, closable_lots);
  if (lots <= 0) return {.maker_reason = CancelReason::reduce_only};
  if (!is_fresh(market)) lots = std::min(lots, closable_lots);
  if (lots <= 0) return {.maker_reason = CancelReason::stale_oracle};
  if (listings_[market].state == MarketState::delisted && rules_.ignores_unfillable_orders)
    lots = std::min(lots, closable_lots);
  if (lots <= 0) return {.maker_reason = CancelReason::reduce_only};
  const Integer closed_lots =
      std::max<Integer>(closable_lots, 0) + std::max<Integer>(-sign * get_holding(account, market).size, 0);
  const Listing& listing = listings_[market];
  const int64_t cap = listing.parameters.max_open_interest.value;
  const bool is_capped =
      cap != 0 && lots > closed_lots && get_value(market, listing.mark, listing.long_lots + lots - closed_lots) > cap;
  if (is_capped) lots = closed_lots;
  if (lots == 0 && sign * price < sign * listing.report && rules_.ignores_unfillable_orders)
    return {.maker_reason = CancelReason::open_interest_cap};
  if (lots == 0) return {.taker_reason = CancelReason::open_interest_cap};

  Step step = plan_fill(account, order, resting, static_cast<int64_t>(lots), is_liquidation);
  // A party that lacks margin for a reversal tries its closing lots alone.
  while (rules_.splits_reversing_fills && (step.maker_reason || step.taker_reason)) {
    const Integer own_lots = step.maker_reason ? closable_lots : -sign * get_holding(account, market).size;
    if (own_lots <= 0 || own_lots >= lots) break;
    lots = own_lots;
    step = plan_fill(account, order, resting, static_cast<int64_t>(lots), is_liquidation);
  }
  step.is_capped = is_capped;
  return step;
}

// The fees and the margin checks of a trade of `size` lots.
Step Model::plan_fill(AccountIndex account, const PlaceOrder& order, const OpenOrder& resting, int64_t size,
                      bool is_liquidation) {
  const MarketId market = order.market;
  const int sign = to_sign(order.side);
  const int64_t price = get_price(resting.order);
  Leg maker = make_maker_leg(resting, size);
  Leg taker{account,
            order.client_order_id,
            FillType::taker,
            sign,
            get_fee(market, price, size, get_rates(account, market).taker_fee_ppm),
            order.size.value - size};
  if (is_liquidation) {
    if (!rules_.pays_rebates_in_liquidations || bug_ == Bug::liquidation_pays_no_rebate)
      maker.fee = std::max<Integer>(maker.fee, 0);
    const Integer surplus = get_value(market, sign * (order.price.value - price), size);
    const Integer fee = std::max(std::min(get_fee(market, price, size, 10'000), surplus),
                                 get_fee(market, price, size, get_least_liquidation_ppm(market)));
    taker = {account, {}, FillType::liquidation, sign, fee, taker.remaining};
  }
  if (bug_ != Bug::no_maker_margin_check && !would_allow_fill(maker, resting.order, price, size))
    return {.maker_reason = CancelReason::insufficient_margin};
  if (!is_liquidation && !would_allow_fill(taker, order, price, size))
    return {.taker_reason = CancelReason::insufficient_margin};
  return {.maker = maker, .taker = taker, .size = size};
}

// Lowers `order.size` by what trades. Returns why the rest must not rest.
std::optional<CancelReason> Model::match(AccountIndex account, PlaceOrder& order, bool is_liquidation,
                                         int64_t& steps_left) {
  while (order.size.value > 0) {
    if (order.reduce_only && get_holding(account, order.market).size == 0) return CancelReason::reduce_only;
    const OpenOrder* best = find_best(order.market, to_sign(order.side), get_price(order));
    if (best == nullptr) break;
    if (steps_left <= 0) return CancelReason::match_limit;
    --steps_left;
    const OpenOrder resting = *best;
    if (is_liquidation) charge_valuation(resting.owner);
    record_free_margin(resting.owner);
    const Step step = plan_step(account, order, resting, is_liquidation);
    if (step.taker_reason) return step.taker_reason;
    if (step.maker_reason) {
      cancel_order(resting.owner, resting.order.client_order_id, *step.maker_reason);
      continue;
    }
    order.size.value -= step.size;
    reduce_order(resting.owner, resting.order.client_order_id, step.size, step.size);
    execute_trade(step.maker, step.taker, order.market, get_price(resting.order), step.size);
    if (count_quote_fill(resting, step.size)) cancel_quotes(resting.owner, order.market);
    if (is_liquidation && rules_.limits_forced_closes) break;
  }
  return std::nullopt;
}

// Returns whether match() would fill all of `order`, and its steps: `step_limit` + 1 if that limit ends it.
std::pair<bool, int64_t> Model::simulate_match(AccountIndex account, PlaceOrder order, int64_t step_limit) {
  const int sign = to_sign(order.side);
  Trial trial(*this, order.market);
  trial.save_account(account);
  int64_t step_count = 0;
  visit_book(order.market, -sign, [&](OpenOrder resting) {
    const int64_t price = get_price(resting.order);
    while (resting.order.size.value > 0) {
      if (order.size.value == 0 || sign * price > sign * get_price(order) || ++step_count > step_limit) return false;
      if (is_protection_tripped(resting.owner, resting.order)) return true;
      const Step step = plan_step(account, order, resting, /*is_liquidation=*/false);
      if (step.taker_reason) return false;
      trial.save_account(resting.owner);
      add_open_lots(resting.owner, resting.order, step.maker_reason ? -resting.order.size.value : -step.size);
      if (step.maker_reason) return true;
      for (const Leg& leg : {step.maker, step.taker}) apply_fill(leg, order.market, price, step.size);
      simulate_quote_fill(resting, step.size);
      order.size.value -= step.size;
      resting.order.size.value -= step.size;
      if (!rules_.splits_reversing_fills) return !step.is_capped;
    }
    return true;
  });
  return {order.size.value == 0, step_count};
}

// Each order that it crosses and that cannot fill costs a step.
Refusal Model::check_post_only(AccountIndex account, const PlaceOrder& order) {
  const int sign = to_sign(order.side);
  if (find_best(order.market, sign, get_price(order)) == nullptr) return std::nullopt;
  const int64_t step_limit = get_step_limit(account, /*is_check=*/true);
  int64_t step_count = 0;
  bool would_trade = false;
  Trial trial(*this, order.market);
  visit_book(order.market, -sign, [&](const OpenOrder& resting) {
    if (sign * get_price(resting.order) > sign * get_price(order)) return false;
    const std::optional<CancelReason> reason =
        rules_.ignores_unfillable_orders ? plan_step(account, order, resting, /*is_liquidation=*/false).maker_reason
                                         : find_violated_term(resting.order);
    would_trade = !reason || reason == CancelReason::self_trade;
    if (would_trade || ++step_count > step_limit) return false;
    if (rules_.ignores_unfillable_orders) unfillable_orders_.emplace_back(resting, *reason);
    trial.save_account(resting.owner);
    add_open_lots(resting.owner, resting.order, -resting.order.size.value);
    return true;
  });
  charge_steps(account, std::min(step_count, step_limit), /*is_check=*/true);
  if (would_trade) return TradingRefusal::post_only_would_cross;
  return step_count > step_limit ? TradingRefusal::work_limit : Refusal();
}

// A failed check costs steps: those of the book's depth if that is too small, and otherwise those of the match.
Refusal Model::check_fill_or_kill(AccountIndex account, const PlaceOrder& order) {
  const int sign = to_sign(order.side);
  const int64_t step_limit = get_step_limit(account, /*is_check=*/true);
  int64_t step_count = 0;
  Integer depth;
  visit_book(order.market, -sign, [&](const OpenOrder& resting) {
    if (depth >= order.size.value || sign * get_price(resting.order) > sign * get_price(order) ||
        ++step_count > step_limit)
      return false;
    if (resting.owner != account) depth += resting.order.size.value;
    return true;
  });
  bool can_fill = depth >= order.size.value;
  if (can_fill) std::tie(can_fill, step_count) = simulate_match(account, order, step_limit);
  if (can_fill) return std::nullopt;
  charge_steps(account, std::min(step_count, step_limit), /*is_check=*/true);
  return step_count > step_limit ? TradingRefusal::work_limit : TradingRefusal::fill_or_kill_unfilled;
}

}  // namespace tuvalo::reference
