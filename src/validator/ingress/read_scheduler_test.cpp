#include "ingress/read_scheduler.hpp"

#include <gmock/gmock.h>

#include "ingress/virtual_loop_testing.hpp"

namespace tuvalo::ingress {
namespace {

TEST(ReadScheduler, LargeAccountsShareOneQuotaAndDelayNoSmallAccount) {
  constexpr uint64_t order_count = 100'000;
  constexpr uint64_t second_count = 10;
  VirtualLoop loop;
  const auto scheduler = std::make_shared<ReadScheduler>(loop, loop);
  for (const uint8_t maker_count : {1, 10}) {
    std::vector<size_t> answered_counts(maker_count);
    size_t pending_count = 0;
    for (size_t burst = 0; burst < 2 * second_count; ++burst) {
      for (size_t index = 0; index < size_t{120} * maker_count; ++index, ++pending_count) {
        const auto maker = static_cast<uint8_t>(index / 120);
        scheduler->submit_read({maker}, [&, maker](bool is_admitted) {
          --pending_count;
          answered_counts[maker] += is_admitted;
          return is_admitted ? order_count : 0;
        });
      }
      bool is_answered = false;
      scheduler->submit_read({255}, [&](bool is_admitted) {
        is_answered = is_admitted;
        return 100;
      });
      EXPECT_TRUE(is_answered);
      loop.run_for(500ms);
    }
    loop.run_for(5s);
    EXPECT_EQ(pending_count, 0);
    const uint64_t share = ReadScheduler::items_per_second * second_count / order_count / maker_count;
    EXPECT_THAT(answered_counts, testing::Each(testing::AnyOf(share, share + 1)));
  }
}

}  // namespace
}  // namespace tuvalo::ingress
