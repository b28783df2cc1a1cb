// Counts the orders of all lanes that this validator has received and that no final block carries yet.
#pragma once

#include <map>

#include "protocol/block.hpp"

namespace tuvalo::flow {

class UnfinalizedOrders {
 public:
  void add_batch(protocol::ValidatorIndex lane, uint64_t sequence, int64_t order_count);
  // The fullest third of `lane_count` lanes count only as much as the next, so faulty validators cannot raise it.
  int64_t count_orders(const protocol::LaneTips& finalized_tips, size_t lane_count);
  // Lanes that have left the committee would otherwise count for ever.
  void clear() { lanes_.clear(); }

 private:
  struct Lane {
    std::map<uint64_t, int64_t> order_counts;  // by sequence
    int64_t order_count = 0;
  };

  std::map<protocol::ValidatorIndex, Lane> lanes_;
};

}  // namespace tuvalo::flow
