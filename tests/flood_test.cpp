// A connection that floods a validator, and reads its replies or not, gets bounded memory and does not stop another
// trader. Each test prints that trader's latencies, but asserts nothing about them.
#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <fstream>
#include <thread>

#include "harness/cluster.hpp"
#include "harness/raw_connection.hpp"
#include "net/http.hpp"

namespace tuvalo::harness {
namespace {

// Three times a trader connection's send queue, which leaves room for the allocator.
constexpr int64_t max_growth_kib = 3 * protocol::max_validator_frame_bytes / 1024;
constexpr size_t order_count = 30;

class FloodTest : public testing::TestWithParam<bool> {
 protected:
  using Flood = std::function<void(size_t validator_index, const std::stop_token& stop)>;

  int64_t read_peak_memory_kib(size_t validator_index) const {
    std::ifstream status(fmt::format("/proc/{}/status", cluster.get_validator(validator_index).at("pid").as_int64()));
    std::string word;
    while (status >> word && word != "VmHWM:") continue;
    int64_t peak_kib = 0;
    EXPECT_TRUE(status >> peak_kib);
    return peak_kib;
  }

  // One at a time. On a loaded machine an order may expire, and is then replaced.
  void save_orders(std::string_view label) {
    std::vector<Duration> preconfirmation_latencies;
    std::vector<Duration> final_latencies;
    for (size_t attempt = 0; final_latencies.size() < order_count; ++attempt) {
      ASSERT_LT(attempt, 10 * order_count) << "only " << final_latencies.size() << " orders were saved";
      const protocol::PlaceOrder order = make_order(devnet, ++last_order_id_, protocol::Side::buy);
      const client::OrderProgress progress = require_value(trader_->submit(order).wait_until_final(default_timeout));
      if (!progress.outcome) continue;
      EXPECT_FALSE(progress.outcome->refusal);
      preconfirmation_latencies.push_back(progress.preconfirmation_latency);
      final_latencies.push_back(progress.final_latency);
    }
    std::ranges::sort(preconfirmation_latencies);
    std::ranges::sort(final_latencies);
    fmt::print("{}: pre-confirmation p50 {} us, max {} us; final p50 {} us, max {} us\n", label,
               preconfirmation_latencies[order_count / 2] / 1us, preconfirmation_latencies.back() / 1us,
               final_latencies[order_count / 2] / 1us, final_latencies.back() / 1us);
  }

  // Every validator is flooded by one connection, so the trader cannot avoid it. The flood lasts until the orders are
  // saved and `is_complete` holds.
  void run_flood(const Flood& flood, const std::function<bool()>& is_complete) {
    save_orders("without a flood");
    const int64_t peak_before_kib = read_peak_memory_kib(0);
    {
      std::vector<std::jthread> threads;
      threads.reserve(validator_count);
      for (size_t index = 0; index < validator_count; ++index) {
        threads.emplace_back([&, index](const std::stop_token& stop) { EXPECT_NO_THROW(flood(index, stop)); });
      }
      save_orders("with a flood");
      EXPECT_TRUE(wait_until(default_timeout, is_complete));
    }
    const int64_t growth_kib = read_peak_memory_kib(0) - peak_before_kib;
    fmt::print("peak resident memory grew by {} KiB\n", growth_kib);
    EXPECT_LT(growth_kib, max_growth_kib);
    for (size_t index = 0; index < validator_count; ++index) cluster.wait_for_progress(index, 2);
  }

  const bool reads_replies = GetParam();
  const Cluster cluster{{"--observers", "0"}};
  const devnet::Devnet& devnet = cluster.get_devnet();
  const size_t validator_count = devnet.genesis.validators.size();

 private:
  std::unique_ptr<client::Trader> trader_ = cluster.connect_trader(0);
  protocol::ClientOrderId last_order_id_ = 0;
};

TEST_P(FloodTest, OnTraderPort) {
  constexpr size_t burst_size = 2000;
  const Bytes request = encode(protocol::TraderMessage(protocol::StatusRequest{}));
  std::atomic<size_t> closed_count = 0;
  std::atomic<size_t> request_count = 0;  // to validator 0
  const auto flood = [&](size_t index, const std::stop_token& stop) {
    RawConnection raw(devnet.genesis.validators[index].descriptor);
    raw.send_message(protocol::Hello{.chain_id = devnet.genesis.compute_chain_id()});
    raw.receive_message<protocol::Status>();
    if (!reads_replies) raw.run_on_connection(&net::Connection::pause_reading);
    const auto send_burst = [&](net::Connection& connection) {
      if (connection.get_queued_bytes() > 0) return;
      for (size_t count = 0; count < burst_size; ++count) connection.send(request);
      if (index == 0) request_count += burst_size;
      // After a failed write a connection queues nothing, and reports the close only once it reads.
      if (connection.get_queued_bytes() == 0) connection.resume_reading();
    };
    for (; !stop.stop_requested() && raw.run_on_connection(send_burst); std::this_thread::sleep_for(1ms)) {
      raw.discard_messages();
    }
    if (!stop.stop_requested()) ++closed_count;
  };
  // The replies to a million requests exceed max_growth_kib.
  run_flood(flood, [&] { return reads_replies ? request_count >= 1'000'000 : closed_count == validator_count; });
}

TEST_P(FloodTest, OnHttpPort) {
  const std::string request = "GET /v1/raw/results?from=1&count=1024 HTTP/1.1\r\nHost: validator\r\n\r\n";
  std::atomic<size_t> blocked_count = 0;
  std::atomic<int64_t> received_bytes = 0;  // from validator 0
  const auto flood = [&](size_t index, const std::stop_token& stop) {
    const net::Address address = require_value(net::parse_url(cluster.get_url(index))).address;
    boost::asio::io_context context;
    boost::asio::ip::tcp::socket socket(context);
    socket.connect({boost::asio::ip::make_address(address.host), address.port});
    socket.non_blocking(true);
    Bytes buffer(1 << 20);
    bool was_blocked = false;
    for (size_t offset = 0; !stop.stop_requested();) {
      boost::system::error_code error;
      offset = (offset + socket.write_some(boost::asio::buffer(request) + offset, error)) % request.size();
      if (!error) continue;
      if (error == boost::asio::error::would_block && !std::exchange(was_blocked, true)) ++blocked_count;
      const size_t size = reads_replies ? socket.read_some(boost::asio::buffer(buffer), error) : 0;
      if (index == 0) received_bytes += static_cast<int64_t>(size);
      if (size == 0) std::this_thread::sleep_for(1ms);
    }
  };
  // A blocked write shows that the validator has stopped reading requests.
  run_flood(flood, [&] {
    return blocked_count == validator_count && (!reads_replies || received_bytes > 1024 * max_growth_kib);
  });
}

INSTANTIATE_TEST_SUITE_P(Connection, FloodTest, testing::Bool(), [](const testing::TestParamInfo<bool>& info) {
  return info.param ? "ThatReads" : "ThatNeverReads";
});

}  // namespace
}  // namespace tuvalo::harness
