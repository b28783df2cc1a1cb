// Times the three steps of execution on generated workloads of 40,000 accounts and 120 markets. Envelopes are decrypted
// beforehand, as a validator does before finality. The argument is the number of threads that open and settle.
// With TUVALO_PRINT_BLOCKS set, it prints one row per block.
#include <benchmark/benchmark.h>

#include <ctime>

#include "execution/chain_testing.hpp"
#include "net/system_runtime.hpp"
#include "trace/generator.hpp"

namespace tuvalo::execution {
namespace {

constexpr uint64_t block_interval_us = 50'000;
constexpr size_t batch_order_count = 80;
constexpr int timed_block_count = 40;

struct Scenario {
  trace::WorkloadOptions options;
  int warm_up_block_count = 20;
  bool has_cold_settler = false;  // as after a restart or an epoch change
  size_t lane_count = 1;          // Consecutive batches take different lanes, and no arrival ranks restore their order.
  bool has_bundles = true;        // A trader's actions of one instant share a bundle.
};

const Scenario normal_150k{{.rate_schedule = {{0, 150'000}}}, 100};
const Scenario single_150k{.options = normal_150k.options, .warm_up_block_count = 100, .has_bundles = false};
const Scenario normal_400k{{.rate_schedule = {{0, 400'000}}}};
const Scenario many_accounts_400k{{.trader_count = 400'000, .rate_schedule = {{0, 400'000}}}};
const Scenario reordered_400k{.options = normal_400k.options, .lane_count = 4};
// Prices fall 5 s into the workload, and the next oracle reports come within the first 20 timed blocks.
const Scenario cascade_150k{
    {.profile = trace::Profile::cascade, .duration_us = 12'500'000, .rate_schedule = {{0, 150'000}}}, 112};
const Scenario cold_cascade_150k{cascade_150k.options, cascade_150k.warm_up_block_count, true};

class Workload {
 public:
  explicit Workload(const Scenario& scenario)
      : source_(trace::make_workload(scenario.options).value()),
        has_bundles_(scenario.has_bundles),
        chain(make_genesis()) {
    const trace::TraceHeader& header = source_->get_header();
    for (size_t market = 0; market < header.markets.size(); ++market)
      chain.prices[market] = header.markets[market].initial_price;
    std::vector<Deposit> deposits;
    for (uint32_t index = 0; index < header.trader_count; ++index) {
      traders_.push_back(make_trader(index));
      chain.submit_registration(traders_.back());
      deposits.push_back(
          {chain.next_deposit_id++, DepositTarget::account, traders_.back().get_account_id(), header.initial_balance});
      if (deposits.size() < 1'000) continue;
      chain.attest_by_all(std::exchange(deposits, {}));
      chain.run_block();
    }
    for (int block = 0; block < scenario.warm_up_block_count; ++block) {
      submit_block();
      chain.run_block();
      chain.blocks.clear();
      chain.results.clear();
    }
    state = chain.state;
    settler = scenario.has_cold_settler ? decode<Settler>(encode(chain.settler)).value() : chain.settler;
    for (int block = 0; block < timed_block_count; ++block) {
      submit_block();
      const std::vector<crypto::PlainBundlePtr> orders = chain.orders;
      chain.run_block();
      blocks.push_back(split_batches(chain.blocks.back(), orders, scenario.lane_count));
    }
  }

 private:
  Genesis make_genesis() const {
    Genesis genesis = make_test_genesis();
    genesis.markets.clear();
    for (size_t market = 0; market < source_->get_header().markets.size(); ++market) {
      genesis.markets.push_back(trace::make_market_parameters(source_->get_header(), market));
    }
    return genesis;
  }

  void submit_block() {
    end_us_ += block_interval_us;
    std::vector<uint16_t> sent_counts(traders_.size());
    for (trace::TraceEvent event; event.time_us < end_us_ && source_->read_event(event).value();) {
      const crypto::TraderKeys& trader = traders_[event.trader];
      if (const auto* price = std::get_if<trace::OraclePrice>(&event.payload))
        chain.prices[price->market] = price->price;
      if (const auto* deposit = std::get_if<trace::Deposit>(&event.payload))
        chain.deposit(trader.get_account_id(), deposit->amount);
      if (const auto* action = std::get_if<TradingAction>(&event.payload)) {
        if (!has_bundles_ || event.trader != last_event_.trader || event.time_us != last_event_.time_us ||
            open_bundle_.size() == crypto::max_bundle_slot_count / 2)
          submit_bundle();
        last_event_ = event;
        const StreamPosition position{
            .id = event.trader, .sequence = ++sequences_[event.trader], .awaited_count = sent_counts[event.trader]++};
        open_bundle_.push_back({chain.get_expiry(), AccountAction{trader.get_account_id(), *action, position}});
      }
    }
    submit_bundle();
  }

  // Execution takes signatures from the verdict, so none is made.
  void submit_bundle() {
    if (open_bundle_.empty()) return;
    crypto::SignedBundle bundle = encode_bundle(std::exchange(open_bundle_, {}));
    bundle.signer = traders_[last_event_.trader].account_key.get_public_key();
    bundle.salt = chain.random.generate_bytes<16>();
    chain.submit(bundle);
  }

  FullBlock split_batches(FullBlock block, std::span<const crypto::PlainBundlePtr> orders, size_t lane_count) {
    const EpochKeyPtr key = chain.keys.find_key(block.block->epoch);
    block.batches.erase(block.batches.begin());
    for (size_t lane = 0; lane < lane_count; ++lane) {
      for (size_t offset = lane * batch_order_count; offset < orders.size(); offset += lane_count * batch_order_count) {
        const auto part = orders.subspan(offset, std::min(batch_order_count, orders.size() - offset));
        const BatchHeader header{.epoch = key->get_epoch(), .sequence = batch_count_++};
        block.batches.push_back({std::make_shared<Batch>(Batch{Hashed(header), {}, key->seal_batch(part)})});
      }
    }
    return block;
  }

  std::unique_ptr<trace::TraceSource> source_;
  std::vector<crypto::TraderKeys> traders_;
  std::map<uint64_t, uint64_t> sequences_;  // by trader
  uint64_t end_us_ = 0;
  uint64_t batch_count_ = 0;
  bool has_bundles_;
  std::vector<Action> open_bundle_;
  trace::TraceEvent last_event_;  // of `open_bundle_`

 public:
  ExecutedChain chain;
  // Before `blocks`.
  State state;
  Settler settler;
  std::vector<FullBlock> blocks;
};

// With one thread it is processor time, which other processes disturb less.
double read_clock_ms(int64_t thread_count) {
  timespec time{};
  clock_gettime(thread_count == 1 ? CLOCK_THREAD_CPUTIME_ID : CLOCK_MONOTONIC, &time);
  return 1e3 * static_cast<double>(time.tv_sec) + 1e-6 * static_cast<double>(time.tv_nsec);
}

void execute_blocks(benchmark::State& bench, const Scenario* scenario) {
  static std::map<const Scenario*, Workload> workloads;
  const Workload& workload = workloads.try_emplace(scenario, *scenario).first->second;
  net::SystemRuntime runtime;
  InlinePool inline_pool;
  WorkerPool& pool =
      bench.range(0) > 1 ? runtime.create_pool("compute", bench.range(0) - 1, net::Priority::normal) : inline_pool;
  State state = workload.state;
  State follower = workload.state;
  Settler settler = workload.settler;
  auto block = workload.blocks.begin();
  for ([[maybe_unused]] const auto iteration : bench) {
    for (const VerifiedBatch& entry : block->batches) prefetch_orders(*entry.batch, workload.chain.keys);
    std::map<std::string, double> row;
    double start_ms = read_clock_ms(bench.range(0));
    const auto record_time = [&](const char* step) {
      const double previous_ms = std::exchange(start_ms, read_clock_ms(bench.range(0)));
      row["total_ms"] += row[step] = start_ms - previous_ms;
    };
    const OpenedBlockPtr opened = open_block(*block++, state.get_cursor(), workload.chain.keys, pool).value();
    record_time("open_ms");
    const Effects effects = state.apply(opened, pool);
    record_time("apply_ms");
    const BlockResultPtr result = settler.settle(effects, pool);
    record_time("settle_ms");
    bench.SetIterationTime(row["total_ms"] / 1'000);
    follower.follow_block(opened);
    row["follow_ms"] = read_clock_ms(bench.range(0)) - start_ms;
    row["orders"] = result->header.order_count;
    row["heartbeats"] = static_cast<double>(effects.state_views->entries.size());
    row["outputs"] = result->header.output_count;
    row["updates"] = static_cast<double>(result->updates.get_updates().size());
    row["update_bytes"] = static_cast<double>(encode(result->updates.get_updates()).size());
    for (const auto& [name, value] : row) bench.counters[name].value += value / timed_block_count;
    bench.counters["max_total_ms"].value = std::max(bench.counters["max_total_ms"].value, row["total_ms"]);
    if (std::getenv("TUVALO_PRINT_BLOCKS") != nullptr) {
      for (const auto& [name, value] : row) fmt::print("{}={:<8.1f}", name, value);
      fmt::print("root={}\n", to_hex(result->header.hash).substr(0, 8));
    }
  }
  // What a rollback costs.
  const double copy_start_ms = read_clock_ms(1);
  const State copy = follower;
  bench.counters["copy_ms"] = read_clock_ms(1) - copy_start_ms;
  benchmark::DoNotOptimize(copy.get_height());
  runtime.stop();
}

void open_registrations(benchmark::State& bench) {
  ExecutedChain chain;
  for (uint64_t index = 0; index < 300; ++index) chain.submit_registration(make_trader(index));
  const FullBlock block = chain.make_block();
  for ([[maybe_unused]] const auto iteration : bench) {
    benchmark::DoNotOptimize(open_block(block, chain.state.get_cursor(), chain.keys, chain.pool));
  }
}
BENCHMARK(open_registrations)->Unit(benchmark::kMillisecond);

void configure_benchmark(benchmark::internal::Benchmark* bench) {
  bench->Arg(1)->Arg(4)->Iterations(timed_block_count)->Repetitions(3)->UseManualTime()->Unit(benchmark::kMillisecond);
}
BENCHMARK_CAPTURE(execute_blocks, normal_150k, &normal_150k)->Apply(configure_benchmark);
BENCHMARK_CAPTURE(execute_blocks, single_150k, &single_150k)->Apply(configure_benchmark);
BENCHMARK_CAPTURE(execute_blocks, normal_400k, &normal_400k)->Apply(configure_benchmark);
BENCHMARK_CAPTURE(execute_blocks, many_accounts_400k, &many_accounts_400k)->Apply(configure_benchmark);
BENCHMARK_CAPTURE(execute_blocks, reordered_400k, &reordered_400k)->Apply(configure_benchmark);
BENCHMARK_CAPTURE(execute_blocks, cascade_150k, &cascade_150k)->Apply(configure_benchmark);
BENCHMARK_CAPTURE(execute_blocks, cold_cascade_150k, &cold_cascade_150k)->Apply(configure_benchmark);

}  // namespace
}  // namespace tuvalo::execution
