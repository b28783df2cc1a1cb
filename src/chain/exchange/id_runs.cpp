#include "exchange/id_runs.hpp"

#include <bit>
#include <numeric>

#include "exchange/id_series.hpp"
#include "exchange/limits.hpp"

namespace tuvalo::exchange {
namespace {

constexpr size_t bit_length_count = 65;
// The ids from 2^62 to 2^63 - 1.
constexpr size_t hashed_bit_length = 63;
// A gap was skipped by an ascending sequence if this many runs on each side of it were used in ascending order.
// Random ids do that once in 16! gaps.
constexpr size_t min_ascending_run_count = 8;
constexpr uint64_t max_counter_step = 256;
constexpr size_t closing_factor = 3;  // Skipped gaps close at this multiple of those that are kept.

// Each gap is the index of the run above it.
using Gaps = std::vector<size_t>;

// Keeps the `count` gaps with the lowest keys. Of equal keys, those of the lowest ids are kept.
void select_lowest(Gaps& gaps, size_t count, const auto& get_key) {
  std::ranges::nth_element(gaps, gaps.begin() + static_cast<ptrdiff_t>(count), {},
                           [&](size_t gap) { return std::pair(get_key(gap), gap); });
  gaps.resize(count);
}

uint64_t get_width(const IdRuns& runs, size_t gap) { return runs[gap].first - runs[gap - 1].last; }

// Whether the gap is wide and follows consecutive ids.
bool follows_counter(const IdRuns& runs, size_t gap) {
  const IdRun& run = runs[gap - 1];
  return run.last - run.first > run.uncertain_count && get_width(runs, gap) > max_counter_step;
}

// The widest gaps and those after counters stay open, because they hold the next ids of the account's clients.
void close_narrowest_gaps(IdRuns& runs, Gaps gaps, size_t closed_count) {
  select_lowest(gaps, closed_count,
                [&](size_t gap) { return std::pair(follows_counter(runs, gap), get_width(runs, gap)); });
  std::vector<bool> is_closed(runs.size());
  for (const size_t gap : gaps) is_closed[gap] = true;
  size_t count = 1;
  for (size_t index = 1; index < runs.size(); ++index) {
    if (is_closed[index]) {
      runs[count - 1].append_run(runs[index]);
    } else {
      runs[count++] = runs[index];
    }
  }
  runs.resize(count);
}

Gaps list_skipped_gaps(const IdRuns& runs) {
  Gaps gaps;
  size_t ascending_count = 1;
  for (size_t index = 1; index < runs.size(); ++index) {
    ascending_count = runs[index - 1].last_insert < runs[index].last_insert ? ascending_count + 1 : 1;
    if (ascending_count >= 2 * min_ascending_run_count) gaps.push_back(index + 1 - min_ascending_run_count);
  }
  std::erase_if(gaps, [&](size_t gap) { return follows_counter(runs, gap); });
  return gaps;
}

void close_skipped_gaps(IdRuns& runs, size_t kept_count) {
  Gaps gaps = list_skipped_gaps(runs);
  if (gaps.size() < closing_factor * kept_count) return;
  select_lowest(gaps, gaps.size() - kept_count, [&](size_t gap) { return runs[gap].last_insert; });
  close_narrowest_gaps(runs, gaps, gaps.size() - kept_count);
}

// Closes the narrower half of the older half of the gaps. Requires at least three runs.
void close_older_gaps(IdRuns& runs) {
  Gaps gaps(runs.size() - 1);
  std::iota(gaps.begin(), gaps.end(), 1);
  select_lowest(gaps, gaps.size() / 2,
                [&](size_t gap) { return std::max(runs[gap - 1].last_insert, runs[gap].last_insert); });
  close_narrowest_gaps(runs, gaps, (gaps.size() + 1) / 2);
}

// A gap closes only between ids of one bit length, so that scattered ids cannot crowd out a counter elsewhere.
std::array<IdRuns, bit_length_count> group_by_bit_length(const IdRuns& runs) {
  std::array<IdRuns, bit_length_count> groups;
  for (const IdRun& run : runs) {
    const size_t bit_length = std::bit_width(run.first);
    groups[bit_length == hashed_bit_length ? std::bit_width(run.last) : bit_length].push_back(run);
  }
  return groups;
}

// Returns the work of the search for series.
int64_t compact_unhashed_runs(IdRuns& runs, std::vector<IdSeries>& series, IdRunLimits limits) {
  if (runs.size() <= limits.skipped_gap_count) return 0;
  const size_t initial_count = runs.size();
  // The runs that stay out of the series must be well below `run_count`, or gaps between counters would close.
  const size_t max_kept_count = initial_count > limits.run_count ? limits.run_count / 4 : limits.run_count;
  SeriesBuilder builder(runs, series, std::min(limits.skipped_gap_count, max_kept_count));
  builder.extend_series();
  auto groups = group_by_bit_length(runs);
  const auto must_close = [&](const IdRuns& group) {
    return list_skipped_gaps(group).size() >= closing_factor * limits.skipped_gap_count;
  };
  if (runs.size() <= limits.run_count && std::ranges::none_of(groups, must_close)) return builder.get_work();
  const size_t old_count = runs.size();
  // An unfinished search that has moved an eighth of the runs continues in the next compaction, and no gap closes yet.
  if (!builder.start_series() && runs.size() <= initial_count - initial_count / 8) return builder.get_work();
  if (runs.size() != old_count) groups = group_by_bit_length(runs);

  size_t run_count = 0;
  for (IdRuns& group : groups) {
    close_skipped_gaps(group, limits.skipped_gap_count);
    run_count += group.size();
  }
  // The spare eighth postpones the next compaction.
  const size_t max_count = run_count > limits.run_count ? limits.run_count - limits.run_count / 8 : run_count;
  while (run_count > max_count) {
    IdRuns& largest = *std::ranges::max_element(groups, {}, [](const IdRuns& group) { return group.size(); });
    run_count -= largest.size();
    close_older_gaps(largest);
    run_count += largest.size();
  }
  runs.clear();
  for (const IdRuns& group : groups) runs.insert(runs.end(), group.begin(), group.end());
  return builder.get_work();
}

size_t get_max_hashed_count(IdRunLimits limits) { return limits.hashed_run_count + limits.hashed_run_count / 4; }

}  // namespace

size_t compute_next_run_count(size_t unhashed_count, size_t hashed_count, IdRunLimits limits) {
  const size_t count = unhashed_count + hashed_count;
  const size_t spare_count = std::min(get_max_hashed_count(limits) + 1 - hashed_count,
                                      limits.run_count + 1 - std::min(unhashed_count, limits.run_count));
  return count + std::max({min_id_run_growth, hashed_count / 8, std::min(count, spare_count)});
}

uint64_t find_last_old_insert(const IdRuns& runs, size_t kept_count) {
  std::vector<uint64_t> inserts(runs.size());
  std::ranges::transform(runs, inserts.begin(), &IdRun::last_insert);
  const auto newest_forgotten = inserts.end() - static_cast<ptrdiff_t>(kept_count) - 1;
  std::nth_element(inserts.begin(), newest_forgotten, inserts.end());
  return *newest_forgotten;
}

IdCompaction compact_id_runs(IdRuns& runs, std::vector<IdSeries>& series, IdRunLimits limits) {
  IdCompaction result{std::ssize(runs)};
  const auto first_hashed = std::ranges::lower_bound(runs, forgotten_ids_marker, {}, &IdRun::first);
  const auto hashed_end =
      std::ranges::lower_bound(first_hashed, runs.end(), 2 * forgotten_ids_marker, {}, &IdRun::last);
  IdRuns hashed(first_hashed, hashed_end);
  runs.erase(first_hashed, hashed_end);
  result.has_forgotten = hashed.size() > get_max_hashed_count(limits);
  if (result.has_forgotten) {
    // One of the runs may be `forgotten_ids_marker`.
    const uint64_t last_old_insert = find_last_old_insert(hashed, limits.hashed_run_count + 1);
    std::erase_if(hashed, [&](const IdRun& run) { return run.last_insert <= last_old_insert; });
  }
  result.work += compact_unhashed_runs(runs, series, limits);

  result.next_run_count = compute_next_run_count(runs.size(), hashed.size(), limits);
  runs.insert(std::ranges::lower_bound(runs, forgotten_ids_marker, {}, &IdRun::first), hashed.begin(), hashed.end());
  return result;
}

}  // namespace tuvalo::exchange
