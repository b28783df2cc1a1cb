// Finds a request's endpoint, and runs its handler with the services of the request's account. HTTP and the WebSocket
// API share it.
#pragma once

#include <atomic>
#include <mutex>

#include "gateway/served_account.hpp"

namespace tuvalo::gateway {

// Thread-safe.
class Router {
 public:
  // `max_unanswered_count` is that of all requests without an API key, which never use an account's share.
  Router(const SharedServices& shared, const AccountRegistry& registry, size_t max_unanswered_count);

  // A route that `describes_account` then describes `account` without an API key. Call it before the server starts.
  void set_only_account(ServedAccount& account) { only_account_ = &account; }
  // The account of `api_key`, which the request has in `source`. Null if `access` needs none and the key names none.
  [[nodiscard]] ApiResult<ServedAccount*> find_account(Access access, std::optional<std::string_view> api_key,
                                                       std::string_view source) const;

  void set_ready() { is_ready_ = true; }
  // Until set_ready(), refusals name the latest such error, unless it may concern another account.
  void set_connection_error(const Error& error);
  // `name` is a method and a path, such as "GET /fapi/v1/time".
  const Route* find_route(std::string_view name) const;
  // The caller has checked the route's access. Calls `reply` once, on any thread.
  void start(const Route& route, ServedAccount* account, Parameters parameters, Reply reply);

 private:
  std::string describe_connection_error();

  const AccountRegistry& registry_;
  ServedAccount* only_account_ = nullptr;
  RequestLane public_lane_;
  PublicServices public_services_;
  const Clock& clock_;
  Routes routes_;
  std::atomic<bool> is_ready_ = false;
  std::mutex mutex_;  // guards the two below
  std::string connection_error_;
  Instant connection_error_time_;
};

}  // namespace tuvalo::gateway
