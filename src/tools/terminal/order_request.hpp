// Turns what a trader types into an order. A price or size off the market's grid is refused, never rounded.
#pragma once

#include "gateway/markets.hpp"

namespace tuvalo::terminal {

struct OrderRequest {
  protocol::Side side = protocol::Side::buy;
  std::string size;
  std::string market;
  std::string price;  // A limit, or the word "market".
  std::optional<protocol::TimeInForce> time_in_force;
  bool reduce_only = false;
  std::optional<std::string> stop_price;
  std::optional<std::string> take_profit_price;
  std::optional<uint16_t> max_slippage_bps;
  std::optional<protocol::ClientOrderId> id;
  bool may_open_position = false;  // Turns off the default that a stop which guards a position is reduce-only.
  std::optional<std::string> peg_offset{};
  std::optional<uint32_t> lifetime_seconds{};
  std::optional<std::string> attached_take_profit_price{};
  std::optional<std::string> attached_stop_loss_price{};
  std::optional<uint16_t> trailing_bps{};
  std::optional<std::string> activation_price{};
};

struct ProtectionRequest {
  std::string market;
  uint32_t window_ms = 0;
  std::optional<std::string> max_size;
  uint16_t max_fill_count = 0;
};

struct ModifyRequest {
  protocol::ClientOrderId id = 0;
  std::optional<std::string> price;
  std::optional<std::string> total_size;
};

// These ignore letter case.
[[nodiscard]] Result<protocol::Side> parse_side(const std::string& text);
[[nodiscard]] Result<protocol::TimeInForce> parse_time_in_force(const std::string& text);
[[nodiscard]] Result<const gateway::Market*> find_market(const gateway::Markets& markets, std::string_view name);

// The order's id is 0 if the request has none. Its lifetime counts from `now_ms`.
[[nodiscard]] Result<protocol::PlaceOrder> make_order(const OrderRequest& request, const gateway::Markets& markets,
                                                      uint64_t now_ms = 0);
[[nodiscard]] Result<protocol::SetMakerProtection> make_protection(const ProtectionRequest& request,
                                                                   const gateway::Market& market);
[[nodiscard]] Result<protocol::AmendOrder> make_amendment(const ModifyRequest& request, const gateway::Market& market);

}  // namespace tuvalo::terminal
