#include "audit/arrival_sequencer.hpp"

#include <algorithm>
#include <span>
#include <utility>

#include "audit/certificates.hpp"

namespace tuvalo::audit {
namespace {

constexpr Height previous_key_blocks = 40;
using protocol::deferred_rank;

void assign_ranks(std::span<CarriedOrder> orders, const protocol::RankList& list) {
  const std::vector<protocol::ArrivalRank> ranks = list.expand(orders.size());
  for (size_t index = 0; index < orders.size(); ++index) orders[index].rank = ranks[index];
}

}  // namespace

std::vector<CarriedOrder> ArrivalSequencer::list_orders(const Block& block, const FullBlock& bodies) const {
  const bool is_previous_key_usable = block.height.value < epoch_first_height_ + previous_key_blocks;
  std::vector<CarriedOrder> orders;
  for (const auto& [batch, verdict] : bodies.batches) {
    const protocol::BatchBody& body = batch->body;
    const std::vector<Hash> ids = list_order_ids(*batch);
    for (size_t index = 0; index < ids.size(); ++index) {
      const protocol::Epoch key_epoch(body.has_entries() ? body.orders.entries.key_epoch
                                                         : Decoder(body.envelopes[index]).read<uint32_t>());
      const bool has_usable_key = key_epoch == block.epoch || (is_previous_key_usable && key_epoch + 1 == block.epoch);
      orders.push_back({ids[index], block.height.value,
                        has_usable_key && !std::ranges::binary_search(verdict.invalid_indexes, index)});
    }
  }
  return orders;
}

BlockArrivals ArrivalSequencer::add_block(const PublishedResult& result, const std::optional<FullBlock>& bodies) {
  const Block& block = result.block;
  if (block.parent.statement.round.value == 0) epoch_first_height_ = block.height.value;
  BlockArrivals arrivals{!bodies && result.certificate.header.order_count > 0, std::exchange(deferred_, {})};
  assign_ranks(arrivals.presented, block.payload.arrival_ranks.inherited);
  std::vector<CarriedOrder> carried = bodies ? list_orders(block, *bodies) : std::vector<CarriedOrder>();
  assign_ranks(carried, block.payload.arrival_ranks.carried);
  for (const CarriedOrder& order : carried)
    (order.rank == deferred_rank ? deferred_ : arrivals.presented).push_back(order);
  std::ranges::stable_sort(arrivals.presented, {}, &CarriedOrder::rank);
  arrivals.deferred = deferred_;
  return arrivals;
}

}  // namespace tuvalo::audit
