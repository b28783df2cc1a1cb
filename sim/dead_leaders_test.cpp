// What failed rounds cost the leaders after them.
#include "sim/cluster_testing.hpp"
#include "sim/load_generator.hpp"

namespace tuvalo::sim {
namespace {

using DeadLeadersTest = ClusterTest;

TEST_F(DeadLeadersTest, TheNextLiveLeaderPromisesBeforeTheirRoundsAreSkipped) {
  constexpr Duration link_delay = 3ms;
  start({.stakes_usd = std::vector<uint64_t>(19, 10'000), .epoch_blocks = 10'000});
  LoadGenerator generator(*cluster, 40, 0, 1'000'000);
  ASSERT_TRUE(wait_until([&] { return generator.is_registered(); }));
  for (Host& host : cluster->hosts) cluster->fabric.edit_conditions(host.id).extra_delay = link_delay;
  for (HostId host = 1; host <= 6; ++host) cluster->kill(get_host(host));
  generator.set_rate(500);
  run_for(1500ms);
  const Instant start_time = cluster->scheduler.get_now();
  run_for(1500ms);
  generator.set_rate(0);
  ASSERT_TRUE(wait_until([&] { return generator.get_unresolved_count() == 0; }));
  Duration max_delay{};
  Duration max_sequencing_delay{};
  Duration max_cancel_delay{};  // A cancel does not wait for its stream.
  for (const LoadRecord& record : generator.get_records()) {
    if (record.send_time < start_time) continue;
    max_delay = std::max(max_delay, record.preconfirmation_delay);
    max_sequencing_delay = std::max(max_sequencing_delay, record.sequencing_delay);
    if (record.is_cancel) max_cancel_delay = std::max(max_cancel_delay, record.sequencing_delay);
  }
  // A dead leader can return, so sequencing waits until the six rounds are skipped.
  EXPECT_GE(max_cancel_delay / link_delay, 6);
  EXPECT_LT(max_sequencing_delay / link_delay, 30);
  // In virtual time. Skipping one round takes as long as the client's round trip.
  EXPECT_GE(max_delay / link_delay, 2);
  EXPECT_LT(max_delay / link_delay, 6);
}

// For a second they are only suspected, as a starved validator always is.
TEST_F(DeadLeadersTest, NoPromiseWaitsForTheRoundsOfSuspectedLeaders) {
  constexpr Duration link_delay = 3ms;
  start({.stakes_usd = std::vector<uint64_t>(13, 10'000), .epoch_blocks = 10'000});
  LoadGenerator generator(*cluster, 40, 0, 1'000'000);
  ASSERT_TRUE(wait_until([&] { return generator.is_registered(); }));
  for (Host& host : cluster->hosts) cluster->fabric.edit_conditions(host.id).extra_delay = link_delay;
  generator.set_rate(500);
  run_for(1s);
  for (HostId host = 1; host <= 4; ++host) cluster->kill(get_host(host));
  run_for(200ms);
  const Instant start_time = cluster->scheduler.get_now();
  run_for(600ms);
  generator.set_rate(0);
  ASSERT_TRUE(wait_until([&] { return generator.get_unresolved_count() == 0; }));
  Duration max_delay{};
  for (const LoadRecord& record : generator.get_records()) {
    if (record.send_time >= start_time) max_delay = std::max(max_delay, record.preconfirmation_delay);
  }
  EXPECT_GE(max_delay / link_delay, 1);
  EXPECT_LT(max_delay / link_delay, 6);
}

// The leaders after them have promised for a lower height than their blocks then get.
TEST_F(DeadLeadersTest, SuspectedLeadersThatResumeBreakNoPromise) {
  start({.stakes_usd = std::vector<uint64_t>(10, 10'000), .epoch_blocks = 10'000});
  for (int index = 0; index < 1'600; ++index) traders[index % 2].schedule_order(index * 4ms);
  for (int turn = 0; turn < 12; ++turn) {
    for (HostId host = 1; host <= 3; ++host)
      get_host(host).conditions.paused_until = cluster->scheduler.get_now() + 200ms;
    run_for(540ms);
  }
  expect_clean_history();
}

using SlowLeaderTest = ClusterTest;

// Its finalized height stands still while it waits for a sync, and it goes on leading.
TEST_F(SlowLeaderTest, PromisesNoOrderThatExpiresBelowItsBlock) {
  start({.epoch_blocks = 10'000});
  for (int index = 0; index < 4'000; ++index) traders[index % 2].schedule_order(index * 3ms);
  for (HostId host = 0; host < 4; ++host) {
    get_host(host).conditions.disk_latency = 1500ms;
    run_for(1500ms);
    get_host(host).conditions = {};
    run_for(1500ms);
  }
  expect_clean_history();
}

using AbandonedProposalTest = ClusterTest;

TEST_F(AbandonedProposalTest, FailsNoLaterLeadersRound) {
  constexpr protocol::Round failed_round(60);
  start({.stakes_usd = std::vector<uint64_t>(7, 10'000), .epoch_blocks = 10'000});
  for (const Host& host : cluster->hosts) {
    cluster->fabric.edit_conditions(host.id).filter = [=](HostId, uint16_t server_port, const net::SharedFrame& frame) {
      const auto message = decode_peer_message(*frame, server_port);
      const auto* vote = message ? std::get_if<consensus::Vote>(std::get_if<consensus::Message>(&*message)) : nullptr;
      return vote != nullptr && vote->statement.round == failed_round ? nullptr : frame;
    };
  }
  ASSERT_TRUE(wait_until([&] { return cluster->checker.get_finalized_height().value > failed_round.value + 7; }));
  ASSERT_EQ(cluster->checker.find_block(get_epoch(), failed_round), nullptr);
  for (uint64_t offset = 1; offset < cluster->hosts.size(); ++offset)
    EXPECT_NE(cluster->checker.find_block(get_epoch(), failed_round + offset), nullptr) << offset << " rounds later";
  expect_clean_history();
}

}  // namespace
}  // namespace tuvalo::sim
