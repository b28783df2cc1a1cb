// The C++ SDK and the gateway against a running devnet, which TUVALO_DEVNET names. Trader 0 needs a gateway.
// Every order is an immediate-or-cancel buy below the market, so it executes and leaves nothing behind.
#include <benchmark/benchmark.h>

#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/websocket.hpp>
#include <boost/json.hpp>
#include <future>
#include <thread>

#include "client/trader.hpp"
#include "devnet/devnet.hpp"
#include "exchange/decimal.hpp"
#include "gateway/request_guard.hpp"
#include "gateway/websocket_api.hpp"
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

auto connect_trader(size_t signing_thread_count) {
  return require(client::Trader::connect({.client = {require(client::ChainVerifier::create(get_devnet().genesis))},
                                          .account = {get_devnet().derive_trader_keys(1).account_key},
                                          .signing_thread_count = signing_thread_count}));
}

struct SdkLatencies {
  std::vector<double> preconfirmed_ms;
  std::vector<double> saved_ms;
};

SdkLatencies send_sdk_orders(client::Trader& trader, int64_t order_count, int64_t rate, SteadyClock::time_point start) {
  protocol::PlaceOrder order{crypto::get_system_random().generate_u64(),
                             0,
                             protocol::Side::buy,
                             get_order_price(),
                             protocol::Size(1),
                             protocol::TimeInForce::ioc};
  std::vector<std::pair<client::OrderHandle, Milliseconds>> handles;
  handles.reserve(order_count);
  for (int64_t index = 0; index < order_count; ++index, ++order.client_order_id) {
    const auto due_time = get_due_time(start, index, rate);
    std::this_thread::sleep_until(due_time);
    const Milliseconds lag = SteadyClock::now() - due_time;
    handles.emplace_back(trader.submit(order), lag);
  }
  SdkLatencies latencies;
  for (const auto& [handle, lag] : handles) {
    const client::OrderProgress progress = require(handle.wait_until_final(60s));
    if (progress.preconfirmed)
      latencies.preconfirmed_ms.push_back(Milliseconds(lag + progress.preconfirmation_latency).count());
    if (progress.outcome && !progress.outcome->refusal)
      latencies.saved_ms.push_back(Milliseconds(lag + progress.final_latency).count());
  }
  return latencies;
}

// Arguments: orders, orders per second, signing threads.
void send_with_sdk(benchmark::State& state) {
  const auto trader = connect_trader(state.range(2));
  SdkLatencies latencies;
  for ([[maybe_unused]] auto iteration : state) {
    latencies = send_sdk_orders(*trader, state.range(0), state.range(1), SteadyClock::now());
  }
  state.counters["failed"] = static_cast<double>(state.range(0) - latencies.saved_ms.size());
  report_percentiles(state, "preconfirmed", latencies.preconfirmed_ms);
  report_percentiles(state, "saved", latencies.saved_ms);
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
  SteadyClock::time_point send_time;
  SteadyClock::time_point reply_time;
  std::string reply;
};

const Config& get_gateway_config() {
  static const Config config = require(read_config(get_devnet().directory / "gateway-0/config.toml"));
  return config;
}

const Credentials& get_credentials() {
  static const Credentials credentials =
      require(read_or_create_credentials(get_gateway_config().data_directory, *get_gateway_config().key_file));
  return credentials;
}

// The parameters are sorted, so the signature is valid in both APIs. Like a bot's, each order has a client order id.
std::string make_signed_order(bool awaits_finality = false) {
  const protocol::MarketParameters& market = get_devnet().genesis.markets[0];
  const std::string order = fmt::format(
      "apiKey={}&newClientOrderId=bench-{}&{}price={}&quantity={}&side=BUY&symbol={}&timeInForce=IOC&timestamp={}&type="
      "LIMIT",
      get_credentials().api_key, crypto::get_system_random().generate_u64(),
      awaits_finality ? "newOrderRespType=RESULT&" : "", exchange::format_price(get_order_price(), market),
      exchange::format_size(protocol::Size(1), market), market.name,
      std::chrono::system_clock::now().time_since_epoch() / 1ms);
  return fmt::format("{}&signature={}", order, compute_signature(get_credentials().api_secret, order));
}

// The added time is a request's round trip without the time from its signing to its verified pre-confirmation.
void report_samples(benchmark::State& state, const std::vector<GatewaySample>& samples, SteadyClock::time_point start) {
  std::vector<double> preconfirmed_ms;
  std::vector<double> added_ms;
  for (int64_t index = 0; index < std::ssize(samples); ++index) {
    const auto& [send_time, reply_time, text] = samples[index];
    const json::object reply = json::parse(text).as_object();
    const json::object& order = reply.contains("result") ? reply.at("result").as_object() : reply;
    if (!order.contains("orderId")) continue;
    const json::value& end_us =
        order.at(order.at("preconfirmedTimeUs").is_null() ? "savedTimeUs" : "preconfirmedTimeUs");
    if (end_us.is_null()) continue;
    const Duration sdk_time(end_us.as_int64() - order.at("submitTimeUs").as_int64());
    preconfirmed_ms.push_back(Milliseconds(reply_time - get_due_time(start, index, state.range(1))).count());
    added_ms.push_back(Milliseconds(reply_time - send_time - sdk_time).count());
  }
  state.counters["failed"] = static_cast<double>(samples.size() - added_ms.size());
  report_percentiles(state, "preconfirmed", preconfirmed_ms);
  report_percentiles(state, "added", added_ms);
}

// Each connection is a blocking thread.
void measure_http(benchmark::State& state, SteadyClock::time_point start) {
  std::vector<GatewaySample> samples(state.range(0));
  const auto send_requests = [&](int64_t first_index) {
    net::HttpClient client("http://" + to_string(get_gateway_config().listen), {.timeout = 30s});
    require(client.get("/fapi/v1/ping"));
    for (int64_t index = first_index; index < state.range(0); index += state.range(2)) {
      std::this_thread::sleep_until(get_due_time(start, index, state.range(1)));
      const std::string body = make_signed_order();
      GatewaySample& sample = samples[index];
      sample.send_time = SteadyClock::now();
      sample.reply = require(client.post("/fapi/v1/order", body, {{"X-MBX-APIKEY", get_credentials().api_key}})).body;
      sample.reply_time = SteadyClock::now();
    }
  };
  for ([[maybe_unused]] auto iteration : state) {
    std::vector<std::jthread> connections;
    connections.reserve(state.range(2));
    for (int64_t index = 0; index < state.range(2); ++index) connections.emplace_back(send_requests, index);
  }
  report_samples(state, samples, start);
}

// Arguments: orders, orders per second, connections.
void send_with_gateway(benchmark::State& state) { measure_http(state, SteadyClock::now() + 500ms); }
BENCHMARK(send_with_gateway)
    ->ArgNames({"orders", "rate", "connections"})
    ->Args({200, 37, 1})
    ->Args({10'000, 0, 256})
    ->Args({50'000, 5'000, 256})
    ->Iterations(1)
    ->Unit(benchmark::kMillisecond);

// A burst as batchOrders of 200, each on its own connection. Argument: orders.
void send_with_gateway_batches(benchmark::State& state) {
  constexpr int64_t batch_size = 200;
  const auto start = SteadyClock::now() + 500ms;
  std::vector<double> preconfirmed_ms(state.range(0) / batch_size);
  std::vector<std::string> replies(preconfirmed_ms.size());
  const auto send_batch = [&](size_t index) {
    json::array orders;
    while (orders.size() < batch_size) {
      json::object& order = orders.emplace_back(json::object()).get_object();
      for (const auto& [name, value] : require(net::parse_query(make_signed_order()))) order[name] = value;
      for (const char* name : {"apiKey", "timestamp", "signature"}) order.erase(name);
    }
    std::string body = fmt::format("batchOrders={}&timestamp={}", net::encode_url_component(json::serialize(orders)),
                                   std::chrono::system_clock::now().time_since_epoch() / 1ms);
    body += "&signature=" + compute_signature(get_credentials().api_secret, body);
    net::HttpClient client("http://" + to_string(get_gateway_config().listen), {.timeout = 30s});
    require(client.get("/fapi/v1/ping"));
    std::this_thread::sleep_until(start);
    replies[index] =
        require(client.post("/fapi/v1/batchOrders", body, {{"X-MBX-APIKEY", get_credentials().api_key}})).body;
    preconfirmed_ms[index] = Milliseconds(SteadyClock::now() - start).count();
  };
  for ([[maybe_unused]] auto iteration : state) {
    std::vector<std::jthread> connections;
    connections.reserve(replies.size());
    for (size_t index = 0; index < replies.size(); ++index) connections.emplace_back(send_batch, index);
  }
  const auto has_error = [](const std::string& reply) { return reply.find("\"code\"") != std::string::npos; };
  state.counters["failed_batches"] = static_cast<double>(std::ranges::count_if(replies, has_error));
  report_percentiles(state, "preconfirmed", preconfirmed_ms);
}
BENCHMARK(send_with_gateway_batches)->ArgName("orders")->Arg(10'000)->Iterations(1)->Unit(benchmark::kMillisecond);

// Sends orders at a fixed rate over one connection to the WebSocket API, and reads the replies, on one thread.
class WebSocketSender {
 public:
  WebSocketSender(std::vector<GatewaySample>& samples, SteadyClock::time_point start, int64_t rate,
                  bool awaits_finality = false)
      : samples_(samples), start_(start), rate_(rate), awaits_finality_(awaits_finality) {}

  void run() {
    const net::Address& address = get_gateway_config().listen;
    socket_.next_layer().connect({boost::asio::ip::make_address(address.host), address.port});
    socket_.next_layer().set_option(boost::asio::ip::tcp::no_delay(true));
    socket_.handshake(to_string(address), websocket_api_path);
    // Signing a burst on this thread would take longer than the gateway needs for it.
    while (rate_ == 0 && requests_.size() < samples_.size()) add_request();
    schedule_order(0);
    read_replies(samples_.size());
    context_.run();
  }

 private:
  using SocketError = boost::system::error_code;

  void schedule_order(int64_t index) {
    if (index == std::ssize(samples_)) return;
    if (index == std::ssize(requests_)) add_request();
    if (rate_ == 0 && index > 0) return send_order(index);
    timer_.expires_at(get_due_time(start_, index, rate_));
    timer_.async_wait([this, index](SocketError) { send_order(index); });
  }

  void add_request() {
    json::object parameters;
    for (const auto& [name, value] : require(net::parse_query(make_signed_order(awaits_finality_))))
      parameters[name] = value;
    requests_.push_back(json::serialize(
        json::object{{"id", requests_.size()}, {"method", "order.place"}, {"params", std::move(parameters)}}));
  }

  void send_order(int64_t index) {
    samples_[index].send_time = SteadyClock::now();
    socket_.async_write(boost::asio::buffer(requests_[index]), [this, index](SocketError error, size_t) {
      if (error) throw boost::system::system_error(error);
      schedule_order(index + 1);
    });
  }

  void read_replies(size_t reply_count) {
    if (reply_count == 0) return;
    buffer_.clear();
    socket_.async_read(buffer_, [this, reply_count](SocketError error, size_t) {
      if (error) throw boost::system::system_error(error);
      std::string reply = boost::beast::buffers_to_string(buffer_.data());
      GatewaySample& sample =
          samples_.at(std::strtoull(&reply.at(reply.find(':') + 1), nullptr, 10));  // "id" is first.
      sample.reply_time = SteadyClock::now();
      sample.reply = std::move(reply);
      read_replies(reply_count - 1);
    });
  }

  std::vector<GatewaySample>& samples_;
  SteadyClock::time_point start_;
  int64_t rate_;
  bool awaits_finality_;
  boost::asio::io_context context_{1};
  boost::beast::websocket::stream<boost::asio::ip::tcp::socket, /*deflateSupported=*/false> socket_{context_};
  boost::asio::steady_timer timer_{context_};
  boost::beast::flat_buffer buffer_;
  std::vector<std::string> requests_;
};

void measure_websocket(benchmark::State& state, SteadyClock::time_point start) {
  std::vector<GatewaySample> samples(state.range(0));
  for ([[maybe_unused]] auto iteration : state) WebSocketSender(samples, start, state.range(1)).run();
  report_samples(state, samples, start);
}

// Arguments: orders, orders per second.
void send_with_gateway_websocket(benchmark::State& state) { measure_websocket(state, SteadyClock::now() + 500ms); }
BENCHMARK(send_with_gateway_websocket)
    ->ArgNames({"orders", "rate"})
    ->Args({200, 37})
    ->Args({10'000, 0})
    ->Args({50'000, 5'000})
    ->Iterations(1)
    ->Unit(benchmark::kMillisecond);

// As send_with_gateway_websocket(), with replies at finality.
void finalize_with_gateway_websocket(benchmark::State& state) {
  const auto start = SteadyClock::now() + 500ms;
  std::vector<GatewaySample> samples(state.range(0));
  for ([[maybe_unused]] auto iteration : state) WebSocketSender(samples, start, state.range(1), true).run();
  std::vector<double> saved_ms;
  for (int64_t index = 0; index < std::ssize(samples); ++index) {
    if (samples[index].reply.find(R"("reason":"immediate_or_cancel")") != std::string::npos)
      saved_ms.push_back(Milliseconds(samples[index].reply_time - get_due_time(start, index, state.range(1))).count());
  }
  state.counters["failed"] = static_cast<double>(samples.size() - saved_ms.size());
  report_percentiles(state, "saved", saved_ms);
}
BENCHMARK(finalize_with_gateway_websocket)
    ->ArgNames({"orders", "rate"})
    ->Args({200, 37})
    ->Args({10'000, 0})
    ->Iterations(1)
    ->Unit(benchmark::kMillisecond);

// The C++ SDK sends the same flow at the same time, each order half an interval later. Both are timed from the due time
// to the pre-confirmation, so the difference has everything that the gateway does, its journal included.
void compare_gateway_with_sdk(benchmark::State& state, void (*measure)(benchmark::State&, SteadyClock::time_point)) {
  const auto trader = connect_trader(0);
  const auto start = SteadyClock::now() + 500ms;
  auto sdk_latencies = std::async(std::launch::async, send_sdk_orders, std::ref(*trader), state.range(0),
                                  state.range(1), get_due_time(start, 1, 2 * state.range(1)));
  measure(state, start);
  report_percentiles(state, "sdk", sdk_latencies.get().preconfirmed_ms);
  for (const std::string suffix : {"_p50_ms", "_p99_ms"}) {
    state.counters["difference" + suffix] = state.counters["preconfirmed" + suffix] - state.counters["sdk" + suffix];
  }
}
BENCHMARK_CAPTURE(compare_gateway_with_sdk, http, measure_http)
    ->ArgNames({"orders", "rate", "connections"})
    ->Args({50'000, 5'000, 256})
    ->Iterations(1)
    ->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(compare_gateway_with_sdk, websocket, measure_websocket)
    ->ArgNames({"orders", "rate"})
    ->Args({50'000, 5'000})
    ->Iterations(1)
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace tuvalo::gateway
