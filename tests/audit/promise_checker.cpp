#include "audit/promise_checker.hpp"

#include <algorithm>

namespace tuvalo::audit {
namespace {

// Clients see a block at different times, so a round is checked once the records of this many later blocks are in.
constexpr size_t check_delay_blocks = 16;

}  // namespace

void PromiseChecker::add_block(const Block& block, std::span<const HeightRecords> records) {
  blocks_[{block.epoch, block.round}] = {block.height, block.lane_tips};
  for (const HeightRecords& history : records) {
    for (const PromiseRecord& promise : history.promises) {
      unchecked_promises_[{promise.epoch, promise.round}].push_back(promise.batch);
      previous_digests_.try_emplace({promise.batch.lane, promise.batch.sequence, promise.batch.digest},
                                    promise.previous_digest);
    }
  }
  if (blocks_.size() <= check_delay_blocks) return;
  const auto& [round, checked] = *std::prev(blocks_.end(), check_delay_blocks + 1);
  check_promises(round);
  for (const LaneTip& tip : checked.lane_tips) {
    previous_digests_.erase(previous_digests_.lower_bound({tip.lane, 0, {}}),
                            previous_digests_.lower_bound({tip.lane, tip.sequence + 1, {}}));
  }
}

void PromiseChecker::check_promises(Round last_round) {
  while (!unchecked_promises_.empty() && unchecked_promises_.begin()->first <= last_round) {
    const auto promises = unchecked_promises_.extract(unchecked_promises_.begin());
    const auto block = blocks_.find(promises.key());
    for (const LaneTip& batch : promises.mapped())
      ++counts_[block == blocks_.end() ? "promises_round_skipped" : classify_promise(block->second, batch)];
  }
}

// A promise is broken if the promised batch descends from the block's tip of its lane. Otherwise the block holds either
// that batch or a rival.
std::string_view PromiseChecker::classify_promise(const FinalBlock& block, const LaneTip& batch) {
  const auto found = std::ranges::find(block.lane_tips, batch.lane, &LaneTip::lane);
  const LaneTip tip = found != block.lane_tips.end() ? *found : LaneTip{};
  if (tip.sequence > batch.sequence) return "promises_reached";
  Hash digest = batch.digest;
  for (uint64_t sequence = batch.sequence; sequence > tip.sequence; --sequence) {
    const auto previous = previous_digests_.find({batch.lane, sequence, digest});
    if (previous == previous_digests_.end()) return "promises_undecided";
    digest = previous->second;
  }
  if (digest != tip.digest) return "promises_void_by_rival";
  if (tip.sequence == batch.sequence) return "promises_reached";
  findings_.add_violation(Promise::no_silence, "block {} ends lane {} at batch {}, but its leader promised batch {}",
                          block.height, batch.lane, tip.sequence, batch.sequence);
  return "promises_broken";
}

void PromiseChecker::finish() {
  if (!blocks_.empty()) check_promises(blocks_.rbegin()->first);
  for (const auto& [name, count] : counts_) findings_.add_count(std::string(name), count);
}

}  // namespace tuvalo::audit
