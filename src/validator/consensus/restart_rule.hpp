// Decides when a validator that has just started may sign again. An old disk looks like a good one, so the decision
// rests on what peers answer to a fresh nonce. spec/restart_rule.pml is its model.
//
// H is the highest ended round known to a quorum. Whatever the validator signed before it started names a round of at
// most H + 2, and its promises one of at most H + 2 + max_promise_lead_rounds.
//
// A newcomer is a member that joined after the genesis and has no batch in a final block. Its empty disk looks like a
// lost one, so in each epoch it signs nothing before peers have stored its announcement. It waits for so many that the
// other peers and the faulty ones cannot be a quorum with it. If such a quorum does answer that it holds neither an
// announcement nor a certified batch, the validator has therefore signed nothing in this epoch.
#pragma once

#include <set>

#include "consensus/messages.hpp"
#include "util/time.hpp"

namespace tuvalo::consensus {

inline constexpr uint64_t max_promise_lead_rounds = 16;

class RestartRule {
 public:
  explicit RestartRule(RecordState record_state) : record_state_(record_state) {}

  // The inquiry starts over unless the epoch that ended is known to have outlasted the restart.
  void enter_epoch(Instant now, CommitteePtr committee, std::optional<ValidatorIndex> own_index, Epoch record_epoch,
                   bool is_newcomer);

  bool may_sign() const { return is_finished_ && !needs_announcement_; }
  bool is_finished() const { return is_finished_; }
  bool needs_announcement() const { return needs_announcement_; }
  RecordState get_record_state() const { return record_state_; }
  bool needs_response_from(ValidatorIndex peer) const;

  // `is_contradicted`: the peer holds a signature that the safety record does not cover.
  void on_response(ValidatorIndex peer, const StatusResponse& response, bool is_contradicted);
  void on_block_finalized(Instant now, const Block& block);

  // Returns H + 2 at the moment when the inquiry finishes, or round 0 if the epoch began after the restart.
  // `certificates` are the highest learned, those of every response included.
  std::optional<Round> try_finish(Instant now, const RoundCertificates& certificates, Height executed_height,
                                  Duration round_trip);

 private:
  using Peers = std::set<ValidatorIndex>;

  Stake sum_stake(const Peers& peers) const;
  Stake get_own_stake() const { return own_index_ ? committee_->get_stake(*own_index_) : Stake(); }
  bool has_quorum() const;
  bool proves_absence(Stake peer_stake) const;
  void on_announcement_state(ValidatorIndex peer, AnnouncementState state);

  CommitteePtr committee_;
  std::optional<ValidatorIndex> own_index_;
  RecordState record_state_;
  bool is_finished_ = false;
  bool is_contradicted_ = false;
  bool needs_announcement_ = false;
  Peers responders_;  // only those with a record, since others may have forgotten certificates
  Peers announcement_holders_;
  Peers peers_without_announcement_;
  std::optional<Round> last_unsafe_round_;  // H + 2
  Instant last_progress_at_;
  // The first finalized block above H + 2, which was certified after the restart.
  std::optional<std::pair<Height, Round>> fresh_block_;
};

}  // namespace tuvalo::consensus
