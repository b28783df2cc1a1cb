#include "relay/connection_counter.hpp"

#include "util/bytes.hpp"

namespace tuvalo::relay {
namespace {

namespace ip = boost::asio::ip;

// Empty for loopback.
std::string get_host_key(const ip::address& address) {
  if (address.is_v4()) return address.is_loopback() ? "" : address.to_string();
  const ip::address_v6 v6 = address.to_v6();
  if (v6.is_v4_mapped()) return get_host_key(ip::make_address_v4(ip::v4_mapped, v6));
  return v6.is_loopback() ? "" : to_hex(ByteView(v6.to_bytes()).first(8));
}

}  // namespace

bool ConnectionCounter::add_connection(const ip::address& address) {
  if (count_ == max_count_) return false;
  const std::string host = get_host_key(address);
  size_t& host_count = host_counts_[host];
  if (!host.empty() && host_count == max_host_count_) return false;
  ++count_;
  ++host_count;
  return true;
}

void ConnectionCounter::remove_connection(const ip::address& address) {
  const std::string host = get_host_key(address);
  --count_;
  if (--host_counts_.at(host) == 0) host_counts_.erase(host);
}

}  // namespace tuvalo::relay
