// The state of the reference model.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <map>
#include <set>

#include "protocol/trading.hpp"
#include "protocol/version.hpp"
#include "reference/arithmetic.hpp"

namespace tuvalo::reference {

using AccountIndex = uint32_t;
using protocol::CancelReason;
using protocol::ClientOrderId;
using protocol::MarketId;
using protocol::PlaceOrder;
using protocol::TradingRefusal;
using Refusal = std::optional<TradingRefusal>;
// A margin group: one isolated market, or nothing for the cross positions.
using Group = std::optional<MarketId>;

// A fault planted on purpose, to show that the comparison would notice one.
TUVALO_NAMED_ENUM(Bug, none, newest_order_first, larger_modify_keeps_priority, fee_rounds_down, no_instant_loss,
                  no_maker_margin_check, no_reduce_only_cap, no_tier_deduction, funding_charges_halts,
                  best_account_liquidated_first, closes_one_step_late, deleverage_at_bankruptcy_price, no_id_blocking,
                  kept_profit_pays_losses, volume_never_expires, liquidation_pays_no_rebate, no_transfer_hold,
                  protection_caps_no_fill, pegged_order_first, no_peg_limit, attachment_keeps_its_size,
                  trailing_peak_stays)

// What protocol version 5 changed. exchange/rules.hpp describes each flag.
struct Rules {
  explicit Rules(protocol::ProtocolVersion protocol_version) : version(protocol_version) {}

  protocol::ProtocolVersion version;
  bool cancels_precede_mark_move = version >= 5;
  bool limits_forced_closes = version >= 5;
  bool fires_stops_before_closing = version >= 5;
  bool allows_closes_above_maintenance = version >= 5;
  bool isolates_added_margin = version >= 5;
  bool splits_reversing_fills = version >= 5;
  bool drops_premium_at_pause = version >= 5;
  bool protects_deleveraged_hedges = version >= 5;
  bool keeps_zero_slippage = version >= 5;
  bool ignores_unfillable_orders = version >= 5;
  bool keeps_only_earned_profit = version >= 5;
  bool pays_rebates_in_liquidations = version >= 5;
  bool shares_retries_by_notional = version >= 5;
  bool fires_large_stops_in_backlog = version >= 5;
};

struct AccountEvent {
  AccountIndex account = 0;
  protocol::TradingEvent event;
};

// One value for buys, longs or upward triggers (sign 1), and one for the opposite (sign -1).
template <class Value>
struct BySign {
  std::array<Value, 2> values{};

  Value& operator[](int sign) { return values[sign > 0 ? 0 : 1]; }
  const Value& operator[](int sign) const { return values[sign > 0 ? 0 : 1]; }
};

// What one account has in one market.
struct Holding {
  Integer size, entry_notional, margin, funding_index;
  BySign<Integer> open_lots;  // Of its resting orders that are not reduce-only.
  size_t jump_count = 0;      // The size of Listing::jumps when it last grew.
  int leverage = 0;
  bool is_isolated = false;

  // The largest position that its resting orders can lead to.
  Integer get_exposure() const { return std::max(abs(size + open_lots[1]), abs(size - open_lots[-1])); }
  bool has_settings() const { return leverage != 0 || is_isolated; }
  bool is_empty() const {
    return size == 0 && margin == 0 && open_lots[1] == 0 && open_lots[-1] == 0 && !has_settings();
  }
};

// What one holding adds to its account, or the sum over an account's holdings.
struct Valuation {
  Integer profit, initial, maintenance, held, held_loss, kept_profit;  // Of the cross group.
  Integer isolated_margin, isolated_collateral;
  int64_t position_count = 0;

  void add_valuation(const Valuation& other, int sign) {
    for (const auto field :
         {&Valuation::profit, &Valuation::initial, &Valuation::maintenance, &Valuation::held, &Valuation::held_loss,
          &Valuation::kept_profit, &Valuation::isolated_margin, &Valuation::isolated_collateral})
      this->*field += sign * (other.*field);
    position_count += sign * other.position_count;
  }
};

// A resting or trigger order.
struct OpenOrder {
  AccountIndex owner = 0;
  PlaceOrder order;
  int64_t filled = 0;
  int64_t sequence = 0;         // Its time priority.
  bool is_dormant = false;      // A reduce-only trigger order that has no position to close yet.
  bool has_fired = false;       // A trigger order whose remainder is tried again in each block.
  bool is_unfilled = false;     // An attached order whose entry has not opened the current position.
  ClientOrderId entry_id = 0;   // Of an attached order.
  bool is_trailing = false;     // A trailing stop that has started.
  uint64_t retry_deadline = 0;  // If it has fired.
};

struct TrailingStop {
  AccountIndex owner = 0;
  ClientOrderId id = 0;
  int64_t best_mark = 0;  // Since it started.
};

// Fills whose times are within an eighth of the window from the first.
struct FillGroup {
  uint64_t first_time_ms = 0;
  uint64_t last_time_ms = 0;
  int64_t size = 0;
  int64_t count = 0;
};

struct Protection {
  protocol::SetMakerProtection setting;
  std::vector<FillGroup> fill_groups{};
  bool is_tripped = false;
};

// Orders by (signed price, sequence), so that the first trades or fires first. The values are their owners and ids.
using OrderQueue = absl::btree_map<std::pair<int64_t, int64_t>, std::pair<AccountIndex, ClientOrderId>>;

struct ArmedSwitch {
  uint64_t deadline_ms = 0;
  protocol::DeadManScope scope{};
};

struct FiredSwitch {
  uint64_t height = 0;
  protocol::DeadManScope scope{};
};

struct Trader {
  Integer cash;
  Integer kept_profit_limit;  // The kept profit that the cross equity covered when its marks froze.
  // Only Model::set_holding() changes it. An entry's address is stable until the next block begins.
  std::map<MarketId, Holding> holdings;
  mutable Valuation valuation;  // A cache, valid while `valuation_epoch` is the model's.
  mutable uint64_t valuation_epoch = 0;
  absl::btree_map<ClientOrderId, OpenOrder> resting_orders, triggers;
  uint64_t step_block = 0;
  int64_t own_step_count = 0;  // In the block whose Model::block_count_ is `step_block`.
  uint64_t margin_change_block =
      0;  // The last block with a change of leverage or protection, or a transfer of isolated margin.
  uint64_t free_margin_block = 0;
  Integer lowest_free_margin;  // In the block whose Model::block_count_ is `free_margin_block`.
  std::map<std::optional<MarketId>, ArmedSwitch> armed_switches;
  std::map<std::optional<MarketId>, FiredSwitch> fired_switches;
  std::map<MarketId, Protection> protections;
  std::set<Group> groups_in_liquidation;
  std::map<MarketId, int64_t> levels;
  bool is_in_review_queue = false;
  int64_t priority = 0;          // Its key, if it is in the liquidation queue.
  uint64_t valuation_block = 0;  // The last block that it cost work in as a counterparty.

  std::map<uint64_t, Integer> volumes;  // By UTC day.
  uint64_t volume_block = 0;
  Integer volume_before_block;                     // Of the block whose Model::block_count_ is `volume_block`.
  std::map<uint64_t, Integer> received_transfers;  // By height.

  absl::btree_map<ClientOrderId, ClientOrderId> used_id_runs;  // From the first id of a run to its last.
  std::map<ClientOrderId, uint64_t> blocked_at_height;
  std::array<ClientOrderId, 16> highest_ids{};  // As of each of the last orders with an unhashed id. A ring buffer.
  uint64_t unhashed_id_count = 0;
  uint64_t hashed_id_count = 0;
};

// One account's orders that a bulk cancel has ended, and whose events are still to come.
struct DeferredCancels {
  std::deque<protocol::OrderCancelledEvent> resting_orders;
  std::map<ClientOrderId, uint64_t> expiry_times_ms;  // Of `resting_orders`. They keep their turn to expire.
  std::map<ClientOrderId, std::pair<OpenOrder, CancelReason>> triggers;  // They keep their turn to fire.
};

// A step is one resting order that a taker visits.
struct StepCounts {
  int64_t own_check = 0;  // Of the accounts' own steps, those of failed checks.
  int64_t own = 0;        // Matched from the accounts' own steps.
  int64_t shared = 0;     // Matched from the block's shared steps.
  int64_t check = 0;      // Of failed fill-or-kill checks, beyond the accounts' own steps.
  int64_t total = 0;      // Matched, from either kind of step.
};

// What a block has left for finding and closing the groups at risk.
struct RiskWork {
  int64_t discovery = 100'000;
  int64_t review = 40'000;
  int64_t liquidation = 30'000;
  int64_t steps = 4'096;
  int64_t free_reviews = 0;
};

// A closing turn makes a group safe for the rest of a move. The others stop at its maintenance margin.
enum class Turn : uint8_t { first, resumed, closing };

struct Move {
  int64_t step_count = 0;  // Zero without a move.
  int64_t step = 0;
  std::map<AccountIndex, int64_t> closing_steps;
  std::set<std::pair<int64_t, AccountIndex>> closing_queue;
  std::set<AccountIndex> changed_accounts;
  std::map<AccountIndex, Integer> floors;  // Of the cross equity of accounts that were deleveraged in this move.
};

struct Ranking {
  std::set<std::tuple<bool, Integer, AccountIndex>> keys;  // The first closes first.
  std::optional<AccountIndex> next_holder;                 // Present while it is unfinished.
  uint64_t time_ms = 0;
};

struct Listing {
  protocol::MarketParameters parameters;
  BySign<OrderQueue> books, triggers;
  BySign<OrderQueue> pegged_books;                                              // By offset instead of price.
  BySign<std::map<std::pair<uint16_t, int64_t>, TrailingStop>> trailing_stops;  // By rate and sequence.
  BySign<std::set<AccountIndex>> holders;
  Integer long_lots;
  int64_t report = 0;
  int64_t mark = 0;
  int64_t move_start = 0;
  int64_t move_ticks = 0;
  uint64_t mark_time_ms = 0;
  protocol::MarketState state = protocol::MarketState::trading;
  std::multimap<uint64_t, int64_t> replaced_marks;  // By the height that replaced them.
  std::array<std::set<int64_t>, 2> daily_marks, jump_marks;
  std::vector<int64_t> jumps;  // The marks that jumps have replaced since version 5.
  Integer funding_index, due_funding, move_funding, applied_funding, funding_drift;
  Integer premium_integral, measured_ms;  // Of the current hour.
  bool awaits_report = false;             // Since the end of a pause.
  bool is_frozen = false;                 // A pause keeps the mark from moving.
  bool awaits_correction = false;         // Until a move has replaced the frozen mark.
  int64_t announced_price = 0;
  BySign<std::set<std::pair<int64_t, AccountIndex>, std::greater<>>> levels;
  BySign<Ranking> rankings;
};

struct Leg {
  AccountIndex account = 0;
  std::optional<ClientOrderId> id;
  protocol::FillType type = protocol::FillType::maker;
  int sign = 1;
  Integer fee;
  int64_t remaining = 0;
};

// What happens when a taker meets a resting order: one of the two ends, or they trade `size` lots.
struct Step {
  std::optional<CancelReason> maker_reason, taker_reason;
  Leg maker, taker;
  int64_t size = 0;
  bool is_capped = false;  // The cap on open interest lowered `size`.
};

inline int to_sign(protocol::Side side) { return side == protocol::Side::buy ? 1 : -1; }
inline int get_direction(const PlaceOrder& order) {
  return to_sign(order.side) * (order.trigger == protocol::TriggerType::stop ? 1 : -1);
}
inline bool is_trigger(const PlaceOrder& order) { return order.trigger != protocol::TriggerType::none; }
inline bool is_quote(const PlaceOrder& order) { return !is_trigger(order) && !order.reduce_only; }
inline bool can_rest(const PlaceOrder& order) {
  return order.type == protocol::OrderType::limit && order.time_in_force != protocol::TimeInForce::ioc &&
         order.time_in_force != protocol::TimeInForce::fok;
}
inline protocol::Money to_money(const Integer& value) {
  return protocol::Money(std::max(static_cast<int64_t>(value), -INT64_MAX));
}

}  // namespace tuvalo::reference
