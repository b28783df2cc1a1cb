// Times the three steps of execution on the generated workload: 40,000 accounts, 120 markets, 400,000 orders/s, which
// is 20,000 orders per block. Sealing is not timed. The argument is the number of threads that open and settle.
#include <benchmark/benchmark.h>

#include "execution/chain_testing.hpp"
#include "net/system_runtime.hpp"
#include "trace/generator.hpp"

namespace tuvalo::execution {
namespace {

constexpr uint64_t block_interval_us = 50'000;
constexpr size_t batch_envelope_count = 80;
constexpr int warm_up_block_count = 20;
constexpr int timed_block_count = 40;

class Workload {
 public:
  Workload() : source_(trace::make_workload({.rate_schedule = {{0, 400'000}}}).value()), chain(make_genesis()) {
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
    for (int block = 0; block < warm_up_block_count; ++block) {
      submit_block();
      chain.run_block();
    }
    state = chain.state;
    settler = chain.settler;
    for (int block = 0; block < timed_block_count; ++block) {
      submit_block();
      chain.run_block();
      blocks.push_back(split_batches(chain.blocks.back()));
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
    for (trace::TraceEvent event; event.time_us < end_us_ && source_->read_event(event).value();) {
      const crypto::TraderKeys& trader = traders_[event.trader];
      if (const auto* price = std::get_if<trace::OraclePrice>(&event.payload))
        chain.prices[price->market] = price->price;
      if (const auto* deposit = std::get_if<trace::Deposit>(&event.payload))
        chain.deposit(trader.get_account_id(), deposit->amount);
      if (const auto* action = std::get_if<TradingAction>(&event.payload)) {
        // Execution takes signatures from the verdict, so none is made.
        const Action plaintext{chain.get_expiry(), AccountAction{trader.get_account_id(), *action}};
        chain.submit(
            {encode_action(plaintext), trader.account_key.get_public_key(), {}, chain.random.generate_bytes<16>()});
      }
    }
  }

  static FullBlock split_batches(FullBlock block) {
    const BatchPtr whole = block.batches.front().batch;
    block.batches.erase(block.batches.begin());
    for (std::span rest(whole->body.envelopes); !rest.empty();) {
      const auto part = rest.first(std::min(batch_envelope_count, rest.size()));
      block.batches.push_back({std::make_shared<Batch>(Batch{whole->header, {}, {{part.begin(), part.end()}}})});
      rest = rest.subspan(part.size());
    }
    return block;
  }

  std::unique_ptr<trace::TraceSource> source_;
  std::vector<crypto::TraderKeys> traders_;
  uint64_t end_us_ = 0;

 public:
  TestChain chain;
  // Before `blocks`.
  State state;
  Settler settler;
  std::vector<FullBlock> blocks;
};

void execute_blocks(benchmark::State& bench) {
  static const Workload workload;
  net::SystemRuntime runtime;
  InlinePool inline_pool;
  WorkerPool& pool =
      bench.range(0) > 1 ? runtime.create_pool("compute", bench.range(0) - 1, net::Priority::normal) : inline_pool;
  State state = workload.state;
  Settler settler = workload.settler;
  std::map<std::string, double> totals;
  auto block = workload.blocks.begin();
  for ([[maybe_unused]] const auto iteration : bench) {
    auto start = std::chrono::steady_clock::now();
    const auto record_time = [&](const char* step) {
      const auto previous = std::exchange(start, std::chrono::steady_clock::now());
      totals[step] += std::chrono::duration<double, std::nano>(start - previous).count();
    };
    const OpenedBlockPtr opened = open_block(*block++, state.get_cursor(), workload.chain.keys, pool).value();
    record_time("open_ns");
    const Effects effects = state.apply(opened);
    record_time("apply_ns");
    const BlockResultPtr result = settler.settle(effects, pool);
    record_time("settle_ns");
    totals["outputs"] += result->header.output_count;
    totals["updates"] += static_cast<double>(result->updates.get_updates().size());
    totals["orders"] += result->header.order_count;
  }
  runtime.stop();
  for (const auto& [name, total] : totals) {
    if (name != "orders") bench.counters[name + "/order"] = total / totals["orders"];
  }
}
BENCHMARK(execute_blocks)
    ->Arg(1)
    ->Arg(4)
    ->Iterations(timed_block_count)
    ->Repetitions(3)
    ->UseRealTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace tuvalo::execution
