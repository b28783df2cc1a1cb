#include "api/disk_forecast.hpp"

#include <gmock/gmock.h>

namespace tuvalo::api {
namespace {

TEST(DiskForecastTest, FollowsTheRateOfTheLastSixHours) {
  DiskForecast forecast("/data", "");
  Instant now{};
  uint64_t available_bytes = 100'000'000;
  const auto run_for = [&](Duration duration, uint64_t bytes_per_second) {
    for (const Instant end = now + duration; now < end;)
      forecast.add_sample(now += 1min, available_bytes -= 60 * bytes_per_second);
  };
  run_for(9min, 1000);
  EXPECT_EQ(forecast.get_time_until_full(), std::nullopt);
  run_for(1h, 1000);
  EXPECT_EQ(forecast.get_time_until_full(), std::chrono::seconds(available_bytes / 1000));
  EXPECT_THAT(forecast.format_metrics(),
              testing::HasSubstr("\ntuvalo_disk_full_seconds " + std::to_string(available_bytes / 1000) + "\n"));
  run_for(6h, 0);
  EXPECT_EQ(forecast.get_time_until_full(), std::nullopt);
}

}  // namespace
}  // namespace tuvalo::api
