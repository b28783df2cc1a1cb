#include "frozen/execution/order_sequencer.hpp"

#include <numeric>

namespace tuvalo::frozen {

using protocol::ArrivalRank;
using protocol::deferred_rank;

namespace {

// One above the highest rank other than deferred_rank.
ArrivalRank find_end_rank(std::span<const ArrivalRank> ranks) {
  ArrivalRank end_rank = 0;
  for (const ArrivalRank rank : ranks) {
    if (rank != deferred_rank) end_rank = std::max<ArrivalRank>(end_rank, rank + 1);
  }
  return end_rank;
}

}  // namespace

void OrderSequencer::list_gaps(std::vector<StreamGap>& gaps) const {
  for (const OpenedOrder& order : deferred_) {
    const auto* body = std::get_if<protocol::AccountAction>(&order.action.body);
    if (order.is_valid && body != nullptr && body->stream.sequence != 0 && !protocol::is_named_cancel(body->operation))
      gaps.push_back({body->account, order.signer, body->stream.id, body->stream.sequence});
  }
}

// A counting sort, which is stable.
SequencedOrders OrderSequencer::sequence_orders(const OpenedBlock& block) {
  SequencedOrders result{.inherited = std::exchange(deferred_, {})};
  const protocol::ArrivalRanks& ranks = block.block->payload.arrival_ranks;
  std::vector<ArrivalRank> inherited_ranks = ranks.inherited.expand(result.inherited.size());
  const std::vector<ArrivalRank> carried_ranks = ranks.carried.expand(block.order_count);

  // An inherited order cannot be deferred again, and comes last instead.
  const ArrivalRank end_rank = std::max(find_end_rank(inherited_ranks), find_end_rank(carried_ranks));
  std::ranges::replace(inherited_ranks, deferred_rank, end_rank);

  std::vector<size_t> offsets(end_rank + 2);
  for (const ArrivalRank rank : inherited_ranks) ++offsets[rank + 1];
  for (const ArrivalRank rank : carried_ranks) {
    if (rank != deferred_rank) ++offsets[rank + 1];
  }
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

}  // namespace tuvalo::frozen
