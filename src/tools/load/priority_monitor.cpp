#include "load/priority_monitor.hpp"

#include <algorithm>

namespace tuvalo::load {

constexpr Duration min_pair_distance = 5ms;

void PriorityMonitor::add_samples(std::vector<ExecutionSample> samples) {
  const std::lock_guard lock(mutex_);
  added_samples_.push_back(std::move(samples));
}

PriorityCounts PriorityMonitor::count_pairs_until(Duration end_time) {
  std::unique_lock lock(mutex_);
  const auto added_samples = std::exchange(added_samples_, {});
  lock.unlock();
  for (const auto& samples : added_samples) {
    for (const ExecutionSample& sample : samples) samples_by_second_[sample.send_time / 1s].push_back(sample);
  }
  while (!samples_by_second_.empty() && samples_by_second_.begin()->first < end_time / 1s)
    count_pairs(samples_by_second_.extract(samples_by_second_.begin()).mapped());
  return counts_;
}

void PriorityMonitor::count_pairs(std::vector<ExecutionSample>& samples) {
  std::ranges::sort(samples, {}, &ExecutionSample::send_time);
  auto first = samples.begin();  // The first that is late enough.
  auto second = first;           // The next after it of another client than `first`.
  for (const ExecutionSample& cancel : samples) {
    if (!cancel.is_sequenced_cancel) continue;
    while (first != samples.end() && first->send_time < cancel.send_time + min_pair_distance) ++first;
    if (first == samples.end()) return;
    second = std::max(second, first);
    while (second != samples.end() && second->client_id == first->client_id) ++second;
    const auto later = first->client_id != cancel.client_id ? first : second;
    if (later == samples.end()) continue;
    const bool is_inverted = later->height == cancel.height
                                 ? !cancel.names_earlier_order && later->position < cancel.position
                                 : later->height < cancel.height;
    ++counts_.pair_count;
    counts_.inverted_count += is_inverted;
    counts_.resting_pair_count += cancel.names_earlier_order;
    counts_.resting_inverted_count += cancel.names_earlier_order && is_inverted;
  }
}

}  // namespace tuvalo::load
