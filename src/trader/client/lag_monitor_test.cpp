#include "client/lag_monitor.hpp"

#include <gtest/gtest.h>

#include <fstream>
#include <sstream>

namespace tuvalo::client {
namespace {

TEST(LagMonitor, FollowsTheSharedScenarios) {
  std::ifstream file("tests/scenarios/lag-monitor.txt");
  std::optional<LagMonitor> monitor;
  size_t status_count = 0;
  for (std::string line; std::getline(file, line);) {
    std::string event;
    std::string expected;
    int64_t now_ms = 0;
    uint64_t time_ms = 0;
    int64_t age_ms = 0;
    std::istringstream(line) >> event >> now_ms >> time_ms >> age_ms >> expected;
    const Instant now(now_ms * 1ms);
    if (event == "start") monitor.emplace(time_ms, now);
    if (event == "result") monitor.value().on_result(time_ms, now);
    if (event != "status") continue;
    EXPECT_EQ(monitor.value().detect_lag(time_ms, age_ms * 1ms, now), expected == "lag") << line;
    ++status_count;
  }
  EXPECT_GT(status_count, 0);
}

}  // namespace
}  // namespace tuvalo::client
