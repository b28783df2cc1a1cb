#include "operator_tools/price_freshness.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <thread>

namespace tuvalo::operator_tools {
namespace {

class PriceFreshnessTest : public testing::Test, public Clock {
 protected:
  ~PriceFreshnessTest() override { unlink(state_file.c_str()); }

  Instant get_now() const override { return now; }
  uint64_t get_wall_time_ms() const override { return 0; }
  bool is_fresh(int price, Duration check_delay = {}) {
    freshness.start_round();
    now += check_delay;
    return freshness.check_price("key", price, nullptr, 60s).has_value();
  }

  Instant now{1h};
  launch::Path state_file = fmt::format("{}/price-freshness-{}", testing::TempDir(), getpid());
  PriceFreshness freshness{state_file, *this};
};

TEST_F(PriceFreshnessTest, AFirstPriceCountsFromItsFirstChangeUntilItFreezes) {
  EXPECT_FALSE(is_fresh(1));
  now += 1s;
  EXPECT_FALSE(is_fresh(1));
  EXPECT_TRUE(is_fresh(2));
  now += 60s;
  EXPECT_TRUE(is_fresh(2));
  now += 1s;
  EXPECT_FALSE(is_fresh(2));
}

TEST_F(PriceFreshnessTest, AFirstPriceWithAFutureTimestampCountsFromItsFirstChange) {
  const int64_t now_seconds = std::chrono::system_clock::now().time_since_epoch() / 1s;
  const std::vector<boost::json::value> timestamps{"2999-01-01T00:00:00Z", "infinite-future", now_seconds + 3'000,
                                                   now_seconds + 50};
  for (size_t index = 0; index < timestamps.size(); ++index) {
    const std::string key = std::to_string(index);
    freshness.start_round();
    EXPECT_FALSE(freshness.check_price(key, 1, &timestamps[index], 60s).has_value()) << "timestamp " << index;
    EXPECT_TRUE(freshness.check_price(key, 2, &timestamps[index], 60s).has_value()) << "timestamp " << index;
  }
}

TEST_F(PriceFreshnessTest, AFutureTimestampDoesNotDateAPriceOnceItsTimeHasCome) {
  const auto time = std::chrono::system_clock::now() + 2s;
  const boost::json::value timestamp = time.time_since_epoch() / 1ms;
  freshness.start_round();
  std::ignore = freshness.check_price("key", 1, &timestamp, 60s);
  if (std::chrono::system_clock::now() + 1ms >= time)
    GTEST_SKIP() << "the process stalled until the timestamp had passed";
  std::this_thread::sleep_until(time + 10ms);
  EXPECT_FALSE(freshness.check_price("key", 1, &timestamp, 60s).has_value());
}

TEST_F(PriceFreshnessTest, AfterASuspensionAPriceCountsFromItsNextChange) {
  std::ignore = is_fresh(1);
  ASSERT_TRUE(is_fresh(2));
  now += 1h;
  EXPECT_FALSE(is_fresh(2));
  EXPECT_TRUE(is_fresh(3));
  now += 1h;
  EXPECT_FALSE(is_fresh(4));
  EXPECT_TRUE(is_fresh(5));
}

TEST_F(PriceFreshnessTest, AReplyFromBeforeASuspensionDoesNotDateTheNextChange) {
  std::ignore = is_fresh(1);
  ASSERT_TRUE(is_fresh(2));
  EXPECT_FALSE(is_fresh(3, 1h));
  EXPECT_FALSE(is_fresh(4));
  EXPECT_TRUE(is_fresh(5));
}

}  // namespace
}  // namespace tuvalo::operator_tools
