// The messages that lanes exchange, and the commands that they give the node.
#pragma once

#include <variant>

#include "lanes/batch_token.hpp"
#include "protocol/block.hpp"

namespace tuvalo::lanes {

using protocol::BatchPtr;
using protocol::LaneTip;
using protocol::LaneTips;
using protocol::ValidatorIndex;

// A batch from its lane's validator, or from a relay.
struct BatchMessage {
  protocol::UnpaddedBatch batch;
  // If present, the receiver forwards the batch to every validator but these, which get it from the sender.
  std::optional<std::vector<ValidatorIndex>> relay_exclusions;
  // For a checker or the relay, without commitments and padding.
  std::optional<protocol::WitnessesPtr> witnesses;
  TUVALO_FIELDS(batch, relay_exclusions, witnesses)
};

// Asks an upcoming leader to include the sender's lane up to `tip`.
struct TipAnnouncement {
  LaneTip tip;
  TUVALO_FIELDS(tip)
};

// The leader holds the lane up to `tip`.
struct TipAcknowledgement {
  LaneTip tip;
  TUVALO_FIELDS(tip)
};

// The sender has relayed this batch.
struct RelayAcknowledgement {
  LaneTip tip;
  TUVALO_FIELDS(tip)
};

// Asks for `tip` and its predecessors after `after_sequence`.
struct BatchRequest {
  LaneTip tip;
  uint64_t after_sequence = 0;
  TUVALO_FIELDS(tip, after_sequence)
};

struct BatchReply {
  std::vector<protocol::UnpaddedBatch> batches;  // newest first, so that each is named by the one before it
  TUVALO_FIELDS(batches)
};

using Message =
    std::variant<BatchMessage, TipAnnouncement, TipAcknowledgement, BatchRequest, BatchReply, RelayAcknowledgement>;

struct SendMessage {
  std::vector<ValidatorIndex> recipients;
  Message message;
  bool is_deferrable = false;  // it may wait for the next packet to each recipient
};
// Sends every deferred message now.
struct FlushMessages {};
// A batch has entered the pool: append it to the log, and have it verified.
struct StoreBatch {
  BatchPtr batch;
};
// The witnesses that came with a batch in the pool. Nothing about them has been checked.
struct OfferWitnesses {
  protocol::Hash digest{};
  protocol::WitnessesPtr witnesses;
};
// The witnesses of a batch of this validator's lane, which has entered the pool.
struct StoreOwnWitnesses {
  protocol::Hash digest{};
  protocol::WitnessesPtr witnesses;
};
// The pool lacks `request.tip`. Read the requested batches from the log, and pass them, even if there are none, to
// on_batches_loaded().
struct LoadBatches {
  BatchRequest request;
  size_t max_byte_count = 0;
  std::optional<ValidatorIndex> peer;  // that asked for them, unless this validator needs them itself
};
// A peer holds this validator's lane up to this batch.
struct AcknowledgeToken {
  BatchToken token;
};
// A batch of this validator's lane is final.
struct ReleaseToken {
  BatchToken token;
  protocol::Hash digest{};
};
// The block's lane tips are valid and every batch of it has been named in a StoreBatch.
struct AcceptPayload {
  protocol::BlockPtr block;
  std::vector<BatchPtr> batches;
};
// A batch that collect_batches() lacked has arrived.
struct RetryCollection {};

using Command = std::variant<SendMessage, FlushMessages, StoreBatch, OfferWitnesses, StoreOwnWitnesses, LoadBatches,
                             AcknowledgeToken, ReleaseToken, AcceptPayload, RetryCollection>;

}  // namespace tuvalo::lanes
