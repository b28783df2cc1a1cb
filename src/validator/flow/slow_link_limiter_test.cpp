#include "flow/slow_link_limiter.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <utility>

namespace tuvalo::flow {
namespace {

// One order is offered per millisecond. From 1 s to 4 s, the link delivers a tenth of that and no block is final.
TEST(SlowLinkLimiter, EndsAfterTheLinkRecoversWhateverItsRoundTrip) {
  for (const Duration round_trip : {2ms, 160ms, 400ms}) {
    SlowLinkLimiter limiter;
    LinkProgress link{.round_trip = round_trip};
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

// One order is offered per millisecond. Leaders are 2 ms and `far_round_trip` away in turn, and a quorum needs the far
// ones. No block is final while the link has a queue of 100 ms.
struct LinkModel {
  Duration far_round_trip;
  SlowLinkLimiter limiter;
  LinkProgress link;
  std::deque<Duration> admission_times;
  std::deque<Duration> delivery_times;
  Duration now{};
  Duration max_block_age{};
  bool is_limited = false;

  // The link takes `order_duration` for each order. Returns the count of refusals.
  int64_t run_for(Duration duration, Duration order_duration) {
    int64_t refused_count = 0;
    for (const Duration end = now + duration; now < end; now += 1ms) {
      const auto count_queued = [&] { return std::ssize(admission_times) - std::ssize(delivery_times); };
      for (int64_t count = (now + 1ms) / order_duration - now / order_duration; count > 0 && count_queued() > 0;
           --count)
        delivery_times.push_back(now + (now / 300ms % 2 == 0 ? 2ms : far_round_trip));
      for (; !delivery_times.empty() && delivery_times.front() <= now; ++link.delivered_count) {
        delivery_times.pop_front();
        admission_times.pop_front();
      }
      const Duration queue_delay = count_queued() * order_duration;
      link.round_trip = far_round_trip + queue_delay;
      link.oldest_age = admission_times.empty() ? 0us : now - admission_times.front();
      link.finalized_block_age += 1ms;
      max_block_age = std::max(max_block_age, link.finalized_block_age);
      if (queue_delay < 100ms && link.finalized_block_age >= 50ms + far_round_trip) link.finalized_block_age = {};
      const std::optional<int64_t> limit = limiter.update_limit(1ms, link);
      is_limited = limit.has_value();
      if (link.admitted_count >= limit.value_or(INT64_MAX)) {
        ++refused_count;
      } else {
        admission_times.push_back(now);
        ++link.admitted_count;
      }
    }
    return refused_count;
  }
};

TEST(SlowLinkLimiter, RefusesNothingSoonAfterALinkWithUnequalDelaysRecovers) {
  for (const Duration round_trip : {2ms, 200ms, 400ms}) {
    LinkModel model{round_trip};
    ASSERT_EQ(model.run_for(10s, 10us), 0);
    ASSERT_GT(model.run_for(3s, 10ms), 0);
    // The rate takes 6 s to grow from half of the slow link's to the offered one.
    model.run_for(7s, 10us);
    EXPECT_EQ(model.run_for(2s, 10us), 0) << "round trip of " << round_trip / 1ms << " ms";
    EXPECT_FALSE(model.is_limited);
  }
}

TEST(SlowLinkLimiter, LastsWhileTheLinkStaysSlow) {
  for (const Duration round_trip : {2ms, 200ms}) {
    LinkModel model{round_trip};
    model.run_for(10s, 10us);
    model.run_for(10s, 10ms);
    ASSERT_GT(std::exchange(model.max_block_age, 0us), 3s);
    const int64_t first_count = model.link.delivered_count;
    for (Duration duration{}; duration < 120s; duration += 100ms) {
      model.run_for(100ms, 10ms);
      ASSERT_TRUE(model.is_limited);
    }
    EXPECT_LT(model.max_block_age / 1ms, 3'000) << "round trip of " << round_trip / 1ms << " ms";
    EXPECT_GT(model.link.delivered_count - first_count, 120s / 10ms / 2);
  }
}

// Acknowledgements wait in the peers' queues too, so a slow link can look like one that delivers nothing.
TEST(SlowLinkLimiter, BoundsTheBacklogBeforeItHasDetectedASlowLink) {
  LinkModel model{2ms};
  ASSERT_EQ(model.run_for(1s, 10us), 0);
  model.run_for(5s, 1h);
  EXPECT_LT(model.link.admitted_count - model.link.delivered_count, 500);
  model.run_for(20ms, 10us);
  EXPECT_EQ(model.run_for(1s, 10us), 0);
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
