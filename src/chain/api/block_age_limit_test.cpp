#include <gtest/gtest.h>

#include "api/block_age.hpp"
#include "api/finality_time_file.hpp"
#include "storage/memory_file_system.hpp"

namespace tuvalo::api {
namespace {

// The node restarts an hour into a halt, with a wall clock that is an hour slow.
Duration compute_age_after_restart(const std::string& boot_id) {
  storage::MemoryFileSystem disk;
  FinalityTimeFile(disk, "/", "first boot").save_time(Instant(1h));
  const Instant now{2h};
  const AgeEvidence evidence{.started_at = now,
                             .block_time_ms = 1000,
                             .inherited_time = FinalityTimeFile(disk, "/", boot_id).get_inherited_time()};
  const BlockAge age = compute_block_age(evidence, now, 1000);
  EXPECT_TRUE(age.is_estimated);
  return age.duration;
}

TEST(BlockAgeLimit, ARestartWithinOneBootNeedsNoWallClock) { EXPECT_EQ(compute_age_after_restart("first boot"), 1h); }

TEST(BlockAgeLimit, AfterARebootWithoutPeersTheAgeIsUnknown) {
  EXPECT_EQ(compute_age_after_restart("second boot") / 1ms, unknown_age_ms);
}

}  // namespace
}  // namespace tuvalo::api
