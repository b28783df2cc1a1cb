// What became of one history's pre-confirmed orders, and how many blocks that took.
// From protocol version 2, an order that the final block of its promised round misses violates P3. So does one that
// such a block or an ancestor carries but that does not execute, and one that expires below that block.
#pragma once

#include "audit/findings.hpp"
#include "audit/history.hpp"

namespace tuvalo::audit {

class PreconfirmationCounter {
 public:
  explicit PreconfirmationCounter(Findings& findings) : findings_(findings) {}

  void add_block(const Block& block) {
    blocks_by_round_[{block.epoch.value, block.round.value}] = {block.height.value, block.version, block.is_epoch_tail};
  }
  // Takes every order, before any that was saved at or above its height is counted.
  void add_order(const OrderRecord& record);
  // Takes a saved or dropped order once the block of its expiry is added. `carried_height` is 0 if no block has it.
  void count_order(const OrderRecord& record, Height carried_height, bool was_skipped);
  void finish();

 private:
  struct FinalBlock {
    Height height = 0;
    int version = 0;
    bool is_epoch_tail = false;
  };

  struct PromisedOrder {
    Hash id{};
    TraderIndex trader = 0;
    Height expiry_height = 0;
    Height carried_height = 0;
    bool is_saved = false;
    bool was_skipped = false;
    bool is_counted = true;  // False for an order's second promise.
  };
  using Round = std::pair<uint32_t, uint64_t>;  // With its epoch.

  void add_promise(const Round& round, const PromisedOrder& order);
  void judge_promise(const Round& round, const PromisedOrder& order);
  uint64_t count_blocks_until_saved(const OrderRecord& record) const;

  Findings& findings_;
  std::map<Round, FinalBlock> blocks_by_round_;
  std::multimap<Round, PromisedOrder> waiting_orders_;  // They expired before the chain reached their promised round.
  std::vector<int64_t> saved_times_us_;                 // By height: when the history first saw an order saved there.
  Height first_saved_height_ = UINT64_MAX;
  Histogram block_counts_;
  uint64_t kept_count_ = 0;
  uint64_t void_saved_count_ = 0;
  uint64_t void_dropped_count_ = 0;
  uint64_t missed_count_ = 0;
};

}  // namespace tuvalo::audit
