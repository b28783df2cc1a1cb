#include <benchmark/benchmark.h>

#include "net/system_runtime.hpp"
#include "observer/observer_testing.hpp"

namespace tuvalo::observer {
namespace {

// One block of a chain at 400,000 orders/s: 20,000 envelopes in 500 batches.
constexpr size_t batches_per_block = 500;
constexpr size_t envelopes_per_batch = 40;
constexpr size_t block_count = 60;

// Follows another observer over loopback. The argument is the number of outputs in a block.
void follow_chain(benchmark::State& state) {
  api::ServedChain chain;
  const std::vector bodies(batches_per_block, chain.make_body(envelopes_per_batch));
  while (chain.get_height().value <= block_count) {
    chain.add_block({.dummy_count = static_cast<size_t>(state.range(0)), .bodies = bodies});
    require_value(chain.log->sync());
  }
  TestObserver upstream(chain);
  while (upstream.get_height() < chain.get_height()) upstream.poll_upstream(1);
  const auto server = require_value(
      net::start_http_server({{"127.0.0.1"}}, std::bind_front(&api::PublicApi::handle_request, &*upstream.api)));
  TestObserver observer(chain.genesis, {api::ApiClient("http://" + net::to_string(server->get_address()))});
  net::SystemRuntime runtime;
  observer.follower_pool = &runtime.create_pool("following", observer.config.thread_count, net::Priority::normal);
  observer.restart();
  for ([[maybe_unused]] const auto iteration : state) {
    while (observer.get_height() < chain.get_height()) observer.poll_upstream(1);
  }
  state.SetItemsProcessed(observer.follower->get_counters().order_count);
}
BENCHMARK(follow_chain)
    ->Arg(400)
    ->Arg(6000)
    ->Iterations(1)
    ->Repetitions(3)
    ->UseRealTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace tuvalo::observer
