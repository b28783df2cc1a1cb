// A Connection over an established SecureSession and a TCP socket.
//
// A connection owns no read or write buffer. It waits for readiness, then reads, decrypts and delivers through buffers
// that the whole loop shares, and keeps only what is left over. Each turn handles a bounded number of bytes and frames.
#pragma once

#include <boost/intrusive/list.hpp>

#include "net/event_loop.hpp"
#include "net/framing.hpp"
#include "net/socket.hpp"
#include "net/tls.hpp"

namespace tuvalo::net {

// What a completed handshake leaves.
struct SecureSocket {
  Socket socket;
  Address remote_address;
  std::unique_ptr<SecureSession> session;
  // Ciphertext that arrived together with the end of the handshake; at most min_read_bytes.
  Bytes received;
  // Counts the socket toward its listener's max_connection_count for as long as it is held.
  std::shared_ptr<void> listener_slot;
};

struct TransferBuffers {
  static constexpr size_t min_read_bytes = size_t{32} << 10;
  static constexpr size_t max_read_bytes = size_t{256} << 10;
  static constexpr size_t max_write_bytes = size_t{256} << 10;

  // Left uninitialized, so that a loop without connections does not touch their pages.
  FixedBytes<max_read_bytes> read_ciphertext;
  FixedBytes<max_read_bytes + SecureSession::max_record_bytes> read_plaintext;
  FixedBytes<max_write_bytes> write_plaintext;
  Bytes write_ciphertext;
};

class TcpConnection final
    : public Connection,
      public std::enable_shared_from_this<TcpConnection>,
      public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  TcpConnection(EventLoop& loop, TransferBuffers& buffers, SecureSocket secure_socket, const ConnectionLimits& limits);

  // Returns the user's reference, whose release closes the connection. Pending operations hold their own.
  ConnectionPtr create_handle();

  void start(ConnectionHandlers handlers) override;
  void send(SharedFrame frame) override;
  void send(ByteView frame) override;
  size_t get_queued_bytes() const override { return writer_.get_size() + unsent_.size(); }
  size_t get_partial_frame_bytes() const override { return reader_.get_partial_bytes(); }
  bool has_unread_input() const override { return link_.socket.is_readable(); }
  void set_limits(const ConnectionLimits& limits) override { limits_ = limits; }
  void pause_reading() override { is_paused_ = true; }
  void resume_reading() override;
  void close() override;
  const std::optional<TlsCertificate>& get_peer_certificate() const override { return peer_certificate_; }
  const ChannelBinding& get_channel_binding() const override { return channel_binding_; }
  const Address& get_remote_address() const override { return link_.remote_address; }

  // As close(), and tells the peer why.
  void close_with_cause(std::string_view cause);
  // Closes the socket at once and calls no handler.
  void abort();
  // Leaves this connection closed, and returns its socket for the loop of `poller`. Nothing may be sent or read yet.
  SecureSocket release_link(Poller& poller);
  const ConnectionLimits& get_limits() const { return limits_; }

 private:
  enum class State : uint8_t {
    open,
    // Sending what is queued, then discarding input until the peer closes: closing a socket with unread input would
    // reset it, and the peer could lose the last frames.
    closing,
    closed,
  };

  void schedule_read();
  void run_read_turn();
  ByteView receive_plaintext();
  void deliver_frames(ByteView& plaintext);
  void discard_input();

  bool admit_frame(size_t size);
  void schedule_flush();
  void flush();
  Result<> send_ciphertext(ByteView ciphertext);

  void begin_closing();
  void close_socket();
  void fail(CloseCause cause);
  void schedule_close_report();
  void release_handlers();

  EventLoop& loop_;
  TransferBuffers& buffers_;
  SecureSocket link_;
  ConnectionLimits limits_;
  std::optional<TlsCertificate> peer_certificate_;
  ChannelBinding channel_binding_;
  // Shared, so that a handler that closes the connection is not destroyed while it runs.
  std::shared_ptr<const ConnectionHandlers> handlers_;
  std::optional<CloseCause> close_cause_;
  State state_ = State::open;

  FrameReader reader_;
  Bytes undelivered_;  // Plaintext left by a pause or by the end of a turn.
  size_t undelivered_offset_ = 0;
  std::optional<CloseCause> input_end_;  // Reported once the frames before it are delivered.
  bool is_paused_ = false;
  bool is_read_scheduled_ = false;

  FrameWriter writer_;
  Bytes unsent_;  // Ciphertext that the socket did not take.
  bool is_flush_scheduled_ = false;
  bool is_output_ended_ = false;
};

}  // namespace tuvalo::net
