// Actions, events and account updates, as docs/protocol.md defines them. Enums list only the values that are used.
#pragma once

#include "audit/codec.hpp"

namespace tuvalo::audit {

using Hash = ByteArray<32>;
using AccountId = ByteArray<16>;
using Height = uint64_t;
using MarketId = uint16_t;
using TraderIndex = uint32_t;

// An action executes in a block of height h with h <= expiry height <= h + this.
inline constexpr Height max_expiry_blocks = 40;

enum class Side : uint8_t { buy, sell };
enum class TimeInForce : uint8_t { gtc, ioc, fok, post_only };
enum class FillType : uint8_t { maker, taker, liquidation, auto_deleverage, settlement };
enum class OrderType : uint8_t { limit, market };
enum class TriggerType : uint8_t { none, stop, take_profit };
enum class MarketState : uint8_t { trading, paused, delisted, settled };
enum class MarginMode : uint8_t { cross, isolated };
enum class CancelScope : uint8_t { all, resting, triggers };
enum class ActionRefusal : uint8_t {
  expired,
  below_min_withdrawal = 11,
  withdrawal_queue_full,
  skipped,
  predecessor_failed
};
enum class CancelReason : uint8_t {
  requested,
  cancel_all,
  dead_man_switch,
  immediate_or_cancel,
  self_trade,
  reduce_only,
  insufficient_margin,
  liquidation,
  match_limit,
  trigger_refused,
  total_size_filled,
  market_settled,
  insufficient_collateral,
  stale_oracle
};
enum class TradingRefusal : uint8_t {
  unknown_market = 1,
  unknown_order,
  duplicate_client_order_id,
  cancelled_before_arrival,
  invalid_price,
  invalid_size,
  invalid_amount,
  invalid_order_type,
  invalid_leverage,
  invalid_timeout,
  overflow,
  below_min_notional,
  outside_price_band,
  stale_oracle,
  insufficient_margin,
  reduce_only_would_increase,
  post_only_would_cross,
  fill_or_kill_unfilled,
  would_trigger_immediately,
  too_many_orders,
  position_or_orders_open,
  no_isolated_position,
  withdrawals_gated,
  market_paused,
  market_delisted,
  market_settled,
  insufficient_collateral,
  dead_man_switch_fired,
  work_limit,
  client_order_id_too_old,
  liquidation_pending
};

struct PlaceOrder {
  uint64_t client_order_id;
  MarketId market;
  Side side;
  int64_t price;
  int64_t size;
  TimeInForce time_in_force;
  bool reduce_only;
  OrderType type;
  uint16_t max_slippage_bps;
  TriggerType trigger;
  int64_t trigger_price;
  bool operator==(const PlaceOrder&) const = default;
};

struct CancelOrder {
  uint64_t client_order_id;
  MarketId market;
};

struct ModifyOrder {
  uint64_t client_order_id;
  MarketId market;
  int64_t price;
  int64_t size;
};

struct CancelAll {
  std::optional<MarketId> market;
  CancelScope scope;
};

struct SetDeadManSwitch {
  std::optional<MarketId> market;
  uint32_t timeout_ms;
};

struct SetLeverage {
  MarketId market;
  uint16_t leverage;
};

struct SetMarginMode {
  MarketId market;
  MarginMode mode;
};

struct TransferIsolatedMargin {
  MarketId market;
  int64_t amount;
};

struct AmendOrder {
  uint64_t client_order_id;
  MarketId market;
  std::optional<int64_t> price;
  std::optional<int64_t> total_size;
};

using TradingAction = std::variant<PlaceOrder, CancelOrder, ModifyOrder, CancelAll, SetDeadManSwitch, SetLeverage,
                                   SetMarginMode, TransferIsolatedMargin, AmendOrder>;

struct AuthorizeKey {
  Hash key;
  uint64_t expiry_time_ms;
};

struct RevokeKey {
  Hash key;
};

struct Withdraw {
  int64_t amount;
  Hash destination;
  bool operator==(const Withdraw&) const = default;
};

using AccountOperation = std::variant<TradingAction, AuthorizeKey, RevokeKey, Withdraw>;

struct StreamPosition {
  uint64_t id;
  uint64_t sequence;  // Zero for an action in no stream.
  bool requires_predecessor;
  uint16_t awaited_count;
};

struct OrderAcceptedEvent {
  PlaceOrder order;
  bool operator==(const OrderAcceptedEvent&) const = default;
};

struct OrderModifiedEvent {
  uint64_t client_order_id;
  MarketId market;
  int64_t price;
  int64_t remaining_size;
  bool operator==(const OrderModifiedEvent&) const = default;
};

struct OrderCancelledEvent {
  uint64_t client_order_id;
  MarketId market;
  CancelReason reason;
  int64_t remaining_size;
  std::optional<TradingRefusal> refusal;
  bool operator==(const OrderCancelledEvent&) const = default;
};

struct OrderTriggeredEvent {
  uint64_t client_order_id;
  MarketId market;
  bool operator==(const OrderTriggeredEvent&) const = default;
};

struct FillEvent {
  std::optional<uint64_t> client_order_id;
  MarketId market;
  Side side;
  FillType type;
  int64_t price;
  int64_t size;
  int64_t remaining_size;
  int64_t realized_pnl;
  int64_t fee;
  int64_t amount;
  int64_t position_size;
  int64_t entry_notional;
  bool operator==(const FillEvent&) const = default;
};

struct LiquidationEvent {
  std::optional<MarketId> isolated_market;
  int64_t equity;
  int64_t maintenance_margin;
  bool operator==(const LiquidationEvent&) const = default;
};

struct FundingEvent {
  MarketId market;
  int64_t amount;
  bool operator==(const FundingEvent&) const = default;
};

struct DepositEvent {
  int64_t amount;
  bool operator==(const DepositEvent&) const = default;
};

struct WithdrawalEvent {
  int64_t amount;
  bool operator==(const WithdrawalEvent&) const = default;
};

struct WriteOffEvent {
  int64_t amount;
  bool operator==(const WriteOffEvent&) const = default;
};

struct MarginSettingsEvent {
  MarketId market;
  uint16_t leverage;
  MarginMode mode;
  int64_t isolated_margin;
  bool operator==(const MarginSettingsEvent&) const = default;
};

using TradingEvent =
    std::variant<OrderAcceptedEvent, OrderModifiedEvent, OrderCancelledEvent, OrderTriggeredEvent, FillEvent,
                 LiquidationEvent, FundingEvent, DepositEvent, WithdrawalEvent, WriteOffEvent, MarginSettingsEvent>;

// Empty for an event that does not settle.
inline std::optional<int64_t> get_cash_change(const TradingEvent& event) {
  std::optional<int64_t> change;
  std::visit(
      [&](const auto& value) {
        if constexpr (requires { value.amount; }) change = value.amount;
      },
      event);
  return change;
}

using Refusal = std::variant<TradingRefusal, ActionRefusal>;

struct OrderOutcome {
  Hash order_id;
  uint32_t position;
  std::optional<Refusal> refusal;
  uint32_t first_event_index;
  uint32_t event_count;
  bool operator==(const OrderOutcome&) const = default;
};

struct PositionUpdate {
  MarketId market;
  int64_t size;
  int64_t entry_notional;
  bool operator==(const PositionUpdate&) const = default;
};

struct WithdrawalAuthorization {
  ByteArray<16> id;
  Withdraw request;
  bool operator==(const WithdrawalAuthorization&) const = default;
};

enum class UpdateKind : uint8_t { unregistered, registered, with_fill_number };

struct AccountUpdate {
  AccountId account;
  Height height;
  UpdateKind kind;
  Height previous_height;
  ByteArray<16> salt;
  std::vector<OrderOutcome> outcomes;
  std::vector<TradingEvent> events;
  int64_t balance;
  std::vector<PositionUpdate> positions;
  uint64_t first_note_index;
  std::vector<Hash> stealth_addresses;
  std::vector<WithdrawalAuthorization> withdrawals;
  uint64_t first_fill_number = 0;
  bool operator==(const AccountUpdate&) const = default;

  static void visit_fields(auto& self, const auto& visit) {
    visit(self.account, self.height, self.kind, self.previous_height, self.salt, self.outcomes, self.events,
          self.balance, self.positions, self.first_note_index, self.stealth_addresses, self.withdrawals);
    if (self.kind > UpdateKind::with_fill_number) throw DecodeError("an update's kind is unknown");
    if (self.kind == UpdateKind::with_fill_number) visit(self.first_fill_number);
  }
};

}  // namespace tuvalo::audit
