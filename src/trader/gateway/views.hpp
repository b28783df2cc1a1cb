// Orders, trades, positions and markets as Binance's USD-M futures API writes them. Every number that can have a
// fraction is exact decimal text.
#pragma once

#include "gateway/markets.hpp"
#include "gateway/order_store.hpp"

namespace tuvalo::gateway {

json::object describe_order(const Order& order, const Market& market);
json::object describe_algo_order(const Order& order, const Market& market);
json::object describe_trade(const Trade& trade, const Market& market);

// ORDER_TRADE_UPDATE, and ALGO_UPDATE for a trigger order until it has fired.
std::vector<json::object> describe_order_change(const OrderChange& change, const Market& market, uint64_t now_ms);

// What ACCOUNT_UPDATE needs of one block.
struct AccountChange {
  uint64_t time_ms = 0;
  std::string_view cause;
  protocol::Money balance;
  protocol::Money transfer;  // The change of balance other than by trading.
  std::vector<std::pair<protocol::PositionUpdate, protocol::MarginMode>> positions;
};
// Nothing if the block changed neither the balance nor a position.
std::optional<AccountChange> find_account_change(const UpdateSaved& record, const OrderStore& store);
json::object describe_account_change(const AccountChange& change, const Markets& markets, uint64_t now_ms);

json::object describe_account(const protocol::AccountView& account, const Markets& markets, uint64_t now_ms);
json::object describe_balance(const protocol::AccountView& account, uint64_t now_ms);
json::object describe_position(const protocol::PositionView& position, const Market& market, uint64_t now_ms);

json::object describe_market(const Market& market);
json::object describe_premium_index(const Market& market, uint64_t now_ms);
json::object describe_leverage_brackets(const Market& market);
// The highest notional of a position at `leverage`.
protocol::Money find_notional_cap(const Market& market, uint16_t leverage);

}  // namespace tuvalo::gateway
