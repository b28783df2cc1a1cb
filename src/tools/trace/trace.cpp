#include "trace/trace.hpp"

namespace tuvalo::trace {

protocol::MarketParameters make_market_parameters(const TraceHeader& header, protocol::MarketId market) {
  static constexpr std::array base_names{"BTC", "ETH", "SOL", "XRP", "BNB", "DOGE", "ADA", "LINK", "AVAX", "LTC"};
  const TraceMarket& source = header.markets[market];
  protocol::MarketParameters parameters;
  parameters.name =
      market < base_names.size() ? fmt::format("{}USDC", base_names[market]) : fmt::format("COIN{}USDC", market);
  parameters.tick = {1, 1};
  parameters.lot = {source.tick_lot_value, 5};
  while (parameters.lot.scale > 0 && parameters.lot.mantissa % 10 == 0) {
    parameters.lot.mantissa /= 10;
    --parameters.lot.scale;
  }
  parameters.tick_lot_value = source.tick_lot_value;
  parameters.tiers = {{protocol::Money(0), source.initial_margin_bps, source.maintenance_margin_bps}};
  parameters.min_notional = protocol::Money(0);
  parameters.maker_fee_ppm = source.maker_fee_ppm;
  parameters.taker_fee_ppm = source.taker_fee_ppm;
  parameters.price_band_bps = source.price_band_bps;
  return parameters;
}

}  // namespace tuvalo::trace
