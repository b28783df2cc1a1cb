// Unit tests get seeded randomness (tests/seeding/), so only this test sees the operating system's.
#include <gtest/gtest.h>

#include "harness/process.hpp"
#include "launch/text_file.hpp"

namespace tuvalo::harness {
namespace {

TEST(RandomnessTest, TheProgramIgnoresTheTestSeed) {
  const auto generate_key = [] {
    const TemporaryDirectory directory;
    const Path key_directory = directory.get_path() / "keys";
    Process process({"env", "TUVALO_TEST_SEED=1", "tuvalo", "keygen", "--dir", key_directory});
    EXPECT_EQ(process.wait_for_exit().exit_code, 0);
    return require_value(launch::read_text_file(key_directory / "consensus.key"));
  };
  EXPECT_NE(generate_key(), generate_key());
}

}  // namespace
}  // namespace tuvalo::harness
