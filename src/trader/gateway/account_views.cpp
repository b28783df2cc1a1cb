#include "exchange/limits.hpp"
#include "gateway/view_format.hpp"

namespace tuvalo::gateway {
namespace {

using namespace protocol;

constexpr int64_t bps_scale = 10'000;
// What Binance gives as the delivery date of a perpetual.
constexpr uint64_t perpetual_delivery_time_ms = 4'133'404'800'000;

std::string format_bps(int64_t bps) { return exchange::format_multiple(bps, {1, 4}); }

Money get_tier_cap(const Market& market, size_t tier_index) {
  const std::vector<MarginTier>& tiers = market.parameters.tiers;
  return tier_index + 1 < tiers.size() ? tiers[tier_index + 1].notional_floor : Money(exchange::max_notional);
}

std::string_view get_cause(const TradingEvent& event) {
  if (std::holds_alternative<DepositEvent>(event)) return "DEPOSIT";
  if (std::holds_alternative<WithdrawalEvent>(event)) return "WITHDRAW";
  if (std::holds_alternative<FundingEvent>(event)) return "FUNDING_FEE";
  return std::holds_alternative<WriteOffEvent>(event) ? "INSURANCE_CLEAR" : "ORDER";
}

Money compute_available_balance(const AccountView& account) {
  return std::max(Money(0), account.cross_equity - account.initial_margin);
}

// Isolated margin counts as used.
Money compute_used_margin(const AccountView& account) {
  return account.initial_margin + (account.equity - account.cross_equity);
}

Money compute_cross_balance(const AccountView& account) {
  Money balance = account.balance;
  for (const PositionView& position : account.positions) balance += -position.isolated_margin;
  return balance;
}

}  // namespace

std::optional<AccountChange> find_account_change(const UpdateSaved& record, const OrderStore& store) {
  AccountChange change{.time_ms = record.block_time_ms, .balance = record.update.balance};
  for (const TradingEvent& event : record.update.events) {
    const std::optional<Money> amount = get_cash_change(event);
    if (!amount) continue;
    if (change.cause != "ORDER") change.cause = get_cause(event);
    if (!std::holds_alternative<FillEvent>(event)) change.transfer += *amount;
  }
  if (change.cause.empty()) return std::nullopt;
  for (const PositionUpdate& position : record.update.positions) {
    change.positions.emplace_back(position, store.get_margin_mode(position.market));
  }
  return change;
}

json::object describe_account_change(const AccountChange& change, const Markets& markets, uint64_t now_ms) {
  json::array positions;
  for (const auto& [position, mode] : change.positions) {
    const Market& market = markets.get_market(position.market);
    const Money cost = position.size.value < 0 ? -position.entry_notional : position.entry_notional;
    positions.push_back(
        {{"s", market.parameters.name},
         {"pa", format_size(position.size, market)},
         {"ep", format_average_price(position.entry_notional, position.size, market)},
         {"up", format_money(compute_notional(market.status.oracle_price, position.size, market) - cost)},
         {"mt", get_name(mode)},
         {"ps", "BOTH"}});
  }
  json::array balances;
  balances.push_back(
      {{"a", settlement_asset}, {"wb", format_money(change.balance)}, {"bc", format_money(change.transfer)}});
  return {{"e", "ACCOUNT_UPDATE"},
          {"E", now_ms},
          {"T", change.time_ms},
          {"a", {{"m", change.cause}, {"B", std::move(balances)}, {"P", std::move(positions)}}}};
}

json::object describe_balance(const AccountView& account, uint64_t now_ms) {
  return {{"asset", settlement_asset},
          {"balance", format_money(account.balance)},
          {"walletBalance", format_money(account.balance)},
          {"crossWalletBalance", format_money(compute_cross_balance(account))},
          {"unrealizedProfit", format_money(account.equity - account.balance)},
          {"marginBalance", format_money(account.equity)},
          {"initialMargin", format_money(compute_used_margin(account))},
          {"maintMargin", format_money(account.maintenance_margin)},
          {"availableBalance", format_money(compute_available_balance(account))},
          {"maxWithdrawAmount", format_money(account.withdrawable)},
          {"marginAvailable", true},
          {"updateTime", now_ms}};
}

json::object describe_account(const AccountView& account, const Markets& markets, uint64_t now_ms) {
  json::array positions;
  for (const PositionView& position : account.positions) {
    positions.push_back(describe_position(position, markets.get_market(position.market), now_ms));
  }
  json::array assets;
  assets.push_back(describe_balance(account, now_ms));
  return {{"totalWalletBalance", format_money(account.balance)},
          {"totalCrossWalletBalance", format_money(compute_cross_balance(account))},
          {"totalUnrealizedProfit", format_money(account.equity - account.balance)},
          {"totalMarginBalance", format_money(account.equity)},
          {"totalInitialMargin", format_money(compute_used_margin(account))},
          {"totalMaintMargin", format_money(account.maintenance_margin)},
          {"availableBalance", format_money(compute_available_balance(account))},
          {"maxWithdrawAmount", format_money(account.withdrawable)},
          {"assets", std::move(assets)},
          {"positions", std::move(positions)}};
}

json::object describe_position(const PositionView& position, const Market& market, uint64_t now_ms) {
  const bool is_isolated = position.mode == MarginMode::isolated;
  return {{"symbol", market.parameters.name},
          {"positionSide", "BOTH"},
          {"positionAmt", format_size(position.size, market)},
          {"entryPrice", format_average_price(position.entry_notional, position.size, market)},
          {"markPrice", format_price(position.mark_price, market)},
          {"notional", format_money(compute_notional(position.mark_price, position.size, market))},
          {"unRealizedProfit", format_money(position.unrealized_pnl)},
          {"unrealizedProfit", format_money(position.unrealized_pnl)},
          {"liquidationPrice", format_price(position.liquidation_price, market)},
          {"leverage", std::to_string(position.leverage)},
          {"marginType", get_name(position.mode)},
          {"isolated", is_isolated},
          {"isolatedWallet", format_money(position.isolated_margin)},
          {"isolatedMargin", format_money(is_isolated ? position.isolated_margin + position.unrealized_pnl : Money())},
          {"initialMargin", format_money(position.initial_margin)},
          {"maintMargin", format_money(position.maintenance_margin)},
          {"marginAsset", settlement_asset},
          {"updateTime", now_ms}};
}

json::object describe_market(const Market& market) {
  const MarketParameters& parameters = market.parameters;
  const std::string_view name = parameters.name;
  const std::string_view quote = settlement_asset;
  const std::string lot = format_size(Size(1), market);
  const std::string tick = format_price(Price(1), market);
  const std::string max_size = format_size(Size(exchange::max_size), market);
  const std::string max_price = format_price(Price(exchange::max_lot_value / parameters.tick_lot_value), market);
  json::array filters;
  filters.push_back({{"filterType", "PRICE_FILTER"}, {"tickSize", tick}, {"minPrice", tick}, {"maxPrice", max_price}});
  for (const char* type : {"LOT_SIZE", "MARKET_LOT_SIZE"}) {
    filters.push_back({{"filterType", type}, {"stepSize", lot}, {"minQty", lot}, {"maxQty", max_size}});
  }
  filters.push_back({{"filterType", "MIN_NOTIONAL"}, {"notional", format_money(parameters.min_notional)}});
  filters.push_back({{"filterType", "PERCENT_PRICE"},
                     {"multiplierUp", format_bps(bps_scale + parameters.price_band_bps)},
                     {"multiplierDown", format_bps(bps_scale - parameters.price_band_bps)}});
  return {{"symbol", name},
          {"pair", name},
          {"contractType", "PERPETUAL"},
          {"deliveryDate", perpetual_delivery_time_ms},
          {"status", "TRADING"},
          {"baseAsset", name.ends_with(quote) ? name.substr(0, name.size() - quote.size()) : name},
          {"quoteAsset", quote},
          {"marginAsset", quote},
          {"pricePrecision", parameters.tick.scale},
          {"quantityPrecision", parameters.lot.scale},
          {"baseAssetPrecision", parameters.lot.scale},
          {"quotePrecision", 6},
          {"filters", std::move(filters)},
          {"orderTypes", {"LIMIT", "MARKET", "STOP", "STOP_MARKET", "TAKE_PROFIT", "TAKE_PROFIT_MARKET"}},
          {"timeInForce", {"GTC", "IOC", "FOK", "GTX"}}};
}

json::object describe_premium_index(const Market& market, uint64_t now_ms) {
  const std::string price = format_price(market.status.oracle_price, market);
  return {{"symbol", market.parameters.name},
          {"markPrice", price},
          {"indexPrice", price},
          {"estimatedSettlePrice", price},
          {"lastFundingRate", exchange::format_multiple(market.status.funding_rate_ppb, {1, 9})},
          {"nextFundingTime", (now_ms / funding_interval_ms + 1) * funding_interval_ms},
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

}  // namespace tuvalo::gateway
