#include "transport/peer_mesh.hpp"

#include <gmock/gmock.h>

#include "protocol/chain_testing.hpp"
#include "protocol/supported_version.hpp"
#include "sim/process.hpp"

namespace tuvalo::sim {
namespace {

constexpr size_t host_count = 11;
constexpr Duration deferral_interval = 100ms;
// Covers the simulated latencies of a loop.
constexpr Duration tolerance = 5ms;

// Host 0 sends, and the test records when each frame leaves it.
class PeerMeshTest : public testing::Test {
 protected:
  PeerMeshTest() {
    for (protocol::ValidatorIndex index = 0; index < host_count; ++index) {
      const net::Address address{fmt::format("host-{}", index), 1};
      const net::TlsIdentity identity{.public_key = {static_cast<uint8_t>(index)}};
      const auto key = crypto::SigningKey::from_seed({static_cast<uint8_t>(index + 1)});
      validators.push_back({.index = index,
                            .consensus_key = key.get_public_key(),
                            .tls_key = identity.public_key,
                            .addresses = {net::to_string(address)}});
      Process& process = processes.emplace_back(scheduler, fabric, index, conditions);
      net::Loop& loop = process.create_loop("peer", net::Priority::latency_critical);
      transport::PeerMesh& mesh =
          meshes.emplace_back(loop, process,
                              transport::MeshOptions{.listen_address = address,
                                                     .identity = identity,
                                                     .deferral_interval = deferral_interval,
                                                     .silence_timeout = 6s,
                                                     .consensus_keys = {key}},
                              [this](protocol::ValidatorIndex, ByteView frame, transport::FrameCharge) {
                                if (frame.front() != transport::KeyProof::message_index) ++received_count;
                              });
      const net::ListenOptions options{address, identity, [](const net::TlsPublicKey&) { return true; }};
      listeners.push_back(
          loop.get_network().listen(options, std::bind_front(&transport::PeerMesh::accept, &mesh)).value());
    }
    for (transport::PeerMesh& mesh : meshes) mesh.set_peers(validators);
    scheduler.run_for(3s);
    fabric.edit_conditions(0).filter = [this](HostId, uint16_t, net::SharedFrame frame) {
      (frame->empty() ? keepalive_times : send_times).push_back(scheduler.get_now());
      return frame;
    };
  }
  ~PeerMeshTest() override {
    for (Process& process : processes) process.stop();
    listeners.clear();
    meshes.clear();
    for (Process& process : processes) process.release_tasks();
  }

  void broadcast(size_t byte_count, bool is_deferrable) {
    meshes.front().broadcast(std::make_shared<const Bytes>(byte_count), is_deferrable);
  }

  // Starts an epoch whose committee is `members`.
  void start_epoch(std::vector<protocol::ValidatorInfo> members) {
    const protocol::TestChain chain(protocol::make_test_genesis());
    protocol::EpochInfo info = chain.committee->get_info();
    std::erase_if(info.validators, [&](const protocol::ValidatorInfo& member) {
      return std::ranges::count(members, member.index, &protocol::ValidatorInfo::index) == 0;
    });
    for (protocol::ValidatorInfo& member : info.validators) member.tls_key = validators[member.index].tls_key;
    const auto previous = std::exchange(committee, protocol::Committee::create(chain.chain_id, info).value());
    if (previous) peer_policy.add_retired_keys(*previous, *committee);
    for (transport::PeerMesh& mesh : meshes) mesh.set_peers(members, peer_policy);
    scheduler.run_for(5s);
  }

  bool is_fully_connected() const {
    return std::ranges::count(meshes, host_count - 1, &transport::PeerMesh::get_connected_count) == host_count;
  }

  protocol::CommitteePtr committee;
  transport::PeerPolicy peer_policy;
  Scheduler scheduler{1};
  Fabric fabric{scheduler, 1ms};
  MachineConditions conditions;
  std::deque<Process> processes;
  std::deque<transport::PeerMesh> meshes;
  std::vector<std::unique_ptr<net::Listener>> listeners;
  std::vector<protocol::ValidatorInfo> validators;
  size_t received_count = 0;
  std::vector<Instant> send_times;
  std::vector<Instant> keepalive_times;
};

TEST_F(PeerMeshTest, SmallBacklogsLeaveTogetherAfterTheDeferralInterval) {
  broadcast(100, true);
  scheduler.run_for(deferral_interval - tolerance);
  EXPECT_TRUE(send_times.empty());
  scheduler.run_for(2 * tolerance);
  EXPECT_EQ(send_times.size(), host_count - 1);
}

TEST_F(PeerMeshTest, ARetiredTlsKeyConnectsOnlyWithTheConsensusKey) {
  const transport::PeerPolicy policy{.retired_tls_keys = {{1, {validators[1].tls_key}}}};
  validators[1].tls_key = {99};
  const protocol::PublicKey consensus_key = std::exchange(validators[1].consensus_key, validators[2].consensus_key);
  meshes.front().set_peers(validators, policy);
  EXPECT_FALSE(scheduler.run_until([&] { return meshes.front().get_connected_count() != host_count - 2; }, 5s));
  validators[1].consensus_key = consensus_key;
  meshes.front().set_peers(validators, policy);
  scheduler.run_for(5s);
  EXPECT_EQ(meshes.front().get_connected_count(), host_count - 1);
}

TEST_F(PeerMeshTest, PeersThatHaveMissedSeveralTlsKeyChangesStayConnectedAndReconnect) {
  start_epoch(validators);
  for (const uint8_t first_byte : {97, 98, 99}) {
    for (const uint8_t index : {1, 2}) validators[index].tls_key = {first_byte, index};
    start_epoch(validators);
    EXPECT_TRUE(is_fully_connected());
  }
  for (const HostId host : {0, 2}) fabric.cut_link(host, 1);
  ASSERT_TRUE(scheduler.run_until([&] { return meshes[1].get_connected_count() == host_count - 3; }, 30s));
  fabric.heal_links();
  scheduler.run_for(30s);
  EXPECT_TRUE(is_fully_connected());
}

TEST_F(PeerMeshTest, APeerWhoseTlsKeyChangedInJailConnectsWithItsOldKey) {
  start_epoch(validators);
  std::vector<protocol::ValidatorInfo> others = validators;
  others.erase(others.begin() + 1);
  start_epoch(others);
  validators[1].tls_key = {99};
  start_epoch(validators);
  EXPECT_TRUE(is_fully_connected());
}

TEST_F(PeerMeshTest, LargeBacklogsLeaveInTurnWithinTheDeferralInterval) {
  broadcast(100'000, true);
  scheduler.run_for(deferral_interval + tolerance);
  ASSERT_EQ(send_times.size(), host_count - 1);
  EXPECT_EQ(std::ranges::adjacent_find(send_times), send_times.end());
}

TEST_F(PeerMeshTest, UrgentFrameTakesTheBacklogAlong) {
  broadcast(100, true);
  broadcast(100, false);
  EXPECT_EQ(send_times.size(), 2 * (host_count - 1));
}

TEST_F(PeerMeshTest, FramesOfAPeerThatStatesNoVersionAreIgnored) {
  broadcast(100, false);
  scheduler.run_for(1s);
  ASSERT_EQ(received_count, host_count - 1);

  // After this silence every connection is made again, with an empty first frame.
  fabric.edit_conditions(0).filter = [](HostId, uint16_t, const net::SharedFrame&) { return nullptr; };
  scheduler.run_for(10s);
  fabric.edit_conditions(0).filter = [](HostId, uint16_t, const net::SharedFrame& frame) {
    return *frame == protocol::make_version_greeting() ? std::make_shared<const Bytes>() : frame;
  };
  scheduler.run_for(30s);
  ASSERT_GT(meshes.front().get_connected_count(), 0);
  broadcast(100, false);
  scheduler.run_for(1s);
  EXPECT_EQ(received_count, host_count - 1);

  fabric.edit_conditions(0).filter = nullptr;
  scheduler.run_for(30s);
  broadcast(100, false);
  scheduler.run_for(1s);
  EXPECT_EQ(received_count, 2 * (host_count - 1));
}

TEST_F(PeerMeshTest, TheSilenceTimeoutAllowsForALongRoundTrip) {
  bool is_silent = true;
  size_t greeting_count = 0;
  fabric.edit_conditions(0).extra_delay = 2s;
  fabric.edit_conditions(0).filter = [&](HostId, uint16_t, const net::SharedFrame& frame) {
    const bool is_greeting = *frame == protocol::make_version_greeting();
    greeting_count += is_greeting ? 1 : 0;
    return is_silent && !is_greeting ? nullptr : frame;
  };
  // Every connection is made again, over the long path.
  scheduler.run_for(10s);
  is_silent = false;
  scheduler.run_for(60s);
  ASSERT_GT(greeting_count, 0);
  for (int minute = 0; minute < 30 && std::exchange(greeting_count, 0) > 0; ++minute) scheduler.run_for(60s);
  ASSERT_EQ(meshes.front().get_connected_count(), host_count - 1);
  is_silent = true;
  scheduler.run_for(6s);
  is_silent = false;
  scheduler.run_for(30s);
  EXPECT_EQ(greeting_count, 0);
}

TEST_F(PeerMeshTest, UnansweredDialsSlowDownFurtherOnes) {
  for (HostId host = 1; host < host_count; ++host) fabric.cut_link(host, 0);
  scheduler.run_for(30s);
  ASSERT_EQ(meshes.front().get_connected_count(), 0);
  EXPECT_LT(meshes.front().get_open_dial_count(), 10 * host_count);
  fabric.heal_links();
  scheduler.run_for(3s);
  EXPECT_EQ(meshes.front().get_connected_count(), host_count - 1);
}

TEST_F(PeerMeshTest, IdleConnectionsCarrySixKeepalivesPerSilenceTimeout) {
  scheduler.run_for(12s);
  EXPECT_THAT(keepalive_times.size() / (host_count - 1), testing::AllOf(testing::Ge(11), testing::Le(13)));
  EXPECT_EQ(meshes.front().get_connected_count(), host_count - 1);
}

}  // namespace
}  // namespace tuvalo::sim
