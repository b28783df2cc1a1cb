// Follows each block through a validator, for the stage metrics and for the age of the newest certified block.
#pragma once

#include <map>

#include "node/metrics.hpp"
#include "protocol/types.hpp"

namespace tuvalo::node {

class BlockTimeline {
 public:
  BlockTimeline(const Clock& clock, Metrics& metrics) : clock_(clock), metrics_(metrics) {}

  void on_proposal(protocol::Height height) {
    entries_[height] = {clock_.get_now(), clock_.get_now(), Stage::consensus};
    if (entries_.size() > max_entry_count) entries_.erase(entries_.begin());
  }

  // `stage` is one of consensus, verdicts, execution and certificate. A block whose proposal was not seen is ignored.
  void finish_stage(protocol::Height height, Stage stage) {
    const auto found = entries_.find(height);
    if (found == entries_.end() || found->second.stage > stage) return;
    Entry& entry = found->second;
    const Instant now = clock_.get_now();
    if (entry.stage == stage) metrics_.observe(stage, now - entry.stage_start_time);
    entry.stage_start_time = now;
    entry.stage = static_cast<Stage>(static_cast<uint8_t>(stage) + 1);
  }

  // The age counts from when this validator saw the proposal, so a little clock skew cannot make a live chain look
  // stalled. A block that was replayed or fetched, or whose proposal a partition held up, is dated by `estimated_age`.
  void set_newest_certified(protocol::Height height, Duration estimated_age) {
    const Instant block_time = clock_.get_now() - estimated_age;
    if (std::exchange(certified_height_, height) == height) {
      // At a start the chain clock is the host's, which peers may later show to be slow.
      certified_time_ = std::min(certified_time_, block_time + clock_skew_allowance);
      return;
    }
    certified_time_ = block_time;
    if (const auto found = entries_.find(height); found != entries_.end()) {
      certified_time_ = std::min(found->second.proposal_time, certified_time_ + clock_skew_allowance);
    }
    entries_.erase(entries_.begin(), entries_.upper_bound(height));
  }

  Duration get_age() const { return clock_.get_now() - certified_time_; }

 private:
  static constexpr size_t max_entry_count = 256;
  static constexpr Duration clock_skew_allowance = 500ms;

  struct Entry {
    Instant proposal_time;
    Instant stage_start_time;
    Stage stage = Stage::consensus;
  };

  const Clock& clock_;
  Metrics& metrics_;
  std::map<protocol::Height, Entry> entries_;
  std::optional<protocol::Height> certified_height_;
  Instant certified_time_ = clock_.get_now();
};

}  // namespace tuvalo::node
