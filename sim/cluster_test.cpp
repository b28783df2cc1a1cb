// Directed scenarios on whole validators. The ShippedFault tests each reproduce a fault that another chain released;
// those of consensus alone are in src/validator/consensus/recovery_test.cpp.
#include <gmock/gmock.h>

#include "protocol/supported_version.hpp"
#include "sim/byzantine.hpp"
#include "sim/operators.hpp"
#include "sim/trader.hpp"
#include "transport/peer_transport.hpp"

namespace tuvalo::sim {
namespace {

using protocol::Epoch;
using protocol::Height;

std::optional<transport::PeerMessage> decode_peer_message(const Bytes& frame, uint16_t server_port) {
  if (server_port == client_port || frame.empty() || frame == protocol::make_version_greeting()) return std::nullopt;
  return decode<transport::PeerMessage>(frame).value();
}

template <class Group, class Message>
bool holds_message(const Bytes& frame, uint16_t server_port) {
  const auto message = decode_peer_message(frame, server_port);
  return message && std::get_if<Message>(std::get_if<Group>(&*message)) != nullptr;
}

class ClusterTest : public testing::Test {
 protected:
  // Returns once two traders trade.
  void start(const ClusterOptions& options = {}) {
    cluster.emplace(options).start_all();
    traders.emplace_back(*cluster, 32, TraderOptions{client::PromisePath::direct});
    traders.emplace_back(*cluster, 33, TraderOptions{client::PromisePath::light});
    ASSERT_TRUE(wait_until([&] { return traders[0].get_saved_count() > 1 && traders[1].get_saved_count() > 1; }));
  }

  bool wait_until(const std::function<bool()>& condition) { return cluster->scheduler.run_until(condition, 30s); }
  void run_for(Duration duration) { cluster->scheduler.run_for(duration); }
  Epoch get_epoch() const { return cluster->checker.get_epoch_info().epoch; }
  Host& get_host(HostId host) { return cluster->hosts[host]; }

  bool wait_for_epochs(uint32_t count) {
    return wait_until([&, epoch = get_epoch() + count] { return get_epoch() >= epoch; });
  }

  bool wait_until_all_vote() {
    return wait_until(
        [&, height = cluster->checker.get_finalized_height() + 3] { return cluster->has_caught_up(height); });
  }

  // `action` runs once, right after `host` first sends such a message.
  template <class Group, class Message>
  void run_after_first(HostId host, std::function<void()> action) {
    cluster->fabric.edit_conditions(host).filter = [this, action = std::move(action)](HostId, uint16_t server_port,
                                                                                      net::SharedFrame frame) mutable {
      if (action && holds_message<Group, Message>(*frame, server_port)) {
        cluster->scheduler.run_after({}, std::exchange(action, nullptr));
      }
      return frame;
    };
  }

  int read_counter(HostId host, std::string_view name) {
    std::optional<std::string> text;
    get_host(host).validator->format_metrics(node::Audience::operator_only,
                                             [&](std::string metrics) { text = std::move(metrics); });
    EXPECT_TRUE(wait_until([&] { return text.has_value(); }));
    const std::string prefix = fmt::format("\ntuvalo_{} ", name);
    return std::stoi(text->substr(text->find(prefix) + prefix.size()));
  }

  void empty_disk(HostId host) { cluster->replace_disk(get_host(host), std::make_unique<storage::MemoryFileSystem>()); }

  void expect_clean_history() {
    EXPECT_TRUE(wait_until_all_vote());
    for (Trader& trader : traders) trader.stop_trading();
    EXPECT_TRUE(wait_until([&] { return traders[0].get_unresolved_count() + traders[1].get_unresolved_count() == 0; }));
    for (Trader& trader : traders) trader.check_history();
    EXPECT_EQ(cluster->checker.get_violation(), "");
  }

  std::optional<Cluster> cluster;
  std::deque<Trader> traders;
};

using Epochs = ClusterTest;
using Byzantine = ClusterTest;
using CatchUp = ClusterTest;
using Clocks = ClusterTest;
using Partition = ClusterTest;
using Retention = ClusterTest;
using ShippedFault = ClusterTest;
using Verification = ClusterTest;

TEST_F(Epochs, ChainSurvivesALostDiskWhileANewcomerIsDown) {
  start();
  Operators operators(*cluster);
  Host& newcomer = operators.join(10'000);
  ASSERT_TRUE(wait_until([&] { return cluster->is_member(newcomer); }));
  for (const HostId host : {3, 2}) {
    run_for(500ms);
    empty_disk(host);
    cluster->start(get_host(host));
    ASSERT_TRUE(wait_until_all_vote());
    ASSERT_TRUE(wait_for_epochs(1));
  }
  empty_disk(1);
  cluster->start_all();
  expect_clean_history();
}

// The parameters are the time since the join, and whether the peer stays down or returns with an empty disk.
class Join : public ClusterTest, public testing::WithParamInterface<std::tuple<int, bool>> {};

TEST_P(Join, SurvivesAPowerLossAndAFailedPeer) {
  const auto [delay_ms, is_peer_down] = GetParam();
  start({.epoch_blocks = 100});
  Operators operators(*cluster);
  Host& newcomer = operators.join(10'000);
  cluster->start(newcomer);
  ASSERT_TRUE(wait_until([&] { return cluster->is_member(newcomer); }));
  run_for(delay_ms * 1ms);
  for (Host& host : cluster->hosts) cluster->cut_power(host);
  empty_disk(3);
  cluster->start_all();
  if (is_peer_down) cluster->kill(get_host(3));
  EXPECT_TRUE(wait_until([&] { return cluster->checker.get_epoch_info().validators.back().stake.value > 0; }));
  expect_clean_history();
}

INSTANTIATE_TEST_SUITE_P(Epochs, Join, testing::Combine(testing::Values(0, 100, 2'100, 2'500), testing::Bool()));

TEST_F(Epochs, NewcomerGetsNoStakeBeforeItHasASafetyRecord) {
  start();
  Operators operators(*cluster);
  Host& newcomer = operators.join(10'000);
  // With another nonce, the responses let the newcomer follow the chain but do not count for the restart rule.
  cluster->fabric.edit_conditions(newcomer.id).filter = [](HostId, uint16_t server_port, net::SharedFrame frame) {
    auto message = decode_peer_message(*frame, server_port);
    auto* request =
        message ? std::get_if<consensus::StatusRequest>(std::get_if<consensus::Message>(&*message)) : nullptr;
    if (request == nullptr) return frame;
    ++request->nonce;
    return std::make_shared<const Bytes>(encode(*message));
  };
  cluster->start(newcomer);
  ASSERT_TRUE(wait_until([&] { return newcomer.validator->get_status().state == protocol::ChainState::live; }));
  ASSERT_TRUE(wait_for_epochs(2));
  EXPECT_EQ(cluster->checker.get_epoch_info().validators.back().stake, protocol::Stake());
  empty_disk(3);
  cluster->start_all();
  run_for(500ms);
  cluster->fabric.edit_conditions(newcomer.id).filter = nullptr;
  expect_clean_history();
}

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

TEST_F(Epochs, ValidatorsJoinLeaveAndChangeStake) {
  start({.stakes_usd = {10'000, 10'000, 10'000, 10'000, 10'000}});
  Operators operators(*cluster);
  operators.add_stake(1, 2'000);
  operators.enqueue(3, protocol::Leave{});
  Host& newcomer = operators.join(8'000);
  cluster->start(newcomer);
  ASSERT_TRUE(wait_for_epochs(4));
  EXPECT_TRUE(cluster->is_member(newcomer));
  EXPECT_FALSE(cluster->is_member(get_host(3)));
  EXPECT_EQ(cluster->checker.get_epoch_info().validators[1].stake, protocol::Stake(12'000'000'000));
  expect_clean_history();
}

// After a power loss, that validator may be the only one that has stored them with their verdicts.
TEST_F(Epochs, LastBlocksOfAnEpochAreFetchedFromAValidatorThatHasLeft) {
  start({.stakes_usd = {10'000, 10'000, 10'000, 10'000, 10'000}, .snapshot_blocks = 1000});
  Operators operators(*cluster);
  operators.enqueue(4, protocol::Leave{});
  cluster->kill(get_host(0));
  ASSERT_TRUE(wait_until([&] { return !cluster->is_member(get_host(4)); }));
  run_for(1500ms);
  const auto filter_catch_up = [&](HostId host) {
    cluster->fabric.edit_conditions(host).filter = [](HostId receiver, uint16_t port, const net::SharedFrame& frame) {
      const auto message = decode_peer_message(*frame, port);
      const bool is_delivered = receiver != 0 || !message || std::holds_alternative<consensus::Message>(*message) ||
                                holds_message<catch_up::Message, catch_up::EpochProofReply>(*frame, port);
      return is_delivered ? frame : nullptr;
    };
  };
  for (const HostId host : {1, 2, 3, 4}) filter_catch_up(host);
  cluster->start(get_host(0));
  ASSERT_TRUE(wait_until([&] { return get_host(0).validator->get_status().epoch == get_epoch(); }));
  cluster->fabric.edit_conditions(4).filter = nullptr;
  const auto get_height = [&](HostId host) { return get_host(host).validator->get_status().finalized_height; };
  EXPECT_TRUE(wait_until([&] { return get_height(0) + 1 >= get_height(4); }));
  for (const HostId host : {1, 2, 3}) cluster->fabric.edit_conditions(host).filter = nullptr;
  expect_clean_history();
}

TEST_F(Epochs, RotatingTheConsensusKeyKeepsTheDepositQueue) {
  start();
  Operators operators(*cluster);
  operators.rotate_consensus_key(1);
  cluster->kill(get_host(1));
  cluster->start_all();
  ASSERT_TRUE(wait_until_all_vote());
  const protocol::PublicKey first_key = cluster->checker.get_epoch_info().validators[1].consensus_key;
  const protocol::Deposit deposit{1000, protocol::DepositTarget::insurance_fund, {}, protocol::Money(5)};
  get_host(1).validator->apply_deposit_request({{deposit}}, [](const auto&) {});
  ASSERT_TRUE(wait_until([&] { return cluster->checker.get_epoch_info().validators[1].consensus_key != first_key; }));
  run_for(3s);
  size_t queued_count = 0;
  get_host(1).validator->apply_deposit_request({}, [&](const auto& status) { queued_count = status->queued_count; });
  EXPECT_TRUE(wait_until([&] { return queued_count == 1; }));
  expect_clean_history();
}

TEST_F(Epochs, DealerThatCrashesMidDealIsReplaced) {
  start();
  for (int repetition = 0; repetition < 4; ++repetition) {
    bool has_crashed = false;
    for (Host& host : cluster->hosts) {
      run_after_first<epochs::Message, epochs::Deal>(host.id, [&] {
        if (!std::exchange(has_crashed, true)) cluster->cut_power(host);
      });
    }
    ASSERT_TRUE(wait_for_epochs(1));
    EXPECT_TRUE(has_crashed);
    for (Host& host : cluster->hosts) set_misbehavior(*cluster, host, {});
    cluster->start_all();
    ASSERT_TRUE(wait_until_all_vote());
  }
  expect_clean_history();
}

TEST_F(Epochs, ValidatorDownForSeveralEpochsCatchesUp) {
  start();
  cluster->cut_power(get_host(2));
  ASSERT_TRUE(wait_for_epochs(5));
  cluster->start(get_host(2));
  expect_clean_history();
}

// The epoch is long, because a lane signs its batches again once they are two epochs old.
TEST_F(Partition, LaneOfAnIsolatedValidatorResumes) {
  start({.epoch_blocks = 10'000});
  for (const Duration duration : {2s, 3s, 5s, 8s}) {
    for (const HostId peer : {0, 1, 3}) {
      cluster->fabric.cut_link(2, peer);
      cluster->fabric.cut_link(peer, 2);
    }
    run_for(duration);
    cluster->fabric.heal_links();
    ASSERT_TRUE(wait_until_all_vote());
    const protocol::LaneTips tips = cluster->checker.get_finalized_tips();
    ASSERT_TRUE(wait_until([&] { return cluster->have_lanes_advanced(tips); })) << duration / 1s;
  }
  expect_clean_history();
}

TEST_F(CatchUp, PeersDoNotWaitForTheVerdictsOfAValidatorThatDoesNotVoteYet) {
  start({.epoch_blocks = 10'000});
  run_for(2s);
  cluster->kill(get_host(3));
  get_host(3).conditions.compute_latency = 1000s;
  cluster->start(get_host(3));
  run_for(5s);
  const int hedged_count = read_counter(0, "hedged_orders_total");
  run_for(10s);
  ASSERT_FALSE(get_host(3).validator->get_status().is_voting);
  EXPECT_EQ(read_counter(0, "hedged_orders_total"), hedged_count);
}

TEST_F(CatchUp, PausedValidatorIsStalledBeforeItsNextTick) {
  start();
  get_host(3).conditions.paused_until = cluster->scheduler.get_now() + 4s;
  run_for(1s);
  EXPECT_EQ(get_host(3).validator->get_status().state, protocol::ChainState::live);
  run_for(2s);
  EXPECT_EQ(get_host(3).validator->get_status().state, protocol::ChainState::stalled);
}

TEST_F(Verification, DistantValidatorChecksNothing) {
  start({.epoch_blocks = 10'000});
  cluster->fabric.edit_conditions(3).extra_delay = 100ms;
  run_for(3s);
  const int near_count = read_counter(0, "checked_orders_total");
  const int distant_count = read_counter(3, "checked_orders_total");
  run_for(5s);
  EXPECT_GT(read_counter(0, "checked_orders_total"), near_count);
  EXPECT_EQ(read_counter(3, "checked_orders_total"), distant_count);
}

TEST_F(Verification, StalledVerifierDelaysOnlyTheJobThatItHolds) {
  cluster.emplace(ClusterOptions{});
  const net::TlsIdentity identity = net::make_tls_identity({1});
  std::array<MachineConditions, 3> conditions;
  std::vector<node::VerifierEndpoint> endpoints;
  std::vector<std::unique_ptr<node::Verifier>> verifiers;
  for (const HostId host : {0, 1}) {
    const net::Address address{fmt::format("verifier-{}", host), 1};
    Process& process = cluster->create_process(host, conditions[host]);
    verifiers.push_back(node::Verifier::start({address, identity, {identity.public_key}}, process).value());
    endpoints.push_back({address, identity.public_key});
  }
  Process& process = cluster->create_process(2, conditions[2]);
  node::CheckDispatcher dispatcher(process.create_loop("dispatch", net::Priority::normal),
                                   process.create_pool("verification", 1, net::Priority::background), process, identity,
                                   endpoints, 0);
  ASSERT_TRUE(wait_until([&] { return dispatcher.get_connected_verifier_count() == 2; }));

  conditions[0].paused_until = cluster->scheduler.get_now() + 1s;
  int finished_count = 0;
  for (int i = 0; i < 20; ++i) {
    dispatcher.check_items(std::vector<crypto::VerificationItem>(4), [&](const Bytes&) { ++finished_count; });
    run_for(10ms);
  }
  EXPECT_EQ(finished_count, 19);
  EXPECT_TRUE(wait_until([&] { return finished_count == 20; }));
}

// No validator has executed the last blocks, so none can serve them with a certificate.
TEST_F(Retention, FullPoolsDoNotHaltTheChainWhileExecutionIsBehind) {
  start({.epoch_blocks = 10'000, .max_pool_bytes = 0});
  for (const bool is_power_cut : {false, true}) {
    for (Host& host : cluster->hosts) host.conditions.compute_latency = 400ms;
    ASSERT_TRUE(wait_until(
        [&] { return cluster->checker.get_finalized_height() > cluster->checker.get_executed_height() + 25; }));
    for (Host& host : cluster->hosts) {
      host.conditions.compute_latency = {};
      if (is_power_cut) cluster->cut_power(host);
    }
    cluster->start_all();
    ASSERT_TRUE(wait_until_all_vote()) << is_power_cut;
  }
  expect_clean_history();
}

class EachMisbehavior : public ClusterTest, public testing::WithParamInterface<int> {};

TEST_P(EachMisbehavior, BreaksNoPromiseThroughFourEpochs) {
  start();
  const auto misbehavior = static_cast<Misbehavior>(GetParam());
  set_misbehavior(*cluster, get_host(0), {misbehavior});
  ASSERT_TRUE(wait_for_epochs(4));
  for (const Trader& trader : traders) EXPECT_GT(trader.get_saved_count(), 4 * trader.get_dropped_count());
  const bool is_provable = misbehavior == Misbehavior::break_promises || misbehavior == Misbehavior::equivocate ||
                           misbehavior == Misbehavior::sign_false_results;
  if (misbehavior == Misbehavior::break_promises) {
    EXPECT_EQ(cluster->checker.get_slashed_count(), 1U);
  }
  EXPECT_LE(cluster->checker.get_slashed_count(), is_provable ? 1U : 0U);
  expect_clean_history();
}

INSTANTIATE_TEST_SUITE_P(All, EachMisbehavior, testing::Range(0, static_cast<int>(get_last_value(Misbehavior{})) + 1),
                         [](const auto& info) { return std::string(get_name(static_cast<Misbehavior>(info.param))); });

TEST_F(Byzantine, ALeaderThatBreaksAPromiseIsSlashed) {
  start({.stakes_usd = std::vector<uint64_t>(5, 10'000)});
  set_misbehavior(*cluster, get_host(0), {Misbehavior::break_promises});
  EXPECT_TRUE(wait_until([&] { return cluster->promises.get_broken_count() > 0 && cluster->promises.is_settled(); }));
  EXPECT_TRUE(cluster->checker.is_slashed(0));
  expect_clean_history();
}

TEST_F(Byzantine, TwinsWithHalfTheStakeFork) {
  Cluster& forked = cluster.emplace(ClusterOptions{});
  const HostId first_twin = forked.add_host(0).id;
  const HostId second_twin = forked.add_host(1).id;
  const std::array<HostId, 3> left{0, 1, 2};
  const std::array<HostId, 3> right{first_twin, second_twin, 3};
  for (size_t i = 0; i < left.size(); ++i) {
    for (size_t j = 0; j < right.size(); ++j) forked.fabric.choose_twin(left[i], left[j], right[j]);
  }
  forked.start_all();
  ASSERT_TRUE(wait_until([&] { return !forked.checker.get_violation().empty(); }));
  EXPECT_THAT(forked.checker.get_violation(), testing::StartsWith("P1"));
}

// tendermint/tendermint 3089
TEST_F(ShippedFault, TornWritesNeverContradictASignature) {
  start();
  for (int repetition = 0; repetition < 60; ++repetition) {
    Host& host = get_host(repetition % 4);
    cluster->tear_next_write(host);
    ASSERT_TRUE(wait_until([&] { return !host.validator; }));
    cluster->start(host);
    ASSERT_TRUE(wait_until_all_vote());
  }
  expect_clean_history();
}

// Jepsen's analysis of Radix DLT
TEST_F(ShippedFault, PowerLossEverywhereLosesNoSavedOrder) {
  start();
  for (int repetition = 0; repetition < 15; ++repetition) {
    run_for(cluster->scheduler.draw(0s, 700ms));
    for (Host& host : cluster->hosts) cluster->cut_power(host);
    cluster->start_all();
    ASSERT_TRUE(wait_until_all_vote());
  }
  expect_clean_history();
}

// MystenLabs/sui PR 19774
TEST_F(ShippedFault, OldCopyOfTheDiskSignsNothingTwice) {
  start();
  for (const Duration age : {60ms, 400ms, 6000ms}) {
    auto backup = get_host(1).disk->copy_disk();
    run_for(age);
    cluster->replace_disk(get_host(1), std::move(backup));
    cluster->start(get_host(1));
    ASSERT_TRUE(wait_until_all_vote());
  }
  expect_clean_history();
}

// cosmos/cosmos-sdk 16868
TEST_F(ShippedFault, SnapshotTransferSurvivesTheDeathOfEitherSide) {
  start({.stakes_usd = std::vector<uint64_t>(7, 10'000)});
  for (const bool is_receiver_killed : {true, false}) {
    ASSERT_TRUE(wait_for_epochs(2));
    empty_disk(6);
    bool has_killed = false;
    for (HostId server = 0; server < 6; ++server) {
      run_after_first<catch_up::Message, catch_up::ChunkReply>(server, [&, server] {
        if (!std::exchange(has_killed, true)) cluster->cut_power(get_host(is_receiver_killed ? 6 : server));
      });
    }
    cluster->start(get_host(6));
    ASSERT_TRUE(wait_until([&] { return has_killed; }));
    for (Host& host : cluster->hosts) set_misbehavior(*cluster, host, {});
    cluster->start(get_host(6));
    ASSERT_TRUE(wait_until_all_vote());
    cluster->start_all();
  }
  expect_clean_history();
}

// cometbft GHSA-22qq-3xwm-r5x4
TEST_F(ShippedFault, LyingSyncPeerDoesNotStopCatchUp) {
  start();
  set_misbehavior(*cluster, get_host(0), {Misbehavior::lie_about_progress, Misbehavior::corrupt_sync});
  for (int repetition = 0; repetition < 3; ++repetition) {
    ASSERT_TRUE(wait_for_epochs(1));
    empty_disk(3);
    cluster->start(get_host(3));
    ASSERT_TRUE(wait_until_all_vote());
  }
  expect_clean_history();
}

// The stall of Sui's mainnet
TEST_F(ShippedFault, DifferentPruneAndRestartTimesGiveTheSameRoots) {
  start({.snapshot_blocks = 7});
  for (int repetition = 0; repetition < 12; ++repetition) {
    Host& host = get_host(1 + repetition % 3);
    cluster->kill(host);
    run_for(repetition * 300ms);
    cluster->start(host);
    ASSERT_TRUE(wait_until_all_vote());
  }
  expect_clean_history();
}

}  // namespace
}  // namespace tuvalo::sim
