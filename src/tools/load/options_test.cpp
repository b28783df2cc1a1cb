#include "load/options.hpp"

#include <gtest/gtest.h>

namespace tuvalo::load {
namespace {

std::string format_schedule(const std::vector<trace::RateStep>& schedule) {
  std::string text;
  for (const auto& step : schedule) text += fmt::format("{}@{} ", step.actions_per_second, step.start_us);
  return text;
}

TEST(Options, ParsesRateSchedule) {
  EXPECT_EQ(format_schedule(parse_rate_schedule("500").value()), "500@0 ");
  EXPECT_EQ(format_schedule(parse_rate_schedule("60000,150000@2.5,0@9").value()), "60000@0 150000@2500000 0@9000000 ");
  for (const char* text : {"", "fast", "-1", "1e9", "5@1", "5,6", "5,6@2,7@2", "5,6@nan", "999999999999"}) {
    EXPECT_FALSE(parse_rate_schedule(text).has_value()) << text;
  }
}

TEST(Options, BurstAddsToScheduledRate) {
  const auto schedule = add_bursts(parse_rate_schedule("100,200@1.01").value(), {parse_burst("60000/50@1").value()});
  EXPECT_EQ(format_schedule(schedule), "100@0 1200100@1000000 1200200@1010000 200@1050000 ");
  for (const char* text : {"", "60000", "60000/50", "60000/0@1", "60000@1"}) {
    EXPECT_FALSE(parse_burst(text).has_value()) << text;
  }
}

}  // namespace
}  // namespace tuvalo::load
