// When to propose and when to give up on a round. Timeouts follow the measured round trip, back off with a cap and
// reset on progress. Nothing here affects safety.
#pragma once

#include "consensus/certificates.hpp"
#include "health/adaptive_timeout.hpp"
#include "util/time.hpp"

namespace tuvalo::consensus {

enum class RoundEnd : uint8_t { certified, skipped, timed_out };

class Pacemaker {
 public:
  Pacemaker(Duration block_interval, Instant now);

  // This process did not run for `stall` before `now`. Extends the round by the part in which a proposal was due.
  void discount_stall(Instant now, Duration stall);

  void enter_round(Instant now, RoundEnd previous_round_end);
  void on_proposal(Instant now, Duration round_trip);
  // The newest certified block was proposed at about `proposed_at`.
  void on_block_certified(Instant now, std::optional<Instant> proposed_at);

  // When the leader proposes a child of the newest certified block.
  Instant get_proposal_time() const;
  // When the child of the current round's block is due, if that block is proposed at `proposed_at` and certified.
  Instant get_next_proposal_time(Instant proposed_at) const;
  bool is_block_time_acceptable(const Block& block, const Block& parent, uint64_t chain_time_ms,
                                Duration round_trip) const;

  Instant get_round_deadline(Duration round_trip) const;
  // Whether the round has lasted longer than skipping its leader would have.
  bool is_overdue(Instant now, Duration round_trip) const;
  // False after a long run of failed rounds, so that rounds in which nobody leads do not spin. Also false while the
  // round's proposal is being certified: a timeout would forbid the commit vote, and delay finality by a block.
  bool may_skip_leader(Instant now) const;

 private:
  Instant get_scheduled_time(Instant proposed_at) const;
  Instant get_child_proposal_time(Instant scheduled_at, Instant proposed_at) const;
  Instant get_slot_start() const { return std::max(round_entered_at_, parent_proposed_at_ + block_interval_); }

  Duration block_interval_;
  health::AdaptiveTimeout proposal_timeout_;
  Instant round_entered_at_;
  Instant parent_proposed_at_;
  Instant parent_scheduled_at_ = parent_proposed_at_;
  std::optional<Instant> proposal_received_at_;
  Duration certification_latency_{};  // a decaying maximum
  uint64_t failed_round_count_ = 0;   // since the last certified one
  uint64_t timed_out_round_count_ = 0;
};

}  // namespace tuvalo::consensus
