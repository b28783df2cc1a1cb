// Times the blocks of a chain with a million resting orders and no new ones, so that nearly all the work is that of the
// heartbeats' pages. The argument is the number of accounts that share the orders. Times are one thread's processor
// time.
#include <benchmark/benchmark.h>

#include <ctime>

#include "execution/chain_testing.hpp"

namespace tuvalo::execution {
namespace {

constexpr size_t order_count = 1'000'000;
constexpr size_t bundle_order_count = 50;
constexpr size_t block_bundle_count = 200;
constexpr int timed_block_count = 54;

double read_thread_time_ms() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return 1e3 * static_cast<double>(time.tv_sec) + 1e-6 * static_cast<double>(time.tv_nsec);
}

// The traders take turns, and each has half of its orders in market 0 and half in market 1.
void place_orders(ExecutedChain& chain, std::span<const crypto::TraderKeys> traders) {
  for (size_t index = 0; index < order_count / bundle_order_count; ++index) {
    const crypto::TraderKeys& trader = traders[index % traders.size()];
    std::vector<Action> actions;
    for (size_t offset = 1; offset <= bundle_order_count; ++offset) {
      const ClientOrderId id = index / traders.size() * bundle_order_count + offset;
      const Price price = test_price - static_cast<int64_t>(1 + id % 10);
      const PlaceOrder order{id, static_cast<MarketId>(id % 2), Side::buy, price, Size(1)};
      actions.push_back({chain.get_expiry(), AccountAction{trader.get_account_id(), order}});
    }
    chain.submit(chain.sign(trader.account_key, actions));
    if ((index + 1) % block_bundle_count != 0) continue;
    chain.run_block();
    chain.blocks.clear();
    chain.results.clear();
  }
  TUVALO_ASSERT(chain.state.get_exchange().get_resting_order_count() == order_count);
}

void time_blocks(benchmark::State& bench, ExecutedChain& chain, const std::string& prefix) {
  for (int block = 0; block < timed_block_count; ++block) {
    const double start_ms = read_thread_time_ms();
    chain.run_block();
    const double duration_ms = read_thread_time_ms() - start_ms;
    bench.counters[prefix + "mean_ms"].value += duration_ms / timed_block_count;
    bench.counters[prefix + "max_ms"].value = std::max(bench.counters[prefix + "max_ms"].value, duration_ms);
    for (const HeartbeatEntry& entry : chain.state_proofs->get_entries())
      bench.counters[prefix + "page_bytes"].value +=
          static_cast<double>(entry.page_encoding.size()) / timed_block_count;
  }
}

void list_resting_orders(benchmark::State& bench) {
  for ([[maybe_unused]] const auto iteration : bench) {
    Genesis genesis = make_test_genesis();
    genesis.markets.push_back({.name = "ETHUSDC"});
    ExecutedChain chain(genesis);
    std::vector<crypto::TraderKeys> traders;
    traders.reserve(bench.range(0));
    for (int64_t index = 0; index < bench.range(0); ++index)
      traders.push_back(chain.add_trader(index, to_usd(100'000'000)));
    chain.run_blocks(21);
    place_orders(chain, traders);
    time_blocks(bench, chain, "idle_");
    for (const crypto::TraderKeys& trader : traders) chain.submit(trader, CancelAll{1});
    time_blocks(bench, chain, "cancel_");
  }
}
BENCHMARK(list_resting_orders)->Arg(8)->Arg(100)->Arg(1'000)->Iterations(1)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace tuvalo::execution
