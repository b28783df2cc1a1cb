// The orders that a leader has promised for one slot, matched against the batches that reach it.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "crypto/sealed_orders.hpp"
#include "promises/promised_orders.hpp"

namespace tuvalo::promises {

class SlotPromises {
 public:
  // Credits are appended to `credit_returns`, which must outlive this object.
  explicit SlotPromises(std::vector<CreditReturn>& credit_returns) : credit_returns_(credit_returns) {}

  void add_promised_orders(std::vector<PromisedBundle> orders);
  void add_batch(const protocol::Hash& digest, const crypto::OpenedBundles& opened);
  void forget_batch(const protocol::Hash& digest) { batches_.erase(digest); }

  bool has_promised_order(const protocol::Hash& digest) const;
  bool are_all_in_lanes() const { return missing_count_ == 0; }
  size_t get_missing_count() const { return missing_count_; }
  // Of the promises whose orders are in no lane. Requires one.
  Instant find_median_missing_time();
  // Returns the orders promised by `time` that are in no lane, and counts them as carried.
  std::vector<crypto::PlainBundlePtr> take_missing_orders(Instant time);
  // The promised orders that are in none of these batches.
  std::vector<crypto::PlainBundlePtr> find_orders_outside(std::span<const protocol::Hash> digests) const;
  // Lowers the time of each order of the batch to that of its promise.
  void apply_promise_times(const protocol::Hash& digest, std::span<Instant> arrival_times) const;

 private:
  // Exists for every bundle seen, because its copy in a lane may come before the request to promise it.
  struct BundleState {
    const PromisedBundle* promised = nullptr;
    Instant promise_time = Instant::max();
    bool is_in_lane = false;
    uint8_t slot_count = 0;
  };

  uint32_t find_or_add_state(const EntryTag& tag, size_t slot_count);
  void mark_in_lane(BundleState& state, bool is_carried);
  void return_credit(const PromisedBundle& promised, bool is_carried);

  std::vector<CreditReturn>& credit_returns_;
  std::deque<std::vector<PromisedBundle>> promised_orders_;
  std::vector<BundleState> states_;
  boost::unordered_flat_map<EntryTag, uint32_t, FixedBytesHash> state_indexes_;
  boost::unordered_flat_map<protocol::Hash, std::vector<uint32_t>, FixedBytesHash> batches_;  // to state indexes
  std::deque<uint32_t> awaited_indexes_;  // of bundles that were in no lane when promised, oldest first
  size_t missing_count_ = 0;              // of slots
  size_t missing_bundle_count_ = 0;
};

}  // namespace tuvalo::promises
