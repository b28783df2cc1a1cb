// Selects a weakening of the safety rules, of the leader or of the witness rule. It has an effect only in a program
// that links the mutated copies that weakenings.cmake writes.
#pragma once

#include "protocol/trading.hpp"

namespace tuvalo::sim {

namespace enum_detail = protocol::enum_detail;

// The safety rule that each removes:
//   no_timeout_guard          No commit vote for a round at or below a timeout
//   same_round_timeout_guard  The same, for earlier rounds
//   no_lock_on_commit_vote    A commit vote raises the lock
//   one_qc_is_final           A QC alone is not final
//   two_chain_with_gap        Two QCs are final only in consecutive rounds
//   highest_qc_ignored        A proposal after a timeout extends the highest reported QC
//   vote_after_timeout        No vote in a round after a timeout in it
// What the leader then does:
//   promise_after_cutoff      Goes on promising for a block that it is building
//   reservation_not_drained   Builds its block without its last promises
//   orders_not_carried        Leaves out the orders that no lane delivered
//   rival_batch_counts        Counts a batch that its block does not descend from
//   other_witness_counts      Counts a copy of the order with another witness digest
//   altered_witness_counts    Relies on voters that accept a witness which does not match its entry
//   old_key_counts            Counts a copy under a key that no longer executes
//   stream_gaps_ignored       Promises an action that a later one of its stream has overtaken
//   promises_not_held         Sends a promise before it knows the blocks that could overtake the action
// The change of the witness rule:
//   verdict_counts_as_synced  A checker's verdict counts as its sync report
//   only_checkers_guard       Only a batch's checkers wait for its witnesses
TUVALO_NAMED_ENUM(Weakening, none, no_timeout_guard, same_round_timeout_guard, no_lock_on_commit_vote, one_qc_is_final,
                  two_chain_with_gap, highest_qc_ignored, vote_after_timeout, promise_after_cutoff,
                  reservation_not_drained, orders_not_carried, rival_batch_counts, other_witness_counts,
                  altered_witness_counts, old_key_counts, stream_gaps_ignored, promises_not_held,
                  verdict_counts_as_synced, only_checkers_guard)

inline Weakening active_weakening = Weakening::none;

}  // namespace tuvalo::sim
