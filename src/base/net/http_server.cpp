#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/websocket/rfc6455.hpp>

#include "net/http_parser.hpp"
#include "net/http_worker.hpp"
#include "net/thread.hpp"
#include "util/assert.hpp"

namespace tuvalo::net {
namespace {

namespace http = beast::http;

using RequestParser = BoundedParser<true>;

constexpr size_t max_accept_batch_count = 64;
constexpr int max_kernel_unsent_bytes = 64 << 10;
constexpr std::string_view continue_response = "HTTP/1.1 100 Continue\r\n\r\n";

HttpFields list_headers(const BeastRequest& message) {
  HttpFields headers;
  for (const auto& field : message) headers.emplace_back(field.name_string(), field.value());
  return headers;
}

Result<HttpRequest> convert_request(BeastRequest& message, const Address& remote_address) {
  const std::string_view target = message.target();
  const size_t question_mark = target.find('?');
  HttpRequest request{.method = message.method_string(), .remote_address = remote_address};
  request.path = TUVALO_TRY(decode_url_component(target.substr(0, question_mark)));
  if (question_mark != std::string_view::npos) request.raw_query = target.substr(question_mark + 1);
  request.query = TUVALO_TRY(parse_query(request.raw_query));
  request.headers = list_headers(message);
  request.body = std::move(message.body());
  return request;
}

// A line break in a value would start another header.
std::string remove_line_breaks(std::string text) {
  std::erase_if(text, [](char character) { return character == '\r' || character == '\n'; });
  return text;
}

// The request is not read, so a client that has sent one may see a reset instead.
void refuse_connection(Tcp::socket& socket, size_t max_connection_count) {
  const std::string response = fmt::format(
      "HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\n\r\nall {} connections are busy; retry later\n",
      max_connection_count);
  ::send(socket.native_handle(), response.data(), response.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
}

// Reads one request, waits for its answer, writes it, and repeats. Its pending operation keeps it alive.
class HttpSession : public std::enable_shared_from_this<HttpSession> {
 public:
  HttpSession(HttpConnection connection, const HttpHandler& handler, Address remote_address)
      : connection_(std::move(connection)),
        handler_(handler),
        remote_address_(std::move(remote_address)),
        buffer_(make_read_buffer(connection_.options.max_header_bytes, read_bytes)),
        reply_timer_(connection_.stream.get_executor()) {
    set_option(Tcp::no_delay(true));
    // Otherwise each unread response holds megabytes of the kernel's TCP memory, which all of the host's sockets share.
    set_option(asio::detail::socket_option::integer<IPPROTO_TCP, TCP_NOTSENT_LOWAT>(max_kernel_unsent_bytes));
  }

  // Runs on the accepting thread. The slot is evictable at once, or one batch of accepts could fill the table.
  void start() {
    mark_waiting(0);
    connection_.mailbox->post([self = shared_from_this()] { self->read_request(); });
  }

  void read_request() {
    parser_.emplace(connection_.options.max_header_bytes, connection_.options.max_body_bytes);
    mark_waiting(0);
    connection_.stream.expires_after(connection_.options.transfer_timeout);
    http::async_read_header(connection_.stream, buffer_, *parser_,
                            [self = shared_from_this()](ErrorCode error, size_t) { self->handle_header(error); });
  }

  // Returns true for the first answer to the request `request_number` only.
  bool claim_answer(uint64_t request_number) {
    if (request_number != next_answer_number_) return false;
    ++next_answer_number_;
    reply_timer_.cancel();
    return true;
  }

  void write_response(HttpResponse response) {
    response_ = {};
    response_.result(response.status);
    response_.version(parser_->get().version());
    response_.set(http::field::content_type, remove_line_breaks(response.content_type));
    response_.set("X-Content-Type-Options", "nosniff");
    for (const auto& [name, value] : connection_.options.common_response_headers) response_.set(name, value);
    for (const auto& [name, value] : response.headers) response_.set(name, remove_line_breaks(value));
    response_.keep_alive(parser_->is_done() && parser_->get().keep_alive());
    response_.content_length(response.body.size());
    if (parser_->get().method() != http::verb::head) response_.body() = std::move(response.body);
    mark_waiting(response_.body().capacity());
    connection_.stream.expires_after(connection_.options.transfer_timeout);
    http::async_write(connection_.stream, response_, [self = shared_from_this()](ErrorCode error, size_t) {
      if (error) return;
      if (std::exchange(self->response_, {}).keep_alive()) return self->read_request();
      ::shutdown(self->connection_.stream.socket().native_handle(), SHUT_WR);
      self->connection_.stream.expires_after(2s);
      self->discard_input();
    });
  }

  void upgrade_to_websocket(WebSocketHandlers handlers) {
    start_websocket_session(std::move(connection_), parser_->get(), std::move(handlers));
  }

 private:
  static constexpr size_t read_bytes = 4096;

  void handle_request(ErrorCode error);

  void handle_header(ErrorCode error) {
    if (error || parser_->is_done()) return handle_request(error);
    const BeastRequest& message = parser_->get();
    if (const auto& refuse_body = connection_.options.refuse_body) {
      if (auto response = refuse_body(list_headers(message))) return write_response(std::move(*response));
    }
    if (message.version() < 11 || !beast::iequals(message[http::field::expect], "100-continue")) return read_body();
    asio::async_write(connection_.stream, asio::buffer(continue_response),
                      [self = shared_from_this()](ErrorCode write_error, size_t) {
                        if (!write_error) self->read_body();
                      });
  }

  void read_body() {
    http::async_read(connection_.stream, buffer_, *parser_,
                     [self = shared_from_this()](ErrorCode error, size_t) { self->handle_request(error); });
  }

  void set_option(const auto& option) {
    ErrorCode ignored;
    connection_.stream.socket().set_option(option, ignored);  // NOLINT(bugprone-unused-return-value)
  }

  void mark_waiting(size_t response_bytes) {
    connection_.server_slot->mark_waiting(response_bytes,
                                          [weak_self = weak_from_this(), mailbox = connection_.mailbox] {
                                            mailbox->post([weak_self] {
                                              const auto self = weak_self.lock();
                                              if (!self) return;
                                              // A reset also frees the kernel's buffers.
                                              self->set_option(Tcp::socket::linger(true, 0));
                                              self->connection_.stream.close();
                                            });
                                          });
  }

  void write_error(unsigned status, const std::string& cause) {
    const auto& make_response = connection_.options.make_error_response;
    write_response(make_response ? make_response(status, cause) : HttpResponse{status, "text/plain", cause + "\n"});
  }

  void report_read_error(ErrorCode error) {
    const HttpServerOptions& options = connection_.options;
    if (error == http::error::body_limit) {
      write_error(413, fmt::format("the request body exceeds {} bytes", options.max_body_bytes));
    } else if (error == http::error::header_limit) {
      write_error(431, fmt::format("the request header exceeds {} bytes, or one field {}", options.max_header_bytes,
                                   RequestParser::max_field_bytes));
    } else if (error == http::error::buffer_overflow) {
      write_error(431, fmt::format("a header line, chunk line or trailer exceeds {} bytes", options.max_header_bytes));
    } else if (error != http::error::end_of_stream &&
               error.category() == make_error_code(http::error::bad_method).category()) {
      write_error(400, "malformed HTTP request: " + error.message());
    }
  }

  // Closing with unread input would reset the connection, and the client could lose the response.
  void discard_input() {
    buffer_.clear();
    connection_.stream.async_read_some(buffer_.prepare(buffer_.max_size()),
                                       [self = shared_from_this()](ErrorCode error, size_t) {
                                         if (!error) self->discard_input();
                                       });
  }

  HttpConnection connection_;
  const HttpHandler& handler_;
  Address remote_address_;
  beast::flat_buffer buffer_;
  std::optional<RequestParser> parser_;
  http::response<http::string_body> response_;
  asio::steady_timer reply_timer_;
  uint64_t next_answer_number_ = 0;
};

class Responder final : public HttpResponder {
 public:
  Responder(std::weak_ptr<HttpSession> session, std::shared_ptr<HttpMailbox> mailbox, uint64_t request_number,
            bool is_upgrade)
      : session_(std::move(session)),
        mailbox_(std::move(mailbox)),
        request_number_(request_number),
        is_upgrade_(is_upgrade) {}

  void reply(HttpResponse response) override {
    post_answer([response = std::move(response)](HttpSession& session) mutable {
      session.write_response(std::move(response));
    });
  }

  bool is_websocket_upgrade() const override { return is_upgrade_; }

  void accept_websocket(WebSocketHandlers handlers) override {
    TUVALO_ASSERT(is_upgrade_);
    post_answer([handlers = std::move(handlers)](HttpSession& session) { session.upgrade_to_websocket(handlers); });
  }

  void post(Task task) override { mailbox_->post(std::move(task)); }

 private:
  void post_answer(std::function<void(HttpSession&)> answer) {
    mailbox_->post([weak_session = session_, number = request_number_, answer = std::move(answer)] {
      const auto session = weak_session.lock();
      if (session && session->claim_answer(number)) answer(*session);
    });
  }

  std::weak_ptr<HttpSession> session_;
  std::shared_ptr<HttpMailbox> mailbox_;
  uint64_t request_number_;
  bool is_upgrade_;
};

void HttpSession::handle_request(ErrorCode error) {
  if (error) return report_read_error(error);
  Result<HttpRequest> request = convert_request(parser_->get(), remote_address_);
  if (!request) return write_error(400, request.error().message);

  connection_.server_slot->mark_busy();
  const uint64_t number = next_answer_number_;
  reply_timer_.expires_after(connection_.options.reply_timeout);
  reply_timer_.async_wait([self = shared_from_this(), number](ErrorCode) {
    if (self->claim_answer(number)) self->write_error(504, "the server gave no answer within its reply timeout");
  });
  handler_(std::move(*request), std::make_shared<Responder>(weak_from_this(), connection_.mailbox, number,
                                                            beast::websocket::is_upgrade(parser_->get())));
}

class BeastServer final : public HttpServer {
 public:
  BeastServer(HttpServerOptions options, HttpHandler handler)
      : options_(std::move(options)), handler_(std::move(handler)), workers_(options_.thread_count) {}

  ~BeastServer() override {
    for (Worker& worker : workers_) {
      worker.mailbox->close();
      worker.context.stop();
    }
    for (Worker& worker : workers_) {
      if (worker.thread.joinable()) worker.thread.join();
    }
    // The pending accept holds a socket of another worker.
    for (Worker& worker : workers_) worker.context.shutdown();
  }

  Result<> start() {
    acceptor_ = TUVALO_TRY(open_acceptor(workers_.front().context, options_.address, false));
    acceptor_->non_blocking(true);
    options_.address.port = acceptor_->local_endpoint().port();
    accept_next();
    for (Worker& worker : workers_) {
      worker.thread = start_thread("http", options_.priority, [&worker] {
        const auto guard = asio::make_work_guard(worker.context);
        worker.context.run();
      });
    }
    return {};
  }

  const Address& get_address() const override { return options_.address; }

 private:
  struct Worker {
    IoContext context{1};
    std::shared_ptr<HttpMailbox> mailbox = std::make_shared<HttpMailbox>(context);
    std::thread thread;
  };

  Worker& get_next_worker() { return workers_[accepted_count_ % workers_.size()]; }

  // Each asynchronous accept waits for a turn of every busy connection, so one at a time cannot drain a backlog.
  void accept_backlog() {
    for (size_t count = 0; count < max_accept_batch_count; ++count) {
      ErrorCode error;
      Worker& worker = get_next_worker();
      Tcp::socket socket = acceptor_->accept(worker.context, error);
      if (error) return;
      start_session(worker, std::move(socket));
    }
  }

  void accept_next() {
    Worker& worker = get_next_worker();
    acceptor_->async_accept(worker.context, [this, &worker](ErrorCode error, Tcp::socket socket) {
      if (error) {
        retry_timer_.expires_after(accept_retry_delay);
        return retry_timer_.async_wait([this](ErrorCode) { accept_next(); });
      }
      start_session(worker, std::move(socket));
      accept_backlog();
      accept_next();
    });
  }

  void start_session(Worker& worker, Tcp::socket socket) {
    ++accepted_count_;
    ErrorCode ignored;
    Address remote_address = to_address(socket.remote_endpoint(ignored));
    auto slot = connections_.add_connection(remote_address.host);
    if (!slot) return refuse_connection(socket, options_.max_connection_count);
    const auto session = std::make_shared<HttpSession>(
        HttpConnection{HttpStream(std::move(socket)), options_, worker.mailbox, std::move(slot)}, handler_,
        std::move(remote_address));
    session->start();
  }

  HttpServerOptions options_;
  HttpHandler handler_;
  ConnectionTable connections_{options_.max_connection_count, options_.max_unsent_response_bytes};
  std::vector<Worker> workers_;
  std::optional<Tcp::acceptor> acceptor_;
  asio::steady_timer retry_timer_{workers_.front().context};
  size_t accepted_count_ = 0;
};

}  // namespace

Result<std::unique_ptr<HttpServer>> start_http_server(HttpServerOptions options, HttpHandler handler) {
  TUVALO_ASSERT(options.thread_count > 0);
  auto server = std::make_unique<BeastServer>(std::move(options), std::move(handler));
  TUVALO_TRY(server->start());
  return server;
}

}  // namespace tuvalo::net
