// Decides from final blocks whether a promise was kept.
//
// A block carries an order if one of its batches has the order's entry under a key that is in use at that block.
// Witnesses and verdicts play no part. The search calls a leaf absent only after it has read every block concerned.
#pragma once

#include "block_io/key_ring.hpp"
#include "protocol/absence.hpp"
#include "protocol/leaf_prefix.hpp"

namespace tuvalo::promises {

struct FinalHistory {
  protocol::Height tip;
  protocol::BlockReader read_block;
  // May return a block without some of its batches.
  std::function<Result<protocol::FullBlock>(protocol::Height)> read_full_block;
  execution::KeyRing keys;
  // The leaves that a block carries, if this validator has stored them. Otherwise its batches are read.
  std::function<Result<std::vector<protocol::LeafPrefix>>(protocol::Height)> read_leaves;
};

// `committee` is that of the promise's epoch, and `request` is untrusted. The reply is not signed.
protocol::AbsenceReply search_for_leaves(const protocol::Committee& committee, const FinalHistory& history,
                                         const protocol::PromisedLeaves& request);

}  // namespace tuvalo::promises
