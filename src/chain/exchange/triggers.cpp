#include "exchange/triggers.hpp"

#include "exchange/bulk_cancel.hpp"
#include "exchange/collateral.hpp"
#include "exchange/open_orders.hpp"
#include "exchange/order_entry.hpp"

namespace tuvalo::exchange {
namespace {

// Returns the number of orders fired, at most `max_count`.
int64_t fire_market_triggers(State& state, const Market& market, int64_t max_count) {
  if (!market.can_fire(state.time_ms)) return 0;
  int64_t count = 0;
  for (const Side direction : both_sides) {
    const TriggerIndex& index = state.trigger_indexes[market.id][direction];
    for (; !index.empty() && index.begin()->first.first <= get_sign(direction) * market.get_mark(); ++count) {
      if (count == max_count || state.budget.trigger_steps <= 0) return count;
      fire_trigger(state, index.begin()->second);
    }
  }
  for (const Side side : both_sides) {
    const TrailingStops& stops = state.trailing_stops[market.id][side];
    for (uint16_t rate_bps = 0; count < max_count && state.budget.trigger_steps > 0; ++count) {
      const std::optional<OrderKey> key = stops.find_due_order(-get_sign(side) * market.get_mark(), rate_bps);
      if (!key) break;
      fire_trigger(state, *key);
    }
  }
  return count;
}

// Gives the fired orders that have a remainder another attempt, the earliest deadline first. It leaves half of the
// steps to the orders that become due.
void retry_fired_triggers(State& state) {
  auto& queue = state.fired_triggers;
  const uint64_t end_sequence = state.trigger_sequence;
  int64_t count = 0;
  std::pair<uint64_t, uint64_t> rank;
  for (auto entry = queue.begin(); entry != queue.end() && count < trigger_retries_per_block &&
                                   state.budget.trigger_steps > trigger_steps_per_block / 2;
       entry = queue.upper_bound(rank)) {
    rank = entry->first;
    if (rank.second >= end_sequence) continue;
    ++count;
    const OrderKey key = entry->second;
    const TriggerOrder& trigger = state.triggers.at(key);
    if (trigger.cancel_reason || state.markets[trigger.order.market].can_fire(state.time_ms)) {
      fire_trigger(state, key);
    } else {
      queue_fired_trigger(state, key.account, remove_trigger_order(state, key));
    }
  }
}

bool is_watching_mark(const TriggerOrder& trigger) {
  return trigger.phase == TriggerPhase::armed || trigger.phase == TriggerPhase::trailing;
}

// An earlier order may have closed the position, which cancels or disarms the reduce-only ones.
const TriggerOrder* find_remaining_trigger(const State& state, const OrderKey& key) {
  const auto entry = state.triggers.find(key);
  return entry == state.triggers.end() || entry->second.phase == TriggerPhase::unfilled ? nullptr : &entry->second;
}

// Fires the due protective orders of the position of `index` in `market`, if it is large. Returns the work done.
int64_t fire_large_position_stops(State& state, const Market& market, AccountIndex index) {
  const Account& account = state.accounts[index];
  const int64_t trigger_count = account.trigger_count;
  if (trigger_count == 0 ||
      multiply(account.positions.find(market.id)->get_lots(), market.lot_value) < trigger_count * large_stop_notional)
    return 1;
  std::vector<OrderKey> keys;
  visit_trigger_orders(state, index, [&](const TriggerOrder& trigger) {
    if (trigger.order.market == market.id && trigger.is_protective() && is_watching_mark(trigger) &&
        is_trigger_due(state, trigger, market.get_mark()))
      keys.push_back({index, trigger.order.client_order_id});
  });
  for (const OrderKey& key : keys) {
    if (find_remaining_trigger(state, key) != nullptr) fire_trigger(state, key);
  }
  return 1 + trigger_count + work_per_large_stop * std::ssize(keys);
}

bool has_due_trigger(const State& state, const Market& market) {
  return std::ranges::any_of(both_sides, [&](Side side) {
    const TriggerIndex& index = state.trigger_indexes[market.id][side];
    uint16_t rate_bps = 0;
    return (!index.empty() && index.begin()->first.first <= get_sign(side) * market.get_mark()) ||
           state.trailing_stops[market.id][side].find_due_order(-get_sign(side) * market.get_mark(), rate_bps);
  });
}

// Finds due orders through the holders, whose number no flood of trigger orders raises. Each block starts at another
// market and account.
void fire_large_stops(State& state) {
  state.budget.refill_match_steps();
  int64_t work = large_stop_work_per_block;
  // The ranges suit 65,536 to 4 million accounts. A start beyond the last account wraps around to the first.
  const auto first = static_cast<AccountIndex>(state.height * 8'191 % (uint64_t{1} << (16 + state.height % 7)));
  for (size_t turn = 0; turn < state.markets.size(); ++turn) {
    const Market& market = state.markets[(state.height + turn) % state.markets.size()];
    if (!market.can_fire(state.time_ms) || !has_due_trigger(state, market)) continue;
    for (const AccountSet& holders : market.holders.values) {
      for (const auto& [begin, end] : {std::pair(first, no_index), std::pair(AccountIndex{0}, first)}) {
        for (AccountIndex index = holders.find_from(begin); index < end; index = holders.find_from(index + 1)) {
          if (work <= 0 || state.budget.trigger_steps <= trigger_steps_per_block / 2) return;
          work -= fire_large_position_stops(state, market, index);
        }
      }
    }
  }
}

bool is_in_groups(const Position& position, const GroupList& groups) {
  return std::ranges::count(groups, position.is_isolated() ? std::optional(position.market) : std::nullopt) > 0;
}

// Whether `trigger` is a stop that the rest of the move would fire, if its position did not have to close now.
bool is_due_later_in_move(const State& state, const Account& account, const TriggerOrder& trigger,
                          const GroupList& closing_groups) {
  const protocol::PlaceOrder& order = trigger.order;
  return trigger.is_protective() && order.trigger != protocol::TriggerType::take_profit &&
         is_in_groups(*account.positions.find(order.market), closing_groups) &&
         is_trigger_due(state, trigger, state.markets[order.market].get_report());
}

// Whether `order` must wait for its mark, because it does more than reduce a position that is about to be liquidated.
bool must_wait(const State& state, Account& account, const protocol::PlaceOrder& order,
               const GroupList& closing_groups) {
  if (!state.markets[order.market].is_matching_suspended(state.time_ms)) return false;
  const Position* position = account.positions.find(order.market);
  const bool is_capped = order.reduce_only || (state.rules.fires_stops_before_closing && !may_decline_match(order));
  if (position == nullptr || position->get_closable_lots(order.side) < (is_capped ? 1 : order.size.value)) return true;
  return !is_in_groups(*position, closing_groups) && !get_group_margins(state, account, *position).is_under_water();
}

// If the best bid and the best ask cross: one whose terms forbid a fill, or else a pegged one. The bid goes first.
OrderIndex find_crossed_order(State& state, MarketId market) {
  if (!state.books.is_crossed(market)) return no_index;
  const OrderIndex bid = find_open_match(state, market, Side::buy, get_widest_limit(Side::buy));
  if (bid == no_index) return no_index;
  const OrderIndex ask = find_open_match(state, market, Side::sell, state.books.get_price(state.books[bid]));
  if (ask == no_index) return no_index;
  if (find_violated_term(state, state.books[bid])) return bid;
  return find_violated_term(state, state.books[ask]) || !state.books[bid].is_pegged ? ask : bid;
}

}  // namespace

void match_crossed_pegs(State& state) {
  state.budget.refill_match_steps();
  cancel_unfillable_orders(state);
  int64_t orders_left = crossed_pegs_per_block;
  for (size_t turn = 0; turn < state.markets.size(); ++turn) {
    const Market& market = state.markets[(state.height + turn) % state.markets.size()];
    for (; orders_left > 0 && state.budget.trigger_steps > 0; --orders_left) {
      const OrderIndex index = find_crossed_order(state, market.id);
      if (index == no_index || !market.can_fire(state.time_ms)) break;
      resolve_crossed_order(state, index);
      cancel_unfillable_orders(state);
    }
  }
}

void fire_triggers(State& state) {
  if (state.triggers.empty()) return;
  // Firing stops before the shared steps are closed, so an order waits for the next block instead of being cut off.
  static_assert(trigger_steps_per_block <= shared_step_threshold);
  state.budget.refill_match_steps();
  retry_fired_triggers(state);
  int64_t triggers_left = triggers_per_block;
  for (size_t turn = state.height, idle_turns = 0; triggers_left > 0 && idle_turns < state.markets.size(); ++turn) {
    const int64_t count = fire_market_triggers(state, state.markets[turn % state.markets.size()],
                                               std::min(triggers_per_turn, triggers_left));
    triggers_left -= count;
    idle_turns = count == 0 ? idle_turns + 1 : 0;
  }
  if (state.rules.fires_large_stops_in_backlog && (triggers_left == 0 || state.budget.trigger_steps <= 0))
    fire_large_stops(state);
}

int64_t fire_account_triggers(State& state, AccountIndex account, const GroupList& closing_groups) {
  std::vector<OrderKey> keys;
  visit_trigger_orders(state, account, [&](const TriggerOrder& trigger) {
    const Market& market = state.markets[trigger.order.market];
    const bool is_due = trigger.phase == TriggerPhase::fired ||
                        (is_watching_mark(trigger) && is_trigger_due(state, trigger, market.get_mark())) ||
                        is_due_later_in_move(state, state.accounts[account], trigger, closing_groups);
    if (!trigger.cancel_reason && market.is_active(state.time_ms) && is_due)
      keys.push_back({account, trigger.order.client_order_id});
  });
  // The orders get the step limit of any other trigger order, within the steps of the turn.
  BlockBudget& budget = state.budget;
  budget.liquidation_work -= state.accounts[account].trigger_count;
  const int64_t match_steps = std::exchange(budget.match_steps, order_match_steps_per_block);
  const int64_t trigger_steps = budget.trigger_steps;
  if (state.rules.limits_forced_closes) {
    Wide notional = 0;
    for (const Position& position : state.accounts[account].positions)
      notional += multiply(position.get_lots(), state.markets[position.market].lot_value);
    budget.turn_steps = compute_turn_steps(notional);
  }
  for (const OrderKey& key : keys) {
    const TriggerOrder* trigger = find_remaining_trigger(state, key);
    if (trigger != nullptr && !must_wait(state, state.accounts[account], trigger->order, closing_groups))
      fire_trigger(state, key);
  }
  budget.match_steps = match_steps;
  budget.turn_steps = max_money;
  return trigger_steps - budget.trigger_steps;
}

}  // namespace tuvalo::exchange
