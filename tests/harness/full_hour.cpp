// Delays a system test that would otherwise run across a funding settlement.
#include <gtest/gtest.h>

#include <cstdlib>

namespace tuvalo::harness {
namespace {

class FullHourEnvironment final : public testing::Environment {
  void SetUp() override { ASSERT_EQ(std::system("'" TUVALO_SOURCE_DIRECTORY "/scripts/avoid-full-hour'"), 0); }
};

const testing::Environment* const environment = testing::AddGlobalTestEnvironment(new FullHourEnvironment);

}  // namespace
}  // namespace tuvalo::harness
