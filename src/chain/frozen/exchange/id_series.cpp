#include "frozen/exchange/id_series.hpp"

#include <bit>
#include <boost/container/static_vector.hpp>
#include <map>
#include <numeric>
#include <span>

namespace tuvalo::frozen::exchange {
namespace {

using protocol::ClientOrderId;

constexpr uint64_t max_step = 1 << 16;
constexpr size_t max_counter_count = 16;
// A larger step counts only if this many ids would otherwise be expected in the residues that it leaves unused.
constexpr uint64_t min_excluded_id_count = 16;
constexpr size_t runs_per_counter = 8;
constexpr size_t min_ids_per_counter = 3;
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
  std::array<size_t, max_counter_count> id_counts{};
  size_t new_run_count = 0;  // Of the runs that add a residue.
  for (const IdRun& run : window) {
    const Ids ids = list_ids(run);
    const size_t old_count = residues.size();
    for (const ClientOrderId id : ids) {
      const size_t index = std::ranges::find(residues, id % step) - residues.begin();
      if (index == max_counter_count) return step;
      if (index == residues.size()) residues.push_back(id % step);
      ++id_counts[index];
    }
    if (residues.size() > old_count) ++new_run_count;
    if (ids.empty() || residues.size() == step || new_run_count * runs_per_counter > window.size()) return step;
  }
  // A large step has room for a few stray ids beside a counter with a smaller one.
  const auto is_stray = [](size_t count) { return count > 0 && count < min_ids_per_counter; };
  return std::ranges::any_of(id_counts, is_stray) ? step : residues.size();
}

// The step of the counters in `window`, or 1 if it shows none.
uint64_t find_step(std::span<const IdRun> window) {
  boost::container::static_vector<uint64_t, 4 * max_counter_count> steps;
  for (const IdRun& run : window.subspan(1, max_counter_count)) {
    const uint64_t distance = run.first - window.front().first;
    // If the first counter skipped ids, `distance` is a multiple of its step.
    for (const uint64_t factor : {1, 2, 3}) {
      if (distance % factor == 0 && distance / factor <= max_step) steps.push_back(distance / factor);
    }
  }
  uint64_t divisor = 0;
  for (const IdRun& run : window) divisor = std::gcd(divisor, run.first - window.front().first);
  if (divisor <= max_step) steps.push_back(divisor);
  std::ranges::sort(steps);

  uint64_t id_count = 0;
  for (const IdRun& run : window) id_count += list_ids(run).size();
  uint64_t best_step = 1;
  uint64_t best_count = 1;
  for (const uint64_t step : steps) {
    const uint64_t count = count_residues(window, step);
    const uint64_t old_share = best_count * step;
    const uint64_t share = count * best_step;
    if (share >= old_share || id_count * (old_share - share) < min_excluded_id_count * old_share) continue;
    best_step = step;
    best_count = count;
  }
  return best_step;
}

// The series that contains `id`, or else the one with the largest step that is within `max_distance` steps of it.
IdSeries* find_series(std::vector<IdSeries>& series, ClientOrderId id, uint64_t max_distance) {
  IdSeries* best = nullptr;
  for (IdSeries& entry : series) {
    if (entry.contains(id)) return &entry;
    const ClientOrderId nearest = std::clamp(id, entry.first, entry.last);
    const bool is_near = std::max(id, nearest) - std::min(id, nearest) <= max_distance * entry.step;
    if (is_near && id % entry.step == entry.first % entry.step && (best == nullptr || entry.step > best->step))
      best = &entry;
  }
  return best;
}

void add_id(IdSeries& series, ClientOrderId id) {
  series = {std::min(series.first, id), std::max(series.last, id), series.step};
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

void move_runs_to_series(IdRuns& runs, std::vector<IdSeries>& series, size_t kept_count, uint64_t max_distance) {
  if (series.empty() || runs.size() <= kept_count) return;
  const uint64_t last_old_insert = find_last_old_insert(runs, kept_count);
  const auto has_series = [&](ClientOrderId id) { return find_series(series, id, max_distance) != nullptr; };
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
    for (const ClientOrderId id : ids) add_id(*find_series(series, id, max_distance), id);
  }
  runs.resize(count);
}

// Returns false if `id` needs a new series and there is no room for one.
bool add_counter_id(std::vector<IdSeries>& series, ClientOrderId id, uint32_t step) {
  IdSeries* found = find_series(series, id, max_extension_distance);
  if (found != nullptr && (found->step >= step || found->contains(id))) {
    add_id(*found, id);
    return true;
  }
  if (series.size() == max_id_series_count && !merge_nearest_series(series)) return false;
  series.push_back({id, id, step});
  return true;
}

}  // namespace

void extend_id_series(IdRuns& runs, std::vector<IdSeries>& series, size_t kept_count) {
  move_runs_to_series(runs, series, kept_count, 1);
}

void start_id_series(IdRuns& runs, std::vector<IdSeries>& series, size_t kept_count) {
  if (runs.size() <= kept_count) return;
  // Largest step first: evenly spaced counters look like one with a smaller step, until one of them lags.
  std::multimap<uint32_t, std::span<const IdRun>, std::greater<>> windows;
  for (const size_t window_size : {max_counter_count * runs_per_counter, 4 * runs_per_counter}) {
    for (size_t index = 0; index + window_size <= runs.size(); index += window_size / 4) {
      const std::span<const IdRun> window(&runs[index], window_size);
      if (const uint64_t step = find_step(window); step > 1) windows.emplace(step, window);
    }
  }
  const uint64_t last_old_insert = find_last_old_insert(runs, kept_count);
  bool has_capacity = true;
  for (const auto& [step, window] : windows) {
    for (const IdRun& run : window) {
      if (run.last_insert > last_old_insert) continue;
      for (const ClientOrderId id : list_ids(run)) has_capacity = has_capacity && add_counter_id(series, id, step);
    }
  }
  move_runs_to_series(runs, series, kept_count, max_extension_distance);
}

}  // namespace tuvalo::frozen::exchange
