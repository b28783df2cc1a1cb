// Two processes of validator 0, of which the second starts as a standby. The link filter models the peer mesh, in which
// each peer talks to one of them.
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
    EXPECT_FALSE(voted_rounds[first_process].empty());
    EXPECT_FALSE(voted_rounds[second_process].empty());
    for (const Round round : voted_rounds[second_process])
      ASSERT_FALSE(voted_rounds[first_process].contains(round)) << "both voted in round " << round.value;
  }

  Swarm swarm{{.stakes = {{1, 3, 3, 3, 1}}, .twins = {0}}};
  std::map<size_t, size_t> chosen_processes;  // by peer
  std::map<size_t, std::set<Round>> voted_rounds;
};

TEST_F(Standby, AProcessThatKeepsOnlyAMinorityOfPeersStopsVoting) {
  move_peers({1, 2, 3}, second_process);
  start_standby();
  swarm.run_for(5s);
  EXPECT_FALSE(is_voting(first_process));
  EXPECT_FALSE(swarm.nodes[first_process].consensus->get_promise_round());
}

TEST_F(Standby, APausedProcessRepeatsNoRoundOfAStandbyThatItsPeersHaveForgotten) {
  swarm.nodes[first_process].paused_until = swarm.get_now() + 5s;
  move_peers({1, 2, 3, 4}, second_process);
  start_standby();
  swarm.run_until([&] { return swarm.get_now() + 5ms >= swarm.nodes[first_process].paused_until; }, 5s);
  for (size_t index = 1; index <= second_process; ++index) swarm.crash(index);
  chosen_processes.clear();
  for (size_t index = 1; index < second_process; ++index) swarm.start(index);

  ASSERT_TRUE(swarm.run_until([&] { return voted_rounds[first_process].upper_bound(*voted_rounds[second_process].rbegin()) != voted_rounds[first_process].end(); }, 3s));
  const auto has_promised = [&](const auto& entry) {
    return swarm.nodes[second_process].promise_incarnations.contains(entry.first);
  };
  swarm.run_for(2s);
  EXPECT_TRUE(std::ranges::none_of(swarm.nodes[first_process].promise_incarnations, has_promised));
}

}  // namespace
}  // namespace tuvalo::consensus
