// The messages with which validators report and fetch witnesses. Witnesses that nobody asked for travel with their
// batch (lanes/messages.hpp).
#pragma once

#include <variant>

#include "protocol/batch.hpp"

namespace tuvalo::verification {

// Batches of one lane. Bit i of `mask` names the i-th predecessor of the batch with `digest`, and bit 0 that batch.
struct BatchSelection {
  protocol::Hash digest{};
  uint32_t mask = 1;
  TUVALO_FIELDS(digest, mask)
};

// The sender has synced the witnesses of these batches, and keeps them until it has stored their block's result.
struct SyncReport {
  std::vector<BatchSelection> selections;
  TUVALO_FIELDS(selections)
};

struct WitnessRequest {
  std::vector<protocol::Hash> digests;  // of batches
  TUVALO_FIELDS(digests)
};

// One for each requested digest, unless the requester is over its quota.
struct WitnessReply {
  protocol::Hash digest{};
  std::optional<protocol::WitnessesPtr> witnesses;  // absent if the sender lacks them
  TUVALO_FIELDS(digest, witnesses)
};

using WitnessMessage = std::variant<SyncReport, WitnessRequest, WitnessReply>;

}  // namespace tuvalo::verification
