// The voting rules. Agreement depends on this module alone, provided that the caller passes only verified certificates
// and syncs the state before a signature leaves. spec/voting_rules.pml is its model.
#pragma once

#include "consensus/certificates.hpp"

namespace tuvalo::consensus {

struct VotingState {
  Round voted_round;    // the highest round with a vote or a timeout
  Round timeout_round;  // the highest round with a timeout
  // The locked round is the round of `lock.qc`. With `lock.tc`, it justifies the rounds above after a restart.
  RoundCertificates lock;
  TUVALO_FIELDS(voted_round, timeout_round, lock)
};

// Each try_ function returns whether the statement may be signed, and if so records it.
class SafetyRules {
 public:
  explicit SafetyRules(VotingState state) : state_(std::move(state)) {}

  const VotingState& get_state() const { return state_; }
  Epoch get_epoch() const { return state_.lock.get_epoch(); }

  [[nodiscard]] bool try_vote(Round round, const RoundCertificates& justification);
  // The timeout reports the round of `justification.qc`.
  [[nodiscard]] bool try_timeout(Round round, const RoundCertificates& justification);
  [[nodiscard]] bool try_commit_vote(const QuorumCertificate& qc);

  void raise_lock(const RoundCertificates& certificates);
  // After a restart: locks on `highest`, and allows only timeouts through `last_timeout_only_round`.
  void resume(const RoundCertificates& highest, Round last_timeout_only_round);
  bool is_timeout_only(Round round) const { return round <= last_timeout_only_round_; }

 private:
  VotingState state_;
  Round last_timeout_only_round_;
};

// How many generations above `certified` the newest block that its quorum certificate finalizes is, if there is one.
std::optional<size_t> get_finalized_depth(const Block& certified);

}  // namespace tuvalo::consensus
