// Two processes of validator 0, of which the second starts as a standby. The link filter models the peer mesh, in which
// each peer talks to one of them.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "consensus/swarm_testing.hpp"

namespace tuvalo::consensus {
namespace {

class Standby : public testing::Test {
 protected:
  static constexpr size_t first_process = 0;
  static constexpr size_t second_process = 5;

  Standby() {
    swarm.filter = [this](size_t from, size_t to, const Message&) {
      const auto is_cut = [&](size_t process, size_t peer) {
        return swarm.nodes[process].index == 0 && (swarm.nodes[peer].index == 0 || chosen_processes[peer] != process);
      };
      return is_cut(from, to) || is_cut(to, from) ? std::nullopt : std::optional(Duration());
    };
    swarm.on_broadcast = [this](size_t from, const Message& message) {
      if (const auto* proposal = std::get_if<Proposal>(&message)) led_rounds[from].insert(proposal->block->round);
      if (const auto* vote = std::get_if<Vote>(&message)) voted_rounds[from].insert(vote->statement.round);
    };
    for (size_t index = 0; index < second_process; ++index) swarm.start(index);
    swarm.run_for(2s);
  }

  bool is_voting(size_t process) { return swarm.nodes[process].consensus->is_voting(); }

  // The mesh accepts another process after 1.5 s of silence.
  void move_peers(std::initializer_list<size_t> peers, size_t process) {
    for (const size_t peer : peers) chosen_processes[peer] = SIZE_MAX;
    swarm.run_for(1500ms);
    for (const size_t peer : peers) chosen_processes[peer] = process;
  }

  void start_standby() {
    swarm.nodes[second_process].disk.safety_record.reset();
    swarm.start(second_process);
    ASSERT_TRUE(swarm.run_until([&] { return is_voting(second_process); }, 2s));
  }

  void TearDown() override {
    EXPECT_EQ(swarm.auditor.get_violation(), "");
    for (const size_t process : {first_process, second_process}) {
      EXPECT_FALSE(led_rounds[process].empty());
      for (const auto& [slot, incarnation] : swarm.nodes[process].promise_incarnations)
        led_rounds[process].insert(slot.second);
    }
    for (const Round round : led_rounds[second_process])
      ASSERT_FALSE(led_rounds[first_process].contains(round)) << "both proposed or promised for round " << round.value;
  }

  Swarm swarm{{.stakes = {{1, 3, 3, 3, 1}}, .twins = {0}}};
  std::map<size_t, size_t> chosen_processes;       // by peer
  std::map<size_t, std::set<Round>> led_rounds;    // by node index
  std::map<size_t, std::set<Round>> voted_rounds;  // by node index
};

TEST_F(Standby, AProcessThatKeepsOnlyAMinorityOfPeersStopsLeading) {
  move_peers({1, 2, 3}, second_process);
  start_standby();
  swarm.run_for(5s);
  EXPECT_GT(swarm.get_height(first_process), Height(100));
}

TEST_F(Standby, KnownIssueA5AProcessThatKeepsOnlyAMinorityOfPeersStillVotes) {
  move_peers({1, 2, 3}, second_process);
  start_standby();
  swarm.run_for(5s);
  voted_rounds.clear();
  swarm.run_for(2s);
  ASSERT_FALSE(voted_rounds[second_process].empty());
  const auto shared_round_count = std::ranges::count_if(
      voted_rounds[first_process], [&](Round round) { return voted_rounds[second_process].contains(round); });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(shared_round_count, 0) << "A5: both processes vote in one round", "A5: ");
}

TEST_F(Standby, APausedProcessLeadsNoRoundOfAStandbyThatItsPeersHaveForgotten) {
  const Instant wake_time = swarm.nodes[first_process].paused_until = swarm.get_now() + 12s;
  move_peers({1, 2, 3, 4}, second_process);
  start_standby();
  const auto has_led_and_promised = [&] {
    return !led_rounds[second_process].empty() && swarm.nodes[second_process].consensus->get_promise_round();
  };
  ASSERT_TRUE(swarm.run_until(has_led_and_promised, 10s));
  swarm.run_for(10ms);
  for (size_t index = 1; index <= second_process; ++index) swarm.crash(index);
  chosen_processes.clear();
  swarm.run_for(wake_time - swarm.get_now());
  for (size_t index = 1; index < second_process; ++index) swarm.start(index);

  const size_t led_count = led_rounds[first_process].size();
  EXPECT_TRUE(swarm.run_until([&] { return led_rounds[first_process].size() > led_count + 2; }, 10s));
}

}  // namespace
}  // namespace tuvalo::consensus
