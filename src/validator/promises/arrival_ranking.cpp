#include "promises/arrival_ranking.hpp"

#include <algorithm>

namespace tuvalo::promises {
namespace {

constexpr Duration rank_interval = 500us;
// A batch that was never seen has the time Instant::min(), whose age would overflow.
constexpr Duration max_age = 24h * 365;
constexpr int64_t deferred_age = -1;

// Replaces each age by its index among the distinct ones, scaled down if the indexes exceed `max_rank`.
void compact_ages(std::vector<int64_t>& ages, int64_t max_rank) {
  std::vector<int64_t> distinct_ages = ages;
  std::erase(distinct_ages, deferred_age);
  std::ranges::sort(distinct_ages);
  distinct_ages.erase(std::ranges::unique(distinct_ages).begin(), distinct_ages.end());
  const int64_t index_count = std::max<int64_t>(std::ssize(distinct_ages), max_rank + 1);
  for (int64_t& age : ages) {
    if (age == deferred_age) continue;
    age = (std::ranges::lower_bound(distinct_ages, age) - distinct_ages.begin()) * (max_rank + 1) / index_count;
  }
}

}  // namespace

std::vector<protocol::ArrivalRank> compute_ranks(std::span<const Instant> arrival_times, Instant cutoff_time,
                                                 protocol::ArrivalRank max_rank) {
  if (arrival_times.empty()) return {};
  std::vector<int64_t> ages;  // in units of rank_interval
  ages.reserve(arrival_times.size());
  for (const Instant time : arrival_times)
    ages.push_back(time > cutoff_time ? deferred_age
                                      : (cutoff_time - std::max(time, cutoff_time - max_age)) / rank_interval);
  if (std::ranges::max(ages) > protocol::max_narrow_rank) compact_ages(ages, max_rank);
  const int64_t last_rank = std::max<int64_t>(std::ranges::max(ages), protocol::max_narrow_rank);
  std::vector<protocol::ArrivalRank> ranks;
  ranks.reserve(ages.size());
  for (const int64_t age : ages)
    ranks.push_back(age == deferred_age ? protocol::deferred_rank
                                        : static_cast<protocol::ArrivalRank>(last_rank - age));
  return ranks;
}

}  // namespace tuvalo::promises
