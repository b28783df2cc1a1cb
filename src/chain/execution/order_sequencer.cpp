#include "execution/order_sequencer.hpp"

#include <numeric>

namespace tuvalo::execution {

using protocol::ArrivalRank;
using protocol::deferred_rank;

namespace {

constexpr uint32_t first_bundle_format = 4;

struct RankedBundle {
  BundleSlots slots;
  ArrivalRank rank = 0;
};

// Calls `visit(bundle, bundle_ranks)` for each bundle of `slots`. `ranks` starts with those of `slots`.
void visit_bundles(std::span<const OpenedOrder> slots, std::span<const ArrivalRank> ranks, const auto& visit) {
  for (size_t begin = 0, end = 0; begin < slots.size(); begin = end) {
    for (++end; end < slots.size() && slots[end].continues_bundle;) ++end;
    const auto bundle_ranks = ranks.subspan(begin, end - begin);
    visit(RankedBundle{slots.subspan(begin, end - begin), std::ranges::min(bundle_ranks)}, bundle_ranks);
  }
}

// A counting sort, which is stable. An inherited bundle cannot be deferred again, and comes last instead.
std::vector<BundleSlots> sort_bundles(std::span<const RankedBundle> bundles) {
  ArrivalRank end_rank = 0;
  for (const RankedBundle& bundle : bundles) {
    if (bundle.rank != deferred_rank) end_rank = std::max<ArrivalRank>(end_rank, bundle.rank + 1);
  }
  std::vector<size_t> offsets(end_rank + 2);
  for (const RankedBundle& bundle : bundles) ++offsets[std::min(bundle.rank, end_rank) + 1];
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  std::vector<BundleSlots> sorted(bundles.size());
  for (const auto& [slots, rank] : bundles) sorted[offsets[std::min(rank, end_rank)]++] = slots;
  return sorted;
}

}  // namespace

void OrderSequencer::list_gaps(std::vector<StreamGap>& gaps) const {
  for (const OpenedOrder& order : deferred_) {
    const auto* body = std::get_if<protocol::AccountAction>(&order.action.body);
    if (order.is_valid && body != nullptr && body->stream.sequence != 0 && !protocol::is_named_cancel(body->operation))
      gaps.push_back({body->account, order.signer, body->stream.id, body->stream.sequence});
  }
}

SequencedOrders OrderSequencer::sequence_orders(const OpenedBlock& block) {
  SequencedOrders result{.inherited = std::exchange(deferred_, {})};
  const protocol::ArrivalRanks& ranks = block.block->payload.arrival_ranks;
  std::vector<RankedBundle> bundles;
  bundles.reserve(result.inherited.size() + block.order_count);
  visit_bundles(result.inherited, ranks.inherited.expand(result.inherited.size()),
                [&](const RankedBundle& bundle, auto /*slot_ranks*/) { bundles.push_back(bundle); });

  const std::vector<ArrivalRank> carried_ranks = ranks.carried.expand(block.order_count);
  size_t offset = 0;
  for (const std::vector<OpenedOrder>& batch : block.orders) {
    visit_bundles(batch, std::span(carried_ranks).subspan(offset), [&](const RankedBundle& bundle, auto slot_ranks) {
      if (bundle.rank == deferred_rank) {
        deferred_.insert(deferred_.end(), bundle.slots.begin(), bundle.slots.end());
      } else {
        bundles.push_back(bundle);
        deferred_.resize(deferred_.size() + std::ranges::count(slot_ranks, deferred_rank));
      }
    });
    offset += batch.size();
  }
  result.bundles = sort_bundles(bundles);
  return result;
}

void OrderSequencer::encode_to(Encoder& encoder) const {
  encoder.write(deferred_);
  for (const OpenedOrder& order : deferred_) encoder.write(order.continues_bundle, order.is_atomic);
}

void OrderSequencer::decode_from(Decoder& decoder) {
  deferred_ = decoder.read<std::vector<OpenedOrder>>();
  if (decoder.get_format_version() < first_bundle_format) return;
  for (OpenedOrder& order : deferred_) decoder.read(order.continues_bundle, order.is_atomic);
}

}  // namespace tuvalo::execution
