// Works out from blocks' bodies which orders each block carries, and in which sequence it presents them for execution.
#pragma once

#include "audit/chain_types.hpp"

namespace tuvalo::audit {

struct CarriedOrder {
  Hash id{};
  Height height = 0;      // Of the block that carries it.
  bool is_valid = false;  // By its verdict and its key.
  uint16_t rank = 0;
};

struct BlockArrivals {
  bool is_pruned = false;               // The block has orders, and no node holds them.
  std::vector<CarriedOrder> presented;  // The block's own and those that its parent deferred, in sequence.
  std::vector<CarriedOrder> deferred;
};

class ArrivalSequencer {
 public:
  // Takes the blocks in order.
  BlockArrivals add_block(const PublishedResult& result, const std::optional<FullBlock>& bodies);

 private:
  std::vector<CarriedOrder> list_orders(const Block& block, const FullBlock& bodies) const;

  Height epoch_first_height_ = 0;
  std::vector<CarriedOrder> deferred_;
};

}  // namespace tuvalo::audit
