#include "exchange/triggers.hpp"

#include "exchange/bulk_cancel.hpp"
#include "exchange/margin.hpp"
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

// Whether `order` must wait for its mark, because it does more than reduce a position that is about to be liquidated.
bool must_wait(const State& state, Account& account, const protocol::PlaceOrder& order,
               const GroupList& closing_groups) {
  if (!state.markets[order.market].is_matching_suspended(state.time_ms)) return false;
  const Position* position = account.positions.find(order.market);
  const bool is_capped = order.reduce_only || (state.rules.fires_stops_before_closing && !may_decline_match(order));
  if (position == nullptr || position->get_closable_lots(order.side) < (is_capped ? 1 : order.size.value)) return true;
  const std::optional<MarketId> group = position->is_isolated() ? std::optional(order.market) : std::nullopt;
  return std::ranges::count(closing_groups, group) == 0 &&
         !get_group_margins(state, account, *position).is_under_water();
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
}

int64_t fire_account_triggers(State& state, AccountIndex account, const GroupList& closing_groups) {
  std::vector<OrderKey> keys;
  visit_trigger_orders(state, account, [&](const TriggerOrder& trigger) {
    const Market& market = state.markets[trigger.order.market];
    const bool is_watching = trigger.phase == TriggerPhase::armed || trigger.phase == TriggerPhase::trailing;
    const bool is_due =
        trigger.phase == TriggerPhase::fired || (is_watching && is_trigger_due(state, trigger, market.get_mark()));
    if (!trigger.cancel_reason && market.is_active(state.time_ms) && is_due)
      keys.push_back({account, trigger.order.client_order_id});
  });
  // The orders get the step limit of any other trigger order.
  BlockBudget& budget = state.budget;
  budget.liquidation_work -= state.accounts[account].trigger_count;
  const int64_t match_steps = std::exchange(budget.match_steps, order_match_steps_per_block);
  const int64_t trigger_steps = budget.trigger_steps;
  for (const OrderKey& key : keys) {
    // An earlier order may have closed the position, which cancels or disarms the reduce-only ones.
    const auto entry = state.triggers.find(key);
    if (entry != state.triggers.end() && entry->second.phase != TriggerPhase::unfilled &&
        !must_wait(state, state.accounts[account], entry->second.order, closing_groups))
      fire_trigger(state, key);
  }
  budget.match_steps = match_steps;
  return trigger_steps - budget.trigger_steps;
}

}  // namespace tuvalo::exchange
