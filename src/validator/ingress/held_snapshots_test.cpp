#include "ingress/held_snapshots.hpp"

#include <gtest/gtest.h>

namespace tuvalo::ingress {
namespace {

TEST(HeldSnapshots, ForgetsTheOldestPastItsSizeAndEachAfterItsLifetime) {
  HeldSnapshots held;
  const auto make_key = [](uint8_t number) { return HeldSnapshots::Key{{}, protocol::Hash{number}}; };
  for (const uint8_t number : {1, 2, 1, 3})
    held.add_snapshot(make_key(number), {}, HeldSnapshots::max_byte_count / 2, Instant());
  EXPECT_NE(held.claim_snapshot(make_key(1)), nullptr);
  EXPECT_EQ(held.claim_snapshot(make_key(2)), nullptr);
  held.remove_old_snapshots(Instant(HeldSnapshots::lifetime));
  EXPECT_EQ(held.claim_snapshot(make_key(3)), nullptr);
}

}  // namespace
}  // namespace tuvalo::ingress
