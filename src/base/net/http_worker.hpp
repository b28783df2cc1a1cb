// What the HTTP server's sessions and WebSocket sessions share.
#pragma once

#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http/message.hpp>
#include <boost/beast/http/string_body.hpp>
#include <mutex>

#include "net/asio_helpers.hpp"
#include "net/connection_table.hpp"
#include "net/http.hpp"
#include "util/task_runner.hpp"

namespace tuvalo::net {

namespace beast = boost::beast;
using BeastRequest = beast::http::request<beast::http::string_body>;
using HttpStream = beast::tcp_stream;

// The way into one server thread from other threads. It outlives the server, and drops tasks once that has stopped.
class HttpMailbox {
 public:
  explicit HttpMailbox(asio::io_context& context) : context_(&context) {}

  void post(Task task) {
    const std::lock_guard lock(mutex_);
    if (context_ != nullptr) asio::post(*context_, std::move(task));
  }

  void close() {
    const std::lock_guard lock(mutex_);
    context_ = nullptr;
  }

 private:
  std::mutex mutex_;
  asio::io_context* context_;
};

// An accepted connection, which stays on one server thread.
struct HttpConnection {
  HttpStream stream;
  const HttpServerOptions& options;
  std::shared_ptr<HttpMailbox> mailbox;
  std::unique_ptr<ConnectionTable::Slot> server_slot;
};

void start_websocket_session(HttpConnection connection, const BeastRequest& request, WebSocketHandlers handlers);

}  // namespace tuvalo::net
