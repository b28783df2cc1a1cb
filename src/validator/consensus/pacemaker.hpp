// When to propose and when to give up on a round. Timeouts follow the measured round trip, back off with a cap and
// reset on progress. Nothing here affects safety.
#pragma once

#include "consensus/certificates.hpp"
#include "health/adaptive_timeout.hpp"
#include "util/time.hpp"

namespace tuvalo::consensus {

enum class RoundEnd : uint8_t { certified, skipped, timed_out };

// A faulty leader can bring the next block forward by this much.
inline constexpr Duration max_build_time = 15ms;

struct ProposalTiming {
  Instant proposed_at;    // estimated
  Duration build_time{};  // as its leader claims

  // When the leader started to build the block. Blocks are paced by this, so building does not lengthen the interval.
  Instant get_start_time() const;
};

class Pacemaker {
 public:
  Pacemaker(Duration block_interval, Instant now);

  // This process did not run for `stall` before `now`. Extends the round by the part in which a proposal was due.
  void discount_stall(Instant now, Duration stall);

  void enter_round(Instant now, RoundEnd previous_round_end);
  void on_proposal(Instant now, Duration round_trip);
  void on_block_certified(Instant now, const ProposalTiming& timing);

  // When the leader starts to build a child of the newest certified block.
  Instant get_proposal_time() const;
  // When the child of the current round's block is due, if that block is certified.
  Instant get_next_proposal_time(const ProposalTiming& timing) const;
  bool is_block_time_acceptable(const Block& block, const Block& parent, uint64_t chain_time_ms,
                                Duration round_trip) const;

  Instant get_round_deadline(Duration round_trip) const;
  // Whether the round has lasted longer than skipping its leader would have.
  bool is_overdue(Instant now, Duration round_trip) const;
  // False after a long run of failed rounds, so that rounds in which nobody leads do not spin. Also false while the
  // round's proposal is being certified: a timeout would forbid the commit vote, and delay finality by a block.
  bool may_skip_leader(Instant now) const;

 private:
  Instant get_scheduled_time(Instant start_time) const;
  Instant get_child_proposal_time(Instant scheduled_at, Instant start_time) const;
  Instant get_slot_start() const { return std::max(round_entered_at_, parent_timing_.proposed_at + block_interval_); }

  Duration block_interval_;
  health::AdaptiveTimeout proposal_timeout_;
  Instant round_entered_at_;
  ProposalTiming parent_timing_;
  Instant parent_scheduled_at_ = parent_timing_.proposed_at;
  std::optional<Instant> proposal_received_at_;
  Duration certification_latency_{};  // a decaying maximum
  uint64_t failed_round_count_ = 0;   // since the last certified one
  uint64_t timed_out_round_count_ = 0;
};

}  // namespace tuvalo::consensus
