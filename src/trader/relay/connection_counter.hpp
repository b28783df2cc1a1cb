// Counts a relay's connections, in total and by host.
#pragma once

#include <boost/asio/ip/address.hpp>
#include <map>
#include <string>

namespace tuvalo::relay {

// An IPv6 /64 counts as one host. Loopback counts only toward the total.
class ConnectionCounter {
 public:
  ConnectionCounter(size_t max_count, size_t max_host_count) : max_count_(max_count), max_host_count_(max_host_count) {}

  // Returns false, and counts nothing, if a connection from `address` would exceed a limit.
  [[nodiscard]] bool add_connection(const boost::asio::ip::address& address);
  void remove_connection(const boost::asio::ip::address& address);

 private:
  size_t max_count_;
  size_t max_host_count_;
  size_t count_ = 0;
  std::map<std::string, size_t> host_counts_;
};

}  // namespace tuvalo::relay
