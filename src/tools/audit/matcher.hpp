// Recomputes what an action does: limit, market and trigger orders, changes, cancels and the dead-man switch.
#pragma once

#include <deque>

#include "audit/dead_man_switches.hpp"
#include "audit/margin_settings.hpp"
#include "audit/step_budget.hpp"

namespace tuvalo::audit {

class Matcher {
 public:
  explicit Matcher(ExchangeModel& model) : model_(model) {}

  void begin_block();
  Decision apply_action(Account& account, const TradingAction& action);
  void fire_triggers();
  // At the account's turn to be liquidated. Returns the match steps taken.
  int64_t fire_account_triggers(Account& account);
  // Whether the chain may have closed a gap that holds `id`.
  bool may_be_too_old(const Account& account, uint64_t id) const;

 private:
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
  Decision apply(Account& account, const AmendOrder& action);
  Decision apply(Account& account, const CancelOrder& action);
  Decision apply(Account& account, const CancelAll& action);
  Decision apply(Account& account, const SetDeadManSwitch& action);
  Decision apply(Account& account, const auto& action) { return change_settings(model_, account, action); }
  void fire_trigger(Account& account, uint64_t id);
  Decision place_trigger(Account& account, const PlaceOrder& action);
  Decision enter_order(Account& account, const PlaceOrder& action);
  // Returns the number of orders fired.
  int64_t fire_market_triggers(const Market& market, int64_t max_count);

  Step plan_step(const RestingOrder& taker, const Exposure& taker_exposure, const RestingOrder& maker,
                 const Exposure& maker_exposure, std::optional<CancelReason> maker_end) const;
  bool can_fill_completely(Account& account, RestingOrder order, int64_t& step_budget);
  Decision check_fill_or_kill(Account& account, const RestingOrder& order);
  // Returns the reason why the rest of `order` must end, if any.
  std::optional<CancelReason> match_order(Account& account, RestingOrder& order, int64_t& step_budget);
  void execute_order(Account& account, RestingOrder order, bool can_rest, int64_t step_limit);

  ExchangeModel& model_;
  StepBudget steps_;
  std::deque<BlockedId> blocked_ids_;
  DeadManSwitches switches_{model_};
};

}  // namespace tuvalo::audit
