// How a handler answers its request. The account's loop bounds the gateway's rate, so it can leave the building of a
// body to the connection's thread.
#pragma once

#include "gateway/api_error.hpp"

namespace tuvalo::gateway {

class ReplyBody {
 public:
  ReplyBody() = default;
  template <std::convertible_to<json::value> Value>
  ReplyBody(Value value) : value_(std::move(value)) {}
  // `builder` runs on another thread, so it must own what it reads.
  static ReplyBody defer(std::function<json::value()> builder) {
    ReplyBody body;
    body.builder_ = std::move(builder);
    return body;
  }

  bool is_deferred() const { return builder_ != nullptr; }
  json::value build() && { return is_deferred() ? builder_() : std::move(value_); }

 private:
  json::value value_;
  std::function<json::value()> builder_;
};

using Reply = std::function<void(ApiResult<ReplyBody>)>;

// `connection` is an HttpResponder or a WebSocket, and `send(*connection, result)` writes to it.
template <class Connection, class Send>
Reply make_reply(std::shared_ptr<Connection> connection, Send send) {
  return [connection = std::move(connection), send = std::move(send)](ApiResult<ReplyBody> result) {
    if (!result) return send(*connection, tl::unexpected(std::move(result.error())));
    if (!result->is_deferred()) return send(*connection, std::move(*result).build());
    connection->post(
        [connection, send, body = std::move(*result)]() mutable { send(*connection, std::move(body).build()); });
  };
}

}  // namespace tuvalo::gateway
