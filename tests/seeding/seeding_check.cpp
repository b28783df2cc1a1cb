// Fails if a library upgrade renames a symbol that the linker wraps.
#include <gtest/gtest.h>

#include <random>

#include "crypto/random.hpp"
#include "seeded_entropy.hpp"

namespace tuvalo {
namespace {

std::pair<uint64_t, uint64_t> draw_from_both_streams() {
  std::random_device device;
  return {crypto::get_system_random().generate_u64(), std::uniform_int_distribution<uint64_t>()(device)};
}

TEST(Entropy, DependsOnlyOnTheSeedAndTheTestName) {
  const auto first_values = draw_from_both_streams();
  reseed_entropy("Entropy.DependsOnlyOnTheSeedAndTheTestName");
  EXPECT_EQ(draw_from_both_streams(), first_values);
  reseed_entropy("Entropy.AnotherTest");
  const auto other_values = draw_from_both_streams();
  EXPECT_NE(other_values.first, first_values.first);
  EXPECT_NE(other_values.second, first_values.second);
}

}  // namespace
}  // namespace tuvalo
