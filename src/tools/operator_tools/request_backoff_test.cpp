#include "operator_tools/request_backoff.hpp"

#include <gtest/gtest.h>

namespace tuvalo::operator_tools {
namespace {

class RequestBackoffTest : public testing::Test, public Clock {
 protected:
  Instant get_now() const override { return now; }
  // Sun, 06 Nov 1994 08:49:37 GMT
  uint64_t get_wall_time_ms() const override { return 784'111'777'000; }
  Duration compute_first_delay(unsigned status, net::HttpFields headers = {}) {
    RequestBackoff backoff(*this);
    backoff.record_rate_limit({.status = status, .headers = std::move(headers)});
    return backoff.get_remaining_delay();
  }

  Instant now{1h};
};

TEST_F(RequestBackoffTest, ObeysRetryAfterInEveryForm) {
  for (const char* text :
       {"60", "Sun, 06 Nov 1994 08:50:37 GMT", "Sunday, 06-Nov-94 08:50:37 GMT", "Sun Nov  6 08:50:37 1994"}) {
    for (const unsigned status : {429, 418, 503}) EXPECT_EQ(compute_first_delay(status, {{"retry-after", text}}), 60s);
  }
  EXPECT_EQ(compute_first_delay(
                429, {{"Retry-After", "Mon, 01 Jan 1990 00:00:30 GMT"}, {"Date", "Mon, 01 Jan 1990 00:00:00 GMT"}}),
            30s);
  EXPECT_EQ(compute_first_delay(429, {{"Retry-After", std::string(30, '9')}}), 72h);
  for (const char* text : {"0", "-5", "nan"}) EXPECT_EQ(compute_first_delay(429, {{"Retry-After", text}}), 500ms);
}

TEST_F(RequestBackoffTest, TheStatusSetsTheDelayWithoutRetryAfter) {
  EXPECT_EQ(compute_first_delay(429), 2s);
  EXPECT_EQ(compute_first_delay(429, {{"Retry-After", "soon"}}), 2s);
  EXPECT_EQ(compute_first_delay(418), 2min);
  EXPECT_EQ(compute_first_delay(403), 10min);
  EXPECT_EQ(compute_first_delay(500), 0s);
}

TEST_F(RequestBackoffTest, TheDelayDoublesUpToItsLimitUntilASuccess) {
  RequestBackoff backoff(*this);
  for (const Duration expected : {0s, 1s, 2s, 4s, 8s, 8s}) {
    backoff.record_failure();
    EXPECT_EQ(backoff.get_remaining_delay(), expected);
    now += expected;
  }
  for (int count = 0; count < 100; ++count) EXPECT_TRUE(backoff.record_rate_limit({429}));
  backoff.record_success();
  EXPECT_EQ(backoff.get_remaining_delay(), 10min);
  now += 10min;
  backoff.record_rate_limit({429});
  EXPECT_EQ(backoff.get_remaining_delay(), 2s);
}

}  // namespace
}  // namespace tuvalo::operator_tools
