// Follows each block through a validator, for the stage metrics and the debug log.
#pragma once

#include <spdlog/spdlog.h>

#include <map>

#include "node/metrics.hpp"
#include "protocol/types.hpp"

namespace tuvalo::node {

// scripts/measure-hosts joins these lines across hosts.
inline void log_block_event(protocol::Height height, std::string_view event_name, Instant time) {
  spdlog::debug("block {} {} at {} us", height, event_name, time.time_since_epoch() / 1us);
}

class BlockTimeline {
 public:
  BlockTimeline(const Clock& clock, Metrics& metrics) : clock_(clock), metrics_(metrics) {}

  void on_proposal(protocol::Height height) {
    log_block_event(height, "proposal", clock_.get_now());
    entries_[height] = {clock_.get_now(), Stage::consensus};
    if (entries_.size() > max_entry_count) entries_.erase(entries_.begin());
  }

  // `stage` is one of consensus, verdicts, execution and certificate. A block whose proposal was not seen is ignored.
  void finish_stage(protocol::Height height, Stage stage) {
    const auto found = entries_.find(height);
    if (found == entries_.end() || found->second.stage > stage) return;
    Entry& entry = found->second;
    const Instant now = clock_.get_now();
    log_block_event(height, get_name(stage), now);
    if (entry.stage == stage) metrics_.observe(stage, now - entry.stage_start_time);
    entry.stage_start_time = now;
    entry.stage = static_cast<Stage>(static_cast<uint8_t>(stage) + 1);
  }

  void forget_through(protocol::Height height) { entries_.erase(entries_.begin(), entries_.upper_bound(height)); }

 private:
  static constexpr size_t max_entry_count = 256;

  struct Entry {
    Instant stage_start_time;
    Stage stage = Stage::consensus;
  };

  const Clock& clock_;
  Metrics& metrics_;
  std::map<protocol::Height, Entry> entries_;
};

}  // namespace tuvalo::node
