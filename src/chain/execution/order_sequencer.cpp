#include "execution/order_sequencer.hpp"

#include <numeric>

namespace tuvalo::execution {

using protocol::ArrivalRank;
using protocol::deferred_rank;

// A counting sort, which is stable.
SequencedOrders OrderSequencer::sequence_orders(const OpenedBlock& block) {
  SequencedOrders result{.inherited = std::exchange(deferred_, {})};
  const protocol::ArrivalRanks& ranks = block.block->payload.arrival_ranks;
  const std::vector<ArrivalRank> inherited_ranks = ranks.inherited.expand(result.inherited.size());
  const std::vector<ArrivalRank> carried_ranks = ranks.carried.expand(block.order_count);

  std::array<size_t, deferred_rank + 2> offsets{};
  for (const ArrivalRank rank : inherited_ranks) ++offsets[rank + 1];
  for (const ArrivalRank rank : carried_ranks) offsets[rank + 1] += rank != deferred_rank ? 1 : 0;
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());

  result.sequence.resize(offsets.back());
  for (size_t i = 0; i < inherited_ranks.size(); ++i)
    result.sequence[offsets[inherited_ranks[i]]++] = &result.inherited[i];
  auto next_rank = carried_ranks.begin();
  for (const std::vector<OpenedOrder>& batch : block.orders) {
    for (const OpenedOrder& order : batch) {
      if (const ArrivalRank rank = *next_rank++; rank == deferred_rank) {
        deferred_.push_back(order);
      } else {
        result.sequence[offsets[rank]++] = &order;
      }
    }
  }
  return result;
}

}  // namespace tuvalo::execution
