#include "net/handshake.hpp"

#include <netinet/tcp.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/write.hpp>

namespace tuvalo::net {

Handshake::Handshake(EventLoop& loop, WorkerPool& pool, TlsContext context, Handler on_finish)
    : loop_(loop),
      pool_(pool),
      context_(std::move(context)),
      on_finish_(std::move(on_finish)),
      timer_(loop.get_context()),
      link_{.socket = Tcp::socket(loop.get_context())} {}

void Handshake::start_as_client(const ConnectOptions& options) {
  server_key_ = options.server_key;
  link_.remote_address = options.address;
  start_timer(options.timeout);

  // A numeric address must not wait behind another connection's slow name lookup.
  ErrorCode parse_error;
  const asio::ip::address ip = asio::ip::make_address(options.address.host, parse_error);
  if (!parse_error) return connect_socket({{ip, options.address.port}});

  auto resolver = std::make_shared<Tcp::resolver>(loop_.get_context());
  resolver->async_resolve(options.address.host, std::to_string(options.address.port),
                          [self = shared_from_this(), resolver](ErrorCode error, const auto& endpoints) {
                            if (error) return self->fail(error.message());
                            if (self->on_finish_) self->connect_socket({endpoints.begin(), endpoints.end()});
                          });
}

void Handshake::start_as_server(Tcp::socket socket, std::shared_ptr<void> listener_slot, Duration timeout) {
  link_.socket = std::move(socket);
  link_.listener_slot = std::move(listener_slot);
  ErrorCode ignored;
  link_.remote_address = to_address(link_.socket.remote_endpoint(ignored));
  start_timer(timeout);
  configure_socket();
  receive_input();
}

void Handshake::start_timer(Duration timeout) {
  timer_.expires_after(timeout);
  timer_.async_wait([self = shared_from_this(), timeout](ErrorCode error) {
    if (!error) self->fail(fmt::format("timeout after {} ms", timeout / 1ms));
  });
}

void Handshake::connect_socket(const std::vector<Tcp::endpoint>& endpoints) {
  asio::async_connect(link_.socket, endpoints, [self = shared_from_this()](ErrorCode error, const Tcp::endpoint&) {
    if (error || !self->on_finish_) return self->fail(error.message());
    self->configure_socket();
    self->compute_step();
  });
}

void Handshake::configure_socket() {
  ErrorCode ignored;
  link_.socket.non_blocking(true, ignored);  // NOLINT(bugprone-unused-return-value)
  const auto set_option = [this](int level, int name, int value) {
    setsockopt(link_.socket.native_handle(), level, name, &value, sizeof value);
  };
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  // An outgoing connection's port must not keep a restarting node from listening on it.
  set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  // The kernel closes a connection whose peer's host has not answered for a minute.
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, 30);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, 60'000);
}

void Handshake::receive_input() {
  link_.socket.async_wait(Tcp::socket::wait_read, [self = shared_from_this()](ErrorCode error) {
    if (error || !self->on_finish_) return self->fail(error.message());
    FixedBytes<TransferBuffers::min_read_bytes> buffer;
    const size_t size = self->link_.socket.read_some(asio::buffer(buffer), error);
    if (error == asio::error::would_block) return self->receive_input();
    if (error == asio::error::eof) return self->fail("the peer closed the connection during the TLS handshake");
    if (error) return self->fail(error.message());
    self->link_.received.assign(buffer.begin(), buffer.begin() + size);
    self->compute_step();
  });
}

// Until the result is posted back, the worker alone touches the session and the two buffers.
void Handshake::compute_step() {
  pool_.post([self = shared_from_this()]() mutable {
    SecureSocket& link = self->link_;
    if (!link.session) link.session = std::make_unique<TlsSession>(self->context_, self->server_key_);
    ByteView input = link.received;
    self->output_.clear();
    Result<bool> progress = link.session->continue_handshake(input, self->output_);
    link.received = Bytes(input.begin(), input.end());
    EventLoop& loop = self->loop_;
    loop.post([self = std::move(self), progress = std::move(progress)] { self->send_output(progress); });
  });
}

void Handshake::send_output(Result<bool> progress) {
  if (!on_finish_) return;
  asio::async_write(link_.socket, asio::buffer(output_),
                    [self = shared_from_this(), progress = std::move(progress)](ErrorCode error, size_t) {
                      if (!progress) return self->fail(progress.error().message);
                      if (error || !self->on_finish_) return self->fail(error.message());
                      if (!*progress) return self->receive_input();
                      self->timer_.cancel();
                      std::exchange(self->on_finish_, {})(std::move(self->link_));
                    });
}

void Handshake::fail(const std::string& cause) {
  if (!on_finish_) return;
  timer_.cancel();
  ErrorCode ignored;
  link_.socket.close(ignored);  // NOLINT(bugprone-unused-return-value)
  const char* action = context_.is_server() ? "accept" : "connect to";
  std::exchange(on_finish_, {})(make_error("cannot {} {}: {}", action, to_string(link_.remote_address), cause));
}

}  // namespace tuvalo::net
