#include "relay/forwarder.hpp"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/connect.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>

#include "net/http.hpp"
#include "net/resolver.hpp"
#include "net/thread.hpp"
#include "net/websocket_codec.hpp"
#include "relay/connection_counter.hpp"

namespace tuvalo::relay {
namespace {

namespace asio = boost::asio;
using asio::use_awaitable;
using net::ErrorCode;
using net::Tcp;

constexpr std::string_view path_prefix = "/v1/validators/";
constexpr size_t copy_buffer_bytes = size_t{16} << 10;

// What the connections of one forwarder share, on its thread.
struct Shared {
  Limits limits;
  AddressCheck is_validator_address;
  ConnectionCounter counter{limits.max_connection_count, limits.max_host_connection_count};
  net::Resolver resolver{};
};

// Its coroutines keep it alive. A failed socket operation throws, which ends the coroutine and closes both sockets.
class Tunnel : public std::enable_shared_from_this<Tunnel> {
 public:
  // `host` is already counted.
  Tunnel(Shared& shared, Tcp::socket client, asio::ip::address host)
      : shared_(shared), client_(std::move(client)), host_(std::move(host)) {}
  Tunnel(const Tunnel&) = delete;
  ~Tunnel() { shared_.counter.remove_connection(host_); }

  void start() {
    set_timeout(shared_.limits.handshake_timeout);
    spawn(serve_client());
  }

 private:
  void spawn(asio::awaitable<void> coroutine) {
    asio::co_spawn(client_.get_executor(), std::move(coroutine),
                   [self = shared_from_this()](const std::exception_ptr&) { self->close(); });
  }

  void close() {
    ErrorCode ignored;
    for (Tcp::socket* socket : {&client_, &validator_}) std::ignore = socket->close(ignored);
    lookup_timer_.cancel();
  }

  void set_timeout(Duration timeout) {
    timeout_timer_.expires_after(timeout);
    timeout_timer_.async_wait([weak_self = weak_from_this()](ErrorCode error) {
      if (const auto self = weak_self.lock(); self && !error) self->close();
    });
  }

  // Returns the HTTP header, and leaves what followed it in `buffer`.
  static asio::awaitable<std::string> read_header(Tcp::socket& socket, std::string& buffer) {
    const size_t size = co_await asio::async_read_until(
        socket, asio::dynamic_buffer(buffer, net::max_upgrade_request_bytes), net::http_header_end, use_awaitable);
    std::string header = buffer.substr(0, size);
    buffer.erase(0, size);
    co_return header;
  }

  // The client is accepted at once, because a browser opens one WebSocket to a server at a time, delays the next one
  // after a refusal, and shows a script only the cause in a close frame.
  asio::awaitable<void> serve_client() {
    client_.set_option(Tcp::no_delay(true));
    std::string client_input;
    const Result<net::WebSocketUpgrade> upgrade =
        net::parse_upgrade_request(co_await read_header(client_, client_input));
    const std::string response =
        upgrade ? upgrade->response : net::format_upgrade_refusal(400, upgrade.error().message);
    co_await asio::async_write(client_, asio::buffer(response), use_awaitable);
    if (!upgrade) co_return;
    std::string validator_input;
    const Result<> connected = co_await connect_validator(upgrade->target, validator_input);
    if (!connected) co_return co_await refuse_client(connected.error().message);
    set_timeout(shared_.limits.idle_timeout);
    spawn(copy_bytes(client_, validator_, std::move(client_input)));
    co_await copy_bytes(validator_, client_, std::move(validator_input));
  }

  // Closing with unread input would reset the connection, and the client could lose the cause.
  asio::awaitable<void> refuse_client(std::string cause) {
    Bytes bytes;
    net::write_websocket_close(cause, bytes);
    co_await asio::async_write(client_, asio::buffer(bytes), use_awaitable);
    client_.shutdown(Tcp::socket::shutdown_send);
    set_timeout(2s);
    for (bytes.resize(copy_buffer_bytes);;) co_await client_.async_read_some(asio::buffer(bytes), use_awaitable);
  }

  Result<net::Address> find_validator(std::string_view target) const {
    if (!target.starts_with(path_prefix)) return make_error("the path is not {}HOST:PORT", path_prefix);
    const std::string address = TUVALO_TRY(net::decode_url_component(target.substr(path_prefix.size())));
    if (!shared_.is_validator_address(address)) return make_error("no validator of the chain has this client address");
    return net::parse_address(address);
  }

  asio::awaitable<void> resolve_address(net::Address address) {
    lookup_timer_.expires_after(shared_.limits.handshake_timeout);
    shared_.resolver.resolve(address, [weak_self = weak_from_this(), executor = client_.get_executor()](
                                          const std::vector<Tcp::endpoint>& endpoints, ErrorCode) {
      asio::post(executor, [weak_self, endpoints] {
        const auto self = weak_self.lock();
        if (!self) return;
        self->endpoints_ = endpoints;
        self->lookup_timer_.cancel();
      });
    });
    ErrorCode ignored;
    co_await lookup_timer_.async_wait(asio::redirect_error(use_awaitable, ignored));
  }

  // A validator chooses its address, so nothing of the client goes there, and nothing comes back, before this succeeds.
  asio::awaitable<Result<>> connect_validator(std::string target, std::string& input) {
    const Result<net::Address> address = find_validator(target);
    if (!address) co_return tl::unexpected(address.error());
    co_await resolve_address(*address);
    const std::string request = fmt::format(
        "GET / HTTP/1.1\r\nHost: validator\r\nUpgrade: websocket\r\nConnection: upgrade\r\nSec-WebSocket-Version: "
        "13\r\n"
        "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Protocol: {}\r\n\r\n",
        net::websocket_subprotocol);
    const std::string expected_response = net::parse_upgrade_request(request)->response;
    try {
      if (client_.is_open()) {
        co_await asio::async_connect(validator_, endpoints_, use_awaitable);
        validator_.set_option(Tcp::no_delay(true));
        co_await asio::async_write(validator_, asio::buffer(request), use_awaitable);
        const std::string response = co_await read_header(validator_, input);
        if (response == expected_response) co_return Result<>();
      }
    } catch (const boost::system::system_error&) {  // NOLINT(bugprone-empty-catch): the cause would reveal open ports
    }
    co_return make_error("the validator is unreachable");
  }

  asio::awaitable<void> copy_bytes(Tcp::socket& source, Tcp::socket& target, std::string buffer) {
    asio::steady_timer rate_timer(source.get_executor());
    auto paid_time = std::chrono::steady_clock::time_point::min();  // The rate covers the copied bytes from then on.
    for (;;) {
      co_await asio::async_write(target, asio::buffer(buffer), use_awaitable);
      if (&target == &client_) set_timeout(shared_.limits.idle_timeout);
      const auto now = std::chrono::steady_clock::now();
      paid_time = std::max(paid_time, now - 1s) +
                  std::chrono::nanoseconds(buffer.size() * 1'000'000'000 / shared_.limits.max_bytes_per_second);
      if (paid_time > now) {
        rate_timer.expires_at(paid_time);
        co_await rate_timer.async_wait(use_awaitable);
      }
      buffer.resize(copy_buffer_bytes);
      const size_t size = co_await source.async_read_some(asio::buffer(buffer), use_awaitable);
      buffer.resize(size);
    }
  }

  Shared& shared_;
  Tcp::socket client_;
  asio::ip::address host_;
  Tcp::socket validator_{client_.get_executor()};
  asio::steady_timer timeout_timer_{client_.get_executor()};
  asio::steady_timer lookup_timer_{client_.get_executor()};
  std::vector<Tcp::endpoint> endpoints_;
};

class AsioForwarder final : public Forwarder {
 public:
  AsioForwarder(const Limits& limits, AddressCheck check) : shared_{limits, std::move(check)} {}
  ~AsioForwarder() override {
    shared_.resolver.cancel_requests();
    context_.stop();
    if (thread_.joinable()) thread_.join();
    context_.shutdown();
  }

  Result<> start(const net::Address& address) {
    Tcp::acceptor acceptor = TUVALO_TRY(net::open_acceptor(context_, address, false));
    address_ = {address.host, acceptor.local_endpoint().port()};
    asio::co_spawn(context_, accept_clients(std::move(acceptor)), asio::detached);
    thread_ = net::start_thread("relay", net::Priority::normal, [this] { context_.run(); });
    return {};
  }

  const net::Address& get_address() const override { return address_; }

 private:
  asio::awaitable<void> accept_clients(Tcp::acceptor acceptor) {
    const std::string refusal = net::format_upgrade_refusal(503, "the relay has reached a limit of connections");
    asio::steady_timer retry_timer(context_);
    for (;;) {
      ErrorCode error;
      Tcp::endpoint endpoint;
      Tcp::socket socket(context_);
      co_await acceptor.async_accept(socket, endpoint, asio::redirect_error(use_awaitable, error));
      if (error) {
        retry_timer.expires_after(net::accept_retry_delay);
        co_await retry_timer.async_wait(use_awaitable);
      } else if (shared_.counter.add_connection(endpoint.address())) {
        std::make_shared<Tunnel>(shared_, std::move(socket), endpoint.address())->start();
      } else {
        ::send(socket.native_handle(), refusal.data(), refusal.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
      }
    }
  }

  Shared shared_;
  net::IoContext context_{1};
  net::Address address_;
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<Forwarder>> start_forwarder(const net::Address& address, const Limits& limits,
                                                   AddressCheck is_validator_address) {
  if (limits.max_connection_count == 0 || limits.max_host_connection_count == 0 || limits.max_bytes_per_second == 0)
    return make_error("each limit of a relay must be 1 or more");
  auto forwarder = std::make_unique<AsioForwarder>(limits, std::move(is_validator_address));
  TUVALO_TRY(forwarder->start(address));
  return forwarder;
}

}  // namespace tuvalo::relay
