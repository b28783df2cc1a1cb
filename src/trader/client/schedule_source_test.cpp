#include "client/schedule_source.hpp"

#include "client/scenario_testing.hpp"

namespace tuvalo::client {
namespace {

TEST(ScheduleSource, FollowsTheSharedScenarios) {
  ScheduleSource source;
  run_scenarios("schedule-source", [&](const ScenarioStep& step) {
    if (step.event == "promise") return source.on_promised();
    if (step.event == "reset") return source.reset_to_primary();
    const auto validator = static_cast<protocol::ValidatorIndex>(step.get_number(0));
    if (step.event == "decline") return source.on_not_leading(validator);
    if (step.event == "close") return source.on_close(validator);
    ASSERT_EQ(step.event, "schedule");
    const auto sender = validator != 0 ? std::optional(validator) : std::nullopt;
    EXPECT_EQ(source.accept_schedule(sender, step.fields.at(1) == "empty"), step.fields.at(2) == "followed");
  });
}

}  // namespace
}  // namespace tuvalo::client
