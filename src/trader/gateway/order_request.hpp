// Reads Binance's order parameters. A feature that this chain lacks is refused by name, never ignored.
#pragma once

#include "gateway/markets.hpp"
#include "gateway/reply.hpp"

namespace tuvalo::gateway {

struct OrderRequest {
  protocol::PlaceOrder order;  // Without its id.
  std::string name;            // Empty if the request has none.
  ReplyStage reply_stage = ReplyStage::preconfirmed;
  bool is_name_generated = false;
};

[[nodiscard]] ApiResult<OrderRequest> parse_order_request(const Parameters& parameters, const Markets& markets);

// Both refuse a value that is off the grid or not positive.
[[nodiscard]] ApiResult<protocol::Price> parse_price(const Parameters& parameters, std::string_view name,
                                                     const Market& market);
[[nodiscard]] ApiResult<protocol::Size> parse_quantity(const Parameters& parameters, const Market& market,
                                                       std::string_view name = "quantity");
[[nodiscard]] ApiResult<protocol::Side> parse_side(const Parameters& parameters);
// Reads newOrderRespType.
[[nodiscard]] ApiResult<ReplyStage> parse_reply_stage(const Parameters& parameters, ReplyStage fallback);
// Fails if a modify's parameters ask for anything but another price or quantity than `terms` has.
[[nodiscard]] ApiResult<> check_modify_parameters(const Parameters& parameters, const protocol::PlaceOrder& terms);

}  // namespace tuvalo::gateway
