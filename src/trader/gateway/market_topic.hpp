// The names of Binance's market streams that the gateway serves.
#pragma once

#include "gateway/parameters.hpp"

namespace tuvalo::gateway {

struct MarketTopic {
  // A `trade` topic never has an event.
  enum class Kind : uint8_t { mark_price, mark_candle, candle, ticker, contract_info, trade, depth, book_ticker };

  Kind kind = Kind::mark_price;
  std::string symbol{};    // Empty for all markets.
  uint64_t period_s = 1;   // Between two mark price events.
  std::string interval{};  // Of a candle.
  size_t level_count = 0;  // Of a depth's events. Zero for the changes of all levels.

  bool includes_symbol(std::string_view name) const { return symbol.empty() || is_equal_ignoring_case(symbol, name); }
  bool needs_candles() const { return kind == Kind::mark_candle || kind == Kind::candle || kind == Kind::ticker; }
  bool needs_book() const { return kind >= Kind::depth; }
};

[[nodiscard]] ApiResult<MarketTopic> parse_market_topic(std::string_view name);

}  // namespace tuvalo::gateway
