#include "client/stream_coverage.hpp"

#include "client/scenario_testing.hpp"

namespace tuvalo::client {
namespace {

TEST(StreamCoverage, FollowsTheSharedScenarios) {
  StreamCoverage coverage;
  run_scenarios("stream-coverage", [&](const ScenarioStep& step) {
    if (step.event == "start") {
      coverage = {};
      return;
    }
    if (step.event == "outcome")
      return coverage.add_outcome(step.get_number(0), step.get_number(1), step.fields.at(2) == "cancel");
    const protocol::Promise promise{protocol::Epoch(1), protocol::Round(step.get_number(0))};
    if (step.event == "promise") {
      EXPECT_EQ(coverage.add_promise(promise, step.get_number(1), step.get_number(2)), step.fields.at(3) == "earlier");
      return;
    }
    ASSERT_EQ(step.event, "check");
    EXPECT_EQ(coverage.is_gap_free(promise, step.get_number(1), step.get_number(2)), step.fields.at(3) == "free");
  });
}

}  // namespace
}  // namespace tuvalo::client
