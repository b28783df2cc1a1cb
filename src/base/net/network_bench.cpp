// Frame throughput, handshake rate and memory per connection over loopback, and timer lateness under background load.
#include <benchmark/benchmark.h>
#include <malloc.h>

#include <atomic>
#include <future>
#include <latch>

#include "net/system_runtime.hpp"

namespace tuvalo::net {
namespace {

// A server loop and a client loop with connections between them.
struct Loopback {
  SystemRuntime runtime;
  Loop& server_loop = runtime.create_loop("server", Priority::latency_critical);
  Loop& client_loop = runtime.create_loop("client", Priority::latency_critical);
  TlsIdentity identity = make_tls_identity({1});
  std::vector<ConnectionPtr> accepted;
  std::vector<ConnectionPtr> connected;
  std::function<void(Connection&, ByteView)> on_server_frame;
  std::unique_ptr<Listener> listener =
      server_loop.get_network()
          .listen({.address = {"127.0.0.1", 0}, .get_identity = make_constant_source(identity)},
                  [this](ConnectionPtr connection) { accept(std::move(connection)); })
          .value();

  ~Loopback() { runtime.stop(); }

  void accept(ConnectionPtr accepted_connection) {
    Connection& connection = *accepted.emplace_back(std::move(accepted_connection));
    connection.start({.on_frame = [this, &connection](ByteView frame) { on_server_frame(connection, frame); }});
  }

  void connect(ptrdiff_t count) {
    std::latch unfinished(count);
    client_loop.post([&] {
      for (ptrdiff_t index = 0; index < count; ++index) {
        client_loop.get_network().connect({listener->get_address(), accept_any_certificate}, [&](auto connection) {
          connected.push_back(connection.value());
          unfinished.count_down();
        });
      }
    });
    unfinished.wait();
  }
};

// The client sends range(1) frames of range(0) bytes in one task and waits for an acknowledgement. CPU time is that of
// both ends together.
void measure_transfer(benchmark::State& state) {
  const auto frame = std::make_shared<const Bytes>(state.range(0));
  constexpr int64_t burst_count = 200;
  int64_t received_count = 0;
  int64_t acknowledged_count = 0;
  std::promise<void> finished;
  Loopback loopback;
  loopback.on_server_frame = [&](Connection& connection, ByteView) {
    if (++received_count % state.range(1) == 0) connection.send(ByteView());
  };
  loopback.connect(1);
  const auto send_burst = [&] {
    for (int64_t index = 0; index < state.range(1); ++index) loopback.connected[0]->send(frame);
  };
  const auto on_acknowledgement = [&](ByteView) {
    if (++acknowledged_count % burst_count != 0) return send_burst();
    std::exchange(finished, {}).set_value();
  };
  loopback.client_loop.post([&] { loopback.connected[0]->start({.on_frame = on_acknowledgement}); });
  while (state.KeepRunningBatch(burst_count)) {
    auto future = finished.get_future();
    loopback.client_loop.post(send_burst);
    future.wait();
  }
  state.SetBytesProcessed(state.iterations() * state.range(0) * state.range(1));
}
BENCHMARK(measure_transfer)
    ->Args({448, 1})
    ->Args({448, 1000})
    ->Args({32'768, 1})
    ->Args({131'072, 16})
    ->MeasureProcessCPUTime();

void measure_idle_connections(benchmark::State& state) {
  constexpr ptrdiff_t batch_size = 200;
  Loopback loopback;
  loopback.connect(batch_size);
  const size_t heap_bytes = mallinfo2().uordblks;
  while (state.KeepRunningBatch(batch_size)) loopback.connect(batch_size);
  state.counters["heap_bytes_per_end"] = benchmark::Counter(static_cast<double>(mallinfo2().uordblks - heap_bytes) / 2,
                                                            benchmark::Counter::kAvgIterations);
}
BENCHMARK(measure_idle_connections)->Iterations(4000)->MeasureProcessCPUTime();

// Twice as many spinning threads as cores, of the priority range(0), compete with a latency-critical timer.
void measure_timer_lateness(benchmark::State& state) {
  std::atomic<bool> is_spinning = true;
  SystemRuntime runtime;
  WorkerPool& pool = runtime.create_pool("spin", 2 * get_available_core_count(), static_cast<Priority>(state.range(0)));
  for (size_t index = 0; index < pool.get_thread_count(); ++index) {
    pool.post([&] {
      while (is_spinning) benchmark::ClobberMemory();
    });
  }
  Loop& loop = runtime.create_loop("timer", Priority::latency_critical);
  std::vector<Duration> delays;
  while (state.KeepRunning()) {
    const auto lateness = std::make_shared<std::promise<Duration>>();
    const Instant deadline = runtime.get_clock().get_now() + 500us;
    loop.post_after(500us, [&, lateness, deadline] { lateness->set_value(runtime.get_clock().get_now() - deadline); });
    delays.push_back(lateness->get_future().get());
  }
  is_spinning = false;
  std::ranges::sort(delays);
  state.counters["p50_us"] = static_cast<double>(delays[delays.size() / 2].count());
  state.counters["p99_us"] = static_cast<double>(delays[delays.size() * 99 / 100].count());
}
BENCHMARK(measure_timer_lateness)->DenseRange(0, 2)->Iterations(2000);

}  // namespace
}  // namespace tuvalo::net
