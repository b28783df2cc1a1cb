// Finds a request's endpoint, and runs its handler on the account's loop. HTTP and the WebSocket API share it.
#pragma once

#include <atomic>

#include "gateway/routes.hpp"

namespace tuvalo::gateway {

// Thread-safe.
class Router {
 public:
  Router(Services services, TaskRunner& loop);

  void set_ready() { is_ready_ = true; }
  // `name` is a method and a path, such as "GET /fapi/v1/time".
  const Route* find_route(std::string_view name) const;
  // The caller has checked the route's access. Calls `reply` once, on any thread.
  void start(const Route& route, Parameters parameters, Reply reply);

 private:
  Services services_;
  TaskRunner& loop_;
  Routes routes_;
  std::atomic<bool> is_ready_ = false;
};

}  // namespace tuvalo::gateway
