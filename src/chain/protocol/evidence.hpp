// Proof that a validator signed something that no honest validator signs. Anyone may submit it.
#pragma once

#include "protocol/block.hpp"

namespace tuvalo::protocol {

// Two different statements by one validator for one epoch and round (for results, one epoch and height).
template <class Statement>
struct Equivocation {
  ValidatorIndex validator = 0;
  Statement first;
  Signature first_signature{};
  Statement second;
  Signature second_signature{};
  TUVALO_FIELDS(validator, first, first_signature, second, second_signature)
};

// The finalized `block` of the promise's round stops short of a promised batch that it could have carried.
struct BrokenPromise {
  SignedPromise promise;
  Block block;
  // From the successor of the block's tip in that lane up to a promised batch. That the chain connects shows that no
  // ancestor took a rival batch.
  std::vector<BatchHeader> headers;
  TUVALO_FIELDS(promise, block, headers)
};

using Evidence = std::variant<Equivocation<ProposalStatement>, Equivocation<VoteStatement>,
                              Equivocation<CommitStatement>, Equivocation<ResultStatement>, BrokenPromise>;

}  // namespace tuvalo::protocol
