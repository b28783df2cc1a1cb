#include "observer/upstream_ages.hpp"

namespace tuvalo::observer {

constexpr size_t max_report_count = 256;
// Keeps the arithmetic on a faulty upstream's age from overflowing.
constexpr uint64_t max_age_ms = uint64_t{1} << 45;

void UpstreamAges::add_report(const api::ChainTip& tip, Instant request_time, protocol::Height stored_height) {
  if (tip.is_age_estimated) return;
  const Instant time = request_time - std::chrono::milliseconds(std::min(tip.age_ms, max_age_ms));
  const std::lock_guard lock(mutex_);
  Instant& earliest_time = times_.try_emplace(tip.finalized_height, time).first->second;
  earliest_time = std::min(earliest_time, time);
  if (const auto end = times_.upper_bound(stored_height); end != times_.begin())
    times_.erase(times_.begin(), std::prev(end));
  if (times_.size() > max_report_count) times_.erase(std::prev(times_.end()));
}

std::optional<Instant> UpstreamAges::find_time_before_finality(protocol::Height height) const {
  const std::lock_guard lock(mutex_);
  const auto end = times_.upper_bound(height);
  return end != times_.begin() ? std::optional(std::prev(end)->second) : std::nullopt;
}

}  // namespace tuvalo::observer
