#include "sim/weakening.hpp"

#include <gmock/gmock.h>

#include "consensus/adversary_testing.hpp"

namespace tuvalo::sim {
namespace {

class WeakenedRules : public testing::TestWithParam<Weakening> {};

TEST_P(WeakenedRules, Fork) {
  active_weakening = GetParam();
  uint64_t seed = 0;
  std::string violation;
  while (seed < 3000 && (violation = consensus::run_byzantine_scheduler(seed, 1)).empty()) ++seed;
  ASSERT_THAT(violation, testing::StartsWith("fork at height"));
  fmt::print("{}: seed {} forks\n", get_name(GetParam()), seed);

  active_weakening = Weakening::none;
  EXPECT_EQ(consensus::run_byzantine_scheduler(seed, 1), "");
}

INSTANTIATE_TEST_SUITE_P(Seven, WeakenedRules,
                         testing::Values(Weakening::no_timeout_guard, Weakening::same_round_timeout_guard,
                                         Weakening::no_lock_on_commit_vote, Weakening::one_qc_is_final,
                                         Weakening::two_chain_with_gap, Weakening::highest_qc_ignored,
                                         Weakening::vote_after_timeout),
                         [](const auto& info) { return std::string(get_name(info.param)); });

}  // namespace
}  // namespace tuvalo::sim
