// Puts a block's bundles in the order of their arrival ranks, and keeps the deferred ones for the next block. A bundle
// has the lowest rank of its slots, so no leader can split it.
#pragma once

#include "block_io/opened_block.hpp"
#include "block_io/stream_gap.hpp"

namespace tuvalo::execution {

// The slots of one bundle. It is valid if its first slot is, and each valid slot starts an action.
using BundleSlots = std::span<const OpenedOrder>;

struct SequencedOrders {
  std::vector<BundleSlots> bundles;  // into the block's orders and `inherited`
  std::vector<OpenedOrder> inherited;
};

class OrderSequencer {
 public:
  SequencedOrders sequence_orders(const OpenedBlock& block);
  // Appends those that the deferred actions may open in the next block.
  void list_gaps(std::vector<StreamGap>& gaps) const;

  void encode_to(Encoder& encoder) const;
  void decode_from(Decoder& decoder);

 private:
  // One for each slot with deferred_rank, since the next block ranks those.
  std::vector<OpenedOrder> deferred_;
};

}  // namespace tuvalo::execution
