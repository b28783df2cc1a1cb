// Validator 0 withholds witnesses.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "protocol/supported_version.hpp"
#include "sim/load_generator.hpp"
#include "sim/weakening.hpp"
#include "transport/peer_transport.hpp"

namespace tuvalo::sim {
namespace {

using protocol::Height;
using transport::PeerMessage;

template <class Group, class Message>
Message* find_message(PeerMessage& message) {
  return std::get_if<Message>(std::get_if<Group>(&message));
}

class WithholdingCluster : public Cluster {
 public:
  // Returns once the lane of validator 0 has a flow of orders. `pushes_to_guards` selects the default configuration.
  WithholdingCluster(uint64_t seed, std::vector<uint64_t> stakes_usd, bool pushes_to_guards)
      : Cluster({.seed = seed,
                 .stakes_usd = std::move(stakes_usd),
                 .epoch_blocks = 10'000,
                 .max_guard_push_orders_per_second =
                     pushes_to_guards ? ClusterOptions().max_guard_push_orders_per_second : 0}) {
    start_all();
    EXPECT_TRUE(scheduler.run_until([&] { return has_caught_up(Height(40)); }, 30s));
    generator.emplace(*this, 32, 0);
    EXPECT_TRUE(scheduler.run_until([&] { return generator->is_registered(); }, 30s));
    generator->set_rate(500);
    filter_messages(0, [this](PeerMessage& message) {
      if (const auto* batch = find_message<lanes::Message, lanes::BatchMessage>(message); batch && batch->witnesses)
        last_shared_sequence = std::max(last_shared_sequence, batch->batch->header.sequence);
      return true;
    });
    scheduler.run_for(scheduler.draw(100ms, 200ms));
  }

  // From now on validator 0 answers no request for witnesses, and `edit_message` sees its messages.
  void start_withholding(const std::function<void(PeerMessage&)>& edit_message) {
    checker.mark_faulty(0);
    filter_messages(0, [edit_message](PeerMessage& message) {
      edit_message(message);
      return find_message<verification::WitnessMessage, verification::WitnessReply>(message) == nullptr;
    });
  }

  bool wait_for_blocks(uint64_t block_count) {
    const Height height = checker.get_finalized_height() + block_count;
    return scheduler.run_until([&] { return has_caught_up(height); }, 15s);
  }

  // Calls `on_proposal` for each copy of a proposal that an honest validator sends.
  void watch_proposals(const std::function<void(const protocol::Block&)>& on_proposal) {
    for (HostId host = 1; host < hosts.size(); ++host) {
      filter_messages(host, [this, on_proposal](PeerMessage& message) {
        auto* heartbeat = find_message<consensus::Message, consensus::Heartbeat>(message);
        if (heartbeat != nullptr && is_congested_) heartbeat->report.network_delay_ms = 1;
        if (const auto* proposal = find_message<consensus::Message, consensus::Proposal>(message))
          on_proposal(*proposal->block);
        return true;
      });
    }
  }

  // The honest validators report the shortest queue from now on, so leaders propose batches on trust.
  void report_congestion() {
    is_congested_ = true;
    watch_proposals([](const protocol::Block&) {});
    scheduler.run_for(100ms);
  }

  std::optional<LoadGenerator> generator;
  // Of the last batch whose witnesses left validator 0 before start_withholding(). Its copies leave at different times.
  uint64_t last_shared_sequence = 0;

 private:
  bool is_congested_ = false;

  // `filter` may change a message, and returns whether to send it.
  void filter_messages(HostId host, const std::function<bool(PeerMessage&)>& filter) {
    fabric.edit_conditions(host).filter = [filter](HostId, uint16_t server_port, net::SharedFrame frame) {
      if (server_port != peer_port || frame->empty() || *frame == protocol::make_version_greeting()) return frame;
      PeerMessage message = decode<PeerMessage>(*frame).value();
      return filter(message) ? std::make_shared<const Bytes>(encode(message)) : nullptr;
    };
  }
};

// One honest validator checks batches long before its disk has their witnesses. Returns whether every honest validator
// executes the blocks that were final at the power loss.
bool run_power_loss(uint64_t seed, bool pushes_to_guards) {
  WithholdingCluster cluster(seed, std::vector<uint64_t>(4, 10'000), pushes_to_guards);
  cluster.start_withholding([](PeerMessage&) {});
  Host& slow_host = cluster.hosts[1 + seed % 3];
  slow_host.conditions.disk_latency = 5s;
  const Height height = cluster.checker.get_finalized_height() + 2;
  cluster.scheduler.run_until([&] { return cluster.checker.get_finalized_height() >= height; }, 1s);
  for (Host& host : cluster.hosts) cluster.cut_power(host);
  slow_host.conditions = {};
  cluster.generator->set_rate(0);
  cluster.start_all();
  const bool has_resumed = cluster.wait_for_blocks(5);
  EXPECT_EQ(cluster.checker.get_violation(), "");
  return has_resumed;
}

TEST(Withholding, NoFinalBlockWaitsForGoodAfterPowerLossOnEveryHost) {
  for (const bool pushes_to_guards : {false, true}) {
    for (uint64_t seed = 0; seed < 12; ++seed)
      EXPECT_TRUE(run_power_loss(seed, pushes_to_guards)) << seed << ", " << pushes_to_guards;
  }
}

TEST(Withholding, AWeakerRuleLosesWitnessesInThatPowerLoss) {
  for (const Weakening weakening : {Weakening::verdict_counts_as_synced, Weakening::only_checkers_guard}) {
    active_weakening = weakening;
    uint64_t seed = 0;
    while (seed < 12 && run_power_loss(seed, /*pushes_to_guards=*/false)) ++seed;
    EXPECT_LT(seed, 12) << get_name(weakening);
    fmt::print("{}: seed {} halts\n", get_name(weakening), seed);
  }
  active_weakening = Weakening::none;
}

enum class IngressDeath : uint8_t { never, after_sending, after_proposal };

// The second parameter is `pushes_to_guards`.
class WithheldLane : public testing::TestWithParam<std::tuple<IngressDeath, bool>> {
 protected:
  void withhold_witnesses(bool is_congested) {
    const IngressDeath death = std::get<0>(GetParam());
    // Validator 0 has too little stake to lead. Every leader gets its entries, and nobody its witnesses.
    WithholdingCluster cluster(0, {10'000, 9'000'000, 9'000'000, 9'000'000, 9'000'000, 9'000'000, 9'000'000},
                               std::get<1>(GetParam()));
    if (is_congested) cluster.report_congestion();
    const auto cut_power = [&] { cluster.cut_power(cluster.hosts[0]); };
    std::map<protocol::Round, Height> proposed_heights;
    std::optional<uint64_t> withheld_sequence;
    cluster.watch_proposals([&](const protocol::Block& block) {
      proposed_heights[block.round] = block.height;
      if (!withheld_sequence || get_lane_tip(block.payload.lane_tips, 0).sequence < withheld_sequence) return;
      if (!was_dead_at_proposal) was_dead_at_proposal = !cluster.hosts[0].validator;
      if (death == IngressDeath::after_proposal) cluster.scheduler.run_after(0ms, cut_power);
    });
    // Starting right after a proposal leaves a whole slot between the first withheld batch and the next proposal.
    if (death == IngressDeath::after_sending) {
      ASSERT_TRUE(cluster.scheduler.run_until([&] { return !proposed_heights.empty(); }, 1s));
    }
    cluster.start_withholding([&](PeerMessage& message) {
      auto* batch = find_message<lanes::Message, lanes::BatchMessage>(message);
      if (batch == nullptr || !std::exchange(batch->witnesses, std::nullopt) || withheld_sequence) return;
      if (batch->batch->header.sequence <= cluster.last_shared_sequence) return;
      withheld_sequence = batch->batch->header.sequence;
      if (death == IngressDeath::after_sending) cluster.scheduler.run_after(3ms, cut_power);
    });
    EXPECT_TRUE(cluster.wait_for_blocks(40));
    EXPECT_TRUE(withheld_sequence.has_value());
    const uint64_t height_count = (proposed_heights.rbegin()->second - proposed_heights.begin()->second).value + 1;
    failed_proposal_count = proposed_heights.size() - height_count;
    EXPECT_EQ(cluster.checker.get_violation(), "");
  }

  std::optional<bool> was_dead_at_proposal;  // of the first withheld batch
  size_t failed_proposal_count = 0;
};

TEST_P(WithheldLane, FailsOneProposalOnlyIfWitnessesGoToCheckersAlone) {
  withhold_witnesses(/*is_congested=*/false);
  const auto [death, pushes_to_guards] = GetParam();
  EXPECT_EQ(failed_proposal_count, pushes_to_guards ? 0 : 1);
  EXPECT_EQ(was_dead_at_proposal,
            pushes_to_guards ? std::nullopt : std::optional(death == IngressDeath::after_sending));
}

TEST_P(WithheldLane, KnownIssueK31FailsOneProposalOnCongestedLinks) {
  withhold_witnesses(/*is_congested=*/true);
  EXPECT_EQ(was_dead_at_proposal, std::get<0>(GetParam()) == IngressDeath::after_sending);
  EXPECT_LE(failed_proposal_count, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failed_proposal_count, 0) << "K31: an honest leader's round failed", "K31: ");
}

INSTANTIATE_TEST_SUITE_P(FaultyOrDead, WithheldLane,
                         testing::Combine(testing::Values(IngressDeath::never, IngressDeath::after_sending,
                                                          IngressDeath::after_proposal),
                                          testing::Bool()));

}  // namespace
}  // namespace tuvalo::sim
