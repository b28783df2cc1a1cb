// Halts and catch-up end over links on which a reply takes longer than any timeout, and pressure ends with its cause.
#include "sim/cluster_testing.hpp"
#include "sim/load_generator.hpp"

namespace tuvalo::sim {
namespace {

constexpr HostId slow_host = 3;
constexpr uint64_t healed_bytes_per_second = 1'000'000'000;

struct Path {
  const char* name;
  uint64_t bytes_per_second = 0;  // of all that the slow host receives
  Duration delay{};
  uint64_t loss_percent = 0;
};

class SlowLinkTest : public ClusterTest {
 protected:
  void start_makers(uint64_t snapshot_blocks) {
    start({.epoch_blocks = 10'000, .snapshot_blocks = snapshot_blocks, .max_body_bytes = unpruned_body_bytes});
    for (const protocol::ValidatorIndex validator : {0, 1})
      makers.emplace_back(*cluster, 40 + validator, validator).enable_bundles(60);
    ASSERT_TRUE(wait_until([&] { return std::ranges::all_of(makers, &LoadGenerator::is_registered); }));
  }

  void set_rate(double orders_per_second) {
    for (LoadGenerator& maker : makers) maker.set_rate(orders_per_second);
  }

  void set_path(const Path& path) {
    cluster->fabric.limit_inbound_bandwidth(slow_host, path.bytes_per_second);
    cluster->fabric.edit_conditions(slow_host).extra_delay = path.delay;
    cluster->fabric.edit_conditions(slow_host).loss_percent = path.loss_percent;
  }

  // The makers send bursts of 60 orders, far below the capacity.
  void expect_no_refusal_after_recovery() {
    set_rate(600);
    run_for(5s);
    const Instant start_time = cluster->scheduler.get_now();
    run_for(5s);
    set_rate(0);
    ASSERT_TRUE(wait_until([&] { return std::ranges::none_of(makers, &LoadGenerator::get_unresolved_count); }));
    for (const LoadGenerator& maker : makers) {
      const auto is_unsaved = [&](const LoadRecord& record) {
        return record.send_time > start_time && !record.finality_delay;
      };
      EXPECT_EQ(std::ranges::count_if(maker.get_records(), is_unsaved), 0);
    }
    expect_clean_history();
  }

  std::deque<LoadGenerator> makers;
};

TEST_F(SlowLinkTest, BurstsThatContinueAfterAHaltAreNotRefused) {
  start_makers(200);
  set_rate(600);
  run_for(2s);
  for (const HostId host : {2, 3}) get_host(host).conditions.paused_until = cluster->scheduler.get_now() + 2s;
  run_for(2s);
  expect_no_refusal_after_recovery();
}

class SlowPathTest : public SlowLinkTest, public testing::WithParamInterface<Path> {};

TEST_P(SlowPathTest, AHaltEndsOnceTheMissingBatchesHaveCrossedTheLink) {
  start_makers(10'000);
  cluster->kill(get_host(slow_host));
  set_rate(20'000);
  run_for(300ms);
  cluster->kill(get_host(2));
  run_for(500ms);
  set_rate(0);
  run_for(1s);
  set_path(GetParam());
  const protocol::Height height = cluster->checker.get_finalized_height();
  const Instant start_time = cluster->scheduler.get_now();
  // The returning validator checks the orders, so it needs their witnesses too.
  const size_t byte_count = read_counter(0, "batch_pool_bytes") / sizeof(crypto::SealedEntry) *
                            (sizeof(crypto::SealedEntry) + sizeof(crypto::SealedWitness));
  cluster->start(get_host(slow_host));
  ASSERT_TRUE(cluster->scheduler.run_until([&] { return cluster->checker.get_finalized_height() > height + 5; },
                                           3 * Duration(1s) * byte_count / GetParam().bytes_per_second + 5s));
  fmt::print("{} bytes in {} ms\n", byte_count, (cluster->scheduler.get_now() - start_time) / 1ms);
  set_path({"healed", healed_bytes_per_second});
  cluster->start(get_host(2));
  ASSERT_TRUE(wait_until_all_vote());
  expect_no_refusal_after_recovery();
}

TEST_P(SlowPathTest, AnEmptyDiskGetsItsSnapshotAndHistory) {
  start_makers(200);
  run_for(22s);
  cluster->kill(get_host(slow_host));
  empty_disk(slow_host);
  set_path(GetParam());
  const Instant start_time = cluster->scheduler.get_now();
  cluster->start(get_host(slow_host));
  const auto is_complete = [&] {
    const node::ValidatorStatus status = get_host(slow_host).validator->get_status();
    return status.state == protocol::ChainState::live && !status.history.is_backfilling &&
           status.history.start_height == protocol::Height(1);
  };
  ASSERT_TRUE(cluster->scheduler.run_until(is_complete, 120s));
  fmt::print("{} ms, served {}\n", (cluster->scheduler.get_now() - start_time) / 1ms,
             read_counter(0, "served_bytes_total") + read_counter(1, "served_bytes_total") +
                 read_counter(2, "served_bytes_total"));
  set_path({"healed", healed_bytes_per_second});
  expect_no_refusal_after_recovery();
}

INSTANTIATE_TEST_SUITE_P(, SlowPathTest,
                         testing::Values(Path{"narrow", 350'000}, Path{"distant_and_lossy", 350'000, 150ms, 2}),
                         [](const auto& parameter) { return parameter.param.name; });

}  // namespace
}  // namespace tuvalo::sim
