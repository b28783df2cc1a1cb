#include "consensus/restart_rule.hpp"

#include "consensus/block_rules.hpp"

namespace tuvalo::consensus {
namespace {

// Long enough for a moving chain to finalize a block, and for every reachable peer to contradict the record.
constexpr Duration halt_timeout = 300ms;

// An upper bound on the faulty stake among `validators`. It is below a third if only a few of them fit in a third.
Stake bound_faulty_stake(const Committee& committee, const std::set<ValidatorIndex>& validators) {
  std::vector<Stake> stakes;
  for (const protocol::ValidatorInfo& validator : committee.get_validators()) {
    if (validators.contains(validator.index)) stakes.push_back(validator.stake);
  }
  std::ranges::sort(stakes);
  const Stake third(committee.get_total_stake().value / 3);
  Stake smallest_sum;
  Stake largest_sum;
  for (size_t i = 0; i < stakes.size() && smallest_sum + stakes[i] <= third; ++i) {
    smallest_sum += stakes[i];
    largest_sum += stakes[stakes.size() - 1 - i];
  }
  return std::min(largest_sum, third);
}

}  // namespace

void RestartRule::enter_epoch(Instant now, CommitteePtr committee, std::optional<ValidatorIndex> own_index,
                              Epoch record_epoch, bool is_newcomer) {
  committee_ = std::move(committee);
  own_index_ = own_index;
  last_progress_at_ = now;
  needs_announcement_ = is_newcomer;
  announcement_holders_.clear();
  peers_without_announcement_.clear();
  // The record's epoch may have ended long ago, and an earlier process may have signed since.
  if (record_state_ == RecordState::provisional && record_epoch < committee_->get_epoch())
    record_state_ = RecordState::missing;
  if (fresh_block_) {
    last_unsafe_round_ = fresh_block_->second = Round();
    return;
  }
  is_finished_ = false;
  responders_.clear();
  last_unsafe_round_.reset();
}

bool RestartRule::needs_response_from(ValidatorIndex peer) const {
  return (!is_finished_ && !responders_.contains(peer)) ||
         (needs_announcement_ && !announcement_holders_.contains(peer));
}

void RestartRule::on_response(ValidatorIndex peer, const StatusResponse& response, bool is_contradicted) {
  const bool is_same_epoch = response.certificates.get_epoch() == committee_->get_epoch();
  if (response.record_state == RecordState::complete ||
      (is_same_epoch && response.record_state == RecordState::provisional)) {
    responders_.insert(peer);
  }
  is_contradicted_ |= is_contradicted;
  if (is_contradicted && std::exchange(record_state_, RecordState::missing) != RecordState::missing && !has_quorum()) {
    last_unsafe_round_.reset();
    fresh_block_.reset();
  }
  if (is_same_epoch && needs_announcement_) on_announcement_state(peer, response.requester_announcement);
}

void RestartRule::on_announcement_state(ValidatorIndex peer, AnnouncementState state) {
  if (state == AnnouncementState::stored) announcement_holders_.insert(peer);
  if (state == AnnouncementState::absent) peers_without_announcement_.insert(peer);
  if (record_state_ == RecordState::missing && !is_contradicted_ &&
      proves_absence(sum_stake(peers_without_announcement_))) {
    record_state_ = fresh_block_ ? RecordState::complete : RecordState::provisional;
  }
  const Stake other_stake = committee_->get_total_stake() - get_own_stake() - sum_stake(announcement_holders_);
  needs_announcement_ = proves_absence(other_stake + bound_faulty_stake(*committee_, announcement_holders_));
}

// The second condition lets a validator with more than a third of stake complete its announcement.
bool RestartRule::proves_absence(Stake peer_stake) const {
  return committee_->is_reached(Threshold::quorum, peer_stake + get_own_stake()) &&
         committee_->is_reached(Threshold::one_honest, peer_stake);
}

void RestartRule::on_block_finalized(Instant now, const Block& block) {
  last_progress_at_ = now;
  if (needs_announcement_ && !is_lane_empty(block, *own_index_)) needs_announcement_ = false;
  if (!fresh_block_ && last_unsafe_round_ && block.epoch == committee_->get_epoch() &&
      block.round > *last_unsafe_round_) {
    fresh_block_.emplace(block.height, block.round);
    if (record_state_ == RecordState::provisional) record_state_ = RecordState::complete;
  }
}

Stake RestartRule::sum_stake(const Peers& peers) const {
  Stake stake;
  for (const ValidatorIndex peer : peers) stake += committee_->get_stake(peer);
  return stake;
}

bool RestartRule::has_quorum() const {
  const Stake own_stake = record_state_ != RecordState::missing ? get_own_stake() : Stake();
  return committee_->is_reached(Threshold::quorum, sum_stake(responders_) + own_stake);
}

std::optional<Round> RestartRule::try_finish(Instant now, const RoundCertificates& certificates, Height executed_height,
                                             Duration round_trip) {
  if (is_finished_) return std::nullopt;
  if (!last_unsafe_round_) {
    if (!has_quorum()) return std::nullopt;
    last_unsafe_round_ = certificates.get_ended_round() + 2;
    last_progress_at_ = now;
  }
  // A lock on a fresh block covers whatever was signed before.
  const bool has_fresh_lock = fresh_block_ && certificates.qc.statement.round >= fresh_block_->second;
  if (has_fresh_lock) record_state_ = RecordState::complete;
  const bool has_caught_up = has_fresh_lock && executed_height >= fresh_block_->first;
  const bool is_halted = now - last_progress_at_ > halt_timeout + 2 * round_trip;
  if (record_state_ == RecordState::missing || needs_announcement_ || !(has_caught_up || is_halted))
    return std::nullopt;
  is_finished_ = true;
  return last_unsafe_round_;
}

}  // namespace tuvalo::consensus
