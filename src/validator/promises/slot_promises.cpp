#include "promises/slot_promises.hpp"

namespace tuvalo::promises {

uint32_t SlotPromises::find_or_add_state(const EntryTag& tag, size_t slot_count) {
  const auto [found, is_new] = state_indexes_.try_emplace(tag, states_.size());
  if (is_new) states_.push_back({.slot_count = static_cast<uint8_t>(slot_count)});
  return found->second;
}

void SlotPromises::return_credit(const PromisedBundle& promised, bool is_carried) {
  const PayerId& payer = promised.payer;
  if (credit_returns_.empty() || credit_returns_.back().payer != payer ||
      credit_returns_.back().is_carried != is_carried) {
    credit_returns_.push_back({payer, 0, is_carried});
  }
  credit_returns_.back().order_count += promised.get_order_count();
}

void SlotPromises::mark_in_lane(BundleState& state, bool is_carried) {
  if (std::exchange(state.is_in_lane, true) || state.promised == nullptr) return;
  missing_count_ -= state.slot_count;
  --missing_bundle_count_;
  return_credit(*state.promised, is_carried);
}

void SlotPromises::add_promised_orders(std::vector<PromisedBundle> orders) {
  std::vector<uint32_t> indexes;
  indexes.reserve(orders.size());
  // A repeated request must take no memory.
  std::erase_if(orders, [&](const PromisedBundle& order) {
    const uint32_t index = find_or_add_state(order.tag, order.plain->get_slot_count());
    BundleState& state = states_[index];
    const bool is_repeated = state.promise_time != Instant::max();
    if (is_repeated || state.is_in_lane) return_credit(order, false);
    if (is_repeated) return true;
    state.promise_time = order.arrival_time;
    indexes.push_back(index);
    return false;
  });
  if (orders.empty()) return;
  if (orders.size() < orders.capacity() / 4) orders.shrink_to_fit();
  const std::vector<PromisedBundle>& stored = promised_orders_.emplace_back(std::move(orders));
  for (size_t i = 0; i < stored.size(); ++i) {
    BundleState& state = states_[indexes[i]];
    state.promised = &stored[i];
    if (state.is_in_lane) continue;
    missing_count_ += state.slot_count;
    ++missing_bundle_count_;
    awaited_indexes_.push_back(indexes[i]);
  }
}

void SlotPromises::add_batch(const protocol::Hash& digest, const crypto::OpenedBundles& opened) {
  // In separate passes, the cache misses of different bundles overlap.
  std::vector<EntryTag> tags;
  tags.reserve(opened.bundles.size());
  for (const crypto::OpenedBundle& bundle : opened.bundles)
    tags.push_back(compute_entry_tag(bundle.entry, opened.get_view(bundle).slots));
  std::vector<uint32_t> indexes(tags.size());
  for (size_t i = 0; i < tags.size(); ++i) indexes[i] = find_or_add_state(tags[i], opened.bundles[i].entry.slot_count);
  for (const uint32_t index : indexes) mark_in_lane(states_[index], false);
  batches_.insert_or_assign(digest, std::move(indexes));
}

bool SlotPromises::has_promised_order(const protocol::Hash& digest) const {
  const auto found = batches_.find(digest);
  return found != batches_.end() &&
         std::ranges::any_of(found->second, [this](uint32_t index) { return states_[index].promised != nullptr; });
}

Instant SlotPromises::find_median_missing_time() {
  if (awaited_indexes_.size() > missing_bundle_count_)
    std::erase_if(awaited_indexes_, [this](uint32_t index) { return states_[index].is_in_lane; });
  return states_[awaited_indexes_[missing_bundle_count_ / 2]].promise_time;
}

std::vector<crypto::PlainBundlePtr> SlotPromises::take_missing_orders(Instant time) {
  std::vector<crypto::PlainBundlePtr> orders;
  for (; !awaited_indexes_.empty(); awaited_indexes_.pop_front()) {
    BundleState& state = states_[awaited_indexes_.front()];
    if (state.promise_time > time) break;
    if (!state.is_in_lane) orders.push_back(state.promised->plain);
    mark_in_lane(state, true);
  }
  return orders;
}

std::vector<crypto::PlainBundlePtr> SlotPromises::find_orders_outside(std::span<const protocol::Hash> digests) const {
  std::vector<bool> is_inside(states_.size());
  for (const protocol::Hash& digest : digests) {
    const auto found = batches_.find(digest);
    if (found == batches_.end()) continue;
    for (const uint32_t index : found->second) is_inside[index] = true;
  }
  std::vector<crypto::PlainBundlePtr> orders;
  for (size_t index = 0; index < states_.size(); ++index) {
    if (!is_inside[index] && states_[index].promised != nullptr) orders.push_back(states_[index].promised->plain);
  }
  return orders;
}

void SlotPromises::apply_promise_times(const protocol::Hash& digest, std::span<Instant> arrival_times) const {
  const auto found = batches_.find(digest);
  if (found == batches_.end()) return;
  for (const uint32_t index : found->second) {
    const BundleState& state = states_[index];
    for (Instant& time : arrival_times.first(state.slot_count)) time = std::min(time, state.promise_time);
    arrival_times = arrival_times.subspan(state.slot_count);
  }
}

}  // namespace tuvalo::promises
