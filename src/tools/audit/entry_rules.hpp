// The checks of docs/trading-rules.md that an order passes before it can trade, in their order.
#pragma once

#include "audit/exchange_model.hpp"

namespace tuvalo::audit {

using Decision = std::optional<TradingRefusal>;  // Empty if the action takes effect.

inline bool is_within_limit(const RestingOrder& taker, int64_t price) {
  return get_sign(taker.side) * (taker.price - price) >= 0;
}
bool is_crossing(const ExchangeModel& model, const RestingOrder& order);
// Why a resting order of `maker` is cancelled as soon as `taker` meets it, if it is.
inline std::optional<CancelReason> find_maker_end(const ExchangeModel& model, const Account& taker,
                                                  const Account& maker, MarketId market) {
  if (model.has_expired_switch(maker, market)) return CancelReason::dead_man_switch;
  return &taker == &maker ? std::optional(CancelReason::self_trade) : std::nullopt;
}
inline bool can_rest(const PlaceOrder& order) {
  return order.type == OrderType::limit &&
         (order.time_in_force == TimeInForce::gtc || order.time_in_force == TimeInForce::post_only);
}
// A market order gets its limit price here.
RestingOrder make_entering_order(const ExchangeModel& model, const PlaceOrder& order);

Decision check_fields(const ExchangeModel& model, const PlaceOrder& order);
// `replaced_size` is the open size that a modify gives back.
Decision check_entry(const ExchangeModel& model, Account& account, const RestingOrder& order, int64_t replaced_size);
Decision check_trigger(const ExchangeModel& model, Account& account, const PlaceOrder& order);
// Whether `amount` may leave the cross group.
Decision check_removal(const ExchangeModel& model, Account& account, int64_t amount);
Decision check_withdrawal(const ExchangeModel& model, Account& account, int64_t amount);

}  // namespace tuvalo::audit
