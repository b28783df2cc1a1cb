// The listen key and the WebSocket connections that hold it. Events are formatted on a runner of their own, so that a
// block's burst does not delay new orders.
#pragma once

#include <mutex>

#include "gateway/views.hpp"
#include "util/task_runner.hpp"

namespace tuvalo::gateway {

// Thread-safe.
class UserStream {
 public:
  // The key follows from `api_secret` and never expires, so a bot's connection resumes after a restart.
  UserStream(std::string_view api_secret, TaskRunner& runner, const Clock& clock);

  const std::string& get_listen_key() const { return listen_key_; }
  [[nodiscard]] ApiResult<> accept(std::string_view listen_key, net::HttpResponder& responder);
  void close_connections();

  bool has_connections() const { return !copy_sockets().empty(); }
  void publish(std::vector<OrderChange> order_changes, std::optional<AccountChange> account_change, MarketsPtr markets);

 private:
  std::vector<std::shared_ptr<net::WebSocket>> copy_sockets() const;

  std::string listen_key_;
  TaskRunner& runner_;
  const Clock& clock_;
  mutable std::mutex mutex_;
  std::vector<std::shared_ptr<net::WebSocket>> sockets_;
};

}  // namespace tuvalo::gateway
