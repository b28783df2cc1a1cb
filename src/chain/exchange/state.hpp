// The whole state of the exchange, shared by the modules of this library and hidden from all others.
#pragma once

#include <boost/container/devector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "exchange/account.hpp"
#include "exchange/market.hpp"
#include "exchange/rolling_volume.hpp"
#include "exchange/trailing_stops.hpp"

namespace tuvalo::exchange {

using protocol::CancelReason;
using protocol::Money;
using protocol::Price;
using protocol::Size;
using protocol::TradingRefusal;

inline tl::unexpected<TradingRefusal> refuse(TradingRefusal refusal) { return tl::unexpected(refusal); }

// A `dormant` order is reduce-only and has no position to close yet, so no mark fires it. A `fired` one is reduce-only
// too, and tries in each block to trade its remaining size. An `unfilled` one is attached to an entry that has not
// opened the current position. A trailing stop is `armed` until it starts, and then `trailing`.
TUVALO_NAMED_ENUM(TriggerPhase, armed, dormant, fired, unfilled, trailing)

struct TriggerOrder {
  protocol::PlaceOrder order;
  uint64_t sequence = 0;
  TUVALO_FIELDS(order, sequence)

  // snapshot.cpp encodes these.
  TriggerPhase phase = TriggerPhase::armed;
  int64_t filled_size = 0;
  std::optional<CancelReason> cancel_reason{};  // Present while a cancelled order awaits removal.
  ClientOrderId entry_id = 0;                   // If `order.is_attached`.
  uint64_t retry_deadline = 0;                  // If it has fired. See compute_retry_deadline().

  bool is_protective() const {
    return order.reduce_only && phase != TriggerPhase::dormant && phase != TriggerPhase::unfilled && !cancel_reason;
  }
  // The remainder of a fired order keeps trying, whatever its expiry.
  uint64_t get_expiry_time_ms() const {
    return phase == TriggerPhase::fired || cancel_reason ? 0 : order.expiry_time_ms;
  }
};

// The terms of a resting order that few orders have, and for which Order has no room.
struct OrderTerms {
  int64_t peg_limit = 0;  // Zero unless the order is pegged.
  uint64_t expiry_time_ms = 0;
  TUVALO_FIELDS(peg_limit, expiry_time_ms)
};

// Consecutive fills of protected quotes, which leave the window together, when the last one does.
struct FillGroup {
  uint64_t first_time_ms = 0;
  uint64_t last_time_ms = 0;
  int64_t size = 0;
  uint16_t count = 0;  // It saturates.
  TUVALO_FIELDS(first_time_ms, last_time_ms, size, count)
};

// The setting of one account in one market, and the fills of its quotes in the window that ends at the latest one.
struct MakerProtection {
  protocol::SetMakerProtection setting;
  std::vector<FillGroup> fill_groups{};  // Oldest first, and at most `fill_groups_per_window` + 1.
  TUVALO_FIELDS(setting, fill_groups)

  // Omits the groups that have left the window by `time_ms`.
  int64_t sum_filled_size(uint64_t time_ms = 0) const;
  uint16_t count_fills() const;

  bool is_tripped() const;
  // The most lots that the next fill may have.
  int64_t get_allowance(uint64_t time_ms) const;
  void add_fill(uint64_t time_ms, int64_t size);
};

// Resting orders that were cancelled together and await removal.
struct CancelledList {
  OrderList orders;
  CancelReason reason = CancelReason::cancel_all;
  uint64_t height = 0;  // Of the block that cancelled them. An account's lists ascend by it.
};
using CancelledLists = boost::container::devector<CancelledList>;

// One market's trigger orders for one direction of the mark (`Side::buy` is upward), in the order in which they fire:
// by sign x trigger price, then by sequence. Orders that are not armed come last, under a price that no mark reaches.
using TriggerIndex = absl::btree_map<std::pair<int64_t, uint64_t>, OrderKey>;

// A resting order that the end of the block cancels, unless its price has changed by then.
struct UnfillableOrder {
  OrderKey key;
  MarketId market = 0;
  int64_t price = 0;  // Order::price.
  CancelReason reason = CancelReason::insufficient_margin;
};

struct BlockedId {
  OrderKey key;
  uint64_t height = 0;
  TUVALO_FIELDS(key, height)
};

struct TransferHold {
  AccountIndex account = 0;  // The recipient.
  Money amount;
  uint64_t height = 0;
  TUVALO_FIELDS(account, amount, height)
};

using DeadManKey = std::pair<AccountIndex, std::optional<MarketId>>;

struct ArmedSwitch {
  uint64_t deadline_ms = 0;
  protocol::DeadManScope scope = protocol::DeadManScope::except_protective;
  TUVALO_FIELDS(deadline_ms, scope)

  uint64_t key_id = 0;  // Of the key that set it. snapshot.cpp encodes it.
};

struct FiredSwitch {
  uint64_t height = 0;
  protocol::DeadManScope scope = protocol::DeadManScope::except_protective;
  TUVALO_FIELDS(height, scope)
};

// Money that belongs to no account.
struct Treasury {
  Wide net_deposits = 0;
  Wide insurance_fund = 0;
  Wide fees = 0;
  Wide bad_debt = 0;
  int64_t funding_remainder = 0;  // Rounding gains below one micro-USD, in 10^-9 micro-USD.
  TUVALO_FIELDS(net_deposits, insurance_fund, fees, bad_debt, funding_remainder)

  // Income repays bad debt first.
  void credit(Wide& balance, Wide amount) {
    const Wide repayment = std::min(amount, bad_debt);
    bad_debt -= repayment;
    balance += amount - repayment;
  }
};

// The work that the current block can still do.
struct BlockBudget : CascadeLimits {
  CascadeLimits initial_limits{};
  int64_t match_steps = order_match_steps_per_block;  // Refilled for triggers.
  int64_t account_steps = account_steps_per_block;
  int64_t account_check_steps = account_check_steps_per_block;
  int64_t fill_or_kill_steps = fill_or_kill_steps_per_block;
  int64_t trigger_steps = trigger_steps_per_block;
  int64_t turn_steps = max_money;  // What the trigger orders of an account that is being liquidated may still match.
  int64_t bulk_cancels = bulk_cancels_per_block;
  int64_t id_work = id_work_per_block;
  int64_t free_reviews = 0;          // One for each account that a trade or transfer added to the review queue.
  uint32_t skipped_order_count = 0;  // No rule reads it.

  // Crossed pegged orders and trigger orders each get the steps of a whole block.
  void refill_match_steps() {
    account_steps = account_steps_per_block;
    account_check_steps = account_check_steps_per_block;
    match_steps = order_match_steps_per_block;
    fill_or_kill_steps = fill_or_kill_steps_per_block;
    trigger_steps = trigger_steps_per_block;
  }
  bool can_liquidate() const { return liquidation_steps > 0 && liquidation_work > 0; }
};

// The move of the marks that is under way. See mark_move.hpp.
struct MarkMove {
  int64_t step_count = 0;  // The longest distance of a mark in ticks, and at least 1. Zero without a move.
  int64_t step = 0;
  TUVALO_FIELDS(step_count, step)

  RankedAccountSet<std::less<>> closing_queue;  // The accounts that must close, by the step at which they do.
  boost::unordered_flat_map<AccountIndex, int64_t> closing_steps;  // The same by account.
  std::vector<AccountIndex> changed_accounts;  // Their closing steps are out of date. Empty between blocks.

  // The cross equity that the rest of the move must leave to each account that has lost a hedge in it.
  absl::btree_map<AccountIndex, int64_t> floors;

  bool is_active() const { return step_count != 0; }
  int64_t get_floor(AccountIndex account) const {
    const auto entry = floors.find(account);
    return entry == floors.end() ? 0 : entry->second;
  }

  // `closing_step` is `no_level` if `account` need not close.
  void set_closing_step(AccountIndex account, int64_t closing_step) {
    if (const auto entry = closing_steps.find(account); entry != closing_steps.end()) {
      closing_queue.erase({entry->second, account});
      closing_steps.erase(entry);
    }
    if (closing_step == no_level) return;
    closing_steps.emplace(account, closing_step);
    closing_queue.emplace(closing_step, account);
  }
};

struct State {
  Rules rules = Rules::from_version(protocol::latest_protocol_version);  // The format version encodes them.
  uint64_t height = 0;
  uint64_t time_ms = 0;
  uint64_t premium_time_ms = 0;  // Premiums are measured up to this time.
  uint64_t trigger_sequence = 0;
  bool is_review_behind = false;  // The previous block left accounts without safe levels.
  Treasury treasury;
  std::vector<Market> markets;
  Pool<Account> accounts;
  OrderBooks books;
  absl::btree_map<OrderKey, OrderTerms> order_terms;
  absl::btree_map<OrderKey, TriggerOrder> triggers;
  std::vector<BySide<TrailingStops>> trailing_stops;  // By market and by the orders' side.
  absl::btree_map<std::pair<AccountIndex, MarketId>, MakerProtection> maker_protections;
  absl::btree_map<DeadManKey, ArmedSwitch> armed_switches;
  std::deque<BlockedId> blocked_id_queue;
  std::deque<AccountIndex> review_queue;  // Accounts whose review levels may be unsafe.
  std::deque<AccountIndex> id_compaction_queue;
  absl::btree_map<DeadManKey, FiredSwitch> fired_switches;
  // Has an entry for each account with cancelled resting or trigger orders that await removal. Oldest list first.
  absl::btree_map<AccountIndex, CancelledLists> cancelled_orders;
  AccountIndex next_removal_account = 0;
  std::optional<AccountIndex> interrupted_liquidation;
  std::vector<int64_t> ranking_equities;  // By account, or `no_level`. See get_ranking_equity().
  MarkMove move;
  // The accounts with a group whose equity was negative when the state left protocol version 3.
  std::vector<AccountIndex> inherited_bankruptcies;
  std::vector<RollingVolume> volumes;       // By account. It ends with the last account that has had any.
  std::deque<TransferHold> transfer_holds;  // Oldest first.

  // Derived from the above.
  std::vector<BySide<TriggerIndex>> trigger_indexes;
  absl::btree_map<std::pair<uint64_t, uint64_t>, OrderKey> fired_triggers;  // By retry deadline, then sequence.
  absl::btree_set<std::pair<uint64_t, DeadManKey>> dead_man_queue;
  absl::btree_set<std::pair<uint64_t, OrderKey>> expiry_queue;              // Of resting and trigger orders.
  boost::unordered_flat_map<OrderKey, uint64_t, OrderKeyHash> blocked_ids;  // With the height of the last cancel.
  RankedAccountSet<std::less<>> liquidation_queue;
  boost::unordered_flat_map<AccountIndex, Wide> held_transfer_sums;

  // Not encoded, and without effect across blocks.
  uint64_t valuation_epoch = 1;  // Advances whenever anything changes that a valuation reads from a market.
  uint32_t block_count = 1;
  BlockBudget budget;
  std::vector<AccountEvent> events;
  std::vector<std::pair<OrderKey, CancelReason>> ended_entries;  // Those of this block that have unfilled attachments.
  std::vector<UnfillableOrder> unfillable_orders;
  std::vector<bool> new_orders;  // By OrderIndex: whether the order entered the book in this block. It grows on demand.

  void invalidate_valuations() { ++valuation_epoch; }

  BlockWork& get_block_work(Account& account) const {
    if (account.work.block != block_count) account.work = {block_count};
    return account.work;
  }

  template <class Event>
  void emit(AccountIndex account, const Event& event) {
    events.emplace_back(account, event);
  }

  // Emits `event` with `amount`, split into several events if it exceeds `max_money`.
  template <class Event>
  void emit_amount(AccountIndex account, Event event, Wide amount) {
    for (; amount != 0; amount -= event.amount.value) {
      event.amount = Money(clamp_to(amount, -max_money, max_money));
      emit(account, event);
    }
  }

  // Returns false if `account` is in the queue already. A move checks every member of the queue, and no other account.
  bool add_to_review_queue(AccountIndex account) {
    if (accounts[account].is_in_review_queue) return false;
    accounts[account].is_in_review_queue = true;
    review_queue.push_back(account);
    if (move.is_active()) move.changed_accounts.push_back(account);
    return true;
  }

  // Call it when a position of `account` has changed, or equity has left one of its groups.
  void queue_review(AccountIndex account) {
    if (add_to_review_queue(account)) {
      ++budget.free_reviews;
    } else if (move.is_active()) {
      move.changed_accounts.push_back(account);
    }
  }

  void set_rules(const Rules& new_rules) {
    if (std::exchange(rules, new_rules).is_version_5 == new_rules.is_version_5) return;
    for (Market& market : markets) market.rules = rules;
    invalidate_valuations();
  }

  // Requires valid parameters.
  void add_market(Market market) {
    market.rules = rules;
    market.id = static_cast<MarketId>(markets.size());
    market.derive_values();
    market.holds_notional = !market.is_mark_trusted(time_ms);
    market.keeps_profit = market.is_mark_frozen(time_ms);
    markets.push_back(std::move(market));
    books.add_market();
    books.set_peg_reference(markets.back().id, markets.back().get_report());
    trigger_indexes.emplace_back();
    trailing_stops.emplace_back();
  }
};

}  // namespace tuvalo::exchange
