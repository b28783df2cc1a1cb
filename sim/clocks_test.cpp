// Directed scenarios on whole validators: wrong clocks, block time and the age of a block.
#include "sim/byzantine.hpp"
#include "sim/cluster_testing.hpp"
#include "sim/operators.hpp"

namespace tuvalo::sim {
namespace {

using protocol::Height;

using Clocks = ClusterTest;

TEST_F(Clocks, MarkFollowsTheFeedsAfterFastClocksAreCorrected) {
  start();
  const auto get_result = [&] { return cluster->checker.find_result(cluster->checker.get_executed_height()); };
  for (Host& host : cluster->hosts) host.conditions.clock_skew_ms = 60'000;
  run_for(32s);
  for (Host& host : cluster->hosts) host.conditions.clock_skew_ms = 0;
  run_for(1s);
  const uint64_t time_ms = get_result()->header.time_ms;
  ASSERT_GT(time_ms, get_host(0).process->get_wall_time_ms() + 59'000);

  const protocol::Price price(oracle_price.value + 100);
  for (Host& host : cluster->hosts) host.validator->set_prices({{0, price}}, true, [](const Result<>&) {});
  run_for(2s);
  EXPECT_NEAR(get_result()->header.time_ms - time_ms, 2'000, 160);
  std::optional<protocol::Price> mark;
  get_host(0).validator->read_state(
      [&](const execution::State* state) { mark = state->get_markets().at(0).status.oracle_price; });
  run_for(20ms);
  EXPECT_EQ(mark, price);
  expect_clean_history();
}

TEST_F(Clocks, StatusShowsAWrongClockAndAValidatorThatIsCutOff) {
  start();
  get_host(2).conditions.clock_skew_ms = -3'000;
  for (HostId peer = 0; peer < 3; ++peer) cluster->fabric.cut_link(3, peer);
  run_for(4s);
  for (HostId host = 0; host < 4; ++host) {
    const node::ValidatorStatus status = get_host(host).validator->get_status();
    EXPECT_EQ(status.is_clock_synchronized(), host != 2);
    EXPECT_EQ(status.is_voting, host != 3);
    EXPECT_EQ(status.is_quorum_reachable, host != 3);
  }
  const Height height = cluster->checker.get_finalized_height();
  run_for(2s);
  EXPECT_GE(cluster->checker.get_finalized_height(), height + 39);
  cluster->fabric.heal_links();
  expect_clean_history();
}

// Host 3 obtains the last blocks of a halted chain while its chain clock is behind their times.
class BlockAge : public ClusterTest {
 protected:
  static constexpr Duration halt_duration = 4s;

  void SetUp() override { start({.epoch_blocks = 1000}); }

  void TearDown() override {
    for (const Host& host : cluster->hosts) cluster->fabric.edit_conditions(host.id).filter = nullptr;
    expect_clean_history();
  }

  static bool is_outside_consensus(const transport::PeerMessage& message) {
    return !std::holds_alternative<consensus::Message>(message);
  }

  static bool is_heartbeat(const transport::PeerMessage& message) {
    return std::get_if<consensus::Heartbeat>(std::get_if<consensus::Message>(&message)) != nullptr;
  }

  void filter_messages(bool (*is_delivered)(const transport::PeerMessage&)) {
    for (const Host& host : cluster->hosts) {
      cluster->fabric.edit_conditions(host.id).filter = [=](HostId, uint16_t server_port,
                                                            const net::SharedFrame& frame) {
        const auto message = decode_peer_message(*frame, server_port);
        return !message || is_delivered(*message) ? frame : nullptr;
      };
    }
  }

  void isolate_reader() {
    for (HostId peer = 0; peer < 3; ++peer) {
      cluster->fabric.cut_link(peer, 3);
      cluster->fabric.cut_link(3, peer);
    }
  }

  void restart_hosts(std::initializer_list<HostId> hosts, int64_t clock_skew_ms) {
    for (const HostId host : hosts) {
      cluster->kill(get_host(host));
      get_host(host).conditions.clock_skew_ms = clock_skew_ms;
    }
    cluster->start_all();
  }

  void halt_chain() {
    filter_messages(is_outside_consensus);
    run_for(halt_duration);
  }

  node::ValidatorStatus get_reader_status() { return get_host(3).validator->get_status(); }

  void expect_next_height_to_be_old() {
    const Height height = get_reader_status().finalized_height;
    ASSERT_TRUE(wait_until([&] { return get_reader_status().finalized_height > height + 5; }));
    EXPECT_GE(get_reader_status().age, halt_duration - 200ms);
  }
};

TEST_F(BlockAge, RestartWithASlowClockDoesNotReportAHaltedChainAsLive) {
  halt_chain();
  restart_hosts({3}, -60'000);
  EXPECT_FALSE(
      cluster->scheduler.run_until([&] { return get_reader_status().state == protocol::ChainState::live; }, 3s));
}

// Every wall clock is set back, so their median does not help either.
TEST_F(BlockAge, ComesFromPeersAfterARebootInAHalt) {
  halt_chain();
  run_for(10s);
  for (Host& host : cluster->hosts) host.conditions.clock_skew_ms = -60'000;
  cluster->kill(get_host(1));
  cluster->kill(get_host(2));
  filter_messages(
      [](const transport::PeerMessage& message) { return is_outside_consensus(message) || is_heartbeat(message); });
  cluster->cut_power(get_host(3));
  cluster->start(get_host(3));
  ASSERT_TRUE(wait_until([&] { return get_reader_status().finalized_height > Height(0); }));
  run_for(1s);
  EXPECT_GE(get_reader_status().age, halt_duration + 11s);
  EXPECT_LE(get_reader_status().age, get_host(0).validator->get_status().age + 100ms);
  cluster->start_all();
}

TEST_F(BlockAge, IsNotUnderstatedAfterAForwardStepThatTheReaderMissed) {
  isolate_reader();
  restart_hosts({0, 1, 2}, 60'000);
  run_for(3s);
  halt_chain();
  cluster->fabric.heal_links();
  expect_next_height_to_be_old();
}

TEST_F(BlockAge, IsNotUnderstatedForBlocksFromBeforeABackwardStep) {
  isolate_reader();
  run_for(2s);
  halt_chain();
  filter_messages(is_heartbeat);
  restart_hosts({0, 1, 2}, -60'000);
  cluster->fabric.heal_links();
  ASSERT_TRUE(wait_until([&] { return !get_reader_status().is_clock_synchronized(); }));
  run_for(500ms);
  filter_messages(is_outside_consensus);
  expect_next_height_to_be_old();
}

TEST_F(BlockAge, IsMarkedAsEstimatedAfterEveryValidatorRestartsDuringAHalt) {
  halt_chain();
  filter_messages(
      [](const transport::PeerMessage& message) { return is_outside_consensus(message) || is_heartbeat(message); });
  restart_hosts({0, 1, 2, 3}, -60'000);
  ASSERT_TRUE(wait_until([&] { return get_reader_status().finalized_height > Height(0); }));
  const auto appears_fresh = [&] {
    const node::ValidatorStatus status = get_reader_status();
    return !status.is_age_estimated || status.state == protocol::ChainState::live || status.age < 2s;
  };
  EXPECT_FALSE(cluster->scheduler.run_until(appears_fresh, 3s));
}

// Host 0 and the reader hold half of the stake, and host 0 hides the committee's step from it.
TEST_F(BlockAge, IsNotUnderstatedWhenTheOnlyReachablePeerLies) {
  isolate_reader();
  restart_hosts({0, 1, 2}, 60'000);
  run_for(3s);
  halt_chain();
  cluster->fabric.edit_conditions(0).filter = [height = get_reader_status().finalized_height](
                                                  HostId receiver, uint16_t server_port,
                                                  const net::SharedFrame& frame) {
    auto message = decode_peer_message(*frame, server_port);
    if (!message || is_outside_consensus(*message)) return frame;
    auto* heartbeat = std::get_if<consensus::Heartbeat>(std::get_if<consensus::Message>(&*message));
    if (receiver != 3 || heartbeat == nullptr || !heartbeat->probe) return net::SharedFrame();
    heartbeat->probe->clock.chain_time_ms = heartbeat->probe->clock.wall_time_ms -= 60'000;
    heartbeat->probe->max_certified_height = height;
    return std::make_shared<const Bytes>(encode(*message));
  };
  cluster->fabric.edit_conditions(3).filter = nullptr;  // Host 0 needs the reader's probes to echo them.
  cluster->fabric.heal_links();
  for (const HostId peer : {1, 2}) cluster->fabric.cut_link(peer, 3);
  run_for(2s);
  cluster->fabric.heal_links();
  ASSERT_TRUE(
      wait_until([&] { return get_reader_status().finalized_height + 2 >= cluster->checker.get_executed_height(); }));
  EXPECT_GE(get_reader_status().age, halt_duration + 2s - 200ms);
}

TEST_F(BlockAge, StaysUnder250MsWhileBlocksFlowWithAValidatorDown) {
  cluster->kill(get_host(0));
  run_for(1s);
  EXPECT_FALSE(cluster->scheduler.run_until([&] { return get_reader_status().age > 250ms; }, 3s));
  cluster->start_all();
}

}  // namespace
}  // namespace tuvalo::sim
