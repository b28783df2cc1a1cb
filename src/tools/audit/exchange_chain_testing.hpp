// Runs blocks on the node's exchange, and gives their updates to the auditor.
#pragma once

#include <gtest/gtest.h>

#include "audit/fill_checker.hpp"
#include "exchange/exchange.hpp"
#include "exchange/rules.hpp"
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

inline AccountId make_account_id(TraderIndex trader) { return {static_cast<uint8_t>(trader)}; }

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
      if (market == 2)
        genesis_.markets.back().fee_tiers = {{Money(2'000 * one_usd), 0, 400}, {Money(9'000 * one_usd), -100, 300}};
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
    are_marks_updated_ = false;
    exchange_.set_version(result_.block.version);
    exchange_.begin_block(result_.get_height(), result_.block.time_ms);
    collect_events();
  }

  // The outcome gets the events from `first_event_index` on.
  void add_outcome(TraderIndex trader, const AccountOperation& operation, const std::optional<Refusal>& refusal,
                   size_t first_event_index) {
    const auto position = static_cast<uint32_t>(orders_.size());
    orders_.push_back({position, trader, {}, UINT64_MAX, operation});
    AccountUpdate& update = updates_[trader];
    update.outcomes.push_back({{},
                               position,
                               refusal,
                               static_cast<uint32_t>(first_event_index),
                               static_cast<uint32_t>(update.events.size() - first_event_index)});
  }

  void add_success(TraderIndex trader, const AccountOperation& operation, const TradingEvent& event) {
    updates_[trader].events.push_back(event);
    add_outcome(trader, operation, std::nullopt, updates_[trader].events.size() - 1);
  }

  static std::optional<TraderIndex> find_trader(const AccountId& id) {
    return id[0] < trader_count ? std::optional<TraderIndex>(id[0]) : std::nullopt;
  }

  void apply_order(TraderIndex trader, const AccountOperation& operation) {
    update_marks();
    AccountUpdate& update = updates_[trader];
    const size_t first_event_index = update.events.size();
    const auto* withdrawal = std::get_if<Withdraw>(&operation);
    const auto* transfer = std::get_if<protocol::Transfer>(&operation);
    const auto applied = withdrawal != nullptr ? exchange_.withdraw(trader, withdrawal->amount)
                         : transfer != nullptr
                             ? exchange_.transfer(trader, find_trader(transfer->recipient), transfer->amount)
                             : exchange_.apply(trader, std::get<TradingAction>(operation));
    if (applied && withdrawal != nullptr)
      update.withdrawals.push_back({{}, withdrawal->amount, withdrawal->destination});
    collect_events();
    add_outcome(trader, operation, applied ? std::nullopt : std::optional<Refusal>(applied.error()), first_event_index);
  }

  // Applies all of a block's actions but its ladders, the cancels of resting orders first.
  void apply_orders(std::span<const std::pair<TraderIndex, AccountOperation>> orders) {
    if (!exchange::Rules::from_version(result_.block.version).cancels_precede_mark_move) update_marks();
    std::vector<std::optional<TradingEvent>> early_events;
    for (const auto& [trader, operation] : orders) {
      std::optional<TradingEvent>& event = early_events.emplace_back();
      const auto* cancel = std::get_if<CancelOrder>(std::get_if<TradingAction>(&operation));
      if (cancel != nullptr && exchange_.is_resting(trader, *cancel) && exchange_.apply(trader, *cancel))
        event = exchange_.get_events()[collected_count_++].event;
    }
    update_marks();
    for (size_t index = 0; index < orders.size(); ++index) {
      const auto& [trader, operation] = orders[index];
      early_events[index] ? add_success(trader, operation, *early_events[index]) : apply_order(trader, operation);
    }
  }

  // An atomic bundle of `orders`. Returns whether it took effect.
  bool place_ladder(TraderIndex trader, std::span<const PlaceOrder> orders) {
    update_marks();
    const auto result = exchange_.place_all_or_none(trader, orders);
    const Hash bundle_id = crypto::hash_encoded("test/bundle", result_.get_height(), uint64_t{orders_.size()});
    for (size_t index = 0; index < orders.size(); ++index) {
      if (result) {
        add_success(trader, orders[index], exchange_.get_events()[collected_count_++].event);
      } else {
        const bool is_cause = index == result.error().index;
        add_outcome(trader, orders[index], is_cause ? Refusal(result.error().refusal) : ActionRefusal::bundle_failed,
                    updates_[trader].events.size());
      }
      orders_.back().atomic_bundle_id = bundle_id;
    }
    return result.has_value();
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
    if (std::exchange(are_marks_updated_, true)) return;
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
  bool are_marks_updated_ = false;
  std::vector<uint64_t> funding_times_ms_;
  std::map<TraderIndex, Money> reported_balances_;  // In place of the true ones.
  std::vector<ExecutedOrder> orders_;
  uint64_t last_id_ = 0;
};

}  // namespace tuvalo::audit
