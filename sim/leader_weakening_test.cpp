#include <gmock/gmock.h>

#include "sim/byzantine.hpp"
#include "sim/cluster_testing.hpp"
#include "sim/weakening.hpp"

namespace tuvalo::sim {
namespace {

// The faults under which a weakening breaks a promise.
struct Trigger {
  Weakening weakening = Weakening::none;
  std::set<Misbehavior> ingress_misbehaviors;
  std::set<PathMisuse> path_misuses;
  // Of the misbehavior. A lane that starts before it can do harm is distrusted by then.
  protocol::Height start_height{};
};

void PrintTo(const Trigger& trigger, std::ostream* stream) { *stream << get_name(trigger.weakening); }  // NOLINT

std::string run_trigger(const Trigger& trigger, uint64_t seed) {
  Cluster cluster({.seed = seed, .epoch_blocks = 70});
  cluster.start_all();
  std::deque<Trader> traders;
  for (HostId host = 32; host < 44; ++host) {
    traders.emplace_back(cluster, host, TraderOptions{client::PromisePath::direct, false, 0});
  }
  for (HostId host = 32; host < 36; ++host) set_path_misuse(cluster, host, trigger.path_misuses);
  cluster.scheduler.run_until([&] { return cluster.checker.get_finalized_height() >= trigger.start_height; }, 9s);
  set_misbehavior(cluster, cluster.hosts[0], trigger.ingress_misbehaviors);
  cluster.scheduler.run_until([&] { return !cluster.checker.get_violation().empty(); }, 9s);
  EXPECT_TRUE(cluster.promises.get_kept_count() > 100 || !cluster.checker.get_violation().empty());
  return cluster.checker.get_violation();
}

class WeakenedLeader : public testing::TestWithParam<Trigger> {};

TEST_P(WeakenedLeader, BreaksAPromise) {
  active_weakening = GetParam().weakening;
  uint64_t seed = 0;
  std::string violation;
  while (seed < 20 && (violation = run_trigger(GetParam(), seed)).empty()) ++seed;
  ASSERT_THAT(violation, testing::StartsWith("P3: honest leader"));
  fmt::print("{}: seed {}: {}\n", get_name(active_weakening), seed, violation);

  active_weakening = Weakening::none;
  EXPECT_EQ(run_trigger(GetParam(), seed), "");
}

INSTANTIATE_TEST_SUITE_P(
    Seven, WeakenedLeader,
    testing::Values(Trigger{Weakening::promise_after_cutoff, {}, {PathMisuse::skip_ingress}},
                    Trigger{Weakening::reservation_not_drained, {}, {}},
                    Trigger{Weakening::orders_not_carried, {}, {PathMisuse::skip_ingress}},
                    Trigger{Weakening::rival_batch_counts, {Misbehavior::sign_rival_batches}, {}},
                    Trigger{Weakening::other_witness_counts, {}, {PathMisuse::submit_bad_witnesses}},
                    Trigger{Weakening::altered_witness_counts, {Misbehavior::alter_witnesses}, {}},
                    Trigger{Weakening::old_key_counts, {Misbehavior::seal_with_old_key}, {}, protocol::Height(115)}),
    testing::PrintToStringParamName());

class LateOrderTest : public ClusterTest {
 protected:
  // For ten seconds, some of the light trader's orders reach its ingress five or more blocks after later ones.
  void delay_orders() {
    cluster->fabric.edit_conditions(33).filter = [this, held = protocol::Submit(), release_time = Instant()](
                                                     HostId, uint16_t,
                                                     net::SharedFrame frame) mutable -> net::SharedFrame {
      auto message = decode<protocol::TraderMessage>(*frame).value();
      auto* submit = std::get_if<protocol::Submit>(&message);
      if (submit == nullptr || cluster->scheduler.get_now() < release_time) return frame;
      std::swap(*submit, held);
      release_time = cluster->scheduler.get_now() + 250ms;
      return submit->envelopes.empty() ? nullptr : std::make_shared<const Bytes>(encode(message));
    };
    run_for(10s);
    cluster->fabric.edit_conditions(33).filter = nullptr;
  }
};

TEST_F(LateOrderTest, ALeaderThatIgnoresStreamGapsPromisesOneThatIsSkipped) {
  active_weakening = Weakening::stream_gaps_ignored;
  start();
  delay_orders();
  active_weakening = Weakening::none;
  traders[1].stop_trading();
  ASSERT_TRUE(wait_until([&] { return traders[1].get_unresolved_count() == 0; }));
  ASSERT_EQ(cluster->checker.get_violation(), "");
  traders[1].check_history();
  EXPECT_THAT(cluster->checker.get_violation(), testing::HasSubstr("kept its promise"));
}

TEST_F(LateOrderTest, TheChainSkipsNoneWhosePromiseIsKept) {
  start();
  delay_orders();
  expect_clean_history();
}

// While validator 6 is the fifth leader, each trader sends two orders and asks only that validator for promises. The
// first order reaches no ingress. That validator's lane is cut off until just before its round.
class DistantLeaderTest : public ClusterTest {
 protected:
  void request_distant_promises() {
    start({.stakes_usd = std::vector<uint64_t>(7, 10'000), .epoch_blocks = 10'000});
    for (HostId host = 34; host < 44; ++host)
      traders.emplace_back(*cluster, host, TraderOptions{client::PromisePath::direct, false, 0});
    run_for(2s);
    for (const Host& host : cluster->hosts)
      cluster->fabric.edit_conditions(host.id).filter =
          std::bind_front(&DistantLeaderTest::filter_reply, this, host.id);
    for (HostId host = 34; host < 44; ++host)
      cluster->fabric.edit_conditions(host).filter = std::bind_front(&DistantLeaderTest::filter_request, this, host);
    run_for(5s);
    for (HostId host = 0; host < 44; ++host) cluster->fabric.edit_conditions(host).filter = nullptr;
    for (Trader& trader : traders) trader.stop_trading();
    ASSERT_TRUE(wait_until([&] { return std::ranges::none_of(traders, &Trader::get_unresolved_count); }));
    ASSERT_EQ(cluster->checker.get_violation(), "");
    for (Trader& trader : traders) trader.check_history();
  }

  size_t request_count = 0;  // to the validator, while it is the fifth leader
  size_t promise_count = 0;  // from any fifth leader

 private:
  static constexpr HostId leader = 6;

  net::SharedFrame filter_reply(HostId sender, HostId receiver, uint16_t server_port, net::SharedFrame frame) {
    if (const auto message = decode_peer_message(*frame, server_port)) {
      if (const auto* proposal = std::get_if<consensus::Proposal>(std::get_if<consensus::Message>(&*message)))
        proposed_round_ = std::max(proposed_round_, proposal->block->round);
      has_timeout_ |= std::get_if<consensus::Timeout>(std::get_if<consensus::Message>(&*message)) != nullptr;
      const bool is_cut_off = sender == leader && cluster->scheduler.get_now() < cutoff_time_ - 40ms;
      if (is_cut_off && std::holds_alternative<lanes::Message>(*message)) return nullptr;
    }
    if (server_port != client_port || receiver < 34) return frame;
    auto message = decode<protocol::ValidatorMessage>(*frame).value();
    // A leader becomes the fourth with a proposal, before a schedule says so. A failed round has the same effect.
    const auto* reply = std::get_if<protocol::Preconfirmation>(&message);
    if (reply != nullptr && proposed_round_ > protocol::Round()) {
      const protocol::Round round = reply->promise.promise.round;
      const bool is_checked = !has_timeout_ || (is_distant_ && round.value % cluster->hosts.size() == leader);
      promise_count += is_checked && round > proposed_round_ + 4 ? 1 : 0;
    }
    auto* schedule = std::get_if<protocol::LeaderSchedule>(&message);
    if (schedule == nullptr || schedule->slots.size() < 5) return frame;
    is_distant_ = schedule->slots[4].leader == leader;
    if (!is_distant_) return frame;
    if (cluster->scheduler.get_now() > cutoff_time_) {
      for (Trader& trader : traders) {
        for (const Duration delay : {3ms, 6ms}) trader.schedule_order(delay);
      }
    }
    cutoff_time_ = cluster->scheduler.get_now() + schedule->slots[4].remaining_us * 1us;
    std::swap(schedule->slots[0].leader, schedule->slots[4].leader);
    return std::make_shared<const Bytes>(encode(message));
  }

  net::SharedFrame filter_request(HostId sender, HostId receiver, uint16_t /*server_port*/, net::SharedFrame frame) {
    const auto message = decode<protocol::TraderMessage>(*frame).value();
    request_count +=
        receiver == leader && is_distant_ && std::holds_alternative<protocol::PromiseRequest>(message) ? 1 : 0;
    const bool is_lost = std::holds_alternative<protocol::PromiseRequest>(message)
                             ? receiver != leader && cluster->scheduler.get_now() < cutoff_time_
                             : std::holds_alternative<protocol::Submit>(message) && is_distant_ &&
                                   std::exchange(lost_times_[sender], cutoff_time_) < cutoff_time_ - 100ms;
    return is_lost ? nullptr : std::move(frame);
  }

  bool is_distant_ = false;
  bool has_timeout_ = false;
  protocol::Round proposed_round_;
  Instant cutoff_time_;
  std::map<HostId, Instant> lost_times_;
};

TEST_F(DistantLeaderTest, OneThatAnswersAtOncePromisesAnOrderThatIsSkipped) {
  active_weakening = Weakening::promises_not_held;
  request_distant_promises();
  active_weakening = Weakening::none;
  EXPECT_GT(promise_count, 0);
  EXPECT_THAT(cluster->checker.get_violation(), testing::HasSubstr("kept its promise"));
}

TEST_F(DistantLeaderTest, NoOrderIsSkippedWhosePromiseIsKept) {
  request_distant_promises();
  EXPECT_GT(request_count, 0);
  EXPECT_EQ(promise_count, 0);
  EXPECT_GT(cluster->promises.get_kept_count(), 0);
  EXPECT_EQ(cluster->checker.get_violation(), "");
}

}  // namespace
}  // namespace tuvalo::sim
