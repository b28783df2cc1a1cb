// Decides when a validator that has just started may sign again. An old disk looks like a good one, so the decision
// rests on what peers answer to a fresh nonce. spec/restart_rule.pml is its model.
//
// H is the highest ended round known to a quorum. Whatever the validator signed before it started names a round of at
// most H + 2, and its promises one of at most H + 2 + max_promise_lead_rounds.
//
// A newcomer's empty disk looks like a lost one. So a validator that starts without a record signs nothing before a
// quorum of peers has stored its announcement. If it is in its first epoch, and the peers that hold no announcement are
// a quorum together with it, the two quorums would share an honest peer: it has never signed.
#pragma once

#include <set>

#include "consensus/messages.hpp"
#include "util/time.hpp"

namespace tuvalo::consensus {

inline constexpr uint64_t max_promise_lead_rounds = 16;

class RestartRule {
 public:
  explicit RestartRule(RecordState record_state) : record_state_(record_state) {}

  // Ignored unless `committee` is of epoch 0 or follows the last one that was not ignored.
  void add_to_history(const Committee& committee);
  // The inquiry starts over unless the epoch that ended is known to have outlasted the restart.
  void enter_epoch(Instant now, CommitteePtr committee, std::optional<ValidatorIndex> own_index, Epoch record_epoch);

  bool may_sign() const { return may_sign_; }
  RecordState get_record_state() const { return record_state_; }
  bool needs_response_from(ValidatorIndex peer) const;

  // `is_contradicted`: the peer holds a signature that the safety record does not cover.
  void on_response(ValidatorIndex peer, const StatusResponse& response, bool is_contradicted);
  void on_block_finalized(Instant now, const Block& block);

  // Returns H + 2 at the moment when signing becomes allowed, or round 0 if the epoch began after the restart.
  // `certificates` are the highest learned, those of every response included.
  std::optional<Round> try_finish(Instant now, const RoundCertificates& certificates, Height executed_height,
                                  Duration round_trip);

 private:
  using Peers = std::set<ValidatorIndex>;

  bool is_quorum(const Peers& peers, bool includes_self) const;
  bool has_quorum() const { return is_quorum(responders_, record_state_ != RecordState::missing); }
  bool is_announced() const {
    return record_state_ >= RecordState::provisional || is_quorum(announcement_holders_, false);
  }
  bool is_in_first_epoch() const;
  void update_record_state();

  CommitteePtr committee_;
  std::optional<ValidatorIndex> own_index_;
  boost::container::flat_map<ValidatorIndex, Epoch> first_epochs_;  // complete for the epochs before `history_end_`
  Epoch history_end_;
  RecordState record_state_;
  bool may_sign_ = false;
  bool is_contradicted_ = false;
  Peers responders_;  // only those with a record, since others may have forgotten certificates
  Peers announcement_holders_;
  Peers peers_without_announcement_;
  std::optional<Round> last_unsafe_round_;  // H + 2
  Instant last_progress_at_;
  // The first finalized block above H + 2, which was certified after the restart.
  std::optional<std::pair<Height, Round>> fresh_block_;
};

}  // namespace tuvalo::consensus
