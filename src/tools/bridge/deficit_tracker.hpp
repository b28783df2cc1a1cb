// Compares what the chain owes with the contract's funds. The two are read at different times, and an EVM node that
// lags lacks deposits that the chain has rightly credited. So only credits that are older than the EVM head are
// evidence.
#pragma once

#include <deque>
#include <set>

#include "bridge/policy.hpp"

namespace tuvalo::bridge {

struct Deficit {
  uint64_t amount_micro_usd = 0;
  DeficitCause cause = DeficitCause::missing_funds;
};

class DeficitTracker {
 public:
  // The most by which the host's clock may be behind the EVM chain's.
  static constexpr uint64_t clock_tolerance_s = 2;

  // `view` was read after `contract`, by Unix time `now_s`, and has the statuses of the deposits from `first_index`.
  void record_view(const ContractState& contract, size_t first_index, const execution::BridgeView& view,
                   uint64_t now_s);
  // The deposit has a conflicting id, and is not credited under another as of the last view.
  void add_displaced_deposit(const protocol::Deposit& deposit) { uncredited_final_micro_usd_ += deposit.amount.value; }
  // `contract` may be newer than the last view's.
  Deficit compute_deficit(const ContractState& contract) const;

 private:
  struct InflowSample {
    uint64_t time_s = 0;  // An EVM block from this time on has every deposit that `inflow_micro_usd` rightly counts.
    uint64_t inflow_micro_usd = 0;
  };

  std::deque<InflowSample> samples_;  // ascending by time
  // These are as of the last view.
  size_t final_deposit_count_ = 0;
  unsigned __int128 uncredited_final_micro_usd_ = 0;
  std::set<protocol::Deposit> credited_recent_deposits_;  // credited, although not final at this process's EVM node
};

}  // namespace tuvalo::bridge
