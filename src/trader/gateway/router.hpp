// Finds a request's endpoint, and runs its handler on the account's loop. HTTP and the WebSocket API share it.
#pragma once

#include <atomic>
#include <mutex>

#include "gateway/routes.hpp"

namespace tuvalo::gateway {

// Thread-safe.
class Router {
 public:
  Router(Services services, TaskRunner& loop, const Clock& clock);

  void set_ready() { is_ready_ = true; }
  // Until set_ready(), refusals name the latest such error.
  void set_connection_error(const Error& error);
  // `name` is a method and a path, such as "GET /fapi/v1/time".
  const Route* find_route(std::string_view name) const;
  // The caller has checked the route's access. Calls `reply` once, on any thread.
  void start(const Route& route, Parameters parameters, Reply reply);

 private:
  std::string describe_connection_error();

  Services services_;
  TaskRunner& loop_;
  const Clock& clock_;
  Routes routes_;
  std::atomic<bool> is_ready_ = false;
  std::mutex mutex_;  // guards the two below
  std::string connection_error_;
  Instant connection_error_time_;
};

}  // namespace tuvalo::gateway
