#include "flow/slow_link_limiter.hpp"

#include <gtest/gtest.h>

#include <deque>

namespace tuvalo::flow {
namespace {

// One order is offered per millisecond. From 1 s to 4 s, the link delivers a tenth of that and no block is final.
TEST(SlowLinkLimiter, EndsAfterTheLinkRecoversWhateverItsRoundTrip) {
  for (const Duration round_trip : {2ms, 160ms, 400ms}) {
    SlowLinkLimiter limiter;
    LinkProgress link;
    std::deque<Duration> admission_times;
    Duration block_time{};
    Duration last_limited_time{};
    for (Duration now{}; now < 30s; now += 1ms) {
      const bool is_slow = now >= 1s && now < 4s;
      int delivery_count = is_slow ? static_cast<int>(now % 10ms == 0ms) : 100;
      for (; delivery_count > 0 && !admission_times.empty() && admission_times.front() + round_trip <= now;
           --delivery_count) {
        admission_times.pop_front();
        ++link.delivered_count;
      }
      if (!is_slow && now - block_time >= 50ms + round_trip) block_time = now;
      link.oldest_age = admission_times.empty() ? 0us : now - admission_times.front();
      link.finalized_block_age = now - block_time;
      const std::optional<int64_t> limit = limiter.update_limit(1ms, link);
      if (limit) last_limited_time = now;
      if (link.admitted_count >= limit.value_or(INT64_MAX)) continue;
      admission_times.push_back(now);
      ++link.admitted_count;
    }
    EXPECT_GT(last_limited_time / 1ms, 4'000);
    EXPECT_LT(last_limited_time / 1ms, 20'000) << "round trip of " << round_trip / 1ms << " ms";
  }
}

TEST(SlowLinkLimiter, EndsAlthoughOrdinaryDelaysKeepItDraining) {
  SlowLinkLimiter limiter;
  LinkProgress link{.admitted_count = 100, .oldest_age = 1s, .finalized_block_age = 1s};
  while (!limiter.update_limit(100ms, link)) ASSERT_LT(++link.delivered_count, 10);
  link.oldest_age = link.finalized_block_age = 200ms;
  for (Duration now{}; now < 30s; now += 100ms) limiter.update_limit(100ms, link);
  EXPECT_EQ(limiter.update_limit(100ms, link), std::nullopt);
}

}  // namespace
}  // namespace tuvalo::flow
