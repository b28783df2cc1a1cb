#include "net/address.hpp"

#include <algorithm>
#include <cctype>
#include <charconv>

namespace tuvalo::net {

Result<Address> parse_address(std::string_view text) {
  const size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) return make_error("address \"{}\" is not of the form host:port", text);
  std::string_view host = text.substr(0, colon);
  const std::string_view port_text = text.substr(colon + 1);

  const bool is_bracketed = host.starts_with('[') && host.ends_with(']');
  if (is_bracketed) host = host.substr(1, host.size() - 2);
  const auto is_host_character = [&](unsigned char character) {
    return std::isalnum(character) != 0 || character == '.' || character == '-' || character == '_' ||
           (is_bracketed && character == ':');
  };
  constexpr size_t max_host_length = 253;
  if (host.empty() || host.size() > max_host_length || !std::ranges::all_of(host, is_host_character)) {
    return make_error("address \"{}\" has no valid host; expected a DNS name, an IPv4 address or [IPv6]", text);
  }

  Address address{.host = std::string(host)};
  const auto [end, error] = std::from_chars(port_text.begin(), port_text.end(), address.port);
  if (error != std::errc{} || end != port_text.end()) {
    return make_error("address \"{}\" has no valid port; expected a number from 0 to 65535", text);
  }
  return address;
}

std::string to_string(const Address& address) {
  if (address.host.find(':') != std::string::npos) return fmt::format("[{}]:{}", address.host, address.port);
  return fmt::format("{}:{}", address.host, address.port);
}

}  // namespace tuvalo::net
