// The C++ SDK and the gateway against a running devnet, which TUVALO_DEVNET names. Trader 0 needs a gateway.
// Every order is an immediate-or-cancel buy below the market, so it executes and leaves nothing behind.
#include <benchmark/benchmark.h>

#include <boost/json.hpp>
#include <future>
#include <thread>

#include "client/trader.hpp"
#include "devnet/devnet.hpp"
#include "exchange/decimal.hpp"
#include "gateway/request_guard.hpp"
#include "net/system_runtime.hpp"

namespace tuvalo::gateway {
namespace {

using SteadyClock = std::chrono::steady_clock;
using Milliseconds = std::chrono::duration<double, std::milli>;

template <class T>
T require(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return std::move(*result);
}

const devnet::Devnet& get_devnet() {
  const char* directory = std::getenv("TUVALO_DEVNET");
  if (directory == nullptr) throw std::runtime_error("TUVALO_DEVNET must name a running devnet's directory");
  static const devnet::Devnet devnet = require(devnet::open_devnet(directory));
  return devnet;
}

protocol::Price get_order_price() { return protocol::Price(get_devnet().header.markets[0].initial_price.value / 2); }

void report_percentiles(benchmark::State& state, const std::string& name, std::vector<double> values_ms) {
  if (values_ms.empty()) return;
  std::ranges::sort(values_ms);
  state.counters[name + "_p50_ms"] = values_ms[values_ms.size() / 2];
  state.counters[name + "_p99_ms"] = values_ms[values_ms.size() * 99 / 100];
  state.counters[name + "_max_ms"] = values_ms.back();
}

// Order `index` is due then. A rate of 0 makes all orders due at once.
SteadyClock::time_point get_due_time(SteadyClock::time_point start, int64_t index, int64_t rate) {
  return rate == 0 ? start : start + std::chrono::nanoseconds(index * 1'000'000'000 / rate);
}

// Arguments: orders, orders per second, signing threads.
void send_with_sdk(benchmark::State& state) {
  const int64_t order_count = state.range(0);
  const auto trader =
      require(client::Trader::connect({.client = {require(client::ChainVerifier::create(get_devnet().genesis))},
                                       .account = {get_devnet().derive_trader_keys(1).account_key},
                                       .signing_thread_count = static_cast<size_t>(state.range(2))}));
  protocol::PlaceOrder order{crypto::get_system_random().generate_u64(),
                             0,
                             protocol::Side::buy,
                             get_order_price(),
                             protocol::Size(1),
                             protocol::TimeInForce::ioc};
  std::vector<double> preconfirmed_ms;
  std::vector<double> saved_ms;
  for ([[maybe_unused]] auto iteration : state) {
    std::vector<std::pair<client::OrderHandle, Milliseconds>> handles;
    const auto start = SteadyClock::now();
    for (int64_t index = 0; index < order_count; ++index, ++order.client_order_id) {
      const auto due_time = get_due_time(start, index, state.range(1));
      std::this_thread::sleep_until(due_time);
      const Milliseconds lag = SteadyClock::now() - due_time;
      handles.emplace_back(trader->submit(order), lag);
    }
    for (const auto& [handle, lag] : handles) {
      const client::OrderProgress progress = require(handle.wait_until_final(60s));
      if (progress.preconfirmed)
        preconfirmed_ms.push_back(Milliseconds(lag + progress.preconfirmation_latency).count());
      if (progress.outcome && !progress.outcome->refusal)
        saved_ms.push_back(Milliseconds(lag + progress.final_latency).count());
    }
  }
  state.counters["failed"] = static_cast<double>(order_count - saved_ms.size());
  report_percentiles(state, "preconfirmed", preconfirmed_ms);
  report_percentiles(state, "saved", saved_ms);
}
BENCHMARK(send_with_sdk)
    ->ArgNames({"orders", "rate", "signers"})
    ->Args({200, 37, 0})
    ->Args({10'000, 0, 0})
    ->Args({10'000, 0, 3})
    ->Args({25'000, 5'000, 0})
    ->Args({250'000, 50'000, 0})
    ->Args({250'000, 50'000, 3})
    ->Iterations(1)
    ->MeasureProcessCPUTime()
    ->Unit(benchmark::kMillisecond);

// Arguments: accounts, clients.
void log_in_accounts(benchmark::State& state) {
  struct LoginCounter final : client::Listener {
    void on_login(const protocol::AccountId& /*account*/, bool /*is_authorized*/) override {
      if (--missing_count == 0) done.set_value();
    }
    void on_connection_error(const Error& /*error*/) override { ++error_count; }
    int64_t missing_count = 0;
    double error_count = 0;
    std::promise<void> done;
  } counter;
  counter.missing_count = state.range(0);
  std::vector<crypto::SigningKey> keys;
  keys.reserve(state.range(0));
  for (int64_t index = 0; index < state.range(0); ++index) {
    keys.push_back(crypto::SigningKey::from_seed(crypto::hash_encoded("bench/login", index)));
  }
  net::SystemRuntime runtime;
  net::Loop& loop = runtime.create_loop("client", net::Priority::latency_critical);
  const client::ClientOptions options{.verifier = require(client::ChainVerifier::create(get_devnet().genesis)),
                                      .signing_pool = &runtime.create_pool("sign", 3, net::Priority::normal)};
  std::vector<std::shared_ptr<client::Client>> clients(state.range(1));
  for ([[maybe_unused]] auto iteration : state) {
    loop.post([&] {
      for (auto& client : clients)
        client =
            require(client::start_client(options, {loop, runtime.get_clock(), crypto::get_system_random(), counter}));
      for (size_t index = 0; index < keys.size(); ++index)
        require(clients[index % clients.size()]->add_account({keys[index]}));
    });
    counter.done.get_future().wait();
  }
  runtime.stop();
  state.counters["connection_errors"] = counter.error_count;
}
BENCHMARK(log_in_accounts)
    ->ArgNames({"accounts", "clients"})
    ->Args({40'000, 1})
    ->Args({40'000, 32})
    ->Args({400'000, 8})
    ->Args({10'000, 10'000})
    ->Iterations(1)
    ->Unit(benchmark::kMillisecond);

// The floor under the gateway's added time: the same client threads against a server that replies at once.
void send_to_empty_server(benchmark::State& state) {
  const auto server = require(net::start_http_server(
      {.address = {"127.0.0.1", 0}, .thread_count = 2, .priority = net::Priority::latency_critical},
      [](const net::HttpRequest&, const std::shared_ptr<net::HttpResponder>& responder) { responder->reply({}); }));
  std::vector<double> round_trips_ms(state.range(0));
  for ([[maybe_unused]] auto iteration : state) {
    const auto start = SteadyClock::now() + 500ms;
    std::vector<std::jthread> connections;
    connections.reserve(state.range(2));
    for (int64_t first_index = 0; first_index < state.range(2); ++first_index) {
      connections.emplace_back([&, first_index] {
        net::HttpClient client("http://" + to_string(server->get_address()));
        require(client.get("/"));
        for (int64_t index = first_index; index < state.range(0); index += state.range(2)) {
          std::this_thread::sleep_until(get_due_time(start, index, state.range(1)));
          const auto send_time = SteadyClock::now();
          require(client.get("/"));
          round_trips_ms[index] = Milliseconds(SteadyClock::now() - send_time).count();
        }
      });
    }
  }
  report_percentiles(state, "round_trip", round_trips_ms);
}
BENCHMARK(send_to_empty_server)
    ->ArgNames({"orders", "rate", "connections"})
    ->Args({50'000, 5'000, 256})
    ->Iterations(1)
    ->Unit(benchmark::kMillisecond);

struct GatewaySample {
  double preconfirmed_ms = 0;
  double added_ms = 0;  // The request's time outside the SDK.
};

// One blocking connection, which sends its share of the requests from `first_index` on.
std::vector<GatewaySample> send_requests(const benchmark::State& state, int64_t first_index,
                                         SteadyClock::time_point start) {
  const Config config = require(read_config(get_devnet().directory / "gateway-0/config.toml"));
  const Credentials credentials = require(read_or_create_credentials(config.data_directory));
  const protocol::MarketParameters& market = get_devnet().genesis.markets[0];
  const std::string order =
      fmt::format("symbol={}&side=BUY&type=LIMIT&timeInForce=IOC&price={}&quantity={}", market.name,
                  exchange::format_price(get_order_price(), market), exchange::format_size(protocol::Size(1), market));
  net::HttpClient client("http://" + to_string(config.listen), {.timeout = 30s});
  require(client.get("/fapi/v1/ping"));
  std::vector<GatewaySample> samples;
  for (int64_t index = first_index; index < state.range(0); index += state.range(2)) {
    const auto due_time = get_due_time(start, index, state.range(1));
    std::this_thread::sleep_until(due_time);
    std::string body = fmt::format("{}&timestamp={}", order, std::chrono::system_clock::now().time_since_epoch() / 1ms);
    body += "&signature=" + compute_signature(credentials.api_secret, body);
    const auto send_time = SteadyClock::now();
    const auto response = require(client.post("/fapi/v1/order", body, {{"X-MBX-APIKEY", credentials.api_key}}));
    const auto reply_time = SteadyClock::now();
    if (response.status != 200) continue;
    const json::value reply = json::parse(response.body);
    const json::value& end_us =
        reply.at("preconfirmedTimeUs").is_null() ? reply.at("savedTimeUs") : reply.at("preconfirmedTimeUs");
    if (end_us.is_null()) continue;
    const Duration sdk_time(end_us.as_int64() - reply.at("submitTimeUs").as_int64());
    samples.push_back(
        {Milliseconds(reply_time - due_time).count(), Milliseconds(reply_time - send_time - sdk_time).count()});
  }
  return samples;
}

// Arguments: orders, orders per second, connections.
void send_with_gateway(benchmark::State& state) {
  std::vector<double> preconfirmed_ms;
  std::vector<double> added_ms;
  for ([[maybe_unused]] auto iteration : state) {
    const auto start = SteadyClock::now() + 500ms;
    std::vector<std::future<std::vector<GatewaySample>>> connections;
    connections.reserve(state.range(2));
    for (int64_t index = 0; index < state.range(2); ++index) {
      connections.push_back(std::async(std::launch::async, send_requests, std::cref(state), index, start));
    }
    for (auto& connection : connections) {
      for (const GatewaySample& sample : connection.get()) {
        preconfirmed_ms.push_back(sample.preconfirmed_ms);
        added_ms.push_back(sample.added_ms);
      }
    }
  }
  state.counters["failed"] = static_cast<double>(state.range(0) - added_ms.size());
  report_percentiles(state, "preconfirmed", preconfirmed_ms);
  report_percentiles(state, "added", added_ms);
}
BENCHMARK(send_with_gateway)
    ->ArgNames({"orders", "rate", "connections"})
    ->Args({200, 37, 1})
    ->Args({10'000, 0, 256})
    ->Args({50'000, 5'000, 256})
    ->Iterations(1)
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace tuvalo::gateway
