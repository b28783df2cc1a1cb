#include "health/peer_health.hpp"

#include <gmock/gmock.h>

#include "protocol/committee_testing.hpp"

namespace tuvalo::health {
namespace {

class PeerHealthTest : public testing::Test {
 protected:
  PeerHealthTest() { table.set_committee(now, keys.committee, 0); }

  void hear(ValidatorIndex peer, Duration round_trip = 1ms, uint64_t finalized_height = 100,
            uint64_t executed_height = 100) {
    table.on_message(now, peer);
    table.on_probe(now, peer, {.echo_us = (now - round_trip).time_since_epoch().count()});
    table.on_report(peer, {Height(executed_height)}, Height(finalized_height), Height(100));
  }

  protocol::TestCommittee keys{std::vector<uint64_t>(7, 1)};
  Instant now{1h};
  PeerHealthTable table{now};
};

TEST_F(PeerHealthTest, KeepsEachCauseApart) {
  now += 1s;
  hear(1);
  hear(2);
  hear(3, 1ms, 90);
  hear(4, 1ms, 100, 10);
  hear(5, 200ms);
  table.update_quorum_round_trip();
  table.update(now, {});
  for (ValidatorIndex peer = 0; peer < 7; ++peer) {
    const PeerHealth& health = table.get_health(peer);
    EXPECT_EQ(health.is_lagging, peer == 3);
    EXPECT_EQ(health.is_catching_up && !health.is_silent, peer == 4);
    EXPECT_EQ(health.is_distant, peer == 5);
    EXPECT_EQ(health.is_silent, peer == 6);
  }
  EXPECT_THAT(table.get_own_report().impaired_peers, testing::ElementsAre(3, 4, 5, 6));
}

TEST_F(PeerHealthTest, ASilenceCheckAppliesTheShortTimeoutOnce) {
  now += 50ms;
  table.schedule_silence_check(now);
  table.update(now, {});
  EXPECT_THAT(table.get_own_report().impaired_peers, testing::IsEmpty());
  EXPECT_EQ(table.get_next_silence_deadline(), now + 2ms);
  for (const ValidatorIndex peer : {1, 2, 3, 4}) table.on_message(now, peer);
  for (const Duration elapsed : {2ms, 90ms}) {
    table.update(now + elapsed, {});
    EXPECT_THAT(table.get_own_report().impaired_peers, testing::ElementsAre(5, 6));
  }
}

TEST_F(PeerHealthTest, PeerThatOftenStallsIsSlowButNotImpairedUntilItRecovers) {
  const auto probe_peers = [&](Duration stall) {
    for (int round = 0; round < 40; ++round) {
      now += 1s;
      for (ValidatorIndex peer = 1; peer < 7; ++peer) hear(peer, peer == 6 && round % 3 == 0 ? stall : 3ms);
      table.update_quorum_round_trip();
      table.update(now, {});
    }
  };
  probe_peers(30ms);
  for (ValidatorIndex peer = 0; peer < 7; ++peer) EXPECT_EQ(table.get_health(peer).is_slow, peer == 6);
  EXPECT_FALSE(table.is_impaired(6));
  probe_peers(3ms);
  EXPECT_FALSE(table.get_health(6).is_slow);
}

TEST_F(PeerHealthTest, OnlyPeersOutsideTheQuickestTwoThirdsAreStarved) {
  const auto count_starved_peers = [&](ValidatorIndex far_count, Duration far_round_trip) {
    for (int round = 0; round < 60; ++round) {
      now += 1s;
      for (ValidatorIndex peer = 1; peer < 7; ++peer) hear(peer, peer <= far_count ? far_round_trip : 2ms);
      table.update_quorum_round_trip();
    }
    return std::ranges::count_if(table.list_peers(), [&](auto peer) { return table.get_health(peer).is_starved; });
  };
  EXPECT_EQ(count_starved_peers(1, 7ms), 0);
  EXPECT_EQ(count_starved_peers(1, 30ms), 1);
  EXPECT_EQ(count_starved_peers(1, 7ms), 1);
  EXPECT_EQ(count_starved_peers(1, 3ms), 0);
  EXPECT_EQ(count_starved_peers(3, 30ms), 0);
}

TEST_F(PeerHealthTest, AThirdOfStakeCannotMakeEqualPeersSlow) {
  for (int round = 0; round < 40; ++round) {
    now += 1s;
    for (ValidatorIndex peer = 1; peer < 7; ++peer) hear(peer, peer <= 2 ? 0ms : 20ms);
    table.update_quorum_round_trip();
  }
  for (ValidatorIndex peer = 1; peer < 7; ++peer) EXPECT_FALSE(table.get_health(peer).is_slow);
}

TEST_F(PeerHealthTest, AThirdOfStakeCannotRaiseTheReportedNetworkDelay) {
  for (const ValidatorIndex peer : {1, 2}) table.on_report(peer, {.network_delay_ms = 60'000}, {}, {});
  EXPECT_EQ(table.compute_reported_network_delay(), 0ms);
  table.on_report(3, {.network_delay_ms = 80}, {}, {});
  EXPECT_EQ(table.compute_reported_network_delay(), 80ms);
}

TEST_F(PeerHealthTest, IsBehindOnlyOnceAQuorumHasExecutedFourBlocksMore) {
  table.set_own_executed_height(Height(100));
  for (const ValidatorIndex peer : {1, 2, 3, 4}) hear(peer, 1ms, 200, 200);
  hear(5, 1ms, 200, 103);
  EXPECT_FALSE(table.is_behind_quorum());
  hear(5, 1ms, 200, 104);
  EXPECT_TRUE(table.is_behind_quorum());
}

TEST_F(PeerHealthTest, ConnectivityFollowsTheStakeHeardInTheLastSecond) {
  EXPECT_EQ(table.get_connectivity(now), Connectivity::cut_off);
  for (const ValidatorIndex peer : {1, 2}) hear(peer);
  EXPECT_EQ(table.get_connectivity(now), Connectivity::below_quorum);
  for (const ValidatorIndex peer : {3, 4}) hear(peer);
  EXPECT_EQ(table.get_connectivity(now), Connectivity::quorum);
  EXPECT_EQ(table.get_connectivity(now + 1s), Connectivity::cut_off);
}

}  // namespace
}  // namespace tuvalo::health
