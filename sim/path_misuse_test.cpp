// Traders and ingresses that have leaders carry their orders, at rates that exhaust credits and lanes.
#include <gtest/gtest.h>

#include "ingress/leader_connections.hpp"
#include "sim/byzantine.hpp"
#include "sim/load_generator.hpp"
#include "transport/peer_transport.hpp"

namespace tuvalo::sim {
namespace {

using namespace protocol;

class PathMisuseTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.start_all();
    ASSERT_TRUE(wait_until([&] { return cluster.has_caught_up(Height(10)); }));
  }
  void TearDown() override { EXPECT_EQ(cluster.checker.get_violation(), ""); }

  bool wait_until(const std::function<bool()>& condition) { return cluster.scheduler.run_until(condition, 20s); }

  Cluster cluster{{.epoch_blocks = 10'000, .snapshot_blocks = 10'000}};
};

// An order without a pre-confirmation counts as infinite.
Duration get_p99_delay(const LoadGenerator& generator, Duration LoadRecord::* delay, bool has_only_cancels = false) {
  std::vector<Duration> delays;
  for (const LoadRecord& record : generator.get_records()) {
    if (record.is_cancel || !has_only_cancels) delays.push_back(record.*delay);
  }
  std::ranges::sort(delays);
  return delays.at(delays.size() * 99 / 100);
}

TEST_F(PathMisuseTest, ATraderWhoMisusesTheDirectPathSlowsOnlyItself) {
  std::deque<LoadGenerator> generators;
  for (HostId host = 32; host < 35; ++host) generators.emplace_back(cluster, host, 1);
  ASSERT_TRUE(wait_until([&] { return std::ranges::all_of(generators, &LoadGenerator::is_registered); }));
  set_path_misuse(cluster, 33, {PathMisuse::skip_ingress}, 100);
  set_path_misuse(cluster, 34, {PathMisuse::vary_witnesses}, 100);
  generators[0].set_rate(500);
  generators[1].set_rate(20'000);
  generators[2].set_rate(20'000);
  cluster.scheduler.run_for(4s);
  for (LoadGenerator& generator : generators) generator.set_rate(0);
  ASSERT_TRUE(wait_until([&] { return generators[0].get_unresolved_count() == 0; }));

  EXPECT_LT(get_p99_delay(generators[0], &LoadRecord::preconfirmation_delay) / 1ms, 10);
  EXPECT_LT(get_p99_delay(generators[0], &LoadRecord::sequencing_delay, true) / 1ms, 10);
  // A round's first orders can also wait for the outcome of the round before, which comes 15 ms after its cutoff.
  EXPECT_LT(get_p99_delay(generators[0], &LoadRecord::sequencing_delay) / 1ms, 10 + 15);
  EXPECT_EQ(std::ranges::count_if(generators[0].get_records(), &LoadRecord::is_refused), 0);
  for (const LoadRecord& record : generators[0].get_records()) ASSERT_LT(record.finality_delay.value_or(1h) / 1ms, 200);
  EXPECT_GT(get_p99_delay(generators[1], &LoadRecord::sequencing_delay) / 1ms, 100);
}

net::SharedFrame drop_votes(HostId /*receiver*/, uint16_t server_port, net::SharedFrame frame) {
  if (server_port != peer_port) return frame;
  const auto message = decode<transport::PeerMessage>(*frame);
  const auto* inner = message ? std::get_if<consensus::Message>(&*message) : nullptr;
  return inner != nullptr && std::holds_alternative<consensus::Vote>(*inner) ? nullptr : frame;
}

TEST_F(PathMisuseTest, AnIngressThatFillsTheLeadersLanesDoesNotProlongAHalt) {
  // Validator 0 does nothing but forward orders.
  cluster.kill(cluster.hosts[0]);
  const MachineConditions conditions;
  Process& process = cluster.create_process(32, conditions);
  const net::IdentityIssuer issuer(process, process.get_random(), cluster.genesis.compute_chain_id(),
                                   {make_consensus_key(0)});
  ingress::LeaderConnections connections(process.create_loop("ingress", net::Priority::latency_critical), issuer,
                                         [](ValidatorIndex, const ValidatorMessage&) {});
  const ingress::LeaderView view{
      Committee::create(compute_hash(cluster.genesis), cluster.checker.get_epoch_info()).value(),
      0,
      make_consensus_key(0),
      {{1}, {2}, {3}}};
  const auto forward_orders_for = [&](Duration duration) {
    for (; duration > 0ms; duration -= 6ms) {
      connections.connect_to_leaders(process.get_now(), view);
      const Action action{{cluster.checker.get_finalized_height() + 20, process.get_wall_time_ms() + 5000}};
      for (const ingress::LeaderView::Slot& slot : view.slots) {
        crypto::SignedBundle bundle = encode_bundle(action);
        bundle.salt = process.get_random().generate_bytes<16>();
        const TraderMessage message = PromiseRequest{{{bundle, {crypto::Proof{}}}}};
        if (connections.is_ready(slot.leader))
          connections.send(slot.leader, std::make_shared<const Bytes>(encode(message)));
      }
      cluster.scheduler.run_for(6ms);
    }
  };
  for (const Host& host : cluster.hosts) cluster.fabric.edit_conditions(host.id).filter = drop_votes;
  // These stand for the traffic that fills each lane up to its reserve.
  const OperatorRequest request{0, Height(100), Unbond{Stake(500'000'000)}};
  for (int count = 0; count < 2000; ++count) cluster.submit_record(request, make_operator_key(2));
  forward_orders_for(70s);
  for (const Host& host : cluster.hosts) cluster.fabric.edit_conditions(host.id).filter = nullptr;
  const Height height = cluster.checker.get_finalized_height();
  forward_orders_for(5s);
  process.stop();
  EXPECT_GT(cluster.checker.get_finalized_height().value, height.value + 20);
  EXPECT_GT(cluster.promises.get_kept_count(), 0);
}

}  // namespace
}  // namespace tuvalo::sim
