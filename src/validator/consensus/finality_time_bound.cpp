#include "consensus/finality_time_bound.hpp"

#include <functional>

namespace tuvalo::consensus {

// About 6 s of probes. A validator whose results trail further is catching up.
constexpr size_t max_report_count = 64;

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

}  // namespace tuvalo::consensus
