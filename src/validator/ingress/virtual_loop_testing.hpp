// One loop with a virtual clock and an in-memory network, for tests. Servers are told apart by port.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "crypto/hash.hpp"
#include "net/runtime.hpp"

namespace tuvalo::ingress {

class VirtualLoop final : public net::Loop, public net::Network, public Clock {
 public:
  Duration one_way_delay = 500us;
  // Nothing reaches or leaves these servers.
  std::set<uint16_t> silent_ports;
  // These servers' frames take this much longer.
  std::map<uint16_t, Duration> server_delays;
  // Sees each frame that a server sends, and may change it. Returning false discards it.
  std::function<bool(uint16_t port, Bytes& frame)> filter_server_frame;
  bool are_replies_unread = false;
  size_t unread_byte_count = 0;
  size_t max_unread_byte_count = 0;
  size_t frame_count = 0;

  ~VirtualLoop() override {
    is_stopped_ = true;
    tasks_.clear();
  }

  Instant get_now() const override { return now_; }
  uint64_t get_wall_time_ms() const override { return now_.time_since_epoch() / 1ms; }
  net::Network& get_network() override { return *this; }
  void post(Task task) override { post_after({}, std::move(task)); }
  void post_after(Duration delay, Task task) override {
    if (!is_stopped_) tasks_.emplace(now_ + delay, std::move(task));
  }

  // Returns false if `is_done` is still false after `timeout`.
  bool run_until(const std::function<bool()>& is_done, Duration timeout = 20s) {
    const Instant end = now_ + timeout;
    while (!is_done()) {
      if (tasks_.empty() || tasks_.begin()->first > end) {
        now_ = end;
        return false;
      }
      const auto node = tasks_.extract(tasks_.begin());
      now_ = node.key();
      node.mapped()();
    }
    return true;
  }
  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }

  Result<std::unique_ptr<net::Listener>> listen(net::ListenOptions options, net::AcceptHandler on_accept) override {
    return std::make_unique<Server>(*this, std::move(options), std::move(on_accept));
  }

  void adopt(net::ConnectionPtr connection, net::AcceptHandler on_adopted) override {
    post([=] { on_adopted(connection); });
  }

  void connect(net::ConnectOptions options, net::ConnectHandler on_connect) override {
    open_connection(options, on_connect, true);
  }

  // The loop as validators use it. The connections that they open are neither counted nor filtered.
  class ValidatorLoop final : public net::Loop, public net::Network {
   public:
    explicit ValidatorLoop(VirtualLoop& loop) : loop_(loop) {}

    net::Network& get_network() override { return *this; }
    void post(Task task) override { loop_.post(std::move(task)); }
    void post_after(Duration delay, Task task) override { loop_.post_after(delay, std::move(task)); }
    Result<std::unique_ptr<net::Listener>> listen(net::ListenOptions options, net::AcceptHandler on_accept) override {
      return loop_.listen(std::move(options), std::move(on_accept));
    }
    void adopt(net::ConnectionPtr connection, net::AcceptHandler on_adopted) override {
      loop_.adopt(connection, on_adopted);
    }
    void connect(net::ConnectOptions options, net::ConnectHandler on_connect) override {
      loop_.open_connection(options, on_connect, false);
    }

   private:
    VirtualLoop& loop_;
  };
  ValidatorLoop validator_loop{*this};

 private:
  void open_connection(const net::ConnectOptions& options, const net::ConnectHandler& on_connect, bool is_trader) {
    post_after(4 * one_way_delay, [this, options, on_connect, is_trader] {
      const uint16_t port = options.address.port;
      if (silent_ports.contains(port)) return post_after(options.timeout, [=] { on_connect(make_error("timeout")); });
      const auto found = servers_.find(port);
      if (found == servers_.end()) return on_connect(make_error("connection refused"));
      const Result<> verdict = options.check_server(found->second->options.get_identity().certificate);
      if (!verdict) return on_connect(tl::unexpected(verdict.error()));
      const net::ChannelBinding binding = crypto::hash_encoded("test/binding", ++connection_count_);
      const auto client = std::make_shared<Endpoint>(*this, options.address, binding, false);
      const auto server = std::make_shared<Endpoint>(*this, options.address, binding, true);
      client->is_trader = server->is_trader = is_trader;
      client->peer = server;
      server->peer = client;
      found->second->on_accept(server);
      on_connect(client);
    });
  }

  struct Server final : net::Listener {
    Server(VirtualLoop& owner, net::ListenOptions listen_options, net::AcceptHandler handler)
        : loop(owner), options(std::move(listen_options)), on_accept(std::move(handler)) {
      loop.servers_[options.address.port] = this;
    }
    ~Server() override { loop.servers_.erase(options.address.port); }
    const net::Address& get_address() const override { return options.address; }

    VirtualLoop& loop;
    net::ListenOptions options;
    net::AcceptHandler on_accept;
  };

  struct Endpoint final : net::Connection, std::enable_shared_from_this<Endpoint> {
    Endpoint(VirtualLoop& owner, net::Address server_address, const net::ChannelBinding& channel, bool is_accepted)
        : loop(owner), address(std::move(server_address)), binding(channel), is_server(is_accepted) {}
    ~Endpoint() override { close(); }

    void start(net::ConnectionHandlers new_handlers) override {
      handlers = std::move(new_handlers);
      resume_reading();
    }
    void send(net::SharedFrame frame) override { send(ByteView(*frame)); }
    void send(ByteView frame) override {
      if (is_server && loop.are_replies_unread && !is_closed) {
        queued_bytes += frame.size();
        loop.unread_byte_count += frame.size();
        loop.max_unread_byte_count = std::max(loop.max_unread_byte_count, loop.unread_byte_count);
        // As in TcpConnection, only an overflow discards the queue at once.
        if (queued_bytes > max_queued_bytes) loop.unread_byte_count -= std::exchange(queued_bytes, 0);
        return;
      }
      Bytes bytes(frame.begin(), frame.end());
      if (is_closed ||
          (is_server && is_trader && loop.filter_server_frame && !loop.filter_server_frame(address.port, bytes)))
        return;
      if (is_trader) ++loop.frame_count;
      transmit(std::move(bytes));
    }
    size_t get_queued_bytes() const override { return queued_bytes; }
    void set_limits(const net::ConnectionLimits& limits) override { max_queued_bytes = limits.max_queued_bytes; }
    void pause_reading() override { is_reading = false; }
    void resume_reading() override {
      is_reading = true;
      loop.post([weak = weak_from_this()] {
        if (const auto endpoint = weak.lock()) endpoint->deliver();
      });
    }
    void close() override {
      if (!std::exchange(is_closed, true)) transmit(std::nullopt);
    }
    const std::optional<net::TlsCertificate>& get_peer_certificate() const override { return peer_certificate; }
    const net::ChannelBinding& get_channel_binding() const override { return binding; }
    const net::Address& get_remote_address() const override { return address; }

    // An empty value is the end of the stream.
    void transmit(std::optional<Bytes> frame) {
      if (loop.is_stopped_ || loop.silent_ports.contains(address.port)) return;
      const Duration delay = loop.one_way_delay + (is_server ? loop.server_delays[address.port] : Duration::zero());
      arrival_time = std::max(arrival_time, loop.now_ + delay);
      loop.post_after(arrival_time - loop.now_, [weak = peer, frame = std::move(frame)] {
        const auto endpoint = weak.lock();
        if (!endpoint) return;
        endpoint->inbox.push_back(frame);
        endpoint->deliver();
      });
    }
    void deliver() {
      while (is_reading && !is_closed && !inbox.empty()) {
        const std::optional<Bytes> frame = std::move(inbox.front());
        inbox.pop_front();
        is_closed = !frame;
        frame ? handlers.on_frame(*frame) : handlers.on_close({net::CloseReason::closed_by_peer, "closed by the peer"});
      }
    }

    VirtualLoop& loop;
    net::Address address;
    net::ChannelBinding binding;
    bool is_server;
    bool is_trader = true;
    Instant arrival_time;  // Of the last frame sent, which no later one may overtake.
    bool is_reading = false;
    size_t queued_bytes = 0;
    size_t max_queued_bytes = SIZE_MAX;
    bool is_closed = false;
    std::optional<net::TlsCertificate> peer_certificate;
    std::weak_ptr<Endpoint> peer;
    net::ConnectionHandlers handlers;
    std::deque<std::optional<Bytes>> inbox;
  };

  Instant now_{1'000s};
  bool is_stopped_ = false;
  uint64_t connection_count_ = 0;
  std::map<uint16_t, Server*> servers_;
  std::multimap<Instant, Task> tasks_;
};

}  // namespace tuvalo::ingress
