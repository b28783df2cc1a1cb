#include <numeric>

#include "exchange/limits.hpp"
#include "gateway/view_format.hpp"

namespace tuvalo::gateway {
namespace {

using namespace protocol;

// What Binance gives as the delivery date of a perpetual.
constexpr uint64_t perpetual_delivery_time_ms = 4'133'404'800'000;

std::string format_bps(int64_t bps) { return exchange::format_multiple(bps, {1, 4}); }

Money get_tier_cap(const Market& market, size_t tier_index) {
  const std::vector<MarginTier>& tiers = market.parameters.tiers;
  return tier_index + 1 < tiers.size() ? tiers[tier_index + 1].notional_floor : Money(exchange::max_notional);
}

// Clients hold prices and quantities in 64 bits with 9 decimals, and skip a market whose filters exceed that.
int64_t limit_listed_count(int64_t unit_count, Decimal unit) {
  __int128 max_value = 9'000'000'000;
  for (int digit = 0; digit < unit.scale; ++digit) max_value *= 10;
  return static_cast<int64_t>(std::min<__int128>(unit_count, max_value / unit.mantissa));
}

std::string format_funding_rate(int64_t rate_ppb) { return exchange::format_multiple(rate_ppb, {1, 9}); }

uint64_t get_next_funding_time_ms(uint64_t now_ms) { return (now_ms / funding_interval_ms + 1) * funding_interval_ms; }

const char* format_contract_status(MarketState state) {
  return std::array{"TRADING", "PENDING_TRADING", "PRE_SETTLE", "CLOSE"}.at(static_cast<size_t>(state));
}

}  // namespace

json::object describe_market(const Market& market) {
  const MarketParameters& parameters = market.parameters;
  const std::string_view name = parameters.name;
  const std::string_view quote = settlement_asset;
  const std::string lot = format_size(Size(1), market);
  const std::string tick = format_price(Price(1), market);
  const std::string max_size = format_size(Size(limit_listed_count(exchange::max_size, parameters.lot)), market);
  const std::string max_price =
      format_price(Price(limit_listed_count(get_max_price(market).value, parameters.tick)), market);
  json::array filters;
  filters.push_back({{"filterType", "PRICE_FILTER"}, {"tickSize", tick}, {"minPrice", tick}, {"maxPrice", max_price}});
  for (const char* type : {"LOT_SIZE", "MARKET_LOT_SIZE"}) {
    filters.push_back({{"filterType", type}, {"stepSize", lot}, {"minQty", lot}, {"maxQty", max_size}});
  }
  filters.push_back({{"filterType", "MAX_NUM_ORDERS"}, {"limit", exchange::max_resting_orders_per_account}});
  filters.push_back({{"filterType", "MAX_NUM_ALGO_ORDERS"}, {"limit", exchange::max_triggers_per_account}});
  filters.push_back({{"filterType", "MIN_NOTIONAL"}, {"notional", format_money(parameters.min_notional)}});
  filters.push_back({{"filterType", "PERCENT_PRICE"},
                     {"multiplierUp", format_bps(bps_scale + parameters.price_band_bps)},
                     {"multiplierDown", format_bps(bps_scale - parameters.price_band_bps)},
                     {"multiplierDecimal", "4"}});
  return {{"symbol", name},
          {"pair", name},
          {"contractType", "PERPETUAL"},
          {"deliveryDate", perpetual_delivery_time_ms},
          {"onboardDate", 0},
          {"status", format_contract_status(market.status.state)},
          {"marketState", get_name(market.status.state)},
          {"isMarkStale", market.status.is_mark_stale},
          {"underlyingType", "COIN"},
          {"underlyingSubType", json::array()},
          {"settlePlan", 0},
          {"triggerProtect", "0"},
          {"liquidationFee", exchange::format_multiple(exchange::liquidation_fee_ppm, {1, 6})},
          {"maintMarginPercent", exchange::format_multiple(parameters.tiers.front().maintenance_margin_bps, {1, 2})},
          {"requiredMarginPercent", exchange::format_multiple(parameters.tiers.front().initial_margin_bps, {1, 2})},
          {"marketTakeBound", format_bps(std::min<int64_t>(PlaceOrder().max_slippage_bps, parameters.price_band_bps))},
          {"baseAsset", name.ends_with(quote) ? name.substr(0, name.size() - quote.size()) : name},
          {"quoteAsset", quote},
          {"marginAsset", quote},
          {"pricePrecision", parameters.tick.scale},
          {"quantityPrecision", parameters.lot.scale},
          {"baseAssetPrecision", parameters.lot.scale},
          {"quotePrecision", 6},
          {"filters", std::move(filters)},
          {"orderTypes",
           {"LIMIT", "MARKET", "STOP", "STOP_MARKET", "TAKE_PROFIT", "TAKE_PROFIT_MARKET", "TRAILING_STOP_MARKET"}},
          {"timeInForce", {"GTC", "IOC", "FOK", "GTX", "GTD"}}};
}

json::object describe_premium_index(const Market& market, uint64_t now_ms) {
  const std::string price = format_price(market.status.oracle_price, market);
  // Validators can announce a settlement price for a market in any other state, and a market's status lacks it.
  const bool is_trading = market.status.state == protocol::MarketState::trading;
  return {{"symbol", market.parameters.name},
          {"markPrice", price},
          {"indexPrice", price},
          {"estimatedSettlePrice", is_trading ? price : unknown_amount},
          {"lastFundingRate", format_funding_rate(market.status.funding_rate_ppb)},
          {"interestRate", "0.0000125"},
          {"isMarkStale", market.status.is_mark_stale},
          {"nextFundingTime", get_next_funding_time_ms(now_ms)},
          {"fundingIntervalHours", 1},
          {"time", market.status.oracle_time_ms}};
}

json::object describe_leverage_brackets(const Market& market) {
  const std::vector<MarginTier>& tiers = market.parameters.tiers;
  const auto to_usd = [](Money amount) { return static_cast<double>(amount.value) / micro_usd_per_usd; };
  json::array brackets;
  double deduction_usd = 0;
  for (size_t index = 0; index < tiers.size(); ++index) {
    const MarginTier& tier = tiers[index];
    if (index > 0) {
      deduction_usd += to_usd(tier.notional_floor) *
                       (tier.maintenance_margin_bps - tiers[index - 1].maintenance_margin_bps) / bps_scale;
    }
    brackets.push_back({{"bracket", index + 1},
                        {"initialLeverage", bps_scale / tier.initial_margin_bps},
                        {"notionalFloor", tier.notional_floor.value / micro_usd_per_usd},
                        {"notionalCap", get_tier_cap(market, index).value / micro_usd_per_usd},
                        {"maintMarginRatio", static_cast<double>(tier.maintenance_margin_bps) / bps_scale},
                        {"cum", deduction_usd}});
  }
  return {{"symbol", market.parameters.name}, {"brackets", std::move(brackets)}};
}

Money find_notional_cap(const Market& market, uint16_t leverage) {
  Money cap;
  for (size_t index = 0; index < market.parameters.tiers.size(); ++index) {
    if (bps_scale / market.parameters.tiers[index].initial_margin_bps >= leverage) cap = get_tier_cap(market, index);
  }
  return cap;
}

Price get_max_price(const Market& market) { return Price(exchange::max_lot_value / market.parameters.tick_lot_value); }

uint16_t get_max_leverage(const Market& market) {
  return bps_scale / market.parameters.tiers.front().initial_margin_bps;
}

json::object describe_funding_info(const Market& market) {
  const int64_t cap_ppb = int64_t{1'000} * market.parameters.max_funding_rate_ppm;
  return {{"symbol", market.parameters.name},
          {"adjustedFundingRateCap", format_funding_rate(cap_ppb)},
          {"adjustedFundingRateFloor", format_funding_rate(-cap_ppb)},
          {"fundingIntervalHours", 1},
          {"disclaimer", false}};
}

json::object describe_funding_rate(const FundingRate& rate, const Market& market) {
  return {{"symbol", market.parameters.name},
          {"fundingRate", format_funding_rate(rate.rate_ppb)},
          {"fundingTime", rate.time_ms},
          {"markPrice", rate.mark_price ? format_price(*rate.mark_price, market) : ""}};
}

// The zeros are Binance's volumes and counts.
json::array describe_candle(const Candle& candle, uint64_t interval_ms, const Market& market) {
  const auto format = [&](Price price) { return format_price(price, market); };
  return {candle.time_ms,
          format(candle.open),
          format(candle.high),
          format(candle.low),
          format(candle.close),
          "0",
          candle.time_ms + interval_ms - 1,
          "0",
          0,
          "0",
          "0",
          "0"};
}

json::object describe_mark_price_event(const Market& market, uint64_t now_ms) {
  const std::string price = format_price(market.status.oracle_price, market);
  return {{"e", "markPriceUpdate"},
          {"E", now_ms},
          {"s", market.parameters.name},
          {"p", price},
          {"i", price},
          {"P", price},
          {"r", format_funding_rate(market.status.funding_rate_ppb)},
          {"T", get_next_funding_time_ms(now_ms)}};
}

json::object describe_contract_event(const Market& market, uint64_t now_ms) {
  return {{"e", "contractInfo"},
          {"E", now_ms},
          {"s", market.parameters.name},
          {"ps", market.parameters.name},
          {"ct", "PERPETUAL"},
          {"dt", perpetual_delivery_time_ms},
          {"cs", format_contract_status(market.status.state)}};
}

json::object describe_candle_event(const Candle& candle, std::string_view interval, bool is_closed,
                                   const Market& market, uint64_t now_ms) {
  json::object fields{{"t", candle.time_ms},
                      {"T", candle.time_ms + *parse_interval_ms(interval) - 1},
                      {"s", market.parameters.name},
                      {"i", interval},
                      {"o", format_price(candle.open, market)},
                      {"h", format_price(candle.high, market)},
                      {"l", format_price(candle.low, market)},
                      {"c", format_price(candle.close, market)},
                      {"x", is_closed}};
  // Volumes, and the count and ids of trades.
  fields.insert({{"v", "0"}, {"q", "0"}, {"V", "0"}, {"Q", "0"}, {"B", "0"}, {"n", 0}, {"f", -1}, {"L", -1}});
  const std::string& name = market.parameters.name;
  return {{"e", "markPrice_kline"}, {"E", now_ms}, {"s", name}, {"ps", name}, {"k", std::move(fields)}};
}

// Binance gives the same zeros and ids for a market without a trade.
json::object describe_day_ticker(const std::vector<Candle>& candles, uint64_t time_ms, const Market& market) {
  const Candle day = std::accumulate(candles.begin() + 1, candles.end(), candles.front(), api::join_candles);
  const Price price = day.close;
  const double change_percent =
      100.0 * static_cast<double>((price - day.open).value) / static_cast<double>(day.open.value);
  return {{"symbol", market.parameters.name},
          {"priceChange", format_price(price - day.open, market)},
          {"priceChangePercent", fmt::format("{:.3f}", change_percent)},
          {"weightedAvgPrice", "0"},
          {"lastPrice", format_price(price, market)},
          {"lastQty", "0"},
          {"openPrice", format_price(day.open, market)},
          {"highPrice", format_price(day.high, market)},
          {"lowPrice", format_price(day.low, market)},
          {"volume", "0"},
          {"quoteVolume", "0"},
          {"openTime", day.time_ms},
          {"closeTime", time_ms},
          {"firstId", -1},
          {"lastId", -1},
          {"count", 0}};
}

json::object describe_ticker_event(const std::vector<Candle>& candles, uint64_t time_ms, const Market& market,
                                   uint64_t now_ms) {
  constexpr std::pair<const char*, const char*> names[] = {{"s", "symbol"},
                                                           {"p", "priceChange"},
                                                           {"P", "priceChangePercent"},
                                                           {"w", "weightedAvgPrice"},
                                                           {"c", "lastPrice"},
                                                           {"Q", "lastQty"},
                                                           {"o", "openPrice"},
                                                           {"h", "highPrice"},
                                                           {"l", "lowPrice"},
                                                           {"v", "volume"},
                                                           {"q", "quoteVolume"},
                                                           {"O", "openTime"},
                                                           {"C", "closeTime"},
                                                           {"F", "firstId"},
                                                           {"L", "lastId"},
                                                           {"n", "count"}};
  const json::object ticker = describe_day_ticker(candles, time_ms, market);
  json::object event{{"e", "24hrTicker"}, {"E", now_ms}};
  for (const auto& [short_name, name] : names) event[short_name] = ticker.at(name);
  return event;
}

}  // namespace tuvalo::gateway
