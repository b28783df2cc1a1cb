#include "client/heartbeat_monitor.hpp"

#include "client/scenario_testing.hpp"

namespace tuvalo::client {
namespace {

using protocol::Height;

TEST(HeartbeatMonitor, FollowsTheSharedScenarios) {
  HeartbeatMonitor monitor;
  run_scenarios("heartbeat-monitor", [&](const ScenarioStep& step) {
    if (step.event == "start") {
      monitor = {};
    } else if (step.event == "logout") {
      monitor.on_logout();
    } else if (step.event == "status") {
      monitor.on_status(Height(step.get_number(0)), step.get_number(1));
    } else if (step.event == "heartbeat") {
      monitor.on_heartbeat(Height(step.get_number(0)), step.get_number(1));
    } else if (step.event == "registered") {
      monitor.on_registered(Height(step.get_number(0)));
    } else {
      EXPECT_EQ(get_name(monitor.check_heartbeats(step.get_number(0))), step.fields.at(1));
      EXPECT_EQ(monitor.is_watching() ? "watching" : "polling", step.fields.at(2));
    }
  });
}

}  // namespace
}  // namespace tuvalo::client
