#include "bridge/deficit_tracker.hpp"

namespace tuvalo::bridge {

using execution::DepositStatus;

void DeficitTracker::record_view(const ContractState& contract, size_t first_index, const execution::BridgeView& view,
                                 uint64_t now_s) {
  const uint64_t time_s = std::max(now_s, contract.head.time_s) + clock_tolerance_s;
  if (!samples_.empty() && samples_.back().time_s >= time_s) {
    samples_.back().inflow_micro_usd = view.inflow_micro_usd;
  } else if (samples_.empty() || samples_.back().inflow_micro_usd != view.inflow_micro_usd) {
    samples_.push_back({time_s, view.inflow_micro_usd});
  }
  while (samples_.size() > 1 && samples_[1].time_s <= contract.head.time_s) samples_.pop_front();

  final_deposit_count_ = contract.final_deposit_count;
  uncredited_final_micro_usd_ = 0;
  credited_recent_deposits_.clear();
  for (size_t index = first_index; index < contract.history.deposits.size(); ++index) {
    const protocol::Deposit& deposit = contract.history.deposits[index];
    const size_t offset = index - first_index;
    // A validator that is catching up reports one page of statuses.
    const DepositStatus status =
        offset < view.deposit_statuses.size() ? view.deposit_statuses[offset] : DepositStatus::credited;
    if (index >= final_deposit_count_ && status == DepositStatus::credited) credited_recent_deposits_.insert(deposit);
    if (index < final_deposit_count_ && status == DepositStatus::uncredited)
      uncredited_final_micro_usd_ += deposit.amount.value;
  }
}

// An uncredited deposit is owed too, and so backs nothing. So is a conflicting one until it is final and raises the
// alarm itself, because finality may outlast the dispute period.
Deficit DeficitTracker::compute_deficit(const ContractState& contract) const {
  using Wide = unsigned __int128;
  if (samples_.empty()) return {};
  Wide uncredited = uncredited_final_micro_usd_;
  for (size_t index = final_deposit_count_; index < contract.history.deposits.size(); ++index) {
    const protocol::Deposit& deposit = contract.history.deposits[index];
    if (!credited_recent_deposits_.contains(deposit)) uncredited += deposit.amount.value;
  }
  const Wide funds = Wide{contract.summary.balance_micro_usd} + contract.history.total_paid_micro_usd +
                     contract.history.inherited_paid_micro_usd.value_or(0);
  const Wide owed = uncredited + samples_.back().inflow_micro_usd;
  if (owed <= funds) return {};

  Deficit deficit{static_cast<uint64_t>(std::min<Wide>(owed - funds, UINT64_MAX)), DeficitCause::unknown};
  for (const auto& [time_s, inflow_micro_usd] : samples_) {
    if (time_s > contract.head.time_s) break;
    deficit.cause = uncredited + inflow_micro_usd > funds ? DeficitCause::missing_funds : DeficitCause::newer_credits;
  }
  return deficit;
}

}  // namespace tuvalo::bridge
