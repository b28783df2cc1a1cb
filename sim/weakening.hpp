// Selects a weakening of the safety rules, of the leader or of the witness rule. It has an effect only in a program
// that links the mutated copies that weakenings.cmake writes.
#pragma once

#include "protocol/trading.hpp"

namespace tuvalo::sim {

namespace enum_detail = protocol::enum_detail;

TUVALO_NAMED_ENUM(Weakening, none, no_timeout_guard, same_round_timeout_guard, no_lock_on_commit_vote, one_qc_is_final,
                  two_chain_with_gap, highest_qc_ignored, vote_after_timeout, promise_after_cutoff,
                  reservation_not_drained, orders_not_carried, rival_batch_counts, other_witness_counts,
                  altered_witness_counts, old_key_counts, stream_gaps_ignored, promises_not_held,
                  verdict_counts_as_synced, only_checkers_guard)

inline Weakening active_weakening = Weakening::none;

}  // namespace tuvalo::sim
