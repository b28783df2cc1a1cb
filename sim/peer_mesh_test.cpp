#include "transport/peer_mesh.hpp"

#include <gmock/gmock.h>

#include "protocol/supported_version.hpp"
#include "sim/process.hpp"

namespace tuvalo::sim {
namespace {

constexpr size_t host_count = 11;
constexpr net::EndorsementScope scope{1};
constexpr Duration deferral_interval = 100ms;
// Covers the simulated latencies of a loop.
constexpr Duration tolerance = 5ms;

// Host 0 sends, and the test records when each frame leaves it.
class PeerMeshTest : public testing::Test {
 protected:
  PeerMeshTest() {
    for (protocol::ValidatorIndex index = 0; index < host_count; ++index) {
      const net::Address address{fmt::format("host-{}", index), 1};
      const std::vector keys{make_key(index), make_key(index, 1)};
      validators.push_back(
          {.index = index, .consensus_key = keys.front().get_public_key(), .addresses = {net::to_string(address)}});
      Process& process = processes.emplace_back(scheduler, fabric, index, conditions);
      net::Loop& loop = process.create_loop("peer", net::Priority::latency_critical);
      const auto issuer = std::make_shared<net::IdentityIssuer>(process, process.get_random(), scope, keys);
      transport::PeerMesh& mesh = meshes.emplace_back(
          loop, process,
          transport::MeshOptions{
              .listen_address = address,
              .issuer = issuer,
              .deferral_interval = deferral_interval,
              .silence_timeout = 6s,
              .on_later_epoch_suspected = [this](protocol::ValidatorIndex peer) { suspected_peers.insert(peer); }},
          [this](protocol::ValidatorIndex, ByteView, transport::FrameCharge) { ++received_count; });
      const net::ListenOptions options{address, [issuer] { return issuer->get_identity(); },
                                       net::accept_any_certificate};
      listeners.push_back(
          loop.get_network().listen(options, std::bind_front(&PeerMeshTest::accept, this, std::ref(mesh))).value());
    }
    scheduler.run_for(10ms);
    for (transport::PeerMesh& mesh : meshes) mesh.set_peers(validators);
    scheduler.run_for(90ms);
    is_connected_before_redial = is_fully_connected();
    scheduler.run_for(2900ms);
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

  // Each host holds its keys of generations 0 and 1.
  static crypto::SigningKey make_key(protocol::ValidatorIndex index, uint8_t generation = 0) {
    return crypto::SigningKey::from_seed({static_cast<uint8_t>(index + 1), generation});
  }

  void accept(transport::PeerMesh& mesh, const net::ConnectionPtr& connection) {
    for (const protocol::ValidatorInfo& validator : validators) {
      if (net::verify_endorsement(*connection->get_peer_certificate(), scope, validator.consensus_key, 0))
        return mesh.accept(validator.index, validator.consensus_key, connection);
    }
  }

  void start_epoch(const std::vector<protocol::ValidatorInfo>& members) {
    for (transport::PeerMesh& mesh : meshes) mesh.set_peers(members);
  }

  bool is_fully_connected() const {
    return std::ranges::count(meshes, host_count - 1, &transport::PeerMesh::get_connected_count) == host_count;
  }

  std::set<protocol::ValidatorIndex> suspected_peers;
  Scheduler scheduler{1};
  Fabric fabric{scheduler, 1ms};
  MachineConditions conditions;
  std::deque<Process> processes;
  std::deque<transport::PeerMesh> meshes;
  std::vector<std::unique_ptr<net::Listener>> listeners;
  std::vector<protocol::ValidatorInfo> validators;
  size_t received_count = 0;
  bool is_connected_before_redial = false;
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

TEST_F(PeerMeshTest, PeersThatDialEachOtherAtOnceKeepOneConnection) { EXPECT_TRUE(is_connected_before_redial); }

// Every host holds a second key.
TEST_F(PeerMeshTest, OneEndOfEachLostConnectionRedialsAtOnce) {
  start_epoch({});
  scheduler.run_for(100ms);
  start_epoch(validators);
  EXPECT_TRUE(scheduler.run_until([&] { return is_fully_connected(); }, 500ms));
}

TEST_F(PeerMeshTest, ARetiredKeyLosesItsConnectionAndGetsNoOther) {
  const protocol::PublicKey key = std::exchange(validators[1].consensus_key, make_key(1, 2).get_public_key());
  meshes.front().set_peers(validators);
  EXPECT_FALSE(scheduler.run_until([&] { return meshes.front().get_connected_count() != host_count - 2; }, 5s));
  EXPECT_THAT(suspected_peers, testing::ElementsAre(1));
  validators[1].consensus_key = key;
  meshes.front().set_peers(validators);
  scheduler.run_for(5s);
  EXPECT_EQ(meshes.front().get_connected_count(), host_count - 1);
}

TEST_F(PeerMeshTest, PeersThatRotateTheirKeysStayConnectedAndReconnect) {
  for (const uint8_t index : {1, 2}) validators[index].consensus_key = make_key(index, 1).get_public_key();
  start_epoch(validators);
  EXPECT_FALSE(scheduler.run_until([&] { return !is_fully_connected(); }, 5s));
  for (const HostId host : {0, 2}) fabric.cut_link(host, 1);
  ASSERT_TRUE(scheduler.run_until([&] { return meshes[1].get_connected_count() == host_count - 3; }, 30s));
  fabric.heal_links();
  scheduler.run_for(30s);
  EXPECT_TRUE(is_fully_connected());
  EXPECT_THAT(suspected_peers, testing::IsEmpty());
}

TEST_F(PeerMeshTest, AMemberThatNamesAnothersAddressAndRetiredKeyDisplacesNoConnection) {
  validators[2] = {.index = 2, .consensus_key = validators[1].consensus_key, .addresses = validators[1].addresses};
  validators[1].consensus_key = make_key(1, 1).get_public_key();
  meshes.front().set_peers(validators);
  EXPECT_FALSE(scheduler.run_until([&] { return meshes.front().get_connected_count() != host_count - 2; }, 10s));
}

TEST_F(PeerMeshTest, APeerWhoseKeyChangedInJailConnects) {
  std::vector<protocol::ValidatorInfo> others = validators;
  others.erase(others.begin() + 1);
  start_epoch(others);
  scheduler.run_for(5s);
  validators[1].consensus_key = make_key(1, 1).get_public_key();
  start_epoch(validators);
  scheduler.run_for(10s);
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

TEST_F(PeerMeshTest, AConnectionLastsWhileAFrameTakesLongerThanTheSilenceTimeout) {
  fabric.limit_inbound_bandwidth(1, 50'000);
  meshes.front().send(std::array<protocol::ValidatorIndex, 1>{1}, std::make_shared<const Bytes>(1'000'000), false);
  EXPECT_FALSE(scheduler.run_until([&] { return !is_fully_connected(); }, 25s));
  EXPECT_EQ(received_count, 1);
}

TEST_F(PeerMeshTest, ADialThatWaitedForAPartitionDoesNotLengthenTheSilenceTimeout) {
  start_epoch({});
  scheduler.run_for(100ms);
  // Host 0 learns the address for one attempt only, and the partition holds that up.
  fabric.cut_link(0, 1);
  std::vector pair{validators[0], validators[1]};
  meshes[0].set_peers(pair);
  ASSERT_TRUE(scheduler.run_until([&] { return meshes[0].get_open_dial_count() > 0; }, 5s));
  pair[1].addresses = {};
  meshes[0].set_peers(pair);
  scheduler.run_for(8s);
  meshes[0].set_peers({validators[0], validators[1]});
  meshes[1].set_peers({pair[0], pair[1]});
  fabric.heal_links();
  scheduler.run_for(5s);
  ASSERT_EQ(meshes[0].get_connected_count(), 1);

  fabric.cut_link(1, 0);
  EXPECT_TRUE(scheduler.run_until([&] { return meshes[0].get_connected_count() == 0; }, 6500ms));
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
