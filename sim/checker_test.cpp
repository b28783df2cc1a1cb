// The simulator's checks detect planted violations.
#include "sim/byzantine.hpp"
#include "sim/cluster_testing.hpp"

namespace tuvalo::sim {
namespace {

using protocol::Height;
using testing::HasSubstr;

using CheckerTest = ClusterTest;

TEST_F(CheckerTest, AnEstimatedAgeMayBeTooLowOnlyByTheClockError) {
  start();
  const node::ValidatorStatus old_status = get_host(0).validator->get_status();
  run_for(4s);
  node::ValidatorStatus status = old_status;
  status.state = protocol::ChainState::catching_up;
  status.is_age_estimated = true;
  status.age = 2s;
  cluster->checker.check_status(0, status, 3s);
  ASSERT_EQ(cluster->checker.get_violation(), "");
  cluster->checker.check_status(0, status, 0s);
  EXPECT_THAT(cluster->checker.get_violation(), HasSubstr("as 2000 ms old"));
}

TEST_F(CheckerTest, AnOldDiskExcusesNoPromiseThatIsBrokenAfterRecovery) {
  start();
  auto backup = get_host(0).disk->copy_disk();
  run_for(500ms);
  cluster->checker.on_old_disk(0);
  cluster->replace_disk(get_host(0), std::move(backup));
  cluster->start_all();
  run_for(3s);
  ASSERT_TRUE(wait_until_all_vote());
  ASSERT_EQ(cluster->checker.get_violation(), "");
  cluster->fabric.edit_conditions(0).filter =
      make_misbehavior_filter(*cluster, get_host(0), {Misbehavior::break_promises});
  wait_until([&] { return !cluster->checker.get_violation().empty(); });
  EXPECT_THAT(cluster->checker.get_violation(), HasSubstr("honest leader 0 broke its promise"));
}

}  // namespace
}  // namespace tuvalo::sim
