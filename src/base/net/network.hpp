// Ordered, reliable frames between authenticated endpoints. SystemRuntime implements it with TLS 1.3 over TCP, and the
// simulator in memory.
//
// A Network, its listeners and its connections belong to one Loop: call them only from that loop's tasks, or after the
// runtime has stopped. Callbacks run as tasks of that loop, never from inside a call to these interfaces, and may
// release the object that they came from.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "net/address.hpp"
#include "net/certificate.hpp"
#include "util/bytes.hpp"
#include "util/time.hpp"

namespace tuvalo::net {

// Equal at both ends of one connection and different for every other (RFC 9266, or the Noise handshake hash), so a
// signature over it cannot be relayed to another connection.
using ChannelBinding = FixedBytes<32>;
using SharedFrame = std::shared_ptr<const Bytes>;

struct ConnectionLimits {
  // A longer incoming frame closes the connection with CloseReason::frame_too_large.
  size_t max_frame_bytes = size_t{1} << 20;
  // A send that takes get_queued_bytes() past this closes the connection with CloseReason::send_queue_full.
  size_t max_queued_bytes = size_t{16} << 20;
};

enum class CloseReason : uint8_t { closed_by_peer, transport_error, frame_too_large, send_queue_full };

struct CloseCause {
  CloseReason reason = CloseReason::closed_by_peer;
  std::string message;
};

struct ConnectionHandlers {
  // The view is valid only during the call.
  std::function<void(ByteView frame)> on_frame;
  // Called at most once, and last. Never called after close() or after the last reference is released.
  std::function<void(const CloseCause& cause)> on_close;
};

// Releasing the last reference is the same as close(). Handlers are released when the connection closes.
class Connection {
 public:
  virtual ~Connection() = default;

  // Starts reading. Call it once; no frame is lost before it.
  virtual void start(ConnectionHandlers handlers) = 0;

  // Queues one frame. All frames sent during one task leave together. Does nothing on a closed connection.
  virtual void send(SharedFrame frame) = 0;
  virtual void send(ByteView frame) = 0;
  // Bytes accepted by send() that the operating system has not taken yet.
  virtual size_t get_queued_bytes() const = 0;
  // Bytes that have arrived of a frame that is not complete yet. Zero if the implementation cannot tell.
  virtual size_t get_partial_frame_bytes() const { return 0; }
  // Whether the operating system holds bytes that the loop has not read yet. False if the implementation cannot tell.
  virtual bool has_unread_input() const { return false; }

  // Applies from the next frame on, for instance after a login.
  virtual void set_limits(const ConnectionLimits& limits) = 0;
  // No on_frame call starts between pause_reading() and resume_reading(); the peer sees back pressure.
  virtual void pause_reading() = 0;
  virtual void resume_reading() = 0;

  // Sends what is queued, for a bounded time, and closes. No handler is called afterwards.
  virtual void close() = 0;

  // Empty for an accepted connection whose listener does not ask for client certificates.
  virtual const std::optional<TlsCertificate>& get_peer_certificate() const = 0;
  virtual const ChannelBinding& get_channel_binding() const = 0;
  virtual const Address& get_remote_address() const = 0;
};
using ConnectionPtr = std::shared_ptr<Connection>;

struct ListenOptions {
  Address address;
  // Called on the listener's loop.
  IdentitySource get_identity;
  // If set, every client must show a certificate that passes. It is called on the listener's loop, in the same task as
  // the accept handler.
  CertificateCheck check_client;
  ConnectionLimits limits;
  // Connections past this count, handshakes included, are closed at once.
  size_t max_connection_count = 65'536;
  Duration handshake_timeout = 10s;
  // Lets listeners of several loops share one port. The kernel spreads connections over them, and no longer reports
  // the port as in use to another such listener of the same user.
  bool is_port_shared = false;
  // The port also takes Noise over WebSocket, as in noise_session.hpp, unless `check_client` is set.
  bool accepts_websocket = false;
};

// Destroying a listener frees its port and cancels its handshakes. Accepted connections stay open.
class Listener {
 public:
  virtual ~Listener() = default;
  // The bound address, with the chosen port if port 0 was asked for.
  virtual const Address& get_address() const = 0;
};

struct ConnectOptions {
  Address address;
  // The handshake fails unless the server's certificate passes. It is called on any thread.
  CertificateCheck check_server = make_pinned_key_check({});
  // Needed if the server asks for client certificates. In TLS 1.3 a client learns that its own was refused only after
  // its side of the handshake, so that refusal arrives through on_close.
  std::optional<TlsIdentity> identity;
  ConnectionLimits limits;
  // Covers name resolution, the TCP connection and the handshake.
  Duration timeout = 5s;
  // Optional. It may be called once on the loop, with a function that makes the attempt fail unless it has ended.
  // Neither end then computes the rest of the handshake.
  std::function<void(std::function<void()> cancel)> on_start{};
};

using AcceptHandler = std::function<void(ConnectionPtr connection)>;
using ConnectHandler = std::function<void(Result<ConnectionPtr> connection)>;

class Network {
 public:
  virtual ~Network() = default;
  // Unlike the rest, this may also be called from another thread, so that start-up can report a port in use.
  [[nodiscard]] virtual Result<std::unique_ptr<Listener>> listen(ListenOptions options, AcceptHandler on_accept) = 0;
  // Calls `on_connect` exactly once, unless the runtime stops first.
  virtual void connect(ConnectOptions options, ConnectHandler on_connect) = 0;
  // Whether a new handshake would wait for this process's own threads. A caller with many connections to open, or with
  // a timeout that leads to another attempt, should then wait.
  virtual bool has_handshake_backlog() const { return false; }
  // Moves a connection that is not started yet to this network. Unlike the rest, call it on the connection's own loop.
  // `on_adopted` gets its replacement on this network's loop.
  virtual void adopt(ConnectionPtr connection, AcceptHandler on_adopted) = 0;
};

}  // namespace tuvalo::net
