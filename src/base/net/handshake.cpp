#include "net/handshake.hpp"

#include <netinet/tcp.h>

#include "net/resolver.hpp"

namespace tuvalo::net {

constexpr const char* closed_by_peer_cause = "the peer closed the connection during the TLS handshake";

Handshake::Handshake(EventLoop& loop, HandshakeQueue& queue, TlsContext context, Handler on_finish)
    : loop_(loop),
      queue_(queue),
      context_(std::move(context)),
      on_finish_(std::move(on_finish)),
      link_{.socket = Socket(loop.get_poller())} {}

void Handshake::start_as_client(const ConnectOptions& options, Resolver& resolver) {
  check_peer_ = options.check_server;
  link_.remote_address = options.address;
  start_timer(options.timeout);

  resolver.resolve(options.address,
                   [self = shared_from_this()](const std::vector<Tcp::endpoint>& endpoints, ErrorCode error) mutable {
                     EventLoop& loop = self->loop_;
                     loop.post([self = std::move(self), endpoints, error] { self->connect_socket(endpoints, error); });
                   });
}

void Handshake::start_as_server(Socket socket, Address remote_address, std::shared_ptr<void> listener_slot,
                                Duration timeout, std::shared_ptr<const NoiseIdentity> noise_identity) {
  noise_identity_ = std::move(noise_identity);
  link_.socket = std::move(socket);
  link_.remote_address = std::move(remote_address);
  link_.listener_slot = std::move(listener_slot);
  start_timer(timeout);
  configure_socket();
  receive_input();
}

void Handshake::start_timer(Duration timeout) {
  loop_.post_after(timeout, [weak_self = weak_from_this(), timeout] {
    if (const auto self = weak_self.lock()) self->fail(fmt::format("timeout after {} ms", timeout / 1ms));
  });
}

void Handshake::connect_socket(std::vector<Tcp::endpoint> endpoints, ErrorCode last_error) {
  if (endpoints.empty() || !on_finish_) return fail(last_error.message());
  const ErrorCode start_error = link_.socket.start_connect(endpoints.front());
  endpoints.erase(endpoints.begin());
  if (start_error) return connect_socket(std::move(endpoints), start_error);
  link_.socket.wait_until_writable([self = shared_from_this(), endpoints = std::move(endpoints)] {
    if (!self->on_finish_) return;
    if (const ErrorCode error = self->link_.socket.take_error()) return self->connect_socket(endpoints, error);
    self->configure_socket();
    self->queue_step();
  });
}

void Handshake::configure_socket() {
  Socket& socket = link_.socket;
  socket.set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  // An outgoing connection's port must not keep a restarting node from listening on it.
  socket.set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  // The kernel closes a connection whose peer's host has not answered for a minute.
  socket.set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  socket.set_option(IPPROTO_TCP, TCP_KEEPIDLE, 30);
  socket.set_option(IPPROTO_TCP, TCP_KEEPINTVL, 10);
  socket.set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, 60'000);
}

void Handshake::receive_input() {
  link_.socket.wait_until_readable([self = shared_from_this()] {
    if (!self->on_finish_) return;
    ErrorCode error;
    FixedBytes<TransferBuffers::min_read_bytes> buffer;
    const size_t size = self->link_.socket.read(buffer, error);
    if (error == asio::error::would_block) return self->receive_input();
    if (error == asio::error::eof) return self->fail(closed_by_peer_cause);
    if (error) return self->fail(error.message());
    self->link_.received.assign(buffer.begin(), buffer.begin() + size);
    self->queue_step();
  });
}

void Handshake::queue_step() {
  const auto self = shared_from_this();
  queue_.add_step({.is_needed = [self] { return self->check_peer(); },
                   .compute = [self] { self->compute_step(); },
                   .on_computed = [self] { self->send_output(); }},
                  has_sent_output_);
}

// After this end's first message, the peer may have finished, and have sent frames before it closed.
bool Handshake::check_peer() {
  if (is_pending() && !has_sent_output_ && link_.socket.is_closed_by_peer()) fail(closed_by_peer_cause);
  return is_pending();
}

// Until send_output() runs, the worker alone touches the session, the two buffers and `progress_`.
void Handshake::compute_step() {
  if (!link_.session && noise_identity_ && is_websocket_request(link_.received))
    link_.session = std::make_unique<NoiseSession>(noise_identity_);
  if (!link_.session) link_.session = std::make_unique<TlsSession>(context_, std::move(check_peer_));
  ByteView input = link_.received;
  output_.clear();
  progress_ = link_.session->continue_handshake(input, output_);
  link_.received = Bytes(input.begin(), input.end());
}

void Handshake::send_output() {
  if (!on_finish_) return;
  ErrorCode error;
  const size_t size = output_.empty() ? 0 : link_.socket.write(output_, error);
  output_.erase(output_.begin(), output_.begin() + static_cast<ptrdiff_t>(size));
  has_sent_output_ = has_sent_output_ || size > 0;
  if (!progress_) return fail(progress_.error().message);
  if (error && error != asio::error::would_block) return fail(error.message());
  if (!output_.empty()) {
    return link_.socket.wait_until_writable([self = shared_from_this()] { self->send_output(); });
  }
  if (!*progress_) return receive_input();
  std::exchange(on_finish_, {})(std::move(link_));
}

void Handshake::fail(const std::string& cause) {
  if (!on_finish_) return;
  link_.socket.close();
  const char* action = context_.is_server() ? "accept" : "connect to";
  std::exchange(on_finish_, {})(make_error("cannot {} {}: {}", action, to_string(link_.remote_address), cause));
}

}  // namespace tuvalo::net
