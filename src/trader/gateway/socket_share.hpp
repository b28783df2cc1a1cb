// A WebSocket's entry in the gateway's table of them, under the account that it serves. When the table is full, a new
// socket evicts the oldest of the owner that has most, and all sockets without an account have one owner. So no client
// can use up the sockets of an account that has fewer than it.
#pragma once

#include "net/connection_table.hpp"
#include "net/http.hpp"

namespace tuvalo::gateway {

// Not thread-safe.
class SocketShare {
 public:
  explicit SocketShare(net::ConnectionTable& table) : table_(table) {}

  // `owner` is empty for a socket without an account. A socket stays with its first account.
  void set_owner(const std::shared_ptr<net::WebSocket>& socket, const std::string& owner) {
    if (slot_ && (has_account_ || owner.empty())) return;
    has_account_ = !owner.empty();
    slot_.reset();
    slot_ = table_.add_connection(owner);
    slot_ ? slot_->mark_waiting(0, [socket] { socket->abort(); }) : socket->abort();
  }
  void release() { slot_.reset(); }

 private:
  net::ConnectionTable& table_;
  std::unique_ptr<net::ConnectionTable::Slot> slot_;
  bool has_account_ = false;
};

}  // namespace tuvalo::gateway
