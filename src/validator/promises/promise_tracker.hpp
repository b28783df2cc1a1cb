// A leader's record of what it promised and of when it first saw each order. It tells the block builder which promised
// orders a block would still lack, and in what order to execute the block. A pure state machine.
//
// It errs only toward calling an order absent. Carrying an order twice is harmless, and breaking a promise is slashed.
// It compares entries only, because no block is certified with a witness that does not match its entry.
#pragma once

#include <map>

#include "block_io/key_ring.hpp"
#include "promises/slot_promises.hpp"
#include "protocol/block.hpp"

namespace tuvalo::promises {

class PromiseTracker {
 public:
  explicit PromiseTracker(protocol::Height finalized_height) : finalized_height_(finalized_height) {}

  void set_keys(const execution::KeyRing& keys) { keys_ = keys; }
  // For every batch that this validator gets, its own included.
  void on_batch(Instant now, const protocol::BatchPtr& batch);
  // `batches` are those known to have become final since the last call.
  void on_finalized(Instant now, protocol::Height height, std::span<const protocol::BatchPtr> batches);
  void on_promised(PromisedOrders promised);

  size_t get_missing_count(const Slot& slot) const;
  bool are_all_in_lanes(const Slot& slot) const { return get_missing_count(slot) == 0; }
  bool has_promised_order(const Slot& slot, const protocol::Hash& digest) const;
  // Of the promises for `slot` whose orders are in no lane, so a few old orders do not make a new burst look overdue.
  std::optional<Instant> find_median_missing_time(const Slot& slot);
  // The orders promised by `time`, for `slot` or an earlier one, that are in no lane. The caller puts them in its own.
  // Slots that fail `is_due`, and later ones, give only the orders that two final blocks have missed.
  std::vector<crypto::PlainBundlePtr> take_missing_orders(const Slot& slot, Instant time,
                                                          const std::function<bool(const Slot&)>& is_due = nullptr);
  std::vector<CreditReturn> take_credit_returns() { return std::exchange(credit_returns_, {}); }

  // The orders promised for `slot` that a block at `height` would break a promise for. `unfinalized_batches` are in
  // that block or in its ancestors.
  std::vector<crypto::PlainBundlePtr> find_uncarried_orders(
      const Slot& slot, protocol::Height height, std::span<const protocol::BatchPtr> unfinalized_batches) const;
  // Whether this validator saw the batch, or any order of it, by `cutoff_time`.
  bool is_timely(const Slot& slot, const protocol::Batch& batch, Instant cutoff_time) const;
  // `parent` is null if its batches are unknown. `batches` are in execution order.
  protocol::ArrivalRanks rank_orders(const Slot& slot, Instant cutoff_time, const protocol::FullBlock* parent,
                                     std::span<const protocol::VerifiedBatch> batches,
                                     protocol::ProtocolVersion version = protocol::latest_protocol_version) const;

 private:
  struct SeenBatch {
    std::weak_ptr<const protocol::Batch> batch;
    Instant arrival_time;
    protocol::Height finalized_height;  // on arrival; any block that is later seen to carry the batch is above it
    bool is_final = false;
  };

  crypto::OpenedBundles open_bundles(const Slot& slot, const protocol::Batch& batch) const;
  std::vector<Instant> get_arrival_times(const Slot& slot, const protocol::Batch& batch) const;

  execution::KeyRing keys_;
  protocol::Height finalized_height_;
  std::array<Instant, 2> finalization_times_{Instant::min(), Instant::min()};  // of the last blocks
  boost::unordered_flat_map<protocol::Hash, SeenBatch, FixedBytesHash> batches_;
  std::deque<protocol::Hash> arrival_order_;
  std::vector<CreditReturn> credit_returns_;
  std::map<Slot, SlotPromises> slots_;
};

}  // namespace tuvalo::promises
