#include "sim/network.hpp"

#include "crypto/hash.hpp"
#include "sim/endpoint.hpp"

namespace tuvalo::sim {

constexpr Duration min_delay = 100us;
constexpr Duration connect_retry_interval = 250ms;

struct Fabric::Server {
  Socket socket;
  net::ListenOptions options;
  net::AcceptHandler on_accept;
};

class Fabric::Listener final : public net::Listener {
 public:
  explicit Listener(std::shared_ptr<Server> server) : server_(std::move(server)) {}
  const net::Address& get_address() const override { return server_->options.address; }

 private:
  std::shared_ptr<Server> server_;
};

struct Fabric::Attempt {
  Socket socket;
  net::ConnectOptions options;
  net::ConnectHandler on_connect;
  Instant deadline;
};

Uplink* Fabric::find_bottleneck(HostId sender, HostId receiver) {
  if (const auto found = uplinks_.find(sender); found != uplinks_.end()) return &found->second;
  const auto found = downlinks_.find(receiver);
  return found != downlinks_.end() ? &found->second : nullptr;
}

Duration Fabric::draw_delay(HostId sender, HostId receiver) {
  const HostConditions& from = conditions_[sender];
  const HostConditions& to = conditions_[receiver];
  Duration delay = scheduler_.draw(min_delay, max_delay_) + from.extra_delay + to.extra_delay;
  const uint64_t loss_percent = std::max(from.loss_percent, to.loss_percent);
  if (loss_percent > 0 && scheduler_.draw_chance(loss_percent)) delay += scheduler_.draw(5ms, 250ms);
  return delay;
}

void Fabric::choose_twin(HostId peer, HostId visible, HostId hidden) {
  hidden_links_.erase(std::minmax(peer, visible));
  hidden_links_.insert(std::minmax(peer, hidden));
  reset_connections(hidden, {}, peer);
}

void Fabric::reset_connections(HostId host, Duration notice_delay, std::optional<HostId> peer) {
  std::erase_if(endpoints_, [](const std::weak_ptr<Endpoint>& endpoint) { return endpoint.expired(); });
  for (const std::weak_ptr<Endpoint>& weak : endpoints_) {
    const std::shared_ptr<Endpoint> endpoint = weak.lock();
    const HostId own_host = endpoint->get_identity().socket.host;
    const HostId peer_host = endpoint->get_identity().peer_host;
    if (own_host == host && peer.value_or(peer_host) == peer_host) endpoint->reset({});
    if (peer_host == host && peer.value_or(own_host) == own_host) endpoint->reset(notice_delay);
  }
}

Result<std::unique_ptr<net::Listener>> Fabric::listen(Socket socket, net::ListenOptions options,
                                                      net::AcceptHandler on_accept) {
  auto server = std::make_shared<Server>(Server{socket, std::move(options), std::move(on_accept)});
  std::erase_if(servers_, [](const std::weak_ptr<Server>& other) { return other.expired(); });
  servers_.push_back(server);
  return std::make_unique<Listener>(std::move(server));
}

std::shared_ptr<Fabric::Server> Fabric::find_server(HostId client, const net::Address& address) {
  for (const std::weak_ptr<Server>& weak : servers_) {
    std::shared_ptr<Server> server = weak.lock();
    if (!server || server->options.address != address) continue;
    if (!hidden_links_.contains(std::minmax(client, server->socket.host))) return server;
  }
  return nullptr;
}

void Fabric::connect(Socket socket, net::ConnectOptions options, net::ConnectHandler on_connect) {
  const Instant now = scheduler_.get_now();
  const Instant deadline = now + options.timeout;
  auto attempt = std::make_shared<Attempt>(Attempt{socket, std::move(options), std::move(on_connect), deadline});
  socket.queue->add(now + scheduler_.draw(min_delay, 2 * max_delay_), [this, attempt] { try_connect(attempt); });
}

void Fabric::try_connect(const std::shared_ptr<Attempt>& attempt) {
  const Instant now = scheduler_.get_now();
  if (now >= attempt->deadline) return attempt->on_connect(make_error("the connection timed out"));
  const HostId client = attempt->socket.host;
  const std::shared_ptr<Server> server = find_server(client, attempt->options.address);
  if (!server) return attempt->on_connect(make_error("the connection was refused"));
  if (is_cut(client, server->socket.host) || is_cut(server->socket.host, client)) {
    return attempt->socket.queue->add(std::min(now + connect_retry_interval, attempt->deadline),
                                      [this, attempt] { try_connect(attempt); });
  }
  const net::TlsCertificate certificate = server->options.get_identity().certificate;
  if (const Result<> verdict = attempt->options.check_server(certificate); !verdict)
    return attempt->on_connect(tl::unexpected(verdict.error()));
  accept(attempt, server, certificate);
}

// The handshake needs the server's loop to run, so it times out against a paused or stopped process.
void Fabric::accept(const std::shared_ptr<Attempt>& attempt, const std::shared_ptr<Server>& server,
                    const net::TlsCertificate& server_certificate) {
  const net::ConnectOptions& options = attempt->options;
  const HostId client_host = attempt->socket.host;
  const HostId server_host = server->socket.host;
  const net::ChannelBinding binding = crypto::hash_encoded("sim/channel", scheduler_.draw());
  std::optional<net::TlsCertificate> client_certificate;
  if (options.identity && server->options.check_client) client_certificate = options.identity->certificate;
  const auto client_end =
      std::make_shared<Endpoint>(*this,
                                 Endpoint::Identity{attempt->socket, server_host, options.address.port,
                                                    server_certificate, binding, options.address},
                                 options.limits);
  const auto server_end = std::make_shared<Endpoint>(*this,
                                                     Endpoint::Identity{server->socket,
                                                                        client_host,
                                                                        options.address.port,
                                                                        client_certificate,
                                                                        binding,
                                                                        {fmt::format("host-{}", client_host), 1}},
                                                     server->options.limits);
  client_end->set_peer(server_end);
  server_end->set_peer(client_end);
  endpoints_.insert(endpoints_.end(), {client_end, server_end});

  const auto finish = [attempt](Result<net::ConnectionPtr> connection) {
    if (attempt->on_connect) std::exchange(attempt->on_connect, nullptr)(std::move(connection));
  };
  attempt->socket.queue->add(attempt->deadline, [finish] { finish(make_error("the handshake timed out")); });
  const Duration delay = 2 * draw_delay(client_host, server_host);
  server->socket.queue->add(scheduler_.get_now() + delay, [=, this, weak_server = std::weak_ptr(server)] {
    attempt->socket.queue->add(scheduler_.get_now() + delay / 2, [finish, client_end] { finish(client_end); });
    const std::shared_ptr<Server> listening = weak_server.lock();
    if (!listening) return;
    const net::CertificateCheck& check = listening->options.check_client;
    if (!check || (client_certificate && check(*client_certificate))) listening->on_accept(server_end);
  });
}

}  // namespace tuvalo::sim
