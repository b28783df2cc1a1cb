// What the gateway knows of its account's orders and trades. It changes only through records, so replaying the journal
// of those records restores it. A pure state machine.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <unordered_map>

#include "protocol/client_messages.hpp"

namespace tuvalo::gateway {

// `pending`: sent, with no outcome yet. `expired`: ended by the exchange. `rejected` and `dropped` had no effect.
// `unknown`: it has ended, but the updates that say how are no longer available.
TUVALO_NAMED_ENUM(OrderStatus, pending, open, filled, cancelled, expired, rejected, dropped, unknown)

// Wall-clock times on this host, zero until reached.
struct Timeline {
  uint64_t submit_time_us = 0;
  uint64_t preconfirmed_time_us = 0;
  uint64_t saved_time_us = 0;
  std::optional<protocol::ValidatorIndex> leader;
  protocol::Height height;
  TUVALO_FIELDS(submit_time_us, preconfirmed_time_us, saved_time_us, leader, height)
};

struct Order {
  protocol::PlaceOrder terms;  // `size` includes what has filled.
  std::string name;            // Binance's client order id.
  OrderStatus status = OrderStatus::pending;
  std::string reason;  // Why it was refused or ended early.
  bool is_triggered = false;
  protocol::Size filled_size;
  protocol::Money filled_notional;
  uint64_t create_time_ms = 0;
  uint64_t update_time_ms = 0;
  protocol::Height snapshot_height;  // Events up to it are already reflected.
  Timeline timeline;
  TUVALO_FIELDS(terms, name, status, reason, is_triggered, filled_size, filled_notional, create_time_ms, update_time_ms,
                snapshot_height, timeline)

  protocol::ClientOrderId get_id() const { return terms.client_order_id; }
  bool has_ended() const { return status > OrderStatus::open; }
  bool awaits_trigger() const { return terms.trigger != protocol::TriggerType::none && !is_triggered; }
};

struct Trade {
  uint64_t id = 0;
  uint64_t time_ms = 0;
  protocol::Height height;
  protocol::FillEvent fill;
  protocol::Money notional;
  crypto::StealthAddress stealth_address{};
  TUVALO_FIELDS(id, time_ms, height, fill, notional, stealth_address)
};

struct ActionSent {
  protocol::OrderId id{};
  crypto::SignedAction action;
  std::string order_name;
  uint64_t time_us = 0;
  TUVALO_FIELDS(id, action, order_name, time_us)
};
struct ActionPreconfirmed {
  protocol::OrderId id{};
  protocol::ValidatorIndex leader = 0;
  uint64_t time_us = 0;
  TUVALO_FIELDS(id, leader, time_us)
};
struct ActionRefused {
  protocol::OrderId id{};
  protocol::AdmissionRefusal reason{};
  TUVALO_FIELDS(id, reason)
};
// It ended without an outcome.
struct ActionExpired {
  protocol::OrderId id{};
  bool is_proven_dropped = false;
  uint64_t time_us = 0;
  TUVALO_FIELDS(id, is_proven_dropped, time_us)
};
struct UpdateSaved {
  protocol::AccountUpdate update;
  uint64_t block_time_ms = 0;
  uint64_t time_us = 0;
  std::vector<int64_t> tick_lot_values;  // One per fill.
  TUVALO_FIELDS(update, block_time_ms, time_us, tick_lot_values)
};
// At the first start and after missed updates. The snapshot is no older than the last update.
struct AccountLoaded {
  protocol::AccountSnapshot snapshot;
  protocol::Height delivered_height;
  uint64_t time_us = 0;
  std::vector<int64_t> tick_lot_values;  // One per open order.
  TUVALO_FIELDS(snapshot, delivered_height, time_us, tick_lot_values)
};
// The first record of every run.
struct GatewayStarted {
  protocol::ChainId chain_id{};
  protocol::AccountId account{};
  protocol::ClientOrderId next_order_id = 0;
  TUVALO_FIELDS(chain_id, account, next_order_id)
};
using Record = std::variant<GatewayStarted, ActionSent, ActionPreconfirmed, ActionRefused, ActionExpired, UpdateSaved,
                            AccountLoaded>;

struct PendingAction {
  uint64_t sequence = 0;
  crypto::SignedAction action;
  std::optional<protocol::ClientOrderId> placed_order_id;
  bool is_refused = false;
  TUVALO_FIELDS(sequence, action, placed_order_id, is_refused)
};

TUVALO_NAMED_ENUM(ChangeKind, accepted, modified, triggered, traded, ended)

struct OrderChange {
  ChangeKind kind = ChangeKind::accepted;
  Order order;  // After the change.
  std::optional<Trade> trade;
};

class OrderStore {
 public:
  // Older ones are forgotten.
  static constexpr size_t max_ended_order_count = 100'000;
  static constexpr size_t max_trade_count = 100'000;

  // Appends what changed to `changes`, if it is not null.
  void apply(const Record& record, std::vector<OrderChange>* changes = nullptr);

  const std::optional<GatewayStarted>& get_identity() const { return identity_; }
  protocol::ClientOrderId get_next_order_id() const { return identity_->next_order_id; }
  // Empty until the account has been loaded.
  std::optional<protocol::Height> get_delivered_height() const;
  protocol::Height get_update_height() const { return update_height_; }
  // In the order sent.
  std::vector<PendingAction> get_pending_actions() const;
  protocol::MarginMode get_margin_mode(protocol::MarketId market) const;

  const Order* find_order(protocol::ClientOrderId id) const;
  const Order* find_order_by_name(const std::string& name) const;
  const std::map<protocol::ClientOrderId, Order>& get_orders() const { return orders_; }
  const std::set<protocol::ClientOrderId>& get_unended_ids() const { return unended_ids_; }
  // In the order in which they ended.
  const std::deque<protocol::ClientOrderId>& get_ended_ids() const { return ended_ids_; }
  const std::deque<Trade>& get_trades() const { return trades_; }

  void encode_to(Encoder& encoder) const;
  void decode_from(Decoder& decoder);

 private:
  void apply_record(const GatewayStarted& record) { identity_ = record; }
  void apply_record(const ActionSent& record);
  void apply_record(const ActionPreconfirmed& record);
  void apply_record(const ActionRefused& record);
  void apply_record(const ActionExpired& record);
  void apply_record(const UpdateSaved& record);
  void apply_record(const AccountLoaded& record);

  void apply_outcome(const protocol::OrderOutcome& outcome, const UpdateSaved& record);
  void apply_event(const protocol::TradingEvent& event, const UpdateSaved& record);
  void apply_trade(const Trade& trade, const UpdateSaved& record);
  Order& add_order(const protocol::PlaceOrder& terms, std::string name, uint64_t time_ms);
  // The order that the action places, while it has no outcome.
  Order* find_pending_order(const protocol::OrderId& id);
  // Null if the order is unknown, has ended or reflects the update already.
  Order* touch_order(protocol::ClientOrderId id, const UpdateSaved& record);
  void end_order(Order& order, OrderStatus status, std::string_view reason, const Trade* trade = nullptr);
  void report_change(ChangeKind kind, const Order& order, const Trade* trade = nullptr);
  void forget_old_orders();

  std::optional<GatewayStarted> identity_;
  std::optional<protocol::Height> first_height_;
  protocol::Height update_height_;
  uint64_t last_sequence_ = 0;
  uint64_t last_trade_id_ = 0;
  std::map<protocol::OrderId, PendingAction> pending_actions_;
  std::set<protocol::MarketId> isolated_markets_;
  std::map<protocol::ClientOrderId, Order> orders_;
  std::deque<protocol::ClientOrderId> ended_ids_;
  std::deque<Trade> trades_;

  std::set<protocol::ClientOrderId> unended_ids_;
  std::unordered_map<std::string, protocol::ClientOrderId> ids_by_name_;
  std::vector<OrderChange>* changes_ = nullptr;
};

}  // namespace tuvalo::gateway
