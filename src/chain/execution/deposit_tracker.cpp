#include "execution/deposit_tracker.hpp"

namespace tuvalo::execution {

using namespace protocol;

bool DepositTracker::add_attestation(const Committee& committee, ValidatorIndex validator, const Deposit& deposit) {
  if (is_credited(deposit.id)) return false;
  uint32_t& open_count = open_counts_[validator];
  if (open_count >= max_open_attestation_count && !attesters_.contains(deposit)) return false;
  auto& attesters = attesters_[deposit];
  if (std::ranges::count(attesters, validator) == 0) {
    attesters.push_back(validator);
    ++open_count;
  }

  // A repeated attestation counts again, because stakes may have changed.
  Stake stake;
  for (const ValidatorIndex attester : attesters) stake += committee.get_stake(attester);
  if (!committee.is_reached(Threshold::quorum, stake)) return false;

  for (auto entry = attesters_.lower_bound(Deposit{deposit.id});
       entry != attesters_.end() && entry->first.id == deposit.id;) {
    for (const ValidatorIndex attester : entry->second) --open_counts_[attester];
    entry = attesters_.erase(entry);
  }
  credited_ids_.insert(deposit.id);
  return true;
}

void DepositTracker::remove_non_members(const Committee& committee) {
  const auto is_non_member = [&](const auto& entry) { return committee.find_validator(entry.first) == nullptr; };
  for (const auto& count : open_counts_) {
    if (!is_non_member(count) || count.second == 0) continue;
    for (auto& [deposit, attesters] : attesters_) std::erase(attesters, count.first);
    std::erase_if(attesters_, [](const auto& entry) { return entry.second.empty(); });
  }
  std::erase_if(open_counts_, is_non_member);
}

}  // namespace tuvalo::execution
