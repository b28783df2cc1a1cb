// Puts a block's orders in the order of their arrival ranks, and keeps the deferred ones for the next block.
#pragma once

#include "frozen/execution/block_types.hpp"

namespace tuvalo::frozen {

struct SequencedOrders {
  std::vector<const OpenedOrder*> sequence;  // into the block's orders and `inherited`
  std::vector<OpenedOrder> inherited;
};

class OrderSequencer {
 public:
  SequencedOrders sequence_orders(const OpenedBlock& block);
  // Appends those that the deferred actions may open in the next block.
  void list_gaps(std::vector<StreamGap>& gaps) const;

  TUVALO_FIELDS(deferred_)

 private:
  std::vector<OpenedOrder> deferred_;
};

}  // namespace tuvalo::frozen
