// What a leader must know of a stream before it promises one of its actions. It is neither hashed nor stored.
#pragma once

#include "protocol/action.hpp"

namespace tuvalo::execution {

// The stream's missing actions below `end_sequence` are skipped, or will be within max_stream_wait_blocks.
struct StreamGap {
  protocol::AccountId account{};
  protocol::PublicKey signer{};
  uint64_t stream_id = 0;
  uint64_t end_sequence = 0;
  bool operator==(const StreamGap&) const = default;
};

}  // namespace tuvalo::execution
