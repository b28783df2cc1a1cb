#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <deque>

#include "net/gathering_socket.hpp"

namespace tuvalo::net {
namespace {

namespace websocket = beast::websocket;

// The server's total counts a queue in multiples of this, so a shorter queue takes no lock and is never evicted.
constexpr size_t backlog_unit_bytes = 64 << 10;

// Its pending read keeps it alive.
class WebSocketSession : public std::enable_shared_from_this<WebSocketSession> {
 public:
  WebSocketSession(HttpConnection connection, WebSocketHandlers handlers)
      : stream_(connection.stream.release_socket()),
        options_(connection.options),
        mailbox_(std::move(connection.mailbox)),
        server_slot_(std::move(connection.server_slot)),
        handlers_(std::move(handlers)) {}

  void accept_upgrade(const BeastRequest& request);

  void queue_message(std::string message) {
    if (is_closing_) return;
    queued_bytes_ += message.size();
    if (queued_bytes_ > options_.max_websocket_queued_bytes) return abort();
    queue_.push_back(std::move(message));
    report_backlog();
    if (queue_.size() == 1) write_next();
  }

  void close() {
    if (!std::exchange(is_closing_, true) && queue_.empty()) write_next();
  }

  void abort() {
    is_closing_ = true;
    beast::close_socket(beast::get_lowest_layer(stream_));
  }

 private:
  void report_backlog() {
    const size_t backlog_bytes = queued_bytes_ / backlog_unit_bytes * backlog_unit_bytes;
    if (std::exchange(reported_bytes_, backlog_bytes) == backlog_bytes) return;
    if (backlog_bytes == 0) return server_slot_->mark_busy();
    server_slot_->mark_waiting(backlog_bytes, [weak_self = weak_from_this(), mailbox = mailbox_] {
      mailbox->post([weak_self] {
        if (const auto self = weak_self.lock()) self->abort();
      });
    });
  }

  void read_next() {
    stream_.async_read(buffer_, [self = shared_from_this()](ErrorCode error, size_t size) {
      if (error) {
        self->abort();
        if (self->handlers_.on_close) self->handlers_.on_close();
        return;
      }
      if (self->handlers_.on_message)
        self->handlers_.on_message({static_cast<char*>(self->buffer_.data().data()), size});
      self->buffer_.clear();
      self->read_next();
    });
  }

  void write_next() {
    stream_.next_layer().set_more_writes(queue_.size() > 1);
    if (queue_.empty()) {
      if (is_closing_) stream_.async_close(websocket::close_code::normal, [self = shared_from_this()](ErrorCode) {});
      return;
    }
    stream_.async_write(asio::buffer(queue_.front()), [self = shared_from_this()](ErrorCode error, size_t) {
      if (error) return self->abort();
      self->queued_bytes_ -= self->queue_.front().size();
      self->queue_.pop_front();
      self->report_backlog();
      self->write_next();
    });
  }

  websocket::stream<GatheringSocket, /*deflateSupported=*/false> stream_;
  const HttpServerOptions& options_;
  std::shared_ptr<HttpMailbox> mailbox_;
  std::unique_ptr<ConnectionTable::Slot> server_slot_;
  WebSocketHandlers handlers_;
  beast::flat_buffer buffer_;
  std::deque<std::string> queue_;  // The front is being written.
  size_t queued_bytes_ = 0;
  size_t reported_bytes_ = 0;
  bool is_closing_ = false;
};

class WebSocketHandle final : public WebSocket {
 public:
  WebSocketHandle(std::weak_ptr<WebSocketSession> session, std::shared_ptr<HttpMailbox> mailbox)
      : session_(std::move(session)), mailbox_(std::move(mailbox)) {}

  void send(std::string message) override {
    send_deferred([message = std::move(message)]() mutable { return std::move(message); });
  }

  void send_deferred(std::function<std::string()> build_message) override {
    const std::lock_guard lock(outbox_->mutex);
    outbox_->messages.push_back(std::move(build_message));
    if (outbox_->messages.size() > 1) return;
    mailbox_->post([weak_session = session_, outbox = outbox_] {
      std::unique_lock outbox_lock(outbox->mutex);
      const auto builders = std::exchange(outbox->messages, {});
      outbox_lock.unlock();
      const auto session = weak_session.lock();
      if (!session) return;
      for (const auto& build : builders) session->queue_message(build());
    });
  }

  void close() override {
    mailbox_->post([weak_session = session_] {
      if (const auto session = weak_session.lock()) session->close();
    });
  }

  void abort() override {
    mailbox_->post([weak_session = session_] {
      if (const auto session = weak_session.lock()) session->abort();
    });
  }

 private:
  // One task of the server thread takes all the messages that are waiting by then.
  struct Outbox {
    std::mutex mutex;
    std::vector<std::function<std::string()>> messages;
  };

  std::shared_ptr<Outbox> outbox_ = std::make_shared<Outbox>();
  std::weak_ptr<WebSocketSession> session_;
  std::shared_ptr<HttpMailbox> mailbox_;
};

void WebSocketSession::accept_upgrade(const BeastRequest& request) {
  stream_.set_option(websocket::stream_base::timeout::suggested(beast::role_type::server));
  stream_.read_message_max(options_.max_body_bytes);
  stream_.auto_fragment(false);
  stream_.async_accept(request, [self = shared_from_this()](ErrorCode error) {
    if (error) return;
    if (self->handlers_.on_open) self->handlers_.on_open(std::make_shared<WebSocketHandle>(self, self->mailbox_));
    self->read_next();
  });
}

}  // namespace

void start_websocket_session(HttpConnection connection, const BeastRequest& request, WebSocketHandlers handlers) {
  std::make_shared<WebSocketSession>(std::move(connection), std::move(handlers))->accept_upgrade(request);
}

}  // namespace tuvalo::net
