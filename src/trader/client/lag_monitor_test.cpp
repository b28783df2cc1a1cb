#include "client/lag_monitor.hpp"

#include "client/scenario_testing.hpp"

namespace tuvalo::client {
namespace {

TEST(LagMonitor, FollowsTheSharedScenarios) {
  std::optional<LagMonitor> monitor;
  run_scenarios("lag-monitor", [&](const ScenarioStep& step) {
    const auto get_duration = [&](size_t index) { return std::chrono::milliseconds(step.get_number(index)); };
    const Instant now(get_duration(0));
    const uint64_t time_ms = step.get_number(1);
    if (step.event == "start") {
      monitor.emplace(time_ms, now);
    } else if (step.event == "result") {
      monitor.value().on_result(time_ms, now);
    } else if (step.event == "move") {
      monitor.value().on_move(time_ms, now);
    } else if (step.event == "deadline") {
      EXPECT_EQ(monitor.value().get_next_deadline(time_ms, now), Instant(get_duration(2)));
    } else {
      EXPECT_EQ(monitor.value().detect_lag(time_ms, get_duration(2), now) ? "lag" : "ok", step.fields.at(3));
    }
  });
}

}  // namespace
}  // namespace tuvalo::client
