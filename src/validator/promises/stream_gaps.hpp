// The actions that a later one of their stream has overtaken in a certified block. The chain skips such an action
// max_stream_wait_blocks later, so a leader must not promise it. A pure state machine.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "block_io/key_ring.hpp"
#include "block_io/stream_gap.hpp"
#include "protocol/block.hpp"
#include "protocol/bundle.hpp"

namespace tuvalo::promises {

// The highest gap of each stream.
class GapTable {
 public:
  void add_gap(const execution::StreamGap& gap, protocol::Height height = {});
  // Erases the streams whose last gap was added below `height`.
  void erase_before(protocol::Height height);
  // Whether a gap holds one of its actions.
  bool contains(const crypto::SignedBundle& bundle) const;

 private:
  struct Gap {
    uint64_t end_sequence = 0;
    protocol::Height height;
  };
  using Streams = std::map<std::pair<uint64_t, protocol::AccountId>, Gap>;  // by stream id and account

  boost::unordered_flat_map<protocol::PublicKey, Streams, FixedBytesHash> streams_;  // by signer
};
using GapTablePtr = std::shared_ptr<const GapTable>;

// The gaps that `batches` would open if every action were valid and followed one. Null if `keys` lacks a key.
// Thread-safe.
GapTablePtr find_possible_gaps(std::span<const protocol::VerifiedBatch> batches, const execution::KeyRing& keys);

class StreamGaps {
 public:
  // `gaps` are those that the block at `height` opened.
  void add_executed_block(protocol::Height height, std::span<const execution::StreamGap> gaps);
  // `gaps` stand in for the block until it has executed. Null withdraws them.
  void set_unexecuted_block(protocol::Height height, GapTablePtr gaps);
  // `gaps` are all those of the state at `height`, and stand in for the blocks up to it.
  void load_state(protocol::Height height, std::span<const execution::StreamGap> gaps);

  // Every block up to it is covered.
  protocol::Height get_height() const { return covered_height_; }
  bool is_overtaken(const crypto::SignedBundle& bundle) const;

 private:
  void add_gaps(protocol::Height height, std::span<const execution::StreamGap> gaps);
  void update_covered_height();

  protocol::Height executed_height_;
  protocol::Height loaded_height_;
  protocol::Height missing_height_;  // The highest that add_executed_block() has skipped.
  protocol::Height covered_height_;
  GapTable executed_gaps_;
  std::map<protocol::Height, GapTablePtr> unexecuted_gaps_;
};

}  // namespace tuvalo::promises
