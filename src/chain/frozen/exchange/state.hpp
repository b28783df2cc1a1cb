// The whole state of the exchange, shared by the modules of this library and hidden from all others.
#pragma once

#include <boost/container/devector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "frozen/exchange/account.hpp"
#include "frozen/exchange/market.hpp"

namespace tuvalo::frozen::exchange {

using protocol::CancelReason;
using protocol::Money;
using protocol::Price;
using protocol::Size;
using protocol::TradingRefusal;

inline tl::unexpected<TradingRefusal> refuse(TradingRefusal refusal) { return tl::unexpected(refusal); }

struct TriggerOrder {
  protocol::PlaceOrder order;
  uint64_t sequence = 0;
  TUVALO_FIELDS(order, sequence)

  std::optional<CancelReason> cancel_reason{};  // Present while a cancelled order awaits removal.
};

// Resting orders that were cancelled together and await removal.
struct CancelledList {
  OrderList orders;
  CancelReason reason = CancelReason::cancel_all;
};
using CancelledLists = boost::container::devector<CancelledList>;

// One market's trigger orders for one direction of the mark (`Side::buy` is upward), in the order in which they fire:
// by sign x trigger price, then by sequence.
using TriggerIndex = absl::btree_map<std::pair<int64_t, uint64_t>, OrderKey>;

struct BlockedId {
  OrderKey key;
  uint64_t height = 0;
  TUVALO_FIELDS(key, height)
};

using DeadManKey = std::pair<AccountIndex, std::optional<MarketId>>;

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
struct BlockBudget {
  int64_t match_steps = order_match_steps_per_block;  // Refilled for triggers, and again for liquidations.
  int64_t account_steps = account_steps_per_block;
  int64_t fill_or_kill_steps = fill_or_kill_steps_per_block;
  int64_t trigger_steps = trigger_steps_per_block;
  int64_t bulk_cancels = bulk_cancels_per_block;
  int64_t liquidation_work = liquidation_work_per_block;
  uint32_t skipped_order_count = 0;  // No rule reads it.

  bool can_liquidate() const { return match_steps > 0 && liquidation_work > 0; }
};

struct State {
  protocol::ProtocolVersion version = protocol::first_protocol_version;
  uint64_t height = 0;
  uint64_t time_ms = 0;
  uint64_t funding_sample_time_ms = 0;
  uint64_t trigger_sequence = 0;
  uint32_t discovery_wait_blocks = 0;
  Treasury treasury;
  std::vector<Market> markets;
  Pool<Account> accounts;
  OrderBooks books;
  absl::btree_map<OrderKey, TriggerOrder> triggers;
  absl::btree_map<DeadManKey, uint64_t> dead_man_deadlines_ms;
  std::deque<BlockedId> blocked_id_queue;
  std::deque<AccountIndex> review_queue;  // Accounts whose review levels may be unsafe.

  // These keep their defaults in version 1.
  absl::btree_map<DeadManKey, uint64_t> fired_switch_heights;
  // Has an entry for each account with cancelled resting or trigger orders that await removal. Oldest list first.
  absl::btree_map<AccountIndex, CancelledLists> cancelled_orders;
  AccountIndex next_removal_account = 0;
  std::optional<AccountIndex> interrupted_liquidation;
  std::vector<int64_t> ranking_equities;  // By account, or `no_level`. See get_ranking_equity().

  // Derived from the above.
  std::vector<BySide<TriggerIndex>> trigger_indexes;
  absl::btree_set<std::pair<uint64_t, DeadManKey>> dead_man_queue;
  boost::unordered_flat_map<OrderKey, uint64_t, OrderKeyHash> blocked_ids;  // With the height of the last cancel.
  RankedAccountSet<std::less<>> liquidation_queue;
  std::vector<AccountIndex> bankrupt_accounts;  // See shortfall.hpp.

  // Not encoded, and without effect across blocks.
  uint64_t valuation_epoch = 1;  // Advances whenever a mark, a funding index, a parameter or a shortfall changes.
  bool are_shortfalls_current = false;
  uint32_t block_count = 1;
  BlockBudget budget;
  std::vector<AccountEvent> events;

  // Every rule that differs in blocks of protocol version 1 is selected by a call to this function.
  bool is_version_1() const { return version == 1; }
  // The same for the rules that differ in versions 1 and 2.
  bool is_before_version_3() const { return version < 3; }

  // Version 1 checks the liquidation work only between accounts.
  bool can_continue_liquidation() const { return is_version_1() ? budget.match_steps > 0 : budget.can_liquidate(); }

  // Call it when a mark, a funding index or a parameter has changed.
  void invalidate_valuations() {
    ++valuation_epoch;
    are_shortfalls_current = false;
  }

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

  void queue_review(AccountIndex account) {
    if (!std::exchange(accounts[account].is_in_review_queue, true)) review_queue.push_back(account);
  }

  // Requires valid parameters.
  void add_market(Market market) {
    market.id = static_cast<MarketId>(markets.size());
    market.derive_values();
    markets.push_back(std::move(market));
    books.add_market();
    trigger_indexes.emplace_back();
  }
};

}  // namespace tuvalo::frozen::exchange
