// How the holder of a pre-confirmation asks validators whether it was kept, and turns their replies into evidence.
#pragma once

#include <map>

#include "protocol/evidence.hpp"
#include "protocol/trading.hpp"

namespace tuvalo::protocol {

// For one request, which is a PromisedLeaves.
inline constexpr size_t max_absence_leaf_count = 1024;

TUVALO_NAMED_ENUM(AbsenceFinding,
                  pending,      // the search has not ended, or the validator has not passed the round: ask again
                  unavailable,  // the validator lacks a block, a batch or a key
                  invalid,      // the promise is not its leader's, or does not cover the leaves
                  voided,       // the round has no final block
                  kept, broken)

struct AbsenceReply {
  AbsenceFinding finding = AbsenceFinding::pending;
  // If the promise is broken. The statement names the request's first absent leaf, so honest replies are equal.
  AbsenceStatement statement{};
  Signature signature{};
  TUVALO_FIELDS(finding, statement, signature)
};

// The untrusted replies to one request, by validator.
using AbsenceReplies = std::map<ValidatorIndex, AbsenceReply>;

// Returns nothing unless more than a third of the stake of `committee` has signed one statement.
std::optional<BrokenPromise> assemble_broken_promise(const Committee& committee, const PromisedLeaves& request,
                                                     const AbsenceReplies& replies);

using BlockReader = std::function<Result<BlockPtr>(Height)>;

// Null if no final block up to `tip` is of that epoch and round. It reads no further back than twice the block's age.
[[nodiscard]] Result<BlockPtr> find_block_of_round(Epoch epoch, Round round, Height tip, const BlockReader& read_block);

}  // namespace tuvalo::protocol
