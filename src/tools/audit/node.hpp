// One validator's or observer's public HTTP API (docs/http-api.md). Nothing that it returns is verified here.
#pragma once

#include <chrono>
#include <functional>

#include "audit/chain_types.hpp"

namespace tuvalo::audit {

// The node gave no usable reply.
struct NodeError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Returns the body for a request target, or nothing for status 404. Throws NodeError. Thread-safe.
using FetchFunction = std::function<std::optional<std::string>(const std::string& target)>;

inline constexpr std::string_view without_outputs = "&outputs=0";

struct NodeStatus {
  std::string state;
  Height height = 0;
  uint64_t age_ms = 0;
  uint64_t request_time_ms = 0;  // Unix time on this host.
  TUVALO_FIELDS(state, height, age_ms, request_time_ms)

  bool is_live() const { return state == "live"; }
};

struct Node {
  std::string name;
  FetchFunction fetch;

  NodeStatus read_status() const;

  // The items from `first` on, which may be fewer than `count` or none.
  template <class Item>
  std::vector<Item> read_range(std::string_view endpoint, uint64_t first, uint64_t count,
                               std::string_view suffix = "") const {
    return read_items<Item>(fmt::format("/v1/raw/{}?from={}&count={}{}", endpoint, first, count, suffix));
  }

  template <class Item>
  std::vector<Item> read_items(const std::string& target) const {
    const auto body = fetch(target);
    try {
      return body ? decode_value<std::vector<Item>>(*body) : std::vector<Item>();
    } catch (const DecodeError& error) {
      throw NodeError(fmt::format("malformed reply to {}: {}", target, error.what()));
    }
  }
};

}  // namespace tuvalo::audit
