// Stores the old ids of counters with a step above 1 as series, so that the ids in between stay free for other
// counters. Its work is counted in probes, each about one division, and stops at `max_id_series_probes`.
#pragma once

#include <map>
#include <span>

#include "exchange/id_runs.hpp"

namespace tuvalo::exchange {

inline constexpr size_t max_id_series_count = 32;  // Per account.

class SeriesBuilder {
 public:
  // The `kept_count` most recently extended of `runs` stay runs.
  SeriesBuilder(IdRuns& runs, std::vector<IdSeries>& series, size_t kept_count)
      : runs_(runs), series_(series), kept_count_(kept_count) {}

  // Moves the runs that directly continue a series into it.
  void extend_series() { move_runs_to_series(1); }
  // The same across skipped ids, after adding a series for each counter that the runs show. Returns false if the probes
  // ran out first.
  bool start_series();
  // In the unit of IdCompaction::work.
  int64_t get_work() const;

 private:
  // `size` runs from index `start`, and the step of their counters.
  struct Window {
    size_t start = 0;
    size_t size = 0;
    uint64_t step = 1;
  };

  bool has_probes() const;
  uint64_t count_residues(std::span<const IdRun> window, uint64_t step);
  uint64_t find_step(std::span<const IdRun> window);
  Window examine_window(size_t start, size_t size);
  void find_counters_between(const Window& low, const Window& high);
  IdSeries* find_series(protocol::ClientOrderId id, uint64_t max_distance);
  bool add_counter_id(protocol::ClientOrderId id, uint32_t step);
  void move_runs_to_series(uint64_t max_distance);

  IdRuns& runs_;
  std::vector<IdSeries>& series_;
  size_t kept_count_;
  // Largest step first: evenly spaced counters look like one with a smaller step, until one of them lags.
  std::multimap<uint32_t, std::span<const IdRun>, std::greater<>> counter_runs_;
  int64_t probe_count_ = 0;
};

}  // namespace tuvalo::exchange
