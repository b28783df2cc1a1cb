// Decides whether a request may reach the API. Any web page can make a browser send requests to loopback, and DNS
// rebinding lets it read the replies, so the host name and the origin are checked before the credentials.
#pragma once

#include "gateway/config.hpp"
#include "gateway/parameters.hpp"

namespace tuvalo::gateway {

// Takes a host without brackets or port.
bool is_loopback_name(std::string_view host);

// The Host header names loopback, and an Origin header, if any, is the gateway's own.
[[nodiscard]] ApiResult<> check_host_and_origin(const net::HttpRequest& request);
// The last parameter of the query or of the body is `signature`: the HMAC of the raw query and body without it.
[[nodiscard]] ApiResult<> check_signature(const net::HttpRequest& request, const Credentials& credentials);
// In the WebSocket API `signature` covers the other parameters, sorted by name.
[[nodiscard]] ApiResult<> check_signature(const Parameters& parameters, const Credentials& credentials);
[[nodiscard]] ApiResult<> check_timestamp(const Parameters& parameters, uint64_t now_ms);

// HMAC-SHA256, in hexadecimal.
std::string compute_signature(std::string_view secret, std::string_view payload);

}  // namespace tuvalo::gateway
