// Takes a TCP connection through the TLS or Noise handshake, within a timeout. The key exchange and signatures run on a
// worker pool, so a burst of new connections does not delay the loop's established ones.
#pragma once

#include "net/handshake_queue.hpp"
#include "net/noise_session.hpp"
#include "net/tcp_connection.hpp"

namespace tuvalo::net {

class Handshake : public std::enable_shared_from_this<Handshake> {
 public:
  using Handler = std::function<void(Result<SecureSocket>)>;

  // `on_finish` is called once, on the loop.
  Handshake(EventLoop& loop, HandshakeQueue& queue, TlsContext context, Handler on_finish);

  // A host name is resolved on `resolver`.
  void start_as_client(const ConnectOptions& options, Resolver& resolver);
  // With `noise_identity`, the client's first byte chooses between TLS and WebSocket.
  void start_as_server(Socket socket, Address remote_address, std::shared_ptr<void> listener_slot, Duration timeout,
                       std::shared_ptr<const NoiseIdentity> noise_identity);
  bool is_pending() const { return on_finish_ != nullptr; }
  // Closes the socket and reports `cause`, unless the handshake has finished.
  void fail(const std::string& cause);

 private:
  void start_timer(Duration timeout);
  // Tries `endpoints` in order, and fails with the last error.
  void connect_socket(std::vector<Tcp::endpoint> endpoints, ErrorCode last_error);
  void configure_socket();
  void receive_input();
  void queue_step();
  // Fails the handshake if the peer has already given it up. Returns is_pending().
  bool check_peer();
  void compute_step();
  void send_output();

  EventLoop& loop_;
  HandshakeQueue& queue_;
  TlsContext context_;
  std::shared_ptr<const NoiseIdentity> noise_identity_;
  Handler on_finish_;                                     // Empty once called.
  CertificateCheck check_peer_ = accept_any_certificate;  // A listener checks after the handshake.
  SecureSocket link_;
  Bytes output_;
  Result<bool> progress_;  // Of the latest step: whether it was the last.
  bool has_sent_output_ = false;
};

}  // namespace tuvalo::net
