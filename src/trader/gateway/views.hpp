// Orders, trades, positions and markets as Binance's USD-M futures API writes them. Every number that can have a
// fraction is exact decimal text.
#pragma once

#include "gateway/market_history.hpp"
#include "gateway/order_store.hpp"

namespace tuvalo::gateway {

json::object describe_order(const Order& order, const Market& market);
json::object describe_algo_order(const Order& order, const Market& market);
json::object describe_trade(const Trade& trade, const Market& market);

// ALGO_UPDATE for a trigger order, and ORDER_TRADE_UPDATE for any order that does not await its trigger.
std::vector<json::object> describe_order_change(const OrderChange& change, const Market& market, uint64_t now_ms);

// What an ACCOUNT_UPDATE needs.
struct BalanceChange {
  std::string_view cause;
  protocol::Money balance;
  protocol::Money transfer{};  // The change of balance other than by trading.
  std::optional<protocol::MarketId> funding_market{};
  std::vector<std::pair<protocol::PositionUpdate, protocol::MarginMode>> positions{};
  // Empty if they could not be read.
  std::optional<std::map<protocol::MarketId, protocol::Money>> isolated_margins{std::in_place};
  std::optional<protocol::MarketId> margin_transfer_market{};
  std::map<protocol::MarketId, protocol::PositionView> views{};  // No older than the change.
};

struct AccountChange {
  uint64_t time_ms = 0;
  std::variant<BalanceChange, protocol::MarginSettingsEvent> change;
};

// One for each event that changes a setting, an isolated margin or the balance, except that a block's fills share one.
// `store` has not applied `record` yet.
std::vector<AccountChange> list_account_changes(const UpdateSaved& record, const OrderStore& store);
bool has_positions(const AccountChange& change);
// Adds what an update does not hold. `account` was read after the change, or is null if that failed.
void set_account_details(AccountChange& change, const protocol::AccountView* account);
// ACCOUNT_UPDATE or ACCOUNT_CONFIG_UPDATE.
json::object describe_account_change(const AccountChange& change, const Markets& markets, uint64_t now_ms);

const char* format_income_type(IncomeType type);
json::object describe_income(const Income& income, const Market& market);
json::object describe_account_settings();
// Without its positions.
json::object describe_account(const protocol::AccountView& account, uint64_t now_ms);
json::object describe_balance(const protocol::AccountView& account, uint64_t now_ms);
json::object describe_position(const protocol::PositionView& position, const Market& market, uint64_t now_ms);
json::object describe_symbol_settings(const protocol::PositionView& position, const Market& market);

json::object describe_market(const Market& market);
json::object describe_premium_index(const Market& market, uint64_t now_ms);
json::object describe_funding_info(const Market& market);
json::object describe_funding_rate(const FundingRate& rate, const Market& market);
json::array describe_candle(const Candle& candle, uint64_t interval_ms, const Market& market);
json::object describe_mark_price_event(const Market& market, uint64_t now_ms);
json::object describe_contract_event(const Market& market, uint64_t now_ms);
json::object describe_candle_event(const Candle& candle, std::string_view interval, bool is_closed,
                                   const Market& market, uint64_t now_ms);
// `candles` are those of the last 24 hours, up to the block time `time_ms`, and must not be empty.
json::object describe_day_ticker(const std::vector<Candle>& candles, uint64_t time_ms, const Market& market);
json::object describe_ticker_event(const std::vector<Candle>& candles, uint64_t time_ms, const Market& market,
                                   uint64_t now_ms);
json::object describe_leverage_brackets(const Market& market);

protocol::Price get_max_price(const Market& market);
uint16_t get_max_leverage(const Market& market);
// The highest notional of a position at `leverage`.
protocol::Money find_notional_cap(const Market& market, uint16_t leverage);

}  // namespace tuvalo::gateway
