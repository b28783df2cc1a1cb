// The names of Binance's market streams that the gateway serves.
#pragma once

#include "gateway/api_error.hpp"

namespace tuvalo::gateway {

struct MarketTopic {
  enum class Kind : uint8_t { mark_price, mark_candle, contract_info };

  Kind kind = Kind::mark_price;
  std::string symbol{};    // Empty for all markets.
  uint64_t period_s = 1;   // Between two mark price events.
  std::string interval{};  // Of a candle.
};

[[nodiscard]] ApiResult<MarketTopic> parse_market_topic(std::string_view name);

}  // namespace tuvalo::gateway
