// Looks host names up. The system's lookup blocks and cannot be cancelled, so each name that is being looked up has a
// thread of its own: a name whose servers do not answer delays neither another name nor the end of the process.
#pragma once

#include <functional>
#include <memory>

#include "net/asio_helpers.hpp"

namespace tuvalo::net {

// Thread-safe.
class Resolver {
 public:
  using Lookup = std::function<std::vector<Tcp::endpoint>(const Address& address, ErrorCode& error)>;
  using Handler = std::function<void(const std::vector<Tcp::endpoint>& endpoints, ErrorCode error)>;

  explicit Resolver(Lookup lookup = resolve_address);
  Resolver(const Resolver&) = delete;
  ~Resolver() { cancel_requests(); }

  // Concurrent requests for one address share a lookup. `on_resolved` runs on any thread, and must not use the
  // resolver.
  void resolve(const Address& address, Handler on_resolved);
  // Destroys the handlers that have not run.
  void cancel_requests();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace tuvalo::net
