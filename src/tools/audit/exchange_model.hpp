// The books and accounts that the auditor recomputes, with the operations that orders and liquidations share. Each
// operation appends the events that the account must be told to that account's expected update.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "audit/treasury.hpp"

namespace tuvalo::audit {

inline constexpr int64_t free_entry_count = 16;  // Each further entry needs 1 USD of collateral.

// The price, negated for a bid, and the time of arrival. The lowest trades first.
using Priority = std::pair<int64_t, uint64_t>;

struct RestingOrder {
  uint64_t id = 0;
  MarketId market = 0;
  Side side = Side::buy;
  bool is_post_only = false;
  bool is_reduce_only = false;
  int64_t price = 0;
  int64_t size = 0;
  uint64_t sequence = 0;
  int64_t filled_size = 0;

  Priority get_priority() const { return {-get_sign(side) * price, sequence}; }
};

struct TriggerOrder {
  PlaceOrder order;
  uint64_t sequence = 0;

  // A trigger with the direction `buy` fires when the mark rises to it.
  Side get_direction() const { return order.trigger == TriggerType::stop ? order.side : get_opposite(order.side); }
  Priority get_priority() const { return {get_sign(get_direction()) * order.trigger_price, sequence}; }
  bool is_reached(int64_t mark) const { return get_sign(get_direction()) * (mark - order.trigger_price) >= 0; }
};

// An order that a bulk cancel has ended. Its event may come at any point of a later update.
struct DeferredCancel {
  OrderCancelledEvent event;
  Height height = 0;
};

struct Account {
  TraderIndex trader = 0;
  uint32_t index = 0;  // In the order of registration. The model refers to an account by it.
  int64_t cash = 0;    // Without isolated margin.
  Margin margin;       // Of the cross group. Valid while `mark_version` is the model's.
  uint64_t mark_version = 0;
  boost::container::flat_map<MarketId, Position> positions;
  boost::unordered_flat_map<uint64_t, RestingOrder> orders;
  size_t reduce_only_count = 0;
  size_t switch_count = 0;
  boost::container::flat_map<uint64_t, TriggerOrder> triggers;
  // Deferred cancels of trigger orders, which keep their turn to fire until they are removed.
  boost::container::flat_map<uint64_t, TriggerOrder> cancelled_triggers;
  absl::btree_map<uint64_t, uint64_t> used_id_runs;         // From the first id of a run to its last.
  boost::unordered_flat_map<uint64_t, Height> blocked_ids;  // With the height of the cancel that counts.
  boost::unordered_flat_map<uint64_t, DeferredCancel> deferred_cancels;
  std::array<uint64_t, 16> highest_ids{};  // Outside the hashed range, as of each of the last orders. A ring buffer.
  uint64_t accepted_count = 0;
  uint64_t hashed_id_count = 0;
  bool may_have_forgotten_ids = false;
  bool has_used_isolation = false;
  bool awaits_review = false;
  bool is_liquidating = false;  // For the cross positions.
  Height update_height = 0;     // Of the last block that touched it.
  Height received_height = 0;   // Of the last update in a history.
  Height covered_height = 0;    // A history must hold its updates up to this height. Zero before it appears in one.

  // Of the current block.
  bool is_touched = false;
  int64_t own_step_count = 0;
  std::vector<OrderOutcome> outcomes;
  std::vector<TradingEvent> events;
  std::vector<Withdraw> withdrawals;

  Group get_group(MarketId market) const {
    return positions.contains(market) ? positions.at(market).get_group(market) : std::nullopt;
  }
  // The open isolated positions, then the cross group.
  boost::container::small_vector<Group, 2> list_groups() const;
  bool& get_liquidation_flag(Group group) { return group ? positions[*group].is_liquidating : is_liquidating; }
  int64_t count_open_positions() const;
  int64_t compute_balance() const;
};

struct Market : MarketRisk {
  using Queue = absl::btree_map<Priority, std::pair<TraderIndex, uint64_t>>;

  std::array<Queue, 2> books;     // By side.
  std::array<Queue, 2> triggers;  // By direction.
  Int128 premium_sum_ppb = 0;
  int64_t premium_count = 0;
  std::array<absl::btree_set<uint32_t>, 2> holders{};  // Of longs, then of shorts.
  std::array<absl::btree_set<std::pair<int64_t, uint32_t>, std::greater<>>, 2> review_levels{};  // With their accounts.
  int64_t funding_drift = 0;                     // Twice all funding per lot, in either direction.
  Height correction_end_height = 0;              // From which `replaced_marks` hold no mark that a pause kept.
  std::map<uint32_t, Int128> losses_in_pause{};  // By holder: what it realized elsewhere during the last pause.

  // A position is reviewed once this is below its review level.
  int64_t get_review_level(Side side) const {
    return static_cast<int64_t>(compute_notional(mark, get_sign(side))) - funding_drift;
  }
};

using SwitchKey = std::pair<uint32_t, std::optional<MarketId>>;

struct ExchangeModel {
  std::vector<Market> markets;
  std::vector<Account> accounts;
  std::vector<TraderIndex> touched_traders;
  int version = 1;
  Height height = 0;
  uint64_t time_ms = 0;
  uint64_t mark_version = 1;          // Rises when a mark or a funding index changes.
  uint64_t solvent_mark_version = 0;  // The last `mark_version` at which no account was bankrupt.
  uint64_t next_sequence = 0;
  int64_t removal_budget = 0;  // Bulk cancels beyond this many orders are deferred.
  Treasury treasury{};
  std::deque<uint32_t> review_queue{};
  std::vector<uint32_t> bankrupt_accounts{};      // As of update_deficits().
  absl::btree_set<SwitchKey> expired_switches{};  // They wait for their turn to fire.
  // For each account with deferred cancels, how many are of resting orders.
  absl::btree_map<uint32_t, int64_t> deferred_counts{};
  uint32_t next_removal_account = 0;

  void begin_block(const Block& block);
  void set_mark(Market& market, int64_t price);
  int64_t get_collateral(Account& account) const;
  Int128 get_available_insurance(MarketId market);
  // Whether the account may add an entry of a kind of which it holds `entry_count`.
  bool can_back_entry(Account& account, size_t entry_count) const;

  bool has_expired_switch(const Account& account, MarketId market) const {
    return expired_switches.contains({account.index, std::nullopt}) ||
           expired_switches.contains({account.index, market});
  }

  void queue_review(Account& account);
  void touch_account(Account& account);
  void emit_event(Account& account, const TradingEvent& event);
  void add_cash(Account& account, int64_t amount);
  // It may erase the account's empty positions.
  const Margin& get_margin(Account& account) const;
  Margin get_group_margin(Account& account, Group group) const;
  // Without the maintenance margin that final settlements will release.
  Margin compute_liquidation_margin(Account& account, Group group) const;
  // The markets of the group's open positions that have a fresh mark.
  std::vector<MarketId> list_fresh_markets(const Account& account, Group group) const;
  int64_t compute_bankruptcy_price(Account& account, MarketId id) const;
  // The recent losses that deleveraging can recover from the other positions of the group of `id`.
  Int128 compute_recoverable_loss(const Account& account, MarketId id) const;
  Int128 compute_unexplained_deficit(Account& account, Int128 unpaid_older_loss) const;
  // Brings every account's margin up to date.
  void value_accounts();
  // Recomputes each market's `deficits` from all accounts.
  void update_deficits();
  void clear_deficits();
  Exposure get_exposure(Account& account, MarketId market) const;

  void insert_order(Account& account, RestingOrder order);
  // Removes the order if `size` is all that remains of it.
  void reduce_order(Account& account, uint64_t id, int64_t size);
  void cancel_order(Account& account, uint64_t id, CancelReason reason);
  // Resting orders and then trigger orders, each in ascending order of id. Returns the work that the block is charged.
  int64_t cancel_orders(Account& account, std::optional<MarketId> market, CancelReason reason,
                        CancelScope scope = CancelScope::all);
  // Cancels each kind of order of which the account has more than `max_count`.
  void cancel_unbacked_orders(Account& account, int64_t max_count);
  // Returns false unless `id` is a trigger order whose cancel was deferred.
  bool remove_cancelled_trigger(Account& account, uint64_t id);
  // Call it at the end of every block.
  void remove_cancelled_orders();
  // Returns whether `event` reports a deferred cancel, which is then no longer awaited.
  static bool take_deferred_cancel(Account& account, const TradingEvent& event);
  void insert_trigger(Account& account, const PlaceOrder& order);
  PlaceOrder remove_trigger(Account& account, uint64_t id);
  // Returns the order that is to enter the book.
  PlaceOrder fire_trigger(Account& account, uint64_t id);
  void cancel_trigger(Account& account, uint64_t id, CancelReason reason);

  PlannedFill plan_maker_fill(const Exposure& exposure, const RestingOrder& order, int64_t size) const;
  // Also cancels reduce-only orders and writes off a deficit if a position ends.
  void apply_trade(Account& maker, const PlannedFill& maker_fill, Account& taker, const PlannedFill& taker_fill);
  void write_off_amount(Account& account, MarketId market, int64_t amount);

  // Samples the premiums if a new 5 s interval began, and returns the rates that a new hour settles.
  std::vector<FundingRate> update_funding(uint64_t previous_time_ms);
};

}  // namespace tuvalo::audit
