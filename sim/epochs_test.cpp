// Directed scenarios on whole validators: changes of the validator set, its keys and the epoch.
#include "protocol/limits.hpp"
#include "sim/byzantine.hpp"
#include "sim/cluster_testing.hpp"
#include "sim/load_generator.hpp"
#include "sim/operators.hpp"

namespace tuvalo::sim {
namespace {

using Epochs = ClusterTest;

// With another nonce, the responses let the sender follow the chain but do not count for the restart rule.
net::SharedFrame spoil_restart_inquiry(HostId /*recipient*/, uint16_t server_port, net::SharedFrame frame) {
  auto message = decode_peer_message(*frame, server_port);
  auto* request = message ? std::get_if<consensus::StatusRequest>(std::get_if<consensus::Message>(&*message)) : nullptr;
  if (request == nullptr) return frame;
  ++request->nonce;
  return std::make_shared<const Bytes>(encode(*message));
}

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

TEST_F(Epochs, ValidatorsThatHaveNotMovedToTheirAddressesInForceReconnect) {
  start();
  Operators operators(*cluster);
  for (const protocol::ValidatorIndex index : {0, 1, 2}) {
    protocol::ValidatorDescriptor descriptor = make_descriptor(index);
    descriptor.addresses.peer = fmt::format("unused-{}:{}", index, peer_port);
    descriptor.addresses.sync = fmt::format("unused-{}:{}", index, sync_port);
    operators.enqueue(index, protocol::UpdateDescriptor{descriptor});
    ASSERT_TRUE(wait_until(
        [&] { return cluster->checker.get_epoch_info().validators[index].addresses == descriptor.addresses; }));
  }
  ASSERT_TRUE(wait_for_epochs(1));
  for (const HostId host : {0, 1}) cluster->kill(get_host(host));
  cluster->start_all();
  ASSERT_TRUE(wait_until_all_vote());
  ASSERT_TRUE(wait_for_epochs(1));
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

TEST_F(Epochs, ASetThatNeedsAValidatorWithoutASafetyRecordWaits) {
  start({.epoch_blocks = 100});
  ASSERT_TRUE(wait_for_epochs(1));
  Operators operators(*cluster);
  operators.enqueue(0, protocol::Leave{});
  run_for(3500ms);
  empty_disk(3);
  cluster->fabric.edit_conditions(3).filter = spoil_restart_inquiry;
  cluster->start_all();
  run_for(5s);
  EXPECT_EQ(cluster->checker.get_epoch_info().validators.size(), 4);
  cluster->fabric.edit_conditions(3).filter = nullptr;
  ASSERT_TRUE(wait_until([&] { return cluster->checker.get_epoch_info().validators.size() == 3; }));
  ASSERT_TRUE(wait_for_epochs(1));
  EXPECT_EQ(cluster->checker.get_violation(), "");
}

TEST_F(Epochs, NewcomerGetsNoStakeBeforeItHasASafetyRecord) {
  start();
  Operators operators(*cluster);
  Host& newcomer = operators.join(10'000);
  cluster->fabric.edit_conditions(newcomer.id).filter = spoil_restart_inquiry;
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
  bool is_epoch_known = false;
  const auto filter_catch_up = [&](HostId host) {
    cluster->fabric.edit_conditions(host).filter = [&](HostId receiver, uint16_t port, const net::SharedFrame& frame) {
      // A peer's votes count only after its status. An empty one tells nothing about the chain.
      if (receiver == 0 && !is_epoch_known && holds_message<catch_up::Message, catch_up::PeerStatus>(*frame, port))
        return std::make_shared<const Bytes>(encode(transport::PeerMessage(catch_up::Message(catch_up::PeerStatus{}))));
      const auto message = decode_peer_message(*frame, port);
      const bool is_delivered = receiver != 0 || !message || std::holds_alternative<consensus::Message>(*message) ||
                                holds_message<catch_up::Message, catch_up::EpochProofReply>(*frame, port);
      return is_delivered ? frame : nullptr;
    };
  };
  for (const HostId host : {1, 2, 3, 4}) filter_catch_up(host);
  cluster->start(get_host(0));
  ASSERT_TRUE(wait_until([&] { return get_host(0).validator->get_status().epoch == get_epoch(); }));
  is_epoch_known = true;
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

TEST_F(Epochs, AValidatorJoinsAndAnotherRotatesItsKeyAfterAGenesisOfVersion2) {
  start({.protocol_version = 2});
  Operators operators(*cluster);
  operators.rotate_consensus_key(1);
  cluster->start(operators.join(10'000));
  ASSERT_TRUE(wait_until([&] {
    const auto& validators = cluster->checker.get_epoch_info().validators;
    return validators.size() == 5 && validators[4].stake.value > 0 &&
           validators[1].consensus_key == make_next_consensus_key(1).get_public_key();
  }));
  EXPECT_EQ(cluster->checker.get_epoch_info().get_version(), protocol::last_frozen_version + 1);
  expect_clean_history();
}

// The thief has validator 3's address and a TLS key that its consensus key has endorsed. Only the owner's endorsement
// is valid.
TEST_F(Epochs, ATlsKeyWithoutAValidEndorsementGetsNoFrame) {
  start();
  cluster->kill(get_host(3));
  ASSERT_TRUE(wait_for_epochs(1));
  Process& process = cluster->create_process(3, get_host(3).conditions);
  net::Loop& loop = process.create_loop("thief", net::Priority::normal);
  const auto count_frames = [&](const net::EndorsementScope& scope, const net::TlsPublicKey& tls_key,
                                uint64_t expiry_ms) {
    net::TlsIdentity identity = net::make_tls_identity({1});
    identity.certificate.endorsement =
        encode(net::sign_endorsement(tls_key, scope, std::array{make_consensus_key(3)}, expiry_ms));
    const auto frame_count = std::make_shared<size_t>(0);
    std::vector<net::ConnectionPtr> connections;
    const auto on_connect = [&](const Result<net::ConnectionPtr>& connection) {
      connections.push_back(connection.value());
      connections.back()->start({[frame_count](ByteView) { ++*frame_count; }, [](const net::CloseCause&) {}});
      connections.back()->send(protocol::make_version_greeting());
    };
    const protocol::ValidatorAddresses addresses = make_descriptor(0).addresses;
    for (const std::string& address : {addresses.peer, addresses.sync})
      loop.get_network().connect({net::parse_address(address).value(), net::accept_any_certificate, identity},
                                 on_connect);
    run_for(1s);
    EXPECT_EQ(connections.size(), 2);
    return *frame_count;
  };
  const protocol::ChainId chain_id = cluster->genesis.compute_chain_id();
  const net::TlsPublicKey tls_key = net::make_tls_identity({1}).certificate.public_key;
  EXPECT_EQ(count_frames(chain_id, tls_key, wall_clock_origin_ms), 0) << "expired";
  EXPECT_EQ(count_frames(chain_id, {2}, UINT64_MAX), 0) << "of another TLS key";
  EXPECT_EQ(count_frames(node::verifier_scope, tls_key, UINT64_MAX), 0) << "for verifiers";
  EXPECT_GT(count_frames(chain_id, tls_key, UINT64_MAX), 0);
}

// See journal/bugs/k42-stuck-lane-accuses-clients.md.
TEST_F(Epochs, BatchesThatOutliveTheirKeyAccuseNoClient) {
  start();
  LoadGenerator generator(*cluster, 40, 0);
  ASSERT_TRUE(wait_until([&] { return generator.is_registered(); }));
  bool is_lane_stuck = true;
  std::set<std::string_view> disconnect_reasons;
  cluster->fabric.edit_conditions(0).filter = [&](HostId, uint16_t server_port, const net::SharedFrame& frame) {
    if (server_port == client_port) {
      const auto message = decode<protocol::ValidatorMessage>(*frame);
      if (const auto* disconnect = message ? std::get_if<protocol::Disconnect>(&*message) : nullptr)
        disconnect_reasons.insert(get_name(disconnect->reason));
    }
    const bool is_batch = holds_message<lanes::Message, lanes::BatchMessage>(*frame, server_port) ||
                          holds_message<lanes::Message, lanes::BatchReply>(*frame, server_port);
    return is_batch && is_lane_stuck ? nullptr : frame;
  };
  generator.set_rate(20);
  ASSERT_TRUE(wait_for_epochs(protocol::max_batch_age_epochs + 2));
  is_lane_stuck = false;
  ASSERT_TRUE(wait_for_epochs(1));
  generator.set_rate(0);
  expect_clean_history();
  EXPECT_THAT(disconnect_reasons, testing::ElementsAre("batch_abandoned"));
  EXPECT_EQ(generator.get_unresolved_count(), 0);
  cluster->fabric.edit_conditions(0).filter = nullptr;
}

// The parameter is the error of validator 2's clock in days. No block is final without that validator.
class WrongClock : public ClusterTest, public testing::WithParamInterface<int> {};

TEST_P(WrongClock, KeepsNoValidatorFromConnecting) {
  start();
  for (const HostId host : {2, 3}) cluster->kill(get_host(host));
  get_host(2).conditions.clock_skew_ms = std::chrono::days(GetParam()) / 1ms;
  cluster->start(get_host(2));
  EXPECT_TRUE(wait_for_epochs(2));
  EXPECT_EQ(cluster->checker.get_violation(), "");
}

INSTANTIATE_TEST_SUITE_P(Epochs, WrongClock, testing::Values(-20'000, -8, 8, 20'000));

}  // namespace
}  // namespace tuvalo::sim
