#include "consensus/quorum_lease.hpp"

namespace tuvalo::consensus {

void QuorumLease::set_committee(Instant now, CommitteePtr committee, std::optional<ValidatorIndex> own_index) {
  committee_ = std::move(committee);
  own_index_ = own_index;
  min_expiry_time_ = Instant::min();
  const auto previous_times = std::exchange(expiry_times_, {});
  for (const protocol::ValidatorInfo& validator : committee_->get_validators()) {
    if (validator.index == own_index_) continue;
    const auto previous = previous_times.find(validator.index);
    expiry_times_[validator.index] = previous != previous_times.end() ? previous->second : now + lease_duration;
  }
}

void QuorumLease::on_message(Instant now, ValidatorIndex peer) {
  if (const auto entry = expiry_times_.find(peer); entry != expiry_times_.end()) entry->second = now + lease_duration;
}

void QuorumLease::on_connection_lost(ValidatorIndex peer) {
  if (const auto entry = expiry_times_.find(peer); entry != expiry_times_.end())
    min_expiry_time_ = entry->second = Instant::min();
}

bool QuorumLease::is_valid(Instant now) {
  if (now < min_expiry_time_) return true;
  Stake stake = own_index_ ? committee_->get_stake(*own_index_) : Stake();
  Instant min_expiry_time = Instant::max();
  for (const auto& [peer, expiry_time] : expiry_times_) {
    if (expiry_time <= now) continue;
    stake += committee_->get_stake(peer);
    min_expiry_time = std::min(min_expiry_time, expiry_time);
  }
  if (!committee_->is_reached(Threshold::quorum, stake)) return false;
  min_expiry_time_ = min_expiry_time;
  return true;
}

}  // namespace tuvalo::consensus
