#include "consensus/restart_rule.hpp"

namespace tuvalo::consensus {

// Long enough for a moving chain to finalize a block, and for every reachable peer to contradict the record.
constexpr Duration halt_timeout = 300ms;

void RestartRule::add_to_history(const Committee& committee) {
  if (committee.get_epoch() != history_end_) return;
  for (const protocol::ValidatorInfo& validator : committee.get_validators())
    first_epochs_.try_emplace(validator.index, history_end_);
  ++history_end_;
}

void RestartRule::enter_epoch(Instant now, CommitteePtr committee, std::optional<ValidatorIndex> own_index,
                              Epoch record_epoch) {
  committee_ = std::move(committee);
  add_to_history(*committee_);
  own_index_ = own_index;
  last_progress_at_ = now;
  announcement_holders_.clear();
  peers_without_announcement_.clear();
  // Without a fresh block, the record's epoch may have ended long ago, and an earlier process may have signed since.
  const bool is_newcomer_record =
      record_state_ == RecordState::unannounced || record_state_ == RecordState::provisional;
  if (is_newcomer_record && record_epoch < committee_->get_epoch()) {
    record_state_ = fresh_block_ ? RecordState::complete : RecordState::missing;
  }
  if (fresh_block_) {
    last_unsafe_round_ = fresh_block_->second = Round();
    return;
  }
  may_sign_ = false;
  responders_.clear();
  last_unsafe_round_.reset();
}

bool RestartRule::needs_response_from(ValidatorIndex peer) const {
  if (may_sign_) return false;
  return !responders_.contains(peer) || (own_index_ && !is_announced() && !announcement_holders_.contains(peer));
}

void RestartRule::on_response(ValidatorIndex peer, const StatusResponse& response, bool is_contradicted) {
  if (may_sign_) return;
  const bool is_same_epoch = response.certificates.get_epoch() == committee_->get_epoch();
  if (response.record_state == RecordState::complete ||
      (is_same_epoch && response.record_state != RecordState::missing)) {
    responders_.insert(peer);
  }
  if (is_same_epoch && response.requester_announcement == AnnouncementState::stored) announcement_holders_.insert(peer);
  if (is_same_epoch && response.requester_announcement == AnnouncementState::absent)
    peers_without_announcement_.insert(peer);
  is_contradicted_ |= is_contradicted;
  if (is_contradicted && std::exchange(record_state_, RecordState::missing) != RecordState::missing && !has_quorum()) {
    last_unsafe_round_.reset();
    fresh_block_.reset();
  }
  update_record_state();
}

bool RestartRule::is_in_first_epoch() const {
  // The members of epoch 0 start with a record, and so never announce.
  if (!own_index_ || committee_->get_epoch() == Epoch()) return false;
  const auto found = first_epochs_.find(*own_index_);
  return found != first_epochs_.end() && found->second == committee_->get_epoch();
}

void RestartRule::update_record_state() {
  if (record_state_ == RecordState::missing && !is_contradicted_ && is_in_first_epoch() &&
      is_quorum(peers_without_announcement_, true)) {
    record_state_ = RecordState::unannounced;
  }
  if (record_state_ == RecordState::unannounced && is_announced()) record_state_ = RecordState::provisional;
  if (record_state_ == RecordState::provisional && fresh_block_) record_state_ = RecordState::complete;
}

void RestartRule::on_block_finalized(Instant now, const Block& block) {
  last_progress_at_ = now;
  if (!fresh_block_ && last_unsafe_round_ && block.epoch == committee_->get_epoch() &&
      block.round > *last_unsafe_round_) {
    fresh_block_.emplace(block.height, block.round);
    update_record_state();
  }
}

bool RestartRule::is_quorum(const Peers& peers, bool includes_self) const {
  Stake stake = own_index_ && includes_self ? committee_->get_stake(*own_index_) : Stake();
  for (const ValidatorIndex peer : peers) stake += committee_->get_stake(peer);
  return committee_->is_reached(Threshold::quorum, stake);
}

std::optional<Round> RestartRule::try_finish(Instant now, const RoundCertificates& certificates, Height executed_height,
                                             Duration round_trip) {
  if (may_sign_) return std::nullopt;
  if (!last_unsafe_round_) {
    if (!has_quorum()) return std::nullopt;
    last_unsafe_round_ = certificates.get_ended_round() + 2;
    last_progress_at_ = now;
  }
  // A lock on a fresh block covers whatever was signed before. A non-member stays without a record, because it must
  // announce once it has joined.
  const bool has_fresh_lock = fresh_block_ && certificates.qc.statement.round >= fresh_block_->second;
  if (has_fresh_lock && own_index_ && record_state_ == RecordState::missing) {
    record_state_ = RecordState::unannounced;
    update_record_state();
  }
  const bool has_caught_up = has_fresh_lock && executed_height >= fresh_block_->first;
  const bool is_halted = now - last_progress_at_ > halt_timeout + 2 * round_trip;
  if (record_state_ < RecordState::provisional || !(has_caught_up || is_halted)) return std::nullopt;
  may_sign_ = true;
  return last_unsafe_round_;
}

}  // namespace tuvalo::consensus
