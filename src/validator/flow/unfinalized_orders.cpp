#include "flow/unfinalized_orders.hpp"

#include <algorithm>

namespace tuvalo::flow {

void UnfinalizedOrders::add_batch(protocol::ValidatorIndex lane, uint64_t sequence, int64_t order_count) {
  Lane& entry = lanes_[lane];
  if (entry.order_counts.try_emplace(sequence, order_count).second) entry.order_count += order_count;
}

int64_t UnfinalizedOrders::count_orders(const protocol::LaneTips& finalized_tips, size_t lane_count) {
  std::vector<int64_t> counts;
  for (auto& [index, lane] : lanes_) {
    const auto end = lane.order_counts.upper_bound(protocol::get_lane_tip(finalized_tips, index).sequence);
    for (auto batch = lane.order_counts.begin(); batch != end; batch = lane.order_counts.erase(batch))
      lane.order_count -= batch->second;
    counts.push_back(lane.order_count);
  }
  const size_t faulty_count = (lane_count - 1) / 3;
  if (counts.size() <= faulty_count) return 0;
  std::ranges::sort(counts, std::greater());
  int64_t total_count = 0;
  for (const int64_t count : counts) total_count += std::min(count, counts[faulty_count]);
  return total_count;
}

}  // namespace tuvalo::flow
