// The simulator's checks detect planted violations.
#include "sim/byzantine.hpp"
#include "sim/cluster_testing.hpp"

namespace tuvalo::sim {
namespace {

using protocol::Height;
using testing::HasSubstr;

class CheckerTest : public ClusterTest {
 protected:
  // For ten seconds, some of the light trader's orders reach its ingress five or more blocks after later ones.
  void delay_orders() {
    cluster->fabric.edit_conditions(33).filter = [this, held = protocol::Submit(), release_time = Instant()](
                                                     HostId, uint16_t,
                                                     net::SharedFrame frame) mutable -> net::SharedFrame {
      auto message = decode<protocol::TraderMessage>(*frame).value();
      auto* submit = std::get_if<protocol::Submit>(&message);
      if (submit == nullptr || cluster->scheduler.get_now() < release_time) return frame;
      std::swap(*submit, held);
      release_time = cluster->scheduler.get_now() + 250ms;
      return submit->envelopes.empty() ? nullptr : std::make_shared<const Bytes>(encode(message));
    };
    run_for(10s);
    cluster->fabric.edit_conditions(33).filter = nullptr;
  }
};

TEST_F(CheckerTest, Version2SkipsALateOrderWhosePromiseIsKept) {
  start({.protocol_version = 2});
  delay_orders();
  traders[1].stop_trading();
  ASSERT_TRUE(wait_until([&] { return traders[1].get_unresolved_count() == 0; }));
  ASSERT_EQ(cluster->checker.get_violation(), "");
  traders[1].check_history();
  EXPECT_THAT(cluster->checker.get_violation(), HasSubstr("kept its promise"));
}

TEST_F(CheckerTest, Version3ExecutesALateOrderWhosePromiseIsKept) {
  start();
  delay_orders();
  expect_clean_history();
}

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
