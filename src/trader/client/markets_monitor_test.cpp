#include "client/markets_monitor.hpp"

#include <gtest/gtest.h>

#include <fstream>
#include <sstream>

namespace tuvalo::client {
namespace {

TEST(MarketsMonitor, FollowsTheSharedScenarios) {
  std::ifstream file("tests/scenarios/markets-monitor.txt");
  MarketsMonitor monitor;
  size_t result_count = 0;
  for (std::string line; std::getline(file, line);) {
    std::string event;
    std::string expected;
    protocol::ResultHeader header;
    int hash_byte = 0;
    int64_t now_ms = 0;
    std::istringstream(line) >> event >> header.height.value >> hash_byte >> header.time_ms >> now_ms >> expected;
    header.state_roots = protocol::StateRoots();
    header.state_roots->markets_hash[0] = static_cast<uint8_t>(hash_byte);
    if (event == "start") monitor = {};
    if (event == "move") monitor.reset_deadline();
    if (event == "push") monitor.on_push(header);
    if (event != "result") continue;
    EXPECT_EQ(monitor.detect_withholding(header, 500ms, Instant(now_ms * 1ms)), expected == "withheld") << line;
    ++result_count;
  }
  EXPECT_GT(result_count, 0);
}

}  // namespace
}  // namespace tuvalo::client
