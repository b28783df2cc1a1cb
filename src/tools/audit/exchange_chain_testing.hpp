// Runs blocks on the node's exchange, and gives their updates to the auditor.
#pragma once

#include <gtest/gtest.h>

#include "audit/fill_checker.hpp"
#include "exchange/exchange.hpp"
#include "protocol/action.hpp"
#include "protocol/genesis.hpp"
#include "storage/storage_testing.hpp"

namespace tuvalo::audit {

using protocol::AmendOrder;
using protocol::CancelAll;
using protocol::CancelScope;
using protocol::LiquidationEvent;
using protocol::MarginMode;
using protocol::MarketState;
using protocol::ModifyOrder;
using protocol::OrderType;
using protocol::Price;
using protocol::SetDeadManSwitch;
using protocol::SetLeverage;
using protocol::SetMarginMode;
using protocol::Side;
using protocol::TimeInForce;
using protocol::TransferIsolatedMargin;
using protocol::TriggerType;

inline constexpr int64_t one_usd = protocol::micro_usd_per_usd;
inline constexpr uint32_t trader_count = 60;
inline constexpr MarketId market_count = 3;
inline constexpr int64_t initial_balance = 1'000'000'000;

inline Withdraw make_withdrawal(int64_t amount_usd) {
  return {Money(amount_usd * one_usd), protocol::make_external_address({1})};
}

class ExchangeChain {
 public:
  explicit ExchangeChain(uint32_t account_count = trader_count, MarketId listed_count = market_count)
      : funding_times_ms_(listed_count) {
    for (MarketId market = 0; market < listed_count; ++market) {
      genesis_.markets.push_back(
          {.name = fmt::format("M{}", market),
           .tiers = {{protocol::Money(0), 500, 250}, {protocol::Money(5'000'000'000), 1000, 500}},
           .impact_notional = protocol::Money(100'000'000),
           .liquidation_slice_notional = protocol::Money(1'000'000'000)});
      storage::require_value(exchange_.add_market(genesis_.markets.back()));
    }
    EXPECT_TRUE(exchange_.deposit_to_insurance_fund(protocol::Money(initial_balance / 10)));
    for (uint32_t trader = 0; trader < account_count; ++trader)
      EXPECT_TRUE(exchange_.deposit(exchange_.add_account(), protocol::Money(initial_balance)));
  }

  const Genesis& get_genesis() const { return genesis_; }

 protected:
  void begin_block(uint64_t elapsed_ms) {
    ++result_.block.height;
    result_.block.time_ms += elapsed_ms;
    result_.public_result = {};
    if (result_.get_height() == 1) result_.public_result.insurance_deposit = Money(initial_balance / 10);
    updates_.clear();
    orders_.clear();
    collected_count_ = 0;
    exchange_.begin_block(result_.get_height(), result_.block.time_ms);
    collect_events();
  }

  void apply_order(TraderIndex trader, const AccountOperation& operation) {
    update_marks();
    const auto position = static_cast<uint32_t>(orders_.size());
    const ExecutedOrder& record = orders_.emplace_back(ExecutedOrder{position, trader, {}, UINT64_MAX, operation});
    AccountUpdate& update = updates_[trader];
    OrderOutcome outcome{record.id, position, std::nullopt, static_cast<uint32_t>(update.events.size())};
    const auto* withdrawal = std::get_if<Withdraw>(&*record.action);
    const auto applied = withdrawal != nullptr ? exchange_.withdraw(trader, withdrawal->amount)
                                               : exchange_.apply(trader, std::get<TradingAction>(operation));
    if (applied && withdrawal != nullptr)
      update.withdrawals.push_back({{}, withdrawal->amount, withdrawal->destination});
    if (!applied) outcome.refusal = applied.error();
    collect_events();
    outcome.event_count = update.events.size() - outcome.first_event_index;
    update.outcomes.push_back(outcome);
  }

  void set_price(int64_t price, MarketId market = 0) {
    EXPECT_TRUE(exchange_.set_oracle_price(market, protocol::Price(price)));
    result_.public_result.oracle_prices.push_back({market, Price(price)});
  }

  // A positive `size` buys.
  PlaceOrder make_order(int64_t size, int64_t price, MarketId market = 0) {
    return {++last_id_, market, size > 0 ? Side::buy : Side::sell, Price(price), Size(std::abs(size))};
  }

  void execute_trade(TraderIndex buyer, TraderIndex seller, int64_t size, MarketId market = 0) {
    apply_order(seller, make_order(-size, 10'000, market));
    apply_order(buyer, make_order(size, 10'000, market));
  }

  // As on the chain, it runs once in a block, before the first order.
  void update_marks() {
    if (!orders_.empty()) return;
    exchange_.update_marks();
    collect_events();
  }

  void end_block() {
    update_marks();
    exchange_.end_block();
    collect_events();
    for (size_t market = 0; market < funding_times_ms_.size(); ++market) {
      const protocol::MarketStatus status = exchange_.get_market_status(market);
      if (std::exchange(funding_times_ms_[market], status.funding_time_ms) != status.funding_time_ms)
        result_.public_result.funding_rates.push_back({static_cast<MarketId>(market), status.funding_rate_ppb});
    }
  }

  void check_block(FillChecker& checker) {
    HeightRecords history;
    for (auto& [trader, update] : updates_) history.updates.push_back({trader, complete_update(trader, update)});
    checker.check_block(result_, {orders_}, {&history, 1});
  }

  void collect_events() {
    for (const auto& [trader, event] : exchange_.get_events().subspan(collected_count_))
      updates_[trader].events.push_back(event);
    collected_count_ = exchange_.get_events().size();
  }

  AccountUpdate complete_update(TraderIndex trader, AccountUpdate update) {
    update.previous_height = protocol::Height(1);
    update.balance =
        reported_balances_.contains(trader) ? reported_balances_.at(trader) : exchange_.get_balance(trader);
    std::map<MarketId, PositionUpdate> positions;
    for (const TradingEvent& event : update.events) {
      const auto* fill = std::get_if<FillEvent>(&event);
      if (fill == nullptr) continue;
      ++fill_counts_[trader];
      if (positions.empty()) update.first_fill_number = fill_counts_[trader];
      positions[fill->market] = {fill->market, fill->position_size, fill->entry_notional};
    }
    for (const auto& [market, position] : positions) update.positions.push_back(position);
    return update;
  }

  protocol::Genesis genesis_;
  exchange::Exchange exchange_;
  PublishedResult result_{};
  std::map<TraderIndex, AccountUpdate> updates_;
  std::map<TraderIndex, uint64_t> fill_counts_;
  size_t collected_count_ = 0;
  std::vector<uint64_t> funding_times_ms_;
  std::map<TraderIndex, Money> reported_balances_;  // In place of the true ones.
  std::vector<ExecutedOrder> orders_;
  uint64_t last_id_ = 0;
};

}  // namespace tuvalo::audit
