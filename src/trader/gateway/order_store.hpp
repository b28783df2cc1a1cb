// The projection of an account's updates: its open orders, and the newest ended orders, trades and incomes. Older rows
// move to the RowArchive. An order that has no outcome yet comes from the ActionLog. The store changes only through
// records, so replaying the journal of those records restores it. A pure state machine.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "crypto/single_orders.hpp"
#include "gateway/action_log.hpp"
#include "gateway/income.hpp"
#include "gateway/missing_rows.hpp"
#include "gateway/row_ids.hpp"
#include "protocol/client_messages.hpp"
#include "statement/statement.hpp"

namespace tuvalo::gateway {

// The id on the chain of the order that a bot has named `name`. Since it follows from the name, the gateway recognizes
// the order, and the chain refuses a second one, even if the journal has lost the name.
protocol::ClientOrderId derive_chain_order_id(std::string_view name);
constexpr bool is_derived_chain_order_id(protocol::ClientOrderId id) { return id >> 62 == 1; }
// Releases up to 0.4.0 gave an unnamed order the name order_N and the id N on the chain.
std::optional<protocol::ClientOrderId> parse_numbered_name(std::string_view name);
// Empty unless `note` is a maker or taker fill.
std::optional<protocol::ClientOrderId> find_filled_order_id(const protocol::Note& note);

// `pending`: sent, with no outcome yet. `expired`: ended by the exchange. `rejected` and `dropped` had no effect.
// `unknown`: it has ended, but the updates that say how are no longer available.
TUVALO_NAMED_ENUM(OrderStatus, pending, open, filled, cancelled, expired, rejected, dropped, unknown)

// The reason of an order whose fills are known from the statement, which shows neither modifies nor cancels.
inline constexpr std::string_view ended_in_outage_reason = "ended_in_outage";
inline constexpr std::string_view outcome_unavailable_reason = "outcome_unavailable";

// Wall-clock times on this host, zero until reached.
struct Timeline {
  uint64_t submit_time_us = 0;
  uint64_t preconfirmed_time_us = 0;
  uint64_t saved_time_us = 0;
  std::optional<protocol::ValidatorIndex> leader;
  protocol::Height height;
  TUVALO_FIELDS(submit_time_us, preconfirmed_time_us, saved_time_us, leader, height)
  bool operator==(const Timeline&) const = default;
};

struct Order {
  protocol::PlaceOrder terms;  // `size` includes what has filled, and `client_order_id` is the id on the chain.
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
  LocalOrderId id = 0;
  std::optional<protocol::FillType> forced_fill_type;  // Present if the exchange placed it to close a position.
  bool closes_position = false;
  bool is_notional_estimated = false;  // `filled_size` includes fills whose prices the gateway never saw.
  // Present while `filled_size` lacks any fills in the history gaps above this height.
  std::optional<protocol::Height> missed_after_height{};
  bool is_acceptance_unknown = false;  // The status is `unknown`, and the order may have had no effect.
  bool is_queued = false;              // The status is `pending`, and the order has not been sent.
  uint32_t pending_cancel_count = 0;   // Zero unless it is the latest order with its chain id.
  protocol::Height blocked_height{};   // Up to it, a refused cancel would cancel another order with the same chain id.
  // Each is set while a modify in a history gap may have changed that value of `terms`.
  bool is_price_unknown = false;
  bool is_size_unknown = false;
  std::optional<protocol::Size> remaining_size{};  // From an event after the gap, while `is_size_unknown`.
  bool is_type_unknown = false;         // It is known only from its fills, which give the market and the side.
  bool has_recovered_fills = false;     // The status is `unknown`, and the statement has given the fills.
  bool is_outage_acknowledged = false;  // The trader does without what the gateway lacks of this order.
  // Present if the order began at this earlier time, and `create_time_ms` was raised to that of a lower id.
  std::optional<uint64_t> start_time_ms{};
  TUVALO_FIELDS(terms, name, status, reason, is_triggered, filled_size, filled_notional, create_time_ms, update_time_ms,
                snapshot_height, timeline, since_format<2>, id, forced_fill_type, closes_position,
                is_notional_estimated, since_format<3>, missed_after_height, is_acceptance_unknown, is_queued,
                pending_cancel_count, blocked_height, is_price_unknown, is_size_unknown, remaining_size,
                is_type_unknown, has_recovered_fills, is_outage_acknowledged, since_format<7>, start_time_ms)

  bool operator==(const Order&) const = default;
  bool is_cancelled_before_arrival() const {
    return reason == get_name(protocol::TradingRefusal::cancelled_before_arrival);
  }
  bool had_no_effect() const {
    return status == OrderStatus::rejected || status == OrderStatus::dropped || is_cancelled_before_arrival();
  }
  bool was_accepted() const { return status != OrderStatus::pending && !had_no_effect() && !is_acceptance_unknown; }
  // Only such an order can be modified.
  bool can_rest() const {
    return terms.type == protocol::OrderType::limit && (terms.time_in_force == protocol::TimeInForce::gtc ||
                                                        terms.time_in_force == protocol::TimeInForce::post_only);
  }
  bool is_filled_size_known() const {
    return (status != OrderStatus::unknown || has_recovered_fills) && !missed_after_height;
  }
  bool is_filled_notional_known() const { return is_filled_size_known() && !is_notional_estimated; }
  // A maker fills at its own price, unless it is pegged.
  void deduce_price(protocol::Price maker_price) {
    if (!is_type_unknown && !terms.peg_offset && std::exchange(is_price_unknown, false)) terms.price = maker_price;
  }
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
  LocalOrderId order_id = 0;
  TUVALO_FIELDS(id, time_ms, height, fill, notional, stealth_address, since_format<2>, order_id)
};

// Heights whose updates the gateway missed, and whose trades and incomes it lacks.
struct HistoryGap {
  // As `previous_trade_id`: the account had placed no order, so the gap has only deposits and withdrawals.
  static constexpr uint64_t no_trades = UINT64_MAX;

  protocol::Height after_height;
  protocol::Height last_height;
  uint64_t start_time_ms = 0;
  uint64_t end_time_ms = 0;
  // The missing rows follow these ids.
  uint64_t previous_trade_id = 0;
  uint64_t previous_income_id = 0;
  bool is_acknowledged = false;
  std::optional<uint64_t> next_trade_id{};  // Of the first trade after the gap. Set before that trade is archived.
  TUVALO_FIELDS(after_height, last_height, start_time_ms, end_time_ms, previous_trade_id, previous_income_id,
                is_acknowledged, since_format<6>, next_trade_id)

  bool may_have_trades() const { return previous_trade_id != no_trades; }
  bool contains(protocol::Height height) const { return height > after_height && height <= last_height; }
};

inline protocol::MarketId get_market_id(const Order& order) { return order.terms.market; }
inline protocol::MarketId get_market_id(const Trade& trade) { return trade.fill.market; }
inline protocol::MarketId get_market_id(const Income& income) { return income.market.value_or(0); }
inline MissingRows locate_row(const Order& order) {
  return {order.start_time_ms.value_or(order.create_time_ms), order.create_time_ms, order.id - 1, order.id};
}
inline MissingRows locate_row(const Trade& trade) { return MissingRows::locate_row(trade.id, trade.time_ms); }
inline MissingRows locate_row(const Income& income) { return MissingRows::locate_row(income.id, income.time_ms); }

void add_evicted_row(EvictedRows& evicted, const Trade& trade);
void add_evicted_row(EvictedRows& evicted, const Income& income);
void add_evicted_row(EvictedRows& evicted, const Order& order);

// The first and the last id.
using UsedIdRun = std::pair<protocol::ClientOrderId, protocol::ClientOrderId>;

// Releases up to 0.5.0 wrote it, and signed each action alone.
struct ActionSent {
  protocol::OrderId id{};
  crypto::SignedAction action;
  std::string order_name;
  uint64_t time_us = 0;
  TUVALO_FIELDS(id, action, order_name, time_us)
};
struct BundleSent {
  struct Entry {
    protocol::OrderId id{};
    std::string order_name;
    uint64_t time_us = 0;
    TUVALO_FIELDS(id, order_name, time_us)
  };
  std::shared_ptr<const crypto::SignedBundle> bundle;
  std::vector<Entry> entries;  // One for each action.
  TUVALO_FIELDS(bundle, entries)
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
  // These two fix the stored format, which is that of protocol version 3's views. The amounts are unused.
  struct Position {
    protocol::MarketId market = 0;
    protocol::Size size;
    protocol::Money entry_notional;
    std::array<int64_t, 6> amounts{};
    uint16_t leverage = 0;
    protocol::MarginMode mode = protocol::MarginMode::cross;
    protocol::Money isolated_margin{};
    TUVALO_FIELDS(market, size, entry_notional, amounts, leverage, mode, isolated_margin)
  };
  struct View {
    std::array<int64_t, 6> amounts{};
    std::vector<Position> positions{};
    std::vector<protocol::OpenOrderView> open_orders{};
    TUVALO_FIELDS(amounts, positions, open_orders)

    static View create(const protocol::AccountView& view);
  };
  struct Snapshot {
    protocol::Height height;
    View view;
    TUVALO_FIELDS(height, view)
  };
  Snapshot snapshot;
  protocol::Height delivered_height;
  uint64_t time_us = 0;
  std::vector<int64_t> tick_lot_values;  // Part of the stored format, and unused.
  TUVALO_FIELDS(snapshot, delivered_height, time_us, tick_lot_values)
};
// The first record of every run.
struct GatewayStarted {
  protocol::ChainId chain_id{};
  protocol::AccountId account{};
  LocalOrderId next_order_id = 0;
  TUVALO_FIELDS(chain_id, account, next_order_id)
};
// Follows a journal's first GatewayStarted. Release 0.3.0 wrote none, and used an order's id on the chain as its local
// id.
struct NumberingStarted {
  TUVALO_FIELDS()
};
// A request has revealed the name of an order that the gateway knew only from the chain.
struct OrderNamed {
  LocalOrderId id = 0;
  std::string name;
  TUVALO_FIELDS(id, name)
};
// The chain has accepted orders with these ids, and the gateway may never see their updates.
struct UsedIdsLoaded {
  std::vector<UsedIdRun> runs;  // Ascending.
  TUVALO_FIELDS(runs)
};
// The last record of a run that lost none.
struct GatewayStopped {
  TUVALO_FIELDS()
};
// What is known of the orders that a run may have sent after its last durable record. `unchecked`: their updates have
// not been fetched yet. `unprovable`: the journal lacks some updates, and the chain is not known to remember the ids of
// their orders, so any unused name may be taken.
TUVALO_NAMED_ENUM(LostOrders, resolved, unchecked, unprovable)
struct LostOrdersChecked {
  LostOrders state = LostOrders::resolved;
  TUVALO_FIELDS(state)
};
// The updates up to `height` will not be delivered. Before the first AccountLoaded it adds no history gap.
struct UpdatesMissed {
  protocol::Height height;
  uint64_t max_block_time_ms = 0;
  TUVALO_FIELDS(height, max_block_time_ms)
};
// What the statement shows of every history gap and of every order with unknown fills.
struct HistoryRecovered {
  struct Entry {
    statement::Entry entry;
    protocol::Money notional;  // Of a fill.
    uint64_t note_id = 0;
    uint64_t fill_number = 0;
    TUVALO_FIELDS(entry, notional, note_id, fill_number)

    // Without its order id. Empty unless the entry is a fill.
    std::optional<Trade> make_trade() const;
    std::vector<Income> make_incomes() const;
  };
  struct OrderFills {
    LocalOrderId id = 0;
    protocol::Size size;
    protocol::Money notional;
    bool has_closed_position = false;
    bool is_complete = false;                           // The last fill is known to have left no remaining size.
    std::optional<protocol::Price> last_maker_price{};  // Present if the last fill was a maker's.
    TUVALO_FIELDS(id, size, notional, has_closed_position, is_complete, last_maker_price)

    void set_last_fill(const protocol::Note& note);
  };
  std::vector<Entry> entries;
  std::vector<OrderFills> orders;
  TUVALO_FIELDS(entries, orders)
};
// The trader accepts lists without the rows that the store lacks now.
struct HistoryGapsAcknowledged {
  TUVALO_FIELDS()
};
// An order waits in the request queue. BundleSent or QueuedOrderFailed follows.
struct OrderQueued {
  protocol::PlaceOrder terms;
  std::string name;
  uint64_t time_us = 0;
  TUVALO_FIELDS(terms, name, time_us)
};
struct QueuedOrderFailed {
  LocalOrderId id = 0;
  uint64_t time_us = 0;
  TUVALO_FIELDS(id, time_us)
};
// Precedes UsedIdsLoaded, whose ids follow the rules of this version.
struct ProtocolVersionRead {
  protocol::ProtocolVersion version = protocol::first_protocol_version;
  TUVALO_FIELDS(version)
};
// Release 0.5.0 wrote it, for a batch of the RowArchive that has only ids.
struct UsedIdsArchived {
  std::vector<protocol::ClientOrderId> ids;
  TUVALO_FIELDS(ids)
};
// Later trades and incomes get the ids of row_ids.hpp. Releases up to 0.4.0 wrote no such record, and counted from 1.
struct ChainRowIdsStarted {
  TUVALO_FIELDS()
};
// Makes the heights before the journal's first AccountLoaded a history gap. Every journal gets one such record: right
// after that load, or at its first start if a release up to 0.5.0 wrote it.
struct EarlierHistoryMissed {
  uint64_t max_block_time_ms = 0;
  TUVALO_FIELDS(max_block_time_ms)
};
// Precedes a HistoryRecovered that omits these rows.
struct RowsEvicted {
  EvictedRows rows;
  TUVALO_FIELDS(rows)
};
// The next batch of the RowArchive is durable. It has these orders and ids, and the oldest trades and incomes.
struct RowsArchived {
  std::vector<LocalOrderId> order_ids;  // Ascending.
  uint64_t trade_count = 0;
  uint64_t income_count = 0;
  std::vector<protocol::ClientOrderId> used_ids;
  uint64_t batch_id = 0;
  TUVALO_FIELDS(order_ids, trade_count, income_count, used_ids, batch_id)
};
// Follows UsedIdsLoaded. The RowArchive has the orders with these ids.
struct ArchivedOrdersFound {
  std::vector<protocol::ClientOrderId> chain_ids;
  TUVALO_FIELDS(chain_ids)
};
using Record = std::variant<GatewayStarted, ActionSent, ActionPreconfirmed, ActionRefused, ActionExpired, UpdateSaved,
                            AccountLoaded, NumberingStarted, OrderNamed, UsedIdsLoaded, GatewayStopped,
                            LostOrdersChecked, UpdatesMissed, HistoryRecovered, HistoryGapsAcknowledged, OrderQueued,
                            QueuedOrderFailed, ProtocolVersionRead, UsedIdsArchived, ChainRowIdsStarted,
                            EarlierHistoryMissed, RowsEvicted, BundleSent, RowsArchived, ArchivedOrdersFound>;

// Each list is ascending by id.
struct RowBatch {
  std::vector<Order> orders{};
  std::vector<Trade> trades{};
  std::vector<Income> incomes{};
  std::vector<protocol::ClientOrderId> used_ids{};  // Of accepted orders that the gateway has never had.
  uint64_t id = 0;  // Random, so it tells apart the batches that were written with one index.

  size_t get_longest_list_size() const {
    return std::max({orders.size(), trades.size(), incomes.size(), used_ids.size()});
  }
};

struct ArchivalQuery {
  size_t retained_count = 0;  // Of the newest rows of each list.
  size_t max_count = 0;
  protocol::Height height;  // The chain's.
  uint64_t time_ms = 0;
  protocol::Height max_trade_height{UINT64_MAX};
};

// `change_failed`: a cancel or modify had no effect, and the order is still open.
TUVALO_NAMED_ENUM(ChangeKind, accepted, modified, triggered, traded, ended, change_failed)

struct OrderChange {
  ChangeKind kind = ChangeKind::accepted;
  Order order;  // After the change.
  std::optional<Trade> trade;
};

class OrderStore {
 public:
  using Record = gateway::Record;

  // No gateway has given out a lower id.
  static constexpr LocalOrderId min_order_id = uint64_t{1} << 48;
  // Of checkpoints and of the archive's pages. A checkpoint of format 1 has no version, and starts with a boolean.
  static constexpr uint8_t format_version = 7;
  // Releases up to 0.5.0 evicted the ended orders and the trades beyond it, and the incomes beyond twice as many.
  static constexpr size_t former_row_limit = 100'000;
  static constexpr size_t max_unlisted_id_count = 100'000;

  // Appends what changed to `changes`, if it is not null.
  void apply(const Record& record, std::vector<OrderChange>* changes = nullptr);

  // Shows an action at once, although its id is known only once its bundle is complete. The BundleSent records of all
  // such actions must precede any other record, and then give the state that they would give alone. Returns its
  // sequence.
  uint64_t add_unsent_action(const std::optional<protocol::TradingAction>& action, const std::string& order_name,
                             uint64_t time_us);

  // Of the lists that select_final_rows() can shorten.
  size_t get_longest_list_size() const;
  // Of the hash tables of orders and actions together.
  size_t get_bucket_count() const {
    return ids_by_name_.bucket_count() + ids_by_chain_id_.bucket_count() + actions_.get_bucket_count();
  }
  // Copies the oldest rows that no later update or statement can change.
  RowBatch select_final_rows(const ArchivalQuery& query) const;
  // The record that removes `batch`. Empty if one of its rows has changed since select_final_rows().
  std::optional<RowsArchived> make_archival_record(const RowBatch& batch) const;

  bool has_started_numbering() const { return has_started_numbering_; }
  bool has_chain_row_ids() const { return min_note_id_.has_value(); }
  // Whether a release up to 0.4.0 has counted rows from 1, so that no earlier row can have a lower id.
  bool has_counted_row_ids() const { return last_trade_id_ != 0 || last_income_id_ != 0; }
  // Whether the account is loaded, and EarlierHistoryMissed has yet to follow.
  bool needs_earlier_history_gap() const { return first_height_ && !has_added_earlier_history_gap_; }
  const std::optional<GatewayStarted>& get_identity() const { return identity_; }
  LocalOrderId get_next_order_id() const { return identity_->next_order_id; }
  // Empty until the account has been loaded.
  std::optional<protocol::Height> get_delivered_height() const;
  protocol::Height get_update_height() const { return update_height_; }
  const ActionLog& get_actions() const { return actions_; }
  protocol::MarginMode get_margin_mode(protocol::MarketId market) const;
  // Each is empty if the gateway has not seen it.
  std::optional<protocol::PositionUpdate> find_position(protocol::MarketId market) const;
  std::optional<uint16_t> find_leverage(protocol::MarketId market) const;
  bool has_isolated_markets() const { return !isolated_markets_.empty(); }

  const Order* find_order(LocalOrderId id) const;
  // Each returns the latest such order.
  const Order* find_order_by_chain_id(protocol::ClientOrderId id) const;
  const Order* find_order_by_name(const std::string& name) const;
  // Whether the chain is known to have accepted an order of this name that the store lacks. The RowArchive has more.
  bool is_unseen_name(std::string_view name) const;
  bool is_unseen_chain_id(protocol::ClientOrderId id) const;
  // Whether `id` can have been used before the last load, although the loaded runs of used ids lack it.
  bool may_be_omitted_from_runs(protocol::ClientOrderId id) const;
  // Whether release 0.5.0 has evicted an order of this name whose acceptance was unknown.
  bool is_uncertain_name(std::string_view name) const;
  const std::set<protocol::ClientOrderId>& get_unlisted_chain_ids() const { return unlisted_chain_ids_; }
  uint64_t get_archived_batch_count() const { return archived_batch_count_; }
  uint64_t get_batch_id_sum() const { return batch_id_sum_; }
  uint64_t get_acknowledged_batch_count() const { return acknowledged_batch_count_; }
  std::optional<uint64_t> find_next_trade_id(const HistoryGap& gap) const;
  // Present if orders began and ended in a history gap, and only their ids are known.
  std::optional<MissingRows> find_unlisted_orders() const;
  // Present if the store has orders that began in a history gap. Their creation times are those at which the store
  // learned of them, so both the true and the listed times are in this range. Any of them may be a fired trigger order.
  const std::optional<MissingRows>& find_misdated_orders() const { return misdated_orders_; }
  // By market, where the attached orders would be of the entries that are known only from their fills.
  const std::map<protocol::MarketId, MissingRows>& get_unknown_attachments() const { return unknown_attachments_; }
  const EvictedRows& get_evicted_rows() const { return evicted_rows_; }
  LostOrders get_lost_orders() const { return lost_orders_; }
  // Whether an earlier release dropped or lost the names of orders. HistoryGapsAcknowledged clears it.
  bool has_forgotten_names() const { return has_forgotten_names_; }
  // Whether a start passed over `id`. If a bot holds such an id, the journal has lost the order's record.
  bool is_skipped_id(LocalOrderId id) const;
  // Whether only a release up to 0.4.0 can have given out `id`, in records that this journal lacks.
  bool is_lost_trade_id(uint64_t id) const;
  // Whether the outcome of the pending action `id` can be in updates that the journal has missed.
  bool may_have_missed_outcome(const protocol::OrderId& id) const;
  // Whether an action with the chain id of `order` can affect no other order.
  bool is_owner_of_chain_id(const Order& order) const;
  // Whether a cancel of an earlier order with this chain id could cancel one that is sent at `height`.
  bool is_blocked_id(protocol::ClientOrderId id, protocol::Height height) const;
  // Whether the orders may be out of date until the next UsedIdsLoaded and AccountLoaded.
  bool needs_reload() const { return needs_reload_; }
  const std::vector<HistoryGap>& get_history_gaps() const { return history_gaps_; }
  const std::map<LocalOrderId, Order>& get_orders() const { return orders_; }
  const std::set<LocalOrderId>& get_unended_ids() const { return unended_ids_; }
  const std::deque<Trade>& get_trades() const { return trades_; }
  const std::deque<Income>& get_incomes() const { return incomes_; }

  Bytes encode_checkpoint() const;
  [[nodiscard]] static Result<OrderStore> decode_checkpoint(ByteView bytes);
  void encode_to(Encoder& encoder) const;
  void decode_from(Decoder& decoder);

 private:
  void apply_record(const GatewayStarted& record);
  void apply_record(const NumberingStarted& record);
  void apply_record(const OrderNamed& record);
  void apply_record(const UsedIdsLoaded& record);
  void apply_record(const GatewayStopped& record);
  void apply_record(const LostOrdersChecked& record);
  void apply_record(const ActionSent& record);
  void apply_record(const BundleSent& record);
  void apply_record(const ActionPreconfirmed& record);
  void apply_record(const ActionRefused& record);
  void apply_record(const ActionExpired& record);
  void apply_record(const UpdateSaved& record);
  void apply_record(const AccountLoaded& record);
  void apply_record(const UpdatesMissed& record);
  void apply_record(const HistoryRecovered& record);
  void apply_record(const HistoryGapsAcknowledged& record);
  void apply_record(const OrderQueued& record);
  void apply_record(const QueuedOrderFailed& record);
  void apply_record(const ProtocolVersionRead& record);
  void apply_record(const UsedIdsArchived& record);
  void apply_record(const ChainRowIdsStarted& record);
  void apply_record(const EarlierHistoryMissed& record);
  void apply_record(const RowsEvicted& record);
  void apply_record(const RowsArchived& record);
  void apply_record(const ArchivedOrdersFound& record);

  // Whether `record` lists every accepted order that was sent after those below `first_lost_id`, or that executed above
  // `lost_after_height`.
  bool includes_lost_orders(const UsedIdsLoaded& record, LocalOrderId first_lost_id,
                            std::optional<protocol::Height> lost_after_height = std::nullopt) const;
  void add_unlisted_ids(const UsedIdsLoaded& record);
  void add_earlier_unlisted_ids(uint64_t end_time_ms);
  // For an order that began in one of `history_gaps_`.
  void add_order_of_gap(Order& order);
  void add_unlisted_attachments(const Order& entry, const HistoryGap& gap);
  void add_unrecorded_evictions();
  // For a trade of an order that began in a history gap.
  const Order& add_order_of_trade(const Trade& trade);
  void resolve_acceptance(Order& order, const UsedIdsLoaded& record);
  void fill_history_gap(const HistoryGap& gap, const std::vector<HistoryRecovered::Entry>& entries);
  void set_order_fills(Order& order, const HistoryRecovered::OrderFills& fills);
  LocalOrderId get_first_id_of_run() const { return skipped_ranges_.empty() ? 0 : skipped_ranges_.rbegin()->first; }
  void end_orders_queued_before_run();
  void drop_queued_order(Order& order);
  void reopen_order(Order& order);
  Order* find_mutable_order(protocol::ClientOrderId chain_id);
  void apply_outcome(const protocol::OrderOutcome& outcome, const UpdateSaved& record);
  void apply_event(size_t index, const UpdateSaved& record);
  void end_cancelled_orders(const protocol::CancelAll& cancel, const UpdateSaved& record);
  // The size of the position in `market` before the event `index`.
  std::optional<protocol::Size> find_position_size(protocol::MarketId market, const protocol::AccountUpdate& update,
                                                   size_t index) const;
  void apply_trade(const Trade& new_trade, const UpdateSaved& record);
  void add_incomes(const protocol::TradingEvent& event, uint64_t time_ms, uint64_t trade_id);
  void link_trade(Trade& trade);
  void add_forced_order(Trade& trade);
  // The order of which the chain reports that it is open. Adds it unless the store has it without a known end.
  Order& adopt_order(const protocol::PlaceOrder& terms, uint64_t time_ms);
  Order& add_order(const protocol::PlaceOrder& terms, std::string name, uint64_t time_ms);
  // The order that the action places, while it has no outcome.
  Order* find_pending_order(const protocol::OrderId& id);
  // Null if the order is unknown, has ended or reflects the update already.
  Order* touch_order(protocol::ClientOrderId id, const UpdateSaved& record);
  void end_order(Order& order, OrderStatus status, std::string_view reason, const Trade* trade = nullptr);
  void report_change(ChangeKind kind, const Order& order, const Trade* trade = nullptr);
  void finish_action(const protocol::OrderId& id, std::string_view failure_reason);
  void erase_order(LocalOrderId id);
  void erase_name(const Order& order);
  void build_indexes();
  void migrate_to_format_3();

  std::optional<GatewayStarted> identity_;
  std::optional<protocol::Height> first_height_;
  protocol::Height update_height_;
  uint64_t last_trade_id_ = 0;  // Before ChainRowIdsStarted.
  ActionLog actions_;
  std::set<protocol::MarketId> isolated_markets_;
  std::map<LocalOrderId, Order> orders_;
  std::deque<LocalOrderId> ended_ids_;  // In the order in which they ended.
  std::deque<Trade> trades_;
  bool has_started_numbering_ = false;
  std::map<LocalOrderId, LocalOrderId> skipped_ranges_;  // The first id of each range, by the id that follows it.
  std::deque<Income> incomes_;
  std::set<protocol::ClientOrderId> unseen_chain_ids_;
  bool is_running_ = false;
  LostOrders lost_orders_ = LostOrders::resolved;
  LocalOrderId first_lost_id_ = 0;  // Orders below it were sent before any lost one.
  uint64_t last_income_id_ = 0;     // Before ChainRowIdsStarted.
  uint64_t update_time_ms_ = 0;     // No later than the block of `update_height_`.
  bool needs_reload_ = false;
  std::vector<HistoryGap> history_gaps_;
  std::map<protocol::MarketId, uint16_t> leverages_;
  protocol::ProtocolVersion protocol_version_ = protocol::first_protocol_version;
  std::optional<protocol::Height> lost_after_height_;  // No lost order executed up to it.
  std::vector<UsedIdRun> used_id_runs_;                // Of the last UsedIdsLoaded.
  std::set<protocol::ClientOrderId> uncertain_chain_ids_;
  uint64_t archived_batch_count_ = 0;
  std::set<protocol::ClientOrderId> unlisted_chain_ids_;
  MissingRows unlisted_orders_;
  bool has_forgotten_names_ = false;
  std::map<protocol::MarketId, protocol::PositionUpdate> positions_;
  std::optional<uint64_t> min_note_id_;  // Set by ChainRowIdsStarted. No lower id follows from the chain.
  uint64_t last_note_id_ = 0;
  bool has_added_earlier_history_gap_ = false;
  EvictedRows evicted_rows_;
  std::optional<MissingRows> misdated_orders_;
  uint64_t acknowledged_batch_count_ = 0;
  uint64_t batch_id_sum_ = 0;  // Of the archived batches, modulo 2^64.
  std::map<protocol::MarketId, MissingRows> unknown_attachments_;
  // The height of the last UpdatesMissed, and the sequence of the last action before that record.
  protocol::Height missed_height_;
  uint64_t missed_sequence_ = 0;

  std::set<LocalOrderId> unended_ids_;
  boost::unordered_flat_map<std::string, LocalOrderId> ids_by_name_;
  boost::unordered_flat_map<protocol::ClientOrderId, LocalOrderId> ids_by_chain_id_;
  std::vector<OrderChange>* changes_ = nullptr;
};

}  // namespace tuvalo::gateway
