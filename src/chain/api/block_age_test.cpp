#include "api/block_age.hpp"

#include <gmock/gmock.h>

namespace tuvalo::api {
namespace {

using testing::FieldsAre;

TEST(BlockAge, AWrongWallClockCanOnlyRaiseABoundedAge) {
  const AgeEvidence evidence{Instant(0s), 100'000, Instant(7s)};
  EXPECT_THAT(compute_block_age(evidence, Instant(10s), 40'000), FieldsAre(3s, false));
  EXPECT_THAT(compute_block_age(evidence, Instant(10s), 160'000), FieldsAre(60s, false));
}

TEST(BlockAge, AnEstimateIsMarkedAndNeverLooksFresh) {
  const AgeEvidence evidence{Instant(9s), 100'000, std::nullopt, Instant(9s)};
  EXPECT_THAT(compute_block_age(evidence, Instant(10s), 40'000), FieldsAre(3s, true));
  EXPECT_THAT(compute_block_age(evidence, Instant(10s), 160'000), FieldsAre(60s, true));
}

}  // namespace
}  // namespace tuvalo::api
