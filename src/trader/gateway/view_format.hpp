// Formatting that the views share with the terminal.
#pragma once

#include "exchange/decimal.hpp"
#include "gateway/views.hpp"

namespace tuvalo::gateway {

using exchange::format_money;

inline constexpr const char* settlement_asset = "USDC";
// For an amount that the gateway does not know, in a field that clients require.
inline constexpr const char* unknown_amount = "NaN";
inline constexpr int64_t bps_scale = 10'000;

inline std::string format_price(protocol::Price price, const Market& market) {
  return exchange::format_price(price, market.parameters);
}

inline std::string format_size(protocol::Size size, const Market& market) {
  return exchange::format_size(size, market.parameters);
}

// `notional` / |`size`|, to a ten-thousandth of a tick.
inline std::string format_average_price(protocol::Money notional, protocol::Size size, const Market& market) {
  if (size.value == 0) return "0";
  const protocol::MarketParameters& parameters = market.parameters;
  const __int128 divisor = static_cast<__int128>(std::abs(size.value)) * parameters.tick_lot_value;
  const __int128 fine_ticks = (static_cast<__int128>(notional.value) * 10'000 + divisor / 2) / divisor;
  return exchange::format_multiple(static_cast<int64_t>(fine_ticks),
                                   {parameters.tick.mantissa, static_cast<uint8_t>(parameters.tick.scale + 4)});
}

// Negative for a short position.
inline protocol::Money compute_notional(protocol::Price price, protocol::Size size, const Market& market) {
  const long double estimate = static_cast<long double>(price.value) * size.value * market.parameters.tick_lot_value;
  if (std::abs(estimate) >= INT64_MAX) return protocol::Money(estimate > 0 ? INT64_MAX : -INT64_MAX);
  return protocol::Money(price.value * size.value * market.parameters.tick_lot_value);
}

}  // namespace tuvalo::gateway
