// Decides when a validator that has just started may sign again. An old disk looks like a good one, so the decision
// rests on what peers answer to a fresh nonce. spec/restart_rule.pml is its model.
//
// H is the highest ended round known to a quorum. Whatever the validator signed before it started names a round of at
// most H + 2, and its promises one of at most H + 2 + max_promise_lead_rounds.
//
// A validator without a record gets one only from a chain that moves without it. A newcomer needs no exception, because
// it has no voting stake until then (execution/validator_selection.hpp).
//
// A process that has lost its quorum may have been replaced by a standby, so it is suspended: it makes no
// proposal or promise until a quorum has answered a fresh nonce. The same bounds then cover those of a standby. It goes
// on voting, because a quorum may reach it only through other validators.
#pragma once

#include <set>

#include "consensus/messages.hpp"
#include "util/time.hpp"

namespace tuvalo::consensus {

inline constexpr uint64_t max_promise_lead_rounds = 16;
// After H + 2, a restarted process waits this many rounds before it promises. So a standby has promised nothing while
// the chain has advanced by fewer rounds, and a process that only a halt has suspended keeps its turns as leader.
inline constexpr uint64_t standby_margin_rounds = 3;

class RestartRule {
 public:
  explicit RestartRule(bool has_record) : has_record_(has_record) {}

  // The inquiry starts over unless the epoch that ended is known to have outlasted the restart.
  void enter_epoch(Instant now, CommitteePtr committee, std::optional<ValidatorIndex> own_index);

  bool may_sign() const { return may_sign_; }
  bool is_inquiring() const { return !may_sign_ || suspension_round_; }
  // False while the safety record is lost or contradicted by a peer.
  bool has_record() const { return has_record_; }
  bool needs_response_from(ValidatorIndex peer) const { return !responders_.contains(peer); }

  // `is_contradicted`: the peer holds a signature that the safety record does not cover.
  void on_response(ValidatorIndex peer, const StatusResponse& response, bool is_contradicted);
  void on_block_finalized(Instant now, const Block& block);

  // Returns true if the inquiry starts over, and so needs a new nonce. `ended_round` is the highest known.
  bool on_quorum_lost(Round ended_round);

  struct Resumption {
    Round last_unsafe_round;  // H + 2, or round 0 if the epoch began after the restart
    bool may_have_promised = false;
    bool is_restart = false;
  };
  // Returns a value at the moment when the inquiry ends. `certificates` are the highest learned, those of every
  // response included.
  std::optional<Resumption> try_finish(Instant now, const RoundCertificates& certificates, Height executed_height,
                                       Duration round_trip);

 private:
  bool has_quorum() const;
  void start_over();

  CommitteePtr committee_;
  std::optional<ValidatorIndex> own_index_;
  bool has_record_;
  bool may_sign_ = false;
  std::set<ValidatorIndex> responders_;     // only those with a record, since others may have forgotten certificates
  std::optional<Round> last_unsafe_round_;  // H + 2
  std::optional<Round> suspension_round_;   // While it is suspended: the lowest H at which a standby may have promised.
  Instant last_progress_at_;
  // The first finalized block above H + 2, which was certified after the restart.
  std::optional<std::pair<Height, Round>> fresh_block_;
};

}  // namespace tuvalo::consensus
