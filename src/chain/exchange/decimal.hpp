// Exact conversion between decimal text and ticks, lots and micro-USD. Text off the grid is refused, never rounded.
#pragma once

#include "protocol/trading.hpp"

namespace tuvalo::exchange {

// `text` is digits with an optional minus sign and decimal point. An error names the tick, the lot or the micro-USD.
[[nodiscard]] Result<protocol::Price> parse_price(std::string_view text, const protocol::MarketParameters& market);
[[nodiscard]] Result<int32_t> parse_peg_offset(std::string_view text, const protocol::MarketParameters& market);
[[nodiscard]] Result<protocol::Size> parse_size(std::string_view text, const protocol::MarketParameters& market);
[[nodiscard]] Result<protocol::Money> parse_money(std::string_view text);

// Formats `count` x `unit` with as many decimal places as `unit` has.
std::string format_multiple(int64_t count, protocol::Decimal unit);
std::string format_price(protocol::Price price, const protocol::MarketParameters& market);
std::string format_size(protocol::Size size, const protocol::MarketParameters& market);
std::string format_money(protocol::Money amount);

}  // namespace tuvalo::exchange
