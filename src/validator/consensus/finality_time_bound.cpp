#include "consensus/finality_time_bound.hpp"

#include <functional>

namespace tuvalo::consensus {

// About 6 s of probes. A validator whose results trail further is catching up.
constexpr size_t max_report_count = 64;
// Keeps the arithmetic on a faulty peer's age from overflowing.
constexpr uint64_t max_age_ms = uint64_t{1} << 45;

void FinalityTimeBound::on_report(ValidatorIndex validator, Instant time, Height max_certified_height) {
  std::map<Height, Instant>& times = report_times_[validator];
  times.erase(times.lower_bound(max_certified_height), times.end());
  times.emplace(max_certified_height, time);
  if (times.size() > max_report_count) times.erase(times.begin());
}

std::optional<Instant> FinalityTimeBound::find_time_before_finality(const Committee& committee, Height height) {
  if (height == bounded_height_ && bound_) return bound_;
  if (height < std::exchange(bounded_height_, height)) bound_.reset();
  std::vector<std::pair<Instant, Stake>> latest_reports;
  for (const auto& [validator, times] : report_times_) {
    if (const auto end = times.lower_bound(height); end != times.begin())
      latest_reports.emplace_back(std::prev(end)->second, committee.get_stake(validator));
  }
  std::ranges::sort(latest_reports, std::greater());
  Stake total_stake;
  for (const auto& [time, stake] : latest_reports) {
    total_stake += stake;
    if (!committee.is_reached(Threshold::quorum, total_stake)) continue;
    bound_ = std::max(bound_.value_or(time), time);
    break;
  }
  return bound_;
}

void FinalityTimeBound::on_peer_age(ValidatorIndex validator, Instant time, uint64_t age_ms) {
  peer_bounds_[validator] = time - std::chrono::milliseconds(std::min(age_ms, max_age_ms));
}

std::optional<Instant> FinalityTimeBound::find_inherited_time(const Committee& committee,
                                                              std::optional<Instant> saved_time) const {
  std::vector<std::pair<Instant, Stake>> bounds;
  for (const auto& [validator, time] : peer_bounds_) bounds.emplace_back(time, committee.get_stake(validator));
  std::ranges::sort(bounds, std::greater());
  Stake total_stake;
  for (const auto& [time, stake] : bounds) {
    total_stake += stake;
    if (committee.is_reached(Threshold::one_honest, total_stake)) return std::max(time, saved_time.value_or(time));
  }
  return saved_time || bounds.empty() ? saved_time : bounds.back().first;
}

}  // namespace tuvalo::consensus
