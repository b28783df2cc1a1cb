// sim/weakenings.cmake mutates expressions of this file, to test that the simulators detect each mutation.
#include "consensus/safety_rules.hpp"

namespace tuvalo::consensus {
namespace {

bool follows_qc(Round round, const RoundCertificates& justification) {
  return justification.qc.statement.round + 1 == round;
}

bool follows_tc(Round round, const RoundCertificates& justification) {
  return justification.tc && justification.tc->round + 1 == round && justification.qc.statement.round < round;
}

bool extends_highest_reported_qc(const RoundCertificates& justification) {
  return justification.qc.statement.round >= justification.tc->get_highest_qc_round();
}

}  // namespace

bool SafetyRules::try_vote(Round round, const RoundCertificates& justification) {
  if (justification.get_epoch() != get_epoch() || is_timeout_only(round) || round <= state_.voted_round) return false;
  const bool is_justified = follows_qc(round, justification) ||
                            (follows_tc(round, justification) && extends_highest_reported_qc(justification));
  if (!is_justified) return false;
  state_.voted_round = round;
  raise_lock(justification);
  return true;
}

bool SafetyRules::try_timeout(Round round, const RoundCertificates& justification) {
  if (justification.get_epoch() != get_epoch() || round < state_.voted_round) return false;
  if (justification.qc.statement.round < state_.lock.qc.statement.round) return false;
  if (!follows_qc(round, justification) && !follows_tc(round, justification)) return false;
  state_.voted_round = std::max(state_.voted_round, round);
  state_.timeout_round = round;
  raise_lock(justification);
  return true;
}

bool SafetyRules::try_commit_vote(const QuorumCertificate& qc) {
  const Round round = qc.statement.round;
  if (qc.statement.epoch != get_epoch() || is_timeout_only(round) || round <= state_.timeout_round) return false;
  raise_lock({qc});
  return true;
}

void SafetyRules::resume(const RoundCertificates& highest, Round last_timeout_only_round) {
  raise_lock(highest);
  last_timeout_only_round_ = last_timeout_only_round;
}

void SafetyRules::raise_lock(const RoundCertificates& certificates) {
  RoundCertificates& lock = state_.lock;
  if (certificates.qc.statement.round > lock.qc.statement.round) lock.qc = certificates.qc;
  if (certificates.tc && certificates.tc->round > lock.get_ended_round()) lock.tc = certificates.tc;
  if (lock.tc && lock.tc->round <= lock.qc.statement.round) lock.tc.reset();
}

std::optional<size_t> get_finalized_depth(const Block& certified) {
  if (certified.parent.statement.round + 1 != certified.round) return std::nullopt;
  return 1;
}

}  // namespace tuvalo::consensus
