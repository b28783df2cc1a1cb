#include "audit/promise_checker.hpp"

#include <algorithm>

namespace tuvalo::audit {
namespace {

// Clients see a block at different times, so a round is checked once the records of this many later blocks are in.
constexpr size_t check_delay_blocks = 16;

}  // namespace

void PromiseChecker::add_block(const Block& block, std::span<const HeightRecords> records) {
  blocks_[{block.epoch.value, block.round.value}] = {block.height.value, block.payload.lane_tips};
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
      ++counts_[block == blocks_.end() ? "promises_round_skipped" : classify_promise(block, batch)];
  }
}

// Returns nothing if no history names some batch in between.
std::optional<Hash> PromiseChecker::find_ancestor_digest(LaneTip batch, uint64_t sequence) const {
  for (; batch.sequence > sequence; --batch.sequence) {
    const auto previous = previous_digests_.find({batch.lane, batch.sequence, batch.digest});
    if (previous == previous_digests_.end()) return std::nullopt;
    batch.digest = previous->second;
  }
  return batch.digest;
}

// The batch's own ancestors show it, or else a later final block that carries the batch.
std::optional<bool> PromiseChecker::is_descendant_of_tip(Blocks::const_iterator block, const LaneTip& batch) const {
  const LaneTip tip = get_lane_tip(block->second.lane_tips, batch.lane);
  if (const std::optional<Hash> digest = find_ancestor_digest(batch, tip.sequence)) return *digest == tip.digest;
  for (; block != blocks_.end(); ++block) {
    const LaneTip later_tip = get_lane_tip(block->second.lane_tips, batch.lane);
    if (later_tip.sequence < batch.sequence) continue;
    if (find_ancestor_digest(later_tip, batch.sequence) == batch.digest) return true;
    break;
  }
  return std::nullopt;
}

// A promise is broken if the promised batch descends from the block's tip of its lane. Otherwise the block holds either
// that batch or a rival.
std::string_view PromiseChecker::classify_promise(Blocks::const_iterator block, const LaneTip& batch) {
  const uint64_t tip_sequence = get_lane_tip(block->second.lane_tips, batch.lane).sequence;
  if (tip_sequence > batch.sequence) return "promises_reached";
  const std::optional<bool> is_descendant = is_descendant_of_tip(block, batch);
  if (!is_descendant) return "promises_undecided";
  if (!*is_descendant) return "promises_void_by_rival";
  if (tip_sequence == batch.sequence) return "promises_reached";
  findings_.add_violation(Promise::no_silence, "block {} ends lane {} at batch {}, but its leader promised batch {}",
                          block->second.height, batch.lane, tip_sequence, batch.sequence);
  return "promises_broken";
}

void PromiseChecker::finish() {
  if (!blocks_.empty()) check_promises(blocks_.rbegin()->first);
  for (const auto& [name, count] : counts_) findings_.add_count(std::string(name), count);
}

}  // namespace tuvalo::audit
