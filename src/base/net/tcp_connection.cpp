#include "net/tcp_connection.hpp"

#include "util/assert.hpp"

namespace tuvalo::net {
namespace {

constexpr size_t max_frames_per_turn = 256;
constexpr Duration closing_timeout = 2s;

}  // namespace

TcpConnection::TcpConnection(EventLoop& loop, TransferBuffers& buffers, SecureSocket secure_socket,
                             const ConnectionLimits& limits)
    : loop_(loop),
      buffers_(buffers),
      link_(std::move(secure_socket)),
      limits_(limits),
      peer_certificate_(link_.session->get_peer_certificate()),
      channel_binding_(link_.session->export_channel_binding()) {}

ConnectionPtr TcpConnection::create_handle() {
  return {static_cast<Connection*>(this), [owner = shared_from_this()](Connection*) mutable {
            std::shared_ptr<TcpConnection> self = std::move(owner);
            if (self->loop_.is_accessible()) return self->close();
            EventLoop& loop = self->loop_;
            loop.post([self = std::move(self)] { self->close(); });
          }};
}

void TcpConnection::start(ConnectionHandlers handlers) {
  TUVALO_ASSERT(handlers_ == nullptr);
  if (state_ != State::open && !close_cause_) return;
  handlers_ = std::make_shared<const ConnectionHandlers>(std::move(handlers));
  if (close_cause_) return schedule_close_report();
  schedule_read();
}

void TcpConnection::resume_reading() {
  is_paused_ = false;
  schedule_read();
}

void TcpConnection::schedule_read() {
  const bool is_reading = state_ == State::closing || (state_ == State::open && handlers_ && !is_paused_);
  if (!is_reading || std::exchange(is_read_scheduled_, true)) return;
  auto run_turn = [self = shared_from_this()] { self->run_read_turn(); };
  if (state_ == State::open && (!undelivered_.empty() || !link_.received.empty() || input_end_)) {
    loop_.post(std::move(run_turn));
  } else {
    link_.socket.wait_until_readable(std::move(run_turn));
  }
}

void TcpConnection::run_read_turn() {
  is_read_scheduled_ = false;
  if (state_ == State::closing) return discard_input();
  if (state_ == State::closed || is_paused_) return;

  // A handler may call schedule_read() before the leftover is known.
  is_read_scheduled_ = true;
  if (undelivered_.empty()) {
    ByteView plaintext = input_end_ ? ByteView() : receive_plaintext();
    deliver_frames(plaintext);
    undelivered_.assign(plaintext.begin(), plaintext.end());
    undelivered_offset_ = 0;
  } else {
    ByteView plaintext = ByteView(undelivered_).subspan(undelivered_offset_);
    deliver_frames(plaintext);
    undelivered_offset_ = undelivered_.size() - plaintext.size();
    if (plaintext.empty()) undelivered_ = Bytes();
  }
  is_read_scheduled_ = false;

  if (input_end_ && undelivered_.empty()) fail(*input_end_);
  schedule_read();
}

ByteView TcpConnection::receive_plaintext() {
  const Bytes received = std::exchange(link_.received, {});
  ByteView ciphertext = received;
  if (ciphertext.empty()) {
    // A connection that may send only small frames, such as one before its login, gets short turns.
    const size_t capacity =
        std::clamp(limits_.max_frame_bytes, TransferBuffers::min_read_bytes, TransferBuffers::max_read_bytes);
    ErrorCode error;
    const size_t size = link_.socket.read(MutableByteView(buffers_.read_ciphertext).first(capacity), error);
    if (error == asio::error::eof) {
      input_end_ = {CloseReason::closed_by_peer, "the peer closed the connection"};
    } else if (error && error != asio::error::would_block) {
      input_end_ = {CloseReason::transport_error, error.message()};
    }
    ciphertext = ByteView(buffers_.read_ciphertext).first(size);
  }
  const size_t size = link_.session->decrypt(ciphertext, buffers_.read_plaintext, input_end_);
  return ByteView(buffers_.read_plaintext).first(size);
}

void TcpConnection::deliver_frames(ByteView& plaintext) {
  const std::shared_ptr<const ConnectionHandlers> handlers = handlers_;
  for (size_t count = 0; count < max_frames_per_turn && state_ == State::open && !is_paused_; ++count) {
    auto frame = reader_.read_frame(plaintext, limits_.max_frame_bytes);
    if (!frame) return fail(std::move(frame.error()));
    if (!*frame) return;
    handlers->on_frame(**frame);
  }
}

void TcpConnection::discard_input() {
  ErrorCode error;
  link_.socket.read(buffers_.read_ciphertext, error);
  if (error && error != asio::error::would_block) return close_socket();
  schedule_read();
}

void TcpConnection::send(SharedFrame frame) {
  if (admit_frame(frame->size())) writer_.push_frame(std::move(frame));
}

void TcpConnection::send(ByteView frame) {
  if (admit_frame(frame.size())) writer_.push_frame(frame);
}

bool TcpConnection::admit_frame(size_t size) {
  if (state_ != State::open || is_output_ended_) return false;
  if (get_queued_bytes() + size > limits_.max_queued_bytes) {
    fail({CloseReason::send_queue_full,
          fmt::format("the peer reads too slowly: the send queue exceeds {} bytes", limits_.max_queued_bytes)});
    return false;
  }
  schedule_flush();
  return true;
}

void TcpConnection::schedule_flush() {
  if (!std::exchange(is_flush_scheduled_, true)) loop_.defer_flush([self = shared_from_this()] { self->flush(); });
}

void TcpConnection::flush() {
  is_flush_scheduled_ = false;
  if (state_ == State::closed || is_output_ended_) return;

  Result<> result;
  if (!unsent_.empty()) {
    result = send_ciphertext(unsent_);
  } else {
    Bytes& ciphertext = buffers_.write_ciphertext;
    ciphertext.clear();
    const size_t size = writer_.pop_bytes(buffers_.write_plaintext);
    if (size > 0) result = link_.session->encrypt(ByteView(buffers_.write_plaintext).first(size), ciphertext);
    if (state_ == State::closing && writer_.get_size() == 0) link_.session->write_close_notify(ciphertext);
    if (result) result = send_ciphertext(ciphertext);
  }

  if (!result) {
    // The read side reports the close, after the frames that arrived before it.
    writer_ = {};
    unsent_ = Bytes();
    is_output_ended_ = true;
    link_.socket.shut_down(SHUT_RDWR);
  } else if (get_queued_bytes() > 0) {
    is_flush_scheduled_ = true;
    link_.socket.wait_until_writable([self = shared_from_this()] { self->flush(); });
  } else if (state_ == State::closing) {
    is_output_ended_ = true;
    link_.socket.shut_down(SHUT_WR);
  }
}

Result<> TcpConnection::send_ciphertext(ByteView ciphertext) {
  ErrorCode error;
  const size_t size = link_.socket.write(ciphertext, error);
  if (error && error != asio::error::would_block) return make_error("{}", error.message());
  unsent_ = Bytes(ciphertext.begin() + static_cast<ptrdiff_t>(size), ciphertext.end());
  return {};
}

void TcpConnection::close() {
  const auto self = shared_from_this();
  if (state_ == State::open) begin_closing();
  release_handlers();
}

void TcpConnection::close_with_cause(std::string_view cause) {
  if (state_ == State::open) writer_.push_close_cause(cause);
  close();
}

void TcpConnection::abort() {
  close_socket();
  release_handlers();
}

SecureSocket TcpConnection::release_link(Poller& poller) {
  TUVALO_ASSERT(state_ == State::open && handlers_ == nullptr && !is_flush_scheduled_);
  state_ = State::closed;
  link_.socket.set_poller(poller);
  return std::exchange(link_, {.socket = Socket(loop_.get_poller())});
}

void TcpConnection::begin_closing() {
  if (loop_.is_stopping() || is_output_ended_) return close_socket();
  state_ = State::closing;
  schedule_flush();
  schedule_read();
  loop_.post_after(closing_timeout, [weak_self = weak_from_this()] {
    if (const auto self = weak_self.lock()) self->close_socket();
  });
}

void TcpConnection::close_socket() {
  state_ = State::closed;
  link_.socket.close();
  link_.session.reset();
  link_.listener_slot.reset();
  writer_ = {};
  unsent_ = Bytes();
}

void TcpConnection::fail(CloseCause cause) {
  if (state_ != State::open) return;
  if (cause.reason == CloseReason::frame_too_large) {
    writer_.push_close_cause(cause.message);
    begin_closing();
  } else {
    close_socket();
  }
  close_cause_ = std::move(cause);
  schedule_close_report();
}

void TcpConnection::schedule_close_report() {
  loop_.post([self = shared_from_this()] {
    if (!self->handlers_ || !self->close_cause_) return;
    const std::shared_ptr<const ConnectionHandlers> handlers = std::move(self->handlers_);
    const CloseCause cause = *std::exchange(self->close_cause_, std::nullopt);
    if (handlers->on_close) handlers->on_close(cause);
  });
}

void TcpConnection::release_handlers() {
  close_cause_.reset();
  // A handler may hold the user's last reference, whose release calls close() again.
  const std::shared_ptr<const ConnectionHandlers> handlers = std::move(handlers_);
}

}  // namespace tuvalo::net
