#include "promises/promise_tracker.hpp"

#include <ranges>

#include "promises/arrival_ranking.hpp"
#include "protocol/limits.hpp"

namespace tuvalo::promises {
namespace {

using namespace protocol;

// Batches are decrypted only while there are promises to match. A slot's first promise also looks this far back.
constexpr Duration match_lookback = 40ms;
// An epoch has no more blocks than rounds, and a deferred order is judged by the block that carries it.
constexpr Round last_previous_key_round{previous_key_blocks};

}  // namespace

// A faulty ingress must not be able to pass off a copy under a key with which it cannot execute.
crypto::OpenedBundles PromiseTracker::open_bundles(const Slot& slot, const Batch& batch) const {
  const Epoch key_epoch(batch.body.orders.entries.key_epoch);
  const bool is_key_in_use =
      key_epoch == slot.epoch || (key_epoch + 1 == slot.epoch && slot.round <= last_previous_key_round);
  const execution::EpochKeyPtr key = is_key_in_use ? keys_.find_key(key_epoch) : nullptr;
  if (!key || !execution::uses_key(batch, key_epoch)) return {};
  return crypto::open_bundles(key->get_secret(), batch.body.orders.entries);
}

void PromiseTracker::on_batch(Instant now, const BatchPtr& batch) {
  if (batch->body.get_order_count() == 0) return;
  const Hash& digest = batch->header.hash;
  if (!batches_.try_emplace(digest, SeenBatch{batch, now, finalized_height_}).second) return;
  arrival_order_.push_back(digest);
  for (auto& [slot, promises] : slots_) promises.add_batch(digest, open_bundles(slot, *batch));
}

void PromiseTracker::on_finalized(Instant now, Height height, std::span<const BatchPtr> batches) {
  std::shift_left(finalization_times_.begin(), finalization_times_.end(), 1);
  finalization_times_.back() = now;
  finalized_height_ = std::max(finalized_height_, height);
  for (const BatchPtr& batch : batches) {
    if (const auto found = batches_.find(batch->header.hash); found != batches_.end()) found->second.is_final = true;
  }
  for (; !arrival_order_.empty(); arrival_order_.pop_front()) {
    const Hash& digest = arrival_order_.front();
    if (batches_.at(digest).finalized_height + max_promise_ancestor_count >= finalized_height_) break;
    batches_.erase(digest);
    for (auto& [slot, promises] : slots_) promises.forget_batch(digest);
  }
}

void PromiseTracker::on_promised(PromisedOrders promised) {
  if (promised.requests.empty()) return;
  const Instant lookback_time = promised.requests.front().front().arrival_time - match_lookback;
  const auto [entry, is_new] = slots_.try_emplace(promised.slot, credit_returns_);
  for (std::vector<PromisedBundle>& orders : promised.requests) entry->second.add_promised_orders(std::move(orders));
  if (!is_new) return;
  for (const Hash& digest : std::views::reverse(arrival_order_)) {
    const SeenBatch& seen = batches_.at(digest);
    if (seen.arrival_time < lookback_time) break;
    if (const BatchPtr batch = seen.batch.lock()) entry->second.add_batch(digest, open_bundles(promised.slot, *batch));
  }
}

size_t PromiseTracker::get_missing_count(const Slot& slot) const {
  const auto found = slots_.find(slot);
  return found != slots_.end() ? found->second.get_missing_count() : 0;
}

bool PromiseTracker::has_promised_order(const Slot& slot, const Hash& digest) const {
  const auto found = slots_.find(slot);
  return found != slots_.end() && found->second.has_promised_order(digest);
}

std::optional<Instant> PromiseTracker::find_median_missing_time(const Slot& slot) {
  return get_missing_count(slot) > 0 ? std::optional(slots_.at(slot).find_median_missing_time()) : std::nullopt;
}

// A promise for a round that has passed is void, and its order still reaches a lane before the slot is forgotten.
std::vector<crypto::PlainBundlePtr> PromiseTracker::take_missing_orders(
    const Slot& slot, Instant time, const std::function<bool(const Slot&)>& is_due) {
  std::vector<crypto::PlainBundlePtr> orders;
  for (auto entry = slots_.begin(); entry != slots_.end();) {
    const bool is_taken = entry->first <= slot && (!is_due || is_due(entry->first));
    // Further blocks would expire the older orders, or pass them in their streams.
    const Instant end_time = std::max(is_taken ? time : Instant::min(), finalization_times_.front());
    std::ranges::copy(entry->second.take_missing_orders(end_time), std::back_inserter(orders));
    entry = entry->first < slot && entry->second.are_all_in_lanes() ? slots_.erase(entry) : std::next(entry);
  }
  return orders;
}

std::vector<crypto::PlainBundlePtr> PromiseTracker::find_uncarried_orders(
    const Slot& slot, Height height, std::span<const BatchPtr> unfinalized_batches) const {
  const auto promises = slots_.find(slot);
  if (promises == slots_.end()) return {};
  const auto is_recent = [&](const SeenBatch& seen) {
    return seen.finalized_height + max_promise_ancestor_count >= height;
  };
  std::vector<Hash> digests;
  for (const auto& [digest, seen] : batches_) {
    if (seen.is_final && is_recent(seen)) digests.push_back(digest);
  }
  for (const BatchPtr& batch : unfinalized_batches) {
    const auto found = batches_.find(batch->header.hash);
    if (found != batches_.end() && is_recent(found->second)) digests.push_back(found->first);
  }
  return promises->second.find_orders_outside(digests);
}

std::vector<Instant> PromiseTracker::get_arrival_times(const Slot& slot, const Batch& batch) const {
  const auto seen = batches_.find(batch.header.hash);
  std::vector times(batch.body.get_order_count(), seen != batches_.end() ? seen->second.arrival_time : Instant::min());
  if (const auto found = slots_.find(slot); found != slots_.end())
    found->second.apply_promise_times(batch.header.hash, times);
  return times;
}

bool PromiseTracker::is_timely(const Slot& slot, const Batch& batch, Instant cutoff_time) const {
  const std::vector<Instant> times = get_arrival_times(slot, batch);
  return times.empty() || std::ranges::min(times) <= cutoff_time;
}

ArrivalRanks PromiseTracker::rank_orders(const Slot& slot, Instant cutoff_time, const FullBlock* parent,
                                         std::span<const VerifiedBatch> batches, ProtocolVersion version) const {
  const auto list_times = [&](std::span<const VerifiedBatch> entries) {
    std::vector<Instant> times;
    for (const VerifiedBatch& entry : entries)
      std::ranges::copy(get_arrival_times(slot, *entry.batch), std::back_inserter(times));
    return times;
  };
  std::vector<Instant> times = list_times(batches);
  const size_t carried_count = times.size();
  if (parent != nullptr) {
    const std::vector<Instant> parent_times = list_times(parent->batches);
    const std::vector<ArrivalRank> parent_ranks =
        parent->block->payload.arrival_ranks.carried.expand(parent_times.size());
    for (size_t i = 0; i < parent_times.size(); ++i) {
      if (parent_ranks[i] == deferred_rank) times.push_back(parent_times[i]);
    }
  }
  const std::vector<ArrivalRank> ranks = compute_ranks(times, cutoff_time, get_max_rank(version));
  ArrivalRanks result;
  for (size_t i = 0; i < ranks.size(); ++i) (i < carried_count ? result.carried : result.inherited).append(ranks[i]);
  return result;
}

}  // namespace tuvalo::promises
