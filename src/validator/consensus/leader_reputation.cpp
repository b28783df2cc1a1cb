#include "consensus/leader_reputation.hpp"

#include "protocol/limits.hpp"

namespace tuvalo::consensus {

constexpr unsigned max_penalty_exponent = 5;
// Two idle heartbeat intervals, after which every peer that shares a penalty has reported it.
constexpr Duration penalty_agreement_time = std::chrono::milliseconds(130);

void LeaderReputation::set_committee(CommitteePtr committee, std::optional<ValidatorIndex> own_index) {
  committee_ = std::move(committee);
  own_index_ = own_index;
  for (const protocol::ValidatorInfo& validator : committee_->get_validators()) entries_.try_emplace(validator.index);
  if (own_index) entries_.erase(*own_index);
}

void LeaderReputation::on_heartbeat(ValidatorIndex sender, const Heartbeat& heartbeat) {
  if (heartbeat.suspects.size() > protocol::max_validator_count) return;
  Entry& entry = entries_[sender];
  entry.epoch = heartbeat.progress.epoch;
  entry.first_leader_round = heartbeat.first_leader_round;
  entry.suspects = heartbeat.suspects;
}

// The penalty lasts for about two of the leader's turns, and doubles each time that it fails again.
void LeaderReputation::on_leader_failed(Instant now, ValidatorIndex leader, Duration block_interval) {
  const auto found = entries_.find(leader);
  if (found == entries_.end()) return;
  Entry& failed = found->second;
  const size_t turn_rounds = std::max<size_t>(committee_->get_validators().size(), 10);
  failed.penalized_at = now;
  failed.penalized_until = now + block_interval * static_cast<int64_t>(turn_rounds * (2U << failed.failure_count));
  failed.failure_count = std::min(failed.failure_count + 1, max_penalty_exponent);

  // If more than a third of stake seems to fail, the cause is the network and not the leaders.
  Stake penalized_stake;
  for (const auto& [index, entry] : entries_) {
    if (entry.penalized_until > now && !peers_.get_health(index).is_silent)
      penalized_stake += committee_->get_stake(index);
  }
  if (!committee_->is_reached(Threshold::one_honest, penalized_stake)) return;
  for (auto& [index, entry] : entries_) {
    entry.penalized_until = now;
    entry.failure_count = 0;
  }
}

void LeaderReputation::on_leader_succeeded(ValidatorIndex leader) {
  if (const auto found = entries_.find(leader); found != entries_.end()) found->second.failure_count = 0;
}

void LeaderReputation::update(Instant now) {
  suspects_.clear();
  unfit_peers_.clear();
  for (const auto& [index, entry] : entries_) {
    if (committee_->find_validator(index) == nullptr) continue;
    const bool is_unfit = peers_.get_own_report().lists_as_impaired(index) || peers_.get_health(index).is_starved;
    if (is_unfit || now < std::min(entry.penalized_until, entry.penalized_at + penalty_agreement_time))
      unfit_peers_.push_back(index);
    if (is_unfit || now < entry.penalized_until) suspects_.push_back(index);
  }
}

bool LeaderReputation::is_unfit(ValidatorIndex validator) const {
  return std::ranges::binary_search(unfit_peers_, validator);
}

bool LeaderReputation::is_suspected_by_quorum(ValidatorIndex validator) const {
  Stake stake;
  if (own_index_ && std::ranges::binary_search(suspects_, validator)) stake = committee_->get_stake(*own_index_);
  for (const auto& [index, entry] : entries_) {
    if (std::ranges::find(entry.suspects, validator) != entry.suspects.end() && !peers_.get_health(index).is_silent) {
      stake += committee_->get_stake(index);
    }
  }
  return committee_->is_reached(Threshold::quorum, stake);
}

bool LeaderReputation::is_abstaining(ValidatorIndex peer, Round round) const {
  const auto found = entries_.find(peer);
  if (found == entries_.end()) return false;
  const Entry& entry = found->second;
  return !entry.first_leader_round || (entry.epoch == committee_->get_epoch() && round < *entry.first_leader_round);
}

}  // namespace tuvalo::consensus
