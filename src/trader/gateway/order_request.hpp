// Reads Binance's order parameters. A feature that this chain lacks is refused by name, never ignored.
#pragma once

#include "gateway/markets.hpp"

namespace tuvalo::gateway {

struct OrderRequest {
  protocol::PlaceOrder order;  // Without its id.
  std::string name;            // Empty if the request has none.
  bool awaits_outcome = false;
  bool is_name_generated = false;
};

[[nodiscard]] ApiResult<OrderRequest> parse_order_request(const Parameters& parameters, const Markets& markets);

// Both refuse a value that is off the grid or not positive.
[[nodiscard]] ApiResult<protocol::Price> parse_price(const Parameters& parameters, std::string_view name,
                                                     const Market& market);
[[nodiscard]] ApiResult<protocol::Size> parse_quantity(const Parameters& parameters, const Market& market);
[[nodiscard]] ApiResult<protocol::Side> parse_side(const Parameters& parameters);
// Reads newOrderRespType: false for ACK, and true for RESULT.
[[nodiscard]] ApiResult<bool> parse_awaits_outcome(const Parameters& parameters, bool fallback);
// Fails if a modify's parameters ask for anything but another price or quantity than `terms` has.
[[nodiscard]] ApiResult<> check_modify_parameters(const Parameters& parameters, const protocol::PlaceOrder& terms);

}  // namespace tuvalo::gateway
