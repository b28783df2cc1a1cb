#include "client/markets_monitor.hpp"

#include "client/scenario_testing.hpp"

namespace tuvalo::client {
namespace {

protocol::ResultHeader make_header(const ScenarioStep& step) {
  protocol::ResultHeader header{.height = protocol::Height(step.get_number(0)), .state_roots = protocol::StateRoots()};
  header.state_roots->markets_hash[0] = static_cast<uint8_t>(step.get_number(1));
  if (step.fields.size() > 2) header.time_ms = step.get_number(2);
  return header;
}

TEST(MarketsMonitor, FollowsTheSharedScenarios) {
  MarketsMonitor monitor;
  run_scenarios("markets-monitor", [&](const ScenarioStep& step) {
    if (step.event == "start") {
      monitor = {};
    } else if (step.event == "move") {
      monitor.reset_deadline();
    } else if (step.event == "push") {
      monitor.on_push(make_header(step));
    } else {
      const Instant now(std::chrono::milliseconds(step.get_number(3)));
      EXPECT_EQ(monitor.detect_withholding(make_header(step), 500ms, now), step.fields.at(4) == "withheld");
    }
  });
}

}  // namespace
}  // namespace tuvalo::client
