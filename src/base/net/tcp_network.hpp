// The Network of an EventLoop: listeners and outgoing connections over TCP.
#pragma once

#include <atomic>
#include <map>

#include "net/handshake_queue.hpp"
#include "net/tcp_connection.hpp"

namespace tuvalo::net {

class TcpNetwork final : public Network {
 public:
  TcpNetwork(EventLoop& loop, WorkerPool& handshake_pool, Resolver& resolver)
      : loop_(loop), handshake_queue_(loop, handshake_pool), resolver_(resolver) {}

  [[nodiscard]] Result<std::unique_ptr<Listener>> listen(ListenOptions options, AcceptHandler on_accept) override;
  void connect(ConnectOptions options, ConnectHandler on_connect) override;
  bool has_handshake_backlog() const override;
  void adopt(ConnectionPtr connection, AcceptHandler on_adopted) override;

  // Releases every connection's handlers, which may be all that keeps it alive, and the queued handshakes.
  void abort_connections();

 private:
  class Acceptor;
  class TcpListener;

  std::shared_ptr<TcpConnection> add_connection(SecureSocket socket, const ConnectionLimits& limits);
  const TlsContext& get_client_context(const std::optional<TlsIdentity>& identity);

  EventLoop& loop_;
  HandshakeQueue handshake_queue_;
  std::atomic<size_t> starting_count_ = 0;  // Outgoing connections that are on their way to `handshake_queue_`.
  Resolver& resolver_;
  TransferBuffers buffers_;
  std::map<std::optional<TlsCertificate>, TlsContext> client_contexts_;
  boost::intrusive::list<TcpConnection, boost::intrusive::constant_time_size<false>> connections_;
};

}  // namespace tuvalo::net
