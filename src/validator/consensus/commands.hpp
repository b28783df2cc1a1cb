// What consensus asks of the node. The node runs commands in the order given.
#pragma once

#include "consensus/messages.hpp"

namespace tuvalo::consensus {

// `peer` is never this validator.
struct SendMessage {
  ValidatorIndex peer = 0;
  Message message;
};

// To every peer, members of the announced next committee included, but not to this validator.
struct BroadcastMessage {
  Message message;
  bool is_deferrable = false;  // the transport may hold it for about 10 ms, to share a packet
};

// Replace the stored safety record, sync it, then call on_safety_record_synced(). One is outstanding at a time.
struct PersistSafetyRecord {
  Bytes record;
};

// Call on_payload_built(), at once or after other events; peers time the round out if that takes over about 25 ms. The
// payload must extend the lane tips of `parent` and keep every promise made for `round` up to that call. A later
// request replaces this one.
struct BuildPayload {
  Round round;
  BlockPtr parent;
};

// Call on_payload_available() once `block` and its batches after the tips of `parent` are held and synced, or never if
// they are invalid. An epoch tail has no batches, but is stored like any other block. Only the next request makes
// this one obsolete: a vote that follows finality still counts as participation.
struct RequirePayload {
  BlockPtr block;
  BlockPtr parent;
};

// Heights ascend. They skip where peers no longer hold the blocks in memory; the ledger fills such a gap. Epoch tails
// are left out.
struct BlockFinalized {
  BlockPtr block;
  std::optional<FinalityProof> proof;  // absent if the block is final as an ancestor of the next one reported
  bool is_recorded = true;             // false if no synced safety record holds it or a descendant
};

// Not emitted for the epoch that consensus is constructed in. Epochs ascend and may skip.
struct EpochStarted {
  CommitteePtr committee;
};

// Two valid signatures of one validator on different blocks of one round.
struct EquivocationFound {
  enum class Type : uint8_t { proposal, vote, commit_vote };
  Type type = Type::proposal;
  ValidatorIndex signer = 0;
  BlockRef first;
  Signature first_signature{};
  BlockRef second;
  Signature second_signature{};
};

// `peer` claims to be in an epoch whose committee is unknown here. Fetch the epoch proofs and call add_committee().
// Repeated a few times a second while the claim stands.
struct LaterEpochSeen {
  ValidatorIndex peer = 0;
  Epoch epoch;
};

// Two different blocks are provably final at `height`, so more than a third of stake is faulty. The node must stop.
struct ForkDetected {
  Height height;
  Hash own_hash{};
  BlockPtr other_block;  // final too; of `height`, or the child of another block of `height`
};

using Command = std::variant<SendMessage, BroadcastMessage, PersistSafetyRecord, BuildPayload, RequirePayload,
                             BlockFinalized, EpochStarted, EquivocationFound, LaterEpochSeen, ForkDetected>;

}  // namespace tuvalo::consensus
