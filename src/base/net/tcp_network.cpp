#include "net/tcp_network.hpp"

#include <spdlog/spdlog.h>

#include <deque>

#include "net/handshake.hpp"

namespace tuvalo::net {

// One loop may dial without an identity, with that for peers and with that for verifiers.
constexpr size_t max_client_context_count = 3;
constexpr Duration starting_duration = 2ms;
// The kernel's accept queue is first in, first out, and drops new connections when it is full. So a busy loop must move
// them to the HandshakeQueue faster than it finishes handshakes.
constexpr size_t max_accept_count_per_turn = 4 * HandshakeQueue::max_running_count;

class TcpNetwork::Acceptor : public std::enable_shared_from_this<Acceptor> {
 public:
  // `options.address` is the address that `socket` listens on.
  Acceptor(TcpNetwork& network, Socket socket, ListenOptions options, AcceptHandler on_accept)
      : network_(network), socket_(std::move(socket)), options_(std::move(options)), on_accept_(std::move(on_accept)) {}

  const Address& get_address() const { return options_.address; }

  void accept_next() {
    if (is_closed_) return;
    ErrorCode error;
    for (size_t count = 0; count < max_accept_count_per_turn && !error; ++count) {
      Tcp::endpoint remote_endpoint;
      Socket accepted = socket_.accept(remote_endpoint, error);
      if (!error) start_handshake(std::move(accepted), to_address(remote_endpoint));
    }
    Task continuation = [self = shared_from_this()] { self->accept_next(); };
    if (error && error != asio::error::would_block && !is_closed_) {
      log_refusal(fmt::format("cannot accept a connection: {}", error.message()));
      return network_.loop_.post_after(accept_retry_delay, std::move(continuation));
    }
    socket_.wait_until_readable(std::move(continuation));
  }

  // May be called from any thread: shutting the socket down frees the port and ends the wait.
  void close() {
    is_closed_ = true;
    socket_.shut_down(SHUT_RDWR);
  }

 private:
  const TlsContext& get_context() {
    const TlsIdentity identity = options_.get_identity();
    if (!context_ || identity.certificate != certificate_) {
      context_ = TlsContext::make_server(identity, options_.check_client != nullptr);
      certificate_ = identity.certificate;
      if (options_.accepts_websocket && !options_.check_client)
        noise_identity_ = std::make_shared<const NoiseIdentity>(NoiseIdentity::from_tls_identity(identity));
    }
    return *context_;
  }

  std::shared_ptr<Handshake> find_oldest_handshake() {
    for (; !handshakes_.empty(); handshakes_.pop_front()) {
      if (auto handshake = handshakes_.front().lock(); handshake && handshake->is_pending()) return handshake;
    }
    return nullptr;
  }

  // At the limit the oldest unfinished handshake gives way, so silent sockets cannot keep clients out.
  void start_handshake(Socket socket, Address remote_address) {
    const std::shared_ptr<Handshake> oldest = find_oldest_handshake();
    if (static_cast<size_t>(slots_.use_count()) > options_.max_connection_count) {
      const std::string cause = fmt::format("the limit of {} connections is reached", options_.max_connection_count);
      if (!oldest) return log_refusal(cause);
      oldest->fail(cause);
    }
    auto on_finish = [weak_self = weak_from_this()](Result<SecureSocket> secure_socket) {
      const auto self = weak_self.lock();
      if (!self || self->is_closed_) return;
      if (!secure_socket) return self->log_refusal(secure_socket.error().message);
      self->admit_connection(*self->network_.add_connection(std::move(*secure_socket), self->options_.limits));
    };
    const auto handshake =
        std::make_shared<Handshake>(network_.loop_, network_.handshake_queue_, get_context(), std::move(on_finish));
    handshakes_.push_back(handshake);
    handshake->start_as_server(std::move(socket), std::move(remote_address), slots_, options_.handshake_timeout,
                               noise_identity_);
  }

  void admit_connection(TcpConnection& connection) {
    const Result<> verdict =
        options_.check_client ? options_.check_client(*connection.get_peer_certificate()) : Result<>();
    if (verdict) return on_accept_(connection.create_handle());
    const std::string& cause = verdict.error().message;
    log_refusal(fmt::format("cannot accept {}: {}", to_string(connection.get_remote_address()), cause));
    connection.close_with_cause(cause);
  }

  // Anyone can cause refusals, so they are logged at a bounded rate.
  void log_refusal(const std::string& cause) {
    const auto now = std::chrono::steady_clock::now();
    if (now < next_log_time_) return;
    next_log_time_ = now + 1s;
    spdlog::warn("listener {}: {}", to_string(options_.address), cause);
  }

  TcpNetwork& network_;
  Socket socket_;
  ListenOptions options_;
  AcceptHandler on_accept_;
  std::optional<TlsContext> context_;
  TlsCertificate certificate_;                              // of `context_`
  std::shared_ptr<const NoiseIdentity> noise_identity_;     // of `certificate_`
  std::deque<std::weak_ptr<Handshake>> handshakes_;         // In the order accepted.
  std::shared_ptr<void> slots_ = std::make_shared<char>();  // Every open socket holds one copy.
  std::chrono::steady_clock::time_point next_log_time_;
  std::atomic<bool> is_closed_ = false;
};

class TcpNetwork::TcpListener final : public Listener {
 public:
  explicit TcpListener(std::shared_ptr<Acceptor> acceptor) : acceptor_(std::move(acceptor)) {}
  ~TcpListener() override { acceptor_->close(); }
  const Address& get_address() const override { return acceptor_->get_address(); }

 private:
  std::shared_ptr<Acceptor> acceptor_;
};

Result<std::unique_ptr<Listener>> TcpNetwork::listen(ListenOptions options, AcceptHandler on_accept) {
  asio::io_context context;
  Tcp::acceptor bound = TUVALO_TRY(open_acceptor(context, options.address, options.is_port_shared));
  options.address.port = bound.local_endpoint().port();
  bound.native_non_blocking(true);
  Socket socket(loop_.get_poller(), FileDescriptor(bound.release()));
  auto acceptor = std::make_shared<Acceptor>(*this, std::move(socket), std::move(options), std::move(on_accept));
  loop_.post([acceptor] { acceptor->accept_next(); });
  return std::make_unique<TcpListener>(std::move(acceptor));
}

void TcpNetwork::connect(ConnectOptions options, ConnectHandler on_connect) {
  auto on_finish = [this, limits = options.limits, on_connect = std::move(on_connect)](Result<SecureSocket> socket) {
    if (!socket) return on_connect(tl::unexpected(std::move(socket.error())));
    on_connect(add_connection(std::move(*socket), limits)->create_handle());
  };
  ++starting_count_;
  loop_.post([this, options = std::move(options), on_finish = std::move(on_finish)] {
    const auto handshake =
        std::make_shared<Handshake>(loop_, handshake_queue_, get_client_context(options.identity), on_finish);
    handshake->start_as_client(options, resolver_);
    if (options.on_start) {
      options.on_start([&loop = loop_, weak = std::weak_ptr(handshake)] {
        if (auto pending = weak.lock()) loop.post([pending = std::move(pending)] { pending->fail("cancelled"); });
      });
    }
    // A host that does not answer must not count as a backlog.
    loop_.post_after(starting_duration, [this] { --starting_count_; });
  });
}

bool TcpNetwork::has_handshake_backlog() const {
  return starting_count_ + handshake_queue_.get_step_count() >= 2 * HandshakeQueue::max_running_count;
}

void TcpNetwork::adopt(ConnectionPtr connection, AcceptHandler on_adopted) {
  auto& source = dynamic_cast<TcpConnection&>(*connection);
  const auto link = std::make_shared<SecureSocket>(source.release_link(loop_.get_poller()));
  loop_.post([this, link, limits = source.get_limits(), on_adopted = std::move(on_adopted)] {
    on_adopted(add_connection(std::move(*link), limits)->create_handle());
  });
}

void TcpNetwork::abort_connections() {
  handshake_queue_.discard_steps();
  while (!connections_.empty()) {
    const std::shared_ptr<TcpConnection> connection = connections_.front().shared_from_this();
    connections_.pop_front();
    connection->abort();
  }
}

std::shared_ptr<TcpConnection> TcpNetwork::add_connection(SecureSocket socket, const ConnectionLimits& limits) {
  auto connection = std::make_shared<TcpConnection>(loop_, buffers_, std::move(socket), limits);
  connections_.push_back(*connection);
  return connection;
}

const TlsContext& TcpNetwork::get_client_context(const std::optional<TlsIdentity>& identity) {
  const auto certificate = identity ? std::optional(identity->certificate) : std::nullopt;
  if (!client_contexts_.contains(certificate)) {
    // A context holds its secret key, so that of a renewed identity is released.
    if (client_contexts_.size() >= max_client_context_count) client_contexts_.clear();
    client_contexts_.emplace(certificate, TlsContext::make_client(identity));
  }
  return client_contexts_.at(certificate);
}

}  // namespace tuvalo::net
