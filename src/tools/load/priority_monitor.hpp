// Measures what sequencing is worth as priority. Each sequenced cancel is paired with the first action that
// another client sent at least 5 ms later, and the pair is inverted if that action executed first. A cancel of a
// resting order precedes every action of its block, whatever its position.
#pragma once

#include <map>
#include <mutex>

#include "protocol/types.hpp"
#include "util/time.hpp"

namespace tuvalo::load {

struct ExecutionSample {
  Duration send_time{};  // The actual one, from the start of the run.
  protocol::Height height;
  uint32_t position = 0;
  uint32_t client_id = 0;
  bool is_sequenced_cancel = false;
  bool names_earlier_order = false;  // It is a cancel, and its block did not accept its order.
};

struct PriorityCounts {
  uint64_t pair_count = 0;
  uint64_t inverted_count = 0;
  // Of those, the pairs whose cancel names an order of an earlier block.
  uint64_t resting_pair_count = 0;
  uint64_t resting_inverted_count = 0;
  TUVALO_FIELDS(pair_count, inverted_count, resting_pair_count, resting_inverted_count)
};

class PriorityMonitor {
 public:
  // Thread-safe. The other function is for one thread.
  void add_samples(std::vector<ExecutionSample> samples);
  // Pairs the samples of each second that ended by `end_time`, forgets them, and returns the counts of the whole run.
  PriorityCounts count_pairs_until(Duration end_time);

 private:
  void count_pairs(std::vector<ExecutionSample>& samples);

  std::mutex mutex_;
  std::vector<std::vector<ExecutionSample>> added_samples_;
  std::map<int64_t, std::vector<ExecutionSample>> samples_by_second_;
  PriorityCounts counts_;
};

}  // namespace tuvalo::load
