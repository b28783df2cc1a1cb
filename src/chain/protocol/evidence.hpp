// Proof that a validator signed something that no honest validator signs. Anyone may submit it.
#pragma once

#include "crypto/merkle.hpp"
#include "protocol/block.hpp"
#include "protocol/promise.hpp"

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

// A pre-confirmation of protocol version 1: "my block of this epoch and round, or an ancestor, carries these batches".
struct BatchPromise {
  static constexpr std::string_view tag = "tuvalo/promise";
  Epoch epoch;
  Round round;
  std::vector<LaneTip> batches;
  TUVALO_FIELDS(epoch, round, batches)
};

struct SignedBatchPromise {
  BatchPromise promise;
  Signature signature{};
  TUVALO_FIELDS(promise, signature)
};

// What a trader stored as evidence under protocol version 1.
struct BatchPreconfirmation {
  SignedBatchPromise promise;
  BatchHeader header;
  std::vector<uint32_t> indexes;
  std::vector<OrderId> order_ids;
  crypto::MerkleMultiProof proof;
  TUVALO_FIELDS(promise, header, indexes, order_ids, proof)
};

// The finalized `block` of the promise's round stops short of a promised batch that it could have carried.
struct BrokenBatchPromise {
  SignedBatchPromise promise;
  Block block;
  // From the successor of the block's tip in that lane up to a promised batch. That the chain connects shows that no
  // ancestor took a rival batch.
  std::vector<BatchHeader> headers;
  TUVALO_FIELDS(promise, block, headers)
};

// "The final block of this epoch and round is `leader`'s and has this height. Neither it nor any of its last
// max_promise_ancestor_count ancestors carries the order of `leaf`."
struct AbsenceStatement {
  static constexpr std::string_view tag = "tuvalo/absence";
  Epoch epoch;
  Round round;
  Height height;
  ValidatorIndex leader = 0;
  Hash leaf{};
  TUVALO_FIELDS(epoch, round, height, leader, leaf)
};

struct BrokenPromise {
  PromisedLeaves promised;  // the statement's leaf alone
  AbsenceStatement statement;
  SignatureSet signatures;  // of more than a third of the stake of the epoch in which the evidence executes
  TUVALO_FIELDS(promised, statement, signatures)
};

using Evidence =
    std::variant<Equivocation<ProposalStatement>, Equivocation<VoteStatement>, Equivocation<CommitStatement>,
                 Equivocation<ResultStatement>, BrokenBatchPromise, BrokenPromise>;

}  // namespace tuvalo::protocol
