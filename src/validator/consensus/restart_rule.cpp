#include "consensus/restart_rule.hpp"

namespace tuvalo::consensus {

// Long enough for a moving chain to finalize a block, and for every reachable peer to contradict the record.
constexpr Duration halt_timeout = 300ms;

void RestartRule::enter_epoch(Instant now, CommitteePtr committee, std::optional<ValidatorIndex> own_index) {
  committee_ = std::move(committee);
  own_index_ = own_index;
  last_progress_at_ = now;
  if (!fresh_block_) return start_over();
  last_unsafe_round_ = fresh_block_->second = Round();
  if (!suspension_round_) return;
  suspension_round_ = Round();
  responders_.clear();
}

void RestartRule::start_over() {
  may_sign_ = false;
  responders_.clear();
  last_unsafe_round_.reset();
  suspension_round_.reset();
  fresh_block_.reset();
}

bool RestartRule::on_quorum_lost(Round ended_round) {
  if (suspension_round_ || !last_unsafe_round_) return false;
  if (may_sign_) {
    suspension_round_ = ended_round + standby_margin_rounds;
    responders_.clear();
  } else {
    start_over();
  }
  return true;
}

void RestartRule::on_response(ValidatorIndex peer, const StatusResponse& response, bool is_contradicted) {
  if (is_contradicted && suspension_round_) start_over();
  if (response.has_record) responders_.insert(peer);
  if (is_contradicted && std::exchange(has_record_, false) && !has_quorum()) {
    last_unsafe_round_.reset();
    fresh_block_.reset();
  }
}

void RestartRule::on_block_finalized(Instant now, const Block& block) {
  last_progress_at_ = now;
  if (!fresh_block_ && last_unsafe_round_ && block.epoch == committee_->get_epoch() &&
      block.round > *last_unsafe_round_) {
    fresh_block_.emplace(block.height, block.round);
  }
}

bool RestartRule::has_quorum() const {
  Stake stake = own_index_ && has_record_ ? committee_->get_stake(*own_index_) : Stake();
  for (const ValidatorIndex peer : responders_) stake += committee_->get_stake(peer);
  return committee_->is_reached(Threshold::quorum, stake);
}

std::optional<RestartRule::Resumption> RestartRule::try_finish(Instant now, const RoundCertificates& certificates,
                                                               Height executed_height, Duration round_trip) {
  if (suspension_round_ && has_quorum()) {
    const Round ended_round = certificates.get_ended_round();
    return Resumption{ended_round + 2, ended_round >= *std::exchange(suspension_round_, {})};
  }
  if (may_sign_) return std::nullopt;
  if (!last_unsafe_round_) {
    if (!has_quorum()) return std::nullopt;
    last_unsafe_round_ = certificates.get_ended_round() + 2;
    last_progress_at_ = now;
  }
  // A lock on a fresh block covers whatever was signed before.
  const bool has_fresh_lock = fresh_block_ && certificates.qc.statement.round >= fresh_block_->second;
  has_record_ |= has_fresh_lock;
  const bool has_caught_up = has_fresh_lock && executed_height >= fresh_block_->first;
  const bool is_halted = now - last_progress_at_ > halt_timeout + 2 * round_trip;
  if (!has_record_ || !(has_caught_up || is_halted)) return std::nullopt;
  may_sign_ = true;
  return Resumption{*last_unsafe_round_, *last_unsafe_round_ > Round(), true};
}

}  // namespace tuvalo::consensus
