#include "exchange/id_series.hpp"

#include <bit>
#include <boost/container/static_vector.hpp>
#include <numeric>
#include <span>

namespace tuvalo::exchange {
namespace {

using protocol::ClientOrderId;

constexpr uint64_t max_step = 1 << 16;
constexpr size_t max_counter_count = 16;
// With this many runs per counter, ids without a common step almost never leave a residue unused.
constexpr size_t runs_per_counter = 8;
// In steps. A counter skips the ids of its refused orders.
constexpr uint64_t max_extension_distance = 64;
constexpr uint64_t max_merge_distance = 1 << 16;

using Ids = boost::container::static_vector<ClientOrderId, max_counter_count>;

// Empty if no series can hold `run`.
Ids list_ids(const IdRun& run) {
  if (run.uncertain_count > 0 || run.last - run.first >= max_counter_count) return {};
  Ids ids(run.last - run.first + 1);
  std::iota(ids.begin(), ids.end(), run.first);
  return ids;
}

// Returns `step` if the ids of `window` have too many residues to be those of counters with that step.
uint64_t count_residues(std::span<const IdRun> window, uint64_t step) {
  Ids residues;
  size_t new_run_count = 0;  // Of the runs that add a residue.
  for (const IdRun& run : window) {
    const Ids ids = list_ids(run);
    const size_t old_count = residues.size();
    for (const ClientOrderId id : ids) {
      if (std::ranges::count(residues, id % step) > 0) continue;
      if (residues.size() == max_counter_count) return step;
      residues.push_back(id % step);
    }
    if (residues.size() > old_count) ++new_run_count;
    if (ids.empty() || residues.size() == step || new_run_count * runs_per_counter > window.size()) return step;
  }
  return residues.size();
}

// The lowest step that leaves the largest share of its residues unused in `window`, or 1 if none leaves any.
uint64_t find_step(std::span<const IdRun> window) {
  uint64_t best_step = 1;
  uint64_t best_count = 1;
  const auto try_step = [&](uint64_t step) {
    if (step > max_step) return;
    const uint64_t count = count_residues(window, step);
    if (std::pair(count * best_step, step) >= std::pair(best_count * step, best_step)) return;
    best_step = step;
    best_count = count;
  };
  uint64_t divisor = 0;
  for (const IdRun& run : window.subspan(1, max_counter_count)) {
    try_step(run.first - window.front().first);
    divisor = std::gcd(divisor, run.first - window.front().first);
  }
  try_step(divisor);
  // If the first counter skipped an id, the distances above are multiples of its step.
  for (const uint64_t factor : {2, 2, 3, 5}) {
    if (best_step % factor == 0) try_step(best_step / factor);
  }
  return best_step;
}

bool can_extend(const IdSeries& series, ClientOrderId id) {
  const ClientOrderId nearest = std::clamp(id, series.first, series.last);
  const uint64_t distance = std::max(id, nearest) - std::min(id, nearest);
  return distance <= max_extension_distance * series.step && id % series.step == series.first % series.step;
}

bool extend_to_id(std::vector<IdSeries>& series, ClientOrderId id) {
  if (std::ranges::any_of(series, [&](const IdSeries& entry) { return entry.contains(id); })) return true;
  const auto found = std::ranges::find_if(series, [&](const IdSeries& entry) { return can_extend(entry, id); });
  if (found == series.end()) return false;
  *found = {std::min(found->first, id), std::max(found->last, id), found->step};
  return true;
}

// Joins the two nearest parts of one counter. Returns false if there are none.
bool merge_nearest_series(std::vector<IdSeries>& series) {
  const auto get_counter = [](const IdSeries& entry) { return std::pair(entry.step, entry.first % entry.step); };
  std::ranges::sort(series, {},
                    [&](const IdSeries& entry) { return std::tuple(get_counter(entry), entry.first, entry.last); });
  std::pair<uint64_t, size_t> nearest{max_merge_distance, 0};
  for (size_t index = 1; index < series.size(); ++index) {
    const IdSeries& lower = series[index - 1];
    if (get_counter(lower) == get_counter(series[index]))
      nearest = std::min(nearest, {(std::max(series[index].first, lower.last) - lower.last) / lower.step, index});
  }
  const size_t index = nearest.second;
  if (index == 0) return false;
  series[index - 1].last = std::max(series[index - 1].last, series[index].last);
  series.erase(series.begin() + static_cast<ptrdiff_t>(index));
  return true;
}

}  // namespace

void extend_id_series(IdRuns& runs, std::vector<IdSeries>& series, size_t kept_count) {
  if (series.empty() || runs.size() <= kept_count) return;
  const uint64_t last_old_insert = find_last_old_insert(runs, kept_count);
  const auto has_series = [&](ClientOrderId id) {
    return std::ranges::any_of(series, [&](const IdSeries& entry) { return can_extend(entry, id); });
  };
  size_t count = 0;
  for (size_t index = 0; index < runs.size(); ++index) {
    const IdRun run = runs[index];
    // The highest id of a bit length or of a distant range stays a run, which account reads list.
    const bool is_highest = index + 1 == runs.size() ||
                            std::bit_width(runs[index + 1].first) > std::bit_width(run.first) ||
                            runs[index + 1].first - run.last > max_extension_distance * max_step;
    const Ids ids = run.last_insert > last_old_insert || is_highest ? Ids() : list_ids(run);
    if (ids.empty() || !std::ranges::all_of(ids, has_series)) {
      runs[count++] = run;
      continue;
    }
    for (const ClientOrderId id : ids) extend_to_id(series, id);
  }
  runs.resize(count);
}

void start_id_series(IdRuns& runs, std::vector<IdSeries>& series, size_t kept_count) {
  for (const size_t window_size : {max_counter_count * runs_per_counter, 4 * runs_per_counter}) {
    if (runs.size() <= kept_count) return;
    const uint64_t last_old_insert = find_last_old_insert(runs, kept_count);
    bool has_capacity = true;
    for (size_t index = 0; index + window_size <= runs.size() && has_capacity; index += window_size / 4) {
      const std::span<const IdRun> window(&runs[index], window_size);
      const auto step = static_cast<uint32_t>(find_step(window));
      for (const IdRun& run : window) {
        if (step == 1 || run.last_insert > last_old_insert) continue;
        for (const ClientOrderId id : list_ids(run)) {
          if (!has_capacity || extend_to_id(series, id)) continue;
          has_capacity = series.size() < max_id_series_count || merge_nearest_series(series);
          if (has_capacity) series.push_back({id, id, step});
        }
      }
    }
    extend_id_series(runs, series, kept_count);
  }
}

}  // namespace tuvalo::exchange
