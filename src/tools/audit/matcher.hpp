// Recomputes what an action does: limit, market and trigger orders, modify, cancel, cancel-all and the dead-man switch.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "audit/exchange_model.hpp"

namespace tuvalo::audit {

class Matcher {
 public:
  using Decision = std::optional<TradingRefusal>;  // Empty if the action takes effect.

  explicit Matcher(ExchangeModel& model) : model_(model) {}

  void begin_block();
  Decision apply_action(Account& account, const TradingAction& action);
  void fire_triggers();

 private:
  using SwitchKey = std::pair<TraderIndex, std::optional<MarketId>>;
  struct BlockedId {
    Height height = 0;
    TraderIndex trader = 0;
    uint64_t id = 0;
  };
  // A trade, or the reason why the taker's or the maker's order ends instead.
  struct Step {
    std::optional<CancelReason> taker_end;
    std::optional<CancelReason> maker_end;
    PlannedFill maker;
    PlannedFill taker;
  };

  Decision apply(Account& account, const PlaceOrder& action);
  Decision apply(Account& account, const ModifyOrder& action);
  Decision apply(Account& account, const CancelOrder& action);
  Decision apply(Account& account, const CancelAll& action);
  Decision apply(Account& account, const SetDeadManSwitch& action);
  Decision place_trigger(Account& account, const PlaceOrder& action);
  Decision enter_order(Account& account, const PlaceOrder& action);
  void fire_trigger(Account& account, uint64_t id);

  Decision check_fields(const PlaceOrder& order) const;
  int64_t compute_limit_price(const PlaceOrder& order) const;
  Decision check_margin(Account& account, const RestingOrder& order, int64_t replaced_size) const;
  Decision check_entry(Account& account, const RestingOrder& order, int64_t replaced_size) const;
  bool is_crossing(const RestingOrder& order) const;
  int64_t get_step_budget() const;
  Step plan_step(const RestingOrder& taker, const Exposure& taker_exposure, const RestingOrder& maker,
                 const Exposure& maker_exposure, bool is_same_account) const;
  bool can_fill_completely(Account& account, RestingOrder order);
  void execute_order(Account& account, RestingOrder order, bool can_rest, int64_t step_budget);

  ExchangeModel& model_;
  int64_t block_step_count_ = 0;
  std::deque<BlockedId> blocked_ids_;
  std::map<SwitchKey, uint64_t> switch_deadlines_ms_;
  std::set<std::pair<uint64_t, SwitchKey>> switch_queue_;
};

}  // namespace tuvalo::audit
