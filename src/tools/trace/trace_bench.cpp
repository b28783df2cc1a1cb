// Generating and replaying a cascade of 40,000 accounts in 120 markets at 150,000 actions a second.
#include <benchmark/benchmark.h>

#include "trace/generator.hpp"
#include "trace/replay.hpp"

namespace tuvalo::trace {
namespace {

std::unique_ptr<TraceSource> make_cascade() {
  return make_workload({.profile = Profile::cascade, .rate_schedule = {{0, 150'000}}}).value();
}

void measure_generator(benchmark::State& state) {
  int64_t event_count = 0;
  while (state.KeepRunning()) {
    const auto source = make_cascade();
    for (TraceEvent event; source->read_event(event).value();) ++event_count;
  }
  state.SetItemsProcessed(event_count);
}
BENCHMARK(measure_generator)->Unit(benchmark::kMillisecond);

void measure_cascade_replay(benchmark::State& state) {
  while (state.KeepRunning()) {
    const ReplayReport report = replay_source(*make_cascade()).value();
    state.counters["events_per_second"] = static_cast<double>(report.events_per_second);
    state.counters["max_block_us"] = static_cast<double>(report.max_block_us);
    state.counters["liquidations"] = static_cast<double>(report.liquidation_count);
  }
}
BENCHMARK(measure_cascade_replay)->Iterations(1)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace tuvalo::trace
