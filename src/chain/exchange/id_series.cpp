#include "exchange/id_series.hpp"

#include <bit>
#include <boost/container/static_vector.hpp>
#include <numeric>

#include "exchange/limits.hpp"

namespace tuvalo::exchange {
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
constexpr int64_t probes_per_merge = 512;

using Ids = boost::container::static_vector<ClientOrderId, max_counter_count>;

struct CounterSet {
  uint64_t step = 1;
  uint64_t count = 1;
};

// Empty if no series can hold `run`.
Ids list_ids(const IdRun& run) {
  if (run.uncertain_count > 0 || run.last - run.first >= max_counter_count) return {};
  Ids ids(run.last - run.first + 1);
  std::iota(ids.begin(), ids.end(), run.first);
  return ids;
}

uint64_t get_distance(ClientOrderId left, ClientOrderId right) { return std::max(left, right) - std::min(left, right); }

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

}  // namespace

// Returns `step` if the ids of `window` have too many residues to be those of counters with that step.
uint64_t SeriesBuilder::count_residues(std::span<const IdRun> window, uint64_t step) {
  Ids residues;
  std::array<size_t, max_counter_count> id_counts{};
  size_t new_run_count = 0;  // Of the runs that add a residue.
  for (const IdRun& run : window) {
    const Ids ids = list_ids(run);
    const size_t old_count = residues.size();
    probe_count_ += std::ssize(ids);
    for (const ClientOrderId id : ids) {
      const uint64_t residue = id % step;
      const size_t index = std::ranges::find(residues, residue) - residues.begin();
      if (index == max_counter_count) return step;
      if (index == residues.size()) residues.push_back(residue);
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
uint64_t SeriesBuilder::find_step(std::span<const IdRun> window) {
  if (!has_probes()) return 1;
  probe_count_ += std::ssize(window);
  boost::container::static_vector<uint64_t, 4 * max_counter_count> steps;
  for (const IdRun& run : window.subspan(1, max_counter_count)) {
    const uint64_t distance = run.first - window.front().first;
    // If the first counter skipped ids, `distance` is a multiple of its step.
    for (const uint64_t factor : {1, 2, 3}) {
      if (distance % factor == 0 && distance / factor <= max_step) steps.push_back(distance / factor);
    }
  }
  uint64_t divisor = 0;
  for (auto run = window.begin(); run != window.end() && divisor != 1; ++run) {
    const uint64_t distance = run->first - window.front().first;
    divisor = divisor == 0 ? distance : std::gcd(divisor, distance % divisor);
  }
  if (divisor <= max_step) steps.push_back(divisor);
  std::ranges::sort(steps);
  steps.erase(std::unique(steps.begin(), steps.end()), steps.end());

  uint64_t id_count = 0;
  for (const IdRun& run : window) id_count += list_ids(run).size();
  // Whether `larger` leaves enough more ids unused than `smaller` does.
  const auto is_better = [&](const CounterSet& larger, const CounterSet& smaller) {
    const uint64_t old_share = smaller.count * larger.step;
    const uint64_t share = larger.count * smaller.step;
    return share < old_share && id_count * (old_share - share) >= min_excluded_id_count * old_share;
  };
  CounterSet best;
  for (const uint64_t step : steps) {
    if (const CounterSet candidate{step, count_residues(window, step)}; is_better(candidate, best)) best = candidate;
  }
  // Every sampled distance can be a multiple of the step. That multiple would take several series for each counter.
  for (const uint64_t factor : {2, 3, 5, 7}) {
    while (best.step % factor == 0 && best.step > factor) {
      const CounterSet reduced{best.step / factor, count_residues(window, best.step / factor)};
      if (is_better(best, reduced)) break;
      best = reduced;
    }
  }
  return best.step;
}

// The series that contains `id`, or else the one with the largest step that is within `max_distance` steps of it.
IdSeries* SeriesBuilder::find_series(ClientOrderId id, uint64_t max_distance) {
  IdSeries* best = nullptr;
  for (IdSeries& entry : series_) {
    ++probe_count_;
    const uint64_t distance = get_distance(id, std::clamp(id, entry.first, entry.last));
    if (distance > max_distance * entry.step || get_distance(id, entry.first) % entry.step != 0) continue;
    if (distance == 0) return &entry;
    if (best == nullptr || entry.step > best->step) best = &entry;
  }
  return best;
}

// Returns false if `id` needs a new series and there is no room for one.
bool SeriesBuilder::add_counter_id(ClientOrderId id, uint32_t step) {
  IdSeries* found = find_series(id, max_extension_distance);
  if (found != nullptr && (found->step >= step || found->contains(id))) {
    add_id(*found, id);
    return true;
  }
  if (series_.size() == max_id_series_count) {
    probe_count_ += probes_per_merge;
    if (!merge_nearest_series(series_)) return false;
  }
  series_.push_back({id, id, step});
  return true;
}

void SeriesBuilder::move_runs_to_series(uint64_t max_distance) {
  if (series_.empty() || runs_.size() <= kept_count_) return;
  const uint64_t last_old_insert = find_last_old_insert(runs_, kept_count_);
  const auto move_run = [&](const IdRun& run) {
    boost::container::static_vector<IdSeries*, max_counter_count> targets;
    for (const ClientOrderId id : list_ids(run)) {
      if (targets.emplace_back(find_series(id, max_distance)) == nullptr) return false;
    }
    for (size_t offset = 0; offset < targets.size(); ++offset) add_id(*targets[offset], run.first + offset);
    return !targets.empty();
  };
  size_t count = 0;
  for (size_t index = 0; index < runs_.size(); ++index) {
    const IdRun run = runs_[index];
    // The highest id of a bit length or of a distant range stays a run, which account reads list.
    const bool is_highest = index + 1 == runs_.size() ||
                            std::bit_width(runs_[index + 1].first) > std::bit_width(run.first) ||
                            runs_[index + 1].first - run.last > max_extension_distance * max_step;
    if (run.last_insert > last_old_insert || is_highest || !has_probes() || !move_run(run)) runs_[count++] = run;
  }
  runs_.resize(count);
}

SeriesBuilder::Window SeriesBuilder::examine_window(size_t start, size_t size) {
  return {start, size, find_step(std::span(runs_).subspan(start, size))};
}

// The runs between two windows with equal steps are taken to have that step too. Otherwise it bisects them, down to a
// quarter of a window.
void SeriesBuilder::find_counters_between(const Window& low, const Window& high) {
  const auto add_runs = [&](const Window& first, const Window& last) {
    if (first.step > 1)
      counter_runs_.emplace(first.step, std::span(runs_).subspan(first.start, last.start + last.size - first.start));
  };
  if (low.step == high.step) return add_runs(low, high);
  if (high.start - low.start <= low.size / 4) {
    for (const Window& window : {low, high}) add_runs(window, window);
    return;
  }
  const Window middle = examine_window((low.start + high.start) / 2, low.size);
  find_counters_between(low, middle);
  find_counters_between(middle, high);
}

bool SeriesBuilder::start_series() {
  if (runs_.size() <= kept_count_) return true;
  for (const size_t size : {max_counter_count * runs_per_counter, 4 * runs_per_counter}) {
    if (runs_.size() < size) continue;
    const size_t last_start = runs_.size() - size;
    // A counter that lags by fewer runs than are kept has lost no id yet.
    const size_t stride = std::max(size / 4, kept_count_ / 2);
    Window low = examine_window(0, size);
    do {
      const Window high = examine_window(std::min(low.start + stride, last_start), size);
      find_counters_between(std::exchange(low, high), high);
    } while (low.start < last_start);
  }
  const uint64_t last_old_insert = find_last_old_insert(runs_, kept_count_);
  // Half of the remaining probes are kept for moving the runs, or the new series would save no gap.
  const int64_t max_probe_count = std::midpoint(probe_count_, max_id_series_probes);
  bool can_add = true;
  for (const auto& [step, runs] : counter_runs_) {
    for (auto run = runs.begin(); run != runs.end() && can_add; ++run) {
      if (run->last_insert > last_old_insert) continue;
      for (const ClientOrderId id : list_ids(*run))
        can_add = can_add && probe_count_ < max_probe_count && add_counter_id(id, step);
    }
  }
  const bool is_add_cut_short = probe_count_ >= max_probe_count;
  move_runs_to_series(max_extension_distance);
  return !is_add_cut_short && has_probes();
}

bool SeriesBuilder::has_probes() const { return probe_count_ < max_id_series_probes; }

int64_t SeriesBuilder::get_work() const { return probe_count_ / id_series_probes_per_work_unit; }

}  // namespace tuvalo::exchange
