// A TCP endpoint and its text form.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "util/codec.hpp"

namespace tuvalo::net {

struct Address {
  std::string host;  // A DNS name, an IPv4 address, or an IPv6 address without brackets.
  uint16_t port = 0;

  TUVALO_FIELDS(host, port)
  friend auto operator<=>(const Address&, const Address&) = default;
};

// Parses "host:port" or "[ipv6]:port". Port 0 asks a listener to choose a free port.
[[nodiscard]] Result<Address> parse_address(std::string_view text);
std::string to_string(const Address& address);

}  // namespace tuvalo::net
