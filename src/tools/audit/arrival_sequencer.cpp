#include "audit/arrival_sequencer.hpp"

#include <algorithm>
#include <limits>
#include <span>
#include <utility>

namespace tuvalo::audit {
namespace {

constexpr Height previous_key_blocks = 40;
constexpr uint16_t deferred_rank = 65'535;

void assign_ranks(std::span<CarriedOrder> orders, const RankRuns& rank_runs) {
  auto order = orders.begin();
  const auto assign_runs = [&]<class Rank>(const std::vector<RankRun<Rank>>& runs) {
    for (const auto& [rank, repeat_count] : runs) {
      for (int count = 0; count <= repeat_count && order != orders.end(); ++count)
        (order++)->rank = rank == std::numeric_limits<Rank>::max() ? deferred_rank : rank;
    }
  };
  std::visit(assign_runs, rank_runs);
  for (; order != orders.end(); ++order) order->rank = 0;
}

}  // namespace

std::vector<CarriedOrder> ArrivalSequencer::list_orders(const Block& block, const FullBlock& bodies) const {
  const bool is_previous_key_usable = block.height < epoch_first_height_ + previous_key_blocks;
  std::vector<CarriedOrder> orders;
  for (const VerifiedBatch& batch : bodies.batches) {
    const size_t first_index = orders.size();
    const auto add_order = [&](const Hash& id, uint32_t key_epoch) {
      const bool has_usable_key = key_epoch == block.epoch || (is_previous_key_usable && key_epoch + 1 == block.epoch);
      orders.push_back(
          {id, block.height,
           has_usable_key && !std::ranges::binary_search(batch.invalid_indexes, orders.size() - first_index)});
    };
    for (const Envelope& envelope : batch.envelopes) add_order(envelope.commitment, envelope.key_epoch);
    for (const Witness& witness : batch.witnesses) add_order(witness.commitment, batch.key_epoch);
  }
  return orders;
}

BlockArrivals ArrivalSequencer::add_block(const PublishedResult& result, const std::optional<FullBlock>& bodies) {
  const Block& block = result.block;
  if (block.parent.round == 0) epoch_first_height_ = block.height;
  BlockArrivals arrivals{!bodies && result.certificate.header.order_count > 0, std::exchange(deferred_, {})};
  assign_ranks(arrivals.presented, block.inherited_ranks);
  std::vector<CarriedOrder> carried = bodies ? list_orders(block, *bodies) : std::vector<CarriedOrder>();
  assign_ranks(carried, block.carried_ranks);
  for (const CarriedOrder& order : carried)
    (order.rank == deferred_rank ? deferred_ : arrivals.presented).push_back(order);
  std::ranges::stable_sort(arrivals.presented, {}, &CarriedOrder::rank);
  arrivals.deferred = deferred_;
  return arrivals;
}

}  // namespace tuvalo::audit
