#include "net/resolver.hpp"

#include <map>
#include <mutex>

#include "net/thread.hpp"

namespace tuvalo::net {

struct Resolver::State {
  explicit State(Lookup function) : lookup(std::move(function)) {}

  Lookup lookup;
  std::mutex mutex;
  std::map<Address, std::vector<Handler>> pending;  // one entry per running thread
};

Resolver::Resolver(Lookup lookup) : state_(std::make_shared<State>(std::move(lookup))) {}

void Resolver::resolve(const Address& address, Handler on_resolved) {
  ErrorCode parse_error;
  const asio::ip::address ip = asio::ip::make_address(address.host, parse_error);
  if (!parse_error) return on_resolved({{ip, address.port}}, {});

  const std::lock_guard lock(state_->mutex);
  const auto [entry, is_new] = state_->pending.try_emplace(address);
  entry->second.push_back(std::move(on_resolved));
  if (!is_new) return;
  start_thread("resolver", Priority::normal, [state = state_, address] {
    ErrorCode error;
    const std::vector<Tcp::endpoint> endpoints = state->lookup(address, error);
    const std::lock_guard result_lock(state->mutex);
    const auto finished = state->pending.extract(address);
    for (const Handler& handler : finished.mapped()) handler(endpoints, error);
  }).detach();
}

void Resolver::cancel_requests() {
  const std::lock_guard lock(state_->mutex);
  for (auto& [address, handlers] : state_->pending) handlers.clear();
}

}  // namespace tuvalo::net
