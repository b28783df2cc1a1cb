#include "protocol/block.hpp"

#include <gtest/gtest.h>
#include "crypto/bundle_testing.hpp"

namespace tuvalo::protocol {
namespace {

BatchPtr make_batch(const LaneTip& previous) {
  BatchBody body{crypto::seal_test_bundles(1)};
  const BatchHeader header{Epoch(1), previous.lane, previous.sequence + 1, previous.digest, body.compute_digest()};
  return std::make_shared<Batch>(Batch{Hashed(header), {}, body});
}

TEST(Batch, DecodingRejectsAnAlteredBody) {
  Bytes bytes = encode(make_batch({}));
  EXPECT_TRUE(decode<BatchPtr>(bytes));
  bytes[bytes.size() - 10] ^= 1;
  EXPECT_FALSE(decode<BatchPtr>(bytes));
}

TEST(FullBlock, InterleavesLanesAndRejectsAnyOtherOrderOrAMissingBatch) {
  Block block;
  FullBlock full;
  for (const ValidatorIndex lane : {0, 0, 1}) {
    full.batches.push_back({make_batch(get_lane_tip(block.payload.lane_tips, lane))});
    set_lane_tip(block.payload.lane_tips, full.batches.back().batch->get_tip());
  }
  full.block = std::make_shared<Hashed<Block>>(block);
  EXPECT_FALSE(check_batches(full, {}));
  sort_for_execution(full.batches, block.height);
  EXPECT_EQ(full.batches[1].batch->header.lane, 1);
  EXPECT_TRUE(check_batches(full, {}));
  full.batches.pop_back();
  EXPECT_FALSE(check_batches(full, {}));
}

}  // namespace
}  // namespace tuvalo::protocol
