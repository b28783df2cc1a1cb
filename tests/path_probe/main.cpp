// Measures the least pre-confirmation latency that a set of hosts allows. Orders go to two leaders and back, beside the
// real volume of batches, but on one thread per host and with no cryptography, consensus, verification or disk.
// docs/benchmarking.md has the commands.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <boost/asio.hpp>
#include <deque>
#include <list>
#include <optional>
#include <set>
#include <thread>

namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using Clock = std::chrono::steady_clock;
using Duration = std::chrono::microseconds;
using namespace std::chrono_literals;

constexpr uint32_t envelope_bytes = 432;
constexpr uint32_t request_bytes = 340;
constexpr uint32_t batched_order_bytes = 310;  // an entry, and a witness for two validators in three
constexpr Duration block_interval = 50ms;
constexpr Duration deferral_interval = 12ms;
constexpr Duration send_interval = 250us;
constexpr Duration warm_up_duration = 1s;

struct Options {
  std::vector<std::string> hosts;
  std::string port = "27900";
  std::optional<size_t> validator_index;
  uint64_t orders_per_second = 25'000;
  int64_t batch_interval_us = 8'000;
  int64_t duration_s = 10;
};

enum class Kind : uint32_t { orders, batch, request, promise };

struct Header {
  Kind kind = Kind::orders;
  uint32_t payload_bytes = 0;
  int64_t send_time_us = 0;
};

int64_t get_time_us() { return std::chrono::duration_cast<Duration>(Clock::now().time_since_epoch()).count(); }

size_t get_round() { return std::chrono::system_clock::now().time_since_epoch() / block_interval; }

// Frames over one socket. What is appended leaves with the next flush().
class Link {
 public:
  using Handler = std::function<void(Link&, const Header&)>;

  Link(tcp::socket socket, Handler on_frame) : socket_(std::move(socket)), on_frame_(std::move(on_frame)) {
    socket_.set_option(tcp::no_delay(true));
    read();
  }

  void append(const Header& header) {
    output_.append(reinterpret_cast<const char*>(&header), sizeof(header)).append(header.payload_bytes, '\0');
  }

  void flush() {
    if (output_.empty() || !writing_.empty()) return;
    std::swap(output_, writing_);
    asio::async_write(socket_, asio::buffer(writing_), [this](boost::system::error_code error, size_t /*size*/) {
      writing_.clear();
      if (!error) flush();
    });
  }

 private:
  void read() {
    socket_.async_read_some(input_.prepare(1 << 18), [this](boost::system::error_code error, size_t size) {
      if (error) return;
      input_.commit(size);
      for (Header header; asio::buffer_copy(asio::buffer(&header, sizeof(header)), input_.data()) == sizeof(header) &&
                          input_.size() >= sizeof(header) + header.payload_bytes;) {
        input_.consume(sizeof(header) + header.payload_bytes);
        on_frame_(*this, header);
      }
      read();
    });
  }

  tcp::socket socket_;
  Handler on_frame_;
  asio::streambuf input_;
  std::string output_;
  std::string writing_;
};

// Waits up to 30 s for each host to listen.
std::deque<Link> connect_hosts(asio::io_context& io, const Options& options, const Link::Handler& on_frame) {
  std::deque<Link> links;
  for (const std::string& host : options.hosts) {
    const auto endpoints = tcp::resolver(io).resolve(tcp::v4(), host, options.port);
    tcp::socket socket(io);
    boost::system::error_code error;
    for (const auto deadline = Clock::now() + 30s; asio::connect(socket, endpoints, error), error;) {
      if (Clock::now() > deadline) throw std::runtime_error(fmt::format("cannot reach {}: {}", host, error.message()));
      std::this_thread::sleep_for(50ms);
    }
    links.emplace_back(std::move(socket), on_frame);
  }
  return links;
}

// Calls `on_tick` with the tick's number and due time, and skips none.
void schedule_ticks(asio::steady_timer& timer, Duration interval, std::function<void(uint64_t, int64_t)> on_tick,
                    uint64_t tick = 0) {
  timer.expires_at((tick == 0 ? Clock::now() : timer.expiry()) + interval);
  timer.async_wait([=, &timer, on_tick = std::move(on_tick)](boost::system::error_code /*error*/) mutable {
    on_tick(tick, std::chrono::duration_cast<Duration>(timer.expiry().time_since_epoch()).count());
    schedule_ticks(timer, interval, std::move(on_tick), tick + 1);
  });
}

class Validator {
 public:
  Validator(asio::io_context& io, const Options& options)
      : index_(options.validator_index.value()),
        flush_tick_count_(std::max<int64_t>(1, deferral_interval.count() / options.batch_interval_us)),
        acceptor_(io, *tcp::resolver(io).resolve(tcp::v4(), options.hosts.at(index_), options.port).begin()),
        peers_(connect_hosts(io, options, on_frame_)),
        timer_(io) {
    accept();
    schedule_ticks(timer_, Duration(options.batch_interval_us),
                   [this](uint64_t tick, int64_t /*due_time_us*/) { send_batch(tick); });
  }

 private:
  void accept() {
    acceptor_.async_accept([this](boost::system::error_code error, tcp::socket socket) {
      if (!error) accepted_.emplace_back(std::move(socket), on_frame_);
      accept();
    });
  }

  void on_frame(Link& link, const Header& header) {
    if (header.kind == Kind::orders) {
      batch_bytes_ += header.payload_bytes / envelope_bytes * batched_order_bytes;
    } else if (header.kind == Kind::request) {
      link.append({Kind::promise, 0, header.send_time_us});
      link.flush();
    }
  }

  void send_batch(uint64_t tick) {
    const size_t leader = get_round();
    for (size_t offset = 0; offset < peers_.size(); ++offset) {
      const size_t peer = (leader + offset) % peers_.size();
      const bool is_leader = offset < 2;
      if (peer == index_) continue;
      if (batch_bytes_ > 0) peers_[peer].append({Kind::batch, batch_bytes_});
      if (is_leader || (tick + peer) % flush_tick_count_ == 0) peers_[peer].flush();
    }
    batch_bytes_ = 0;
  }

  size_t index_;
  uint64_t flush_tick_count_;
  Link::Handler on_frame_ = [this](Link& link, const Header& header) { on_frame(link, header); };
  tcp::acceptor acceptor_;
  std::deque<Link> peers_;
  std::list<Link> accepted_;
  asio::steady_timer timer_;
  uint32_t batch_bytes_ = 0;
};

// Open loop. The orders of one send interval share a packet, and the validators take turns.
void run_trader(asio::io_context& io, const Options& options) {
  int64_t start_time_us = 0;
  int64_t end_time_us = 0;
  const auto is_measured = [&](int64_t time_us) { return time_us >= start_time_us && time_us < end_time_us; };
  std::vector<int64_t> latencies_us;
  std::set<int64_t> unanswered_times_us;
  std::deque<Link> links = connect_hosts(io, options, [&](Link& /*link*/, const Header& header) {
    if (unanswered_times_us.erase(header.send_time_us) > 0) latencies_us.push_back(get_time_us() - header.send_time_us);
  });
  start_time_us = get_time_us() + warm_up_duration.count();
  end_time_us = start_time_us + options.duration_s * 1'000'000;

  uint64_t order_count = 0;
  size_t packet_count = 0;
  asio::steady_timer timer(io);
  schedule_ticks(timer, send_interval, [&](uint64_t tick, int64_t due_time_us) {
    const uint64_t due_count = tick * send_interval.count() * options.orders_per_second / 1'000'000 - order_count;
    if (due_count == 0) return;
    order_count += due_count;
    if (is_measured(due_time_us)) unanswered_times_us.insert(due_time_us);
    const auto send_orders = [&](size_t index, Kind kind, uint32_t order_bytes) {
      Link& link = links[index % links.size()];
      link.append({kind, static_cast<uint32_t>(due_count * order_bytes), due_time_us});
      link.flush();
    };
    for (const size_t leader : {get_round(), get_round() + 1}) send_orders(leader, Kind::request, request_bytes);
    send_orders(packet_count++, Kind::orders, envelope_bytes);
  });
  io.run_for(warm_up_duration + std::chrono::seconds(options.duration_s) + 1s);

  latencies_us.resize(latencies_us.size() + unanswered_times_us.size(), INT64_MAX);
  std::ranges::sort(latencies_us);
  const auto format_quantile = [&](size_t percent) {
    const int64_t latency_us = latencies_us.at(latencies_us.size() * percent / 100);
    return latency_us == INT64_MAX ? "null" : fmt::format("{:.2f}", static_cast<double>(latency_us) / 1e3);
  };
  fmt::print("{{\"p50_ms\": {}, \"p99_ms\": {}}}\n", format_quantile(50), format_quantile(99));
}

}  // namespace

int main(int argc, char** argv) try {
  Options options;
  CLI::App app("Measures the floor of pre-confirmation latency on a set of hosts");
  app.add_option("hosts", options.hosts, "The validators' hosts, in one order everywhere")->required();
  app.add_option("--port", options.port)->capture_default_str();
  app.add_option("--validator", options.validator_index, "Act as the validator of this index, not as traders");
  app.add_option("--rate", options.orders_per_second, "This trader host's orders per second")
      ->check(CLI::Range(1, 10'000'000));
  app.add_option("--batch-interval-us", options.batch_interval_us)->check(CLI::Range(100, 50'000));
  app.add_option("--duration", options.duration_s, "Seconds of measurement")->check(CLI::Range(1, 3'600));
  CLI11_PARSE(app, argc, argv);

  asio::io_context io(1);
  if (!options.validator_index) {
    run_trader(io, options);
  } else if (*options.validator_index < options.hosts.size()) {
    const Validator validator(io, options);
    io.run_for(std::chrono::seconds(options.duration_s) + 5s);
  } else {
    throw std::runtime_error(fmt::format("--validator must be below the host count, {}", options.hosts.size()));
  }
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
