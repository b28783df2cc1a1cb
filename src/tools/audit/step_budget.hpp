// The match steps that a block has left. A step is one resting order that a taker visits.
#pragma once

#include "audit/exchange_model.hpp"

namespace tuvalo::audit {

class StepBudget {
 public:
  int64_t compute_limit(const ExchangeModel& model, Account& account, bool is_fill_or_kill_check = false) const {
    if (model.version == 1) return std::max<int64_t>(match_count_, 64);
    int64_t shared_count = match_count_ > 65'536 - 8'192 ? match_count_ : 0;
    if (model.version > 2) shared_count = std::min<int64_t>(shared_count, 8'192);
    if (is_fill_or_kill_check) shared_count = std::min(shared_count, std::max<int64_t>(check_count_, 0));
    return std::max<int64_t>(count_own_steps(model, account) + shared_count, 1);
  }

  void charge_steps(const ExchangeModel& model, Account& account, int64_t step_count,
                    bool is_fill_or_kill_check = false) {
    if (step_count == 0) return;
    const int64_t own_count = std::min(step_count, count_own_steps(model, account));
    account.own_step_count += own_count;
    if (!is_fill_or_kill_check) used_own_count_ += own_count;
    (is_fill_or_kill_check && model.version > 1 ? check_count_ : match_count_) -= step_count - own_count;
    trigger_count_ -= step_count;
  }

  void refill_shared_steps() { match_count_ = 65'536; }
  int64_t get_trigger_step_count() const { return trigger_count_; }

  bool can_fire_trigger(const ExchangeModel& model) const {
    return (model.version == 1 ? match_count_ : trigger_count_) > 0;
  }

 private:
  int64_t count_own_steps(const ExchangeModel& model, Account& account) const {
    if (model.version == 1) return 0;
    const int64_t collateral = model.get_collateral(account);
    const int64_t total_count = used_own_count_ < 4'096 ? std::min<int64_t>(64 + collateral / (25 * one_usd), 1'024)
                                                        : std::min<int64_t>(8 + collateral / (100'000 * one_usd), 64);
    return std::max<int64_t>(total_count - account.own_step_count, 0);
  }

  int64_t used_own_count_ = 0;
  int64_t match_count_ = 65'536;
  int64_t check_count_ = 16'384;
  int64_t trigger_count_ = 8'192;
};

}  // namespace tuvalo::audit
