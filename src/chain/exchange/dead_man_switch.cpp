#include "exchange/dead_man_switch.hpp"

#include "exchange/bulk_cancel.hpp"
#include "exchange/collateral.hpp"

namespace tuvalo::exchange {
namespace {

// Returns the work done.
int64_t cancel_covered_orders(State& state, const DeadManKey& key) {
  const auto& [account, market] = key;
  const int64_t work = cancel_orders(state, account, {market}, CancelReason::dead_man_switch);
  // The trigger orders of other markets were visited too.
  return work + state.accounts[account].trigger_count;
}

// Whether a switch that covers `market` fired so recently that an order signed before it can still arrive.
bool has_fired_switch(const State& state, AccountIndex account, MarketId market) {
  const auto has_fired = [&](std::optional<MarketId> scope) {
    const auto entry = state.fired_switch_heights.find({account, scope});
    return entry != state.fired_switch_heights.end() && state.height - entry->second <= fired_switch_blocks;
  };
  return has_fired(std::nullopt) || has_fired(market);
}

}  // namespace

int64_t count_switches(const State& state, AccountIndex account) {
  const auto& deadlines_ms = state.dead_man_deadlines_ms;
  return std::distance(deadlines_ms.lower_bound({account, std::nullopt}),
                       deadlines_ms.lower_bound({account + 1, std::nullopt}));
}

TradingResult apply_action(State& state, AccountIndex account, const protocol::SetDeadManSwitch& action) {
  if (action.timeout_ms != 0 && action.timeout_ms < min_dead_man_timeout_ms)
    return refuse(TradingRefusal::invalid_timeout);
  auto& deadlines_ms = state.dead_man_deadlines_ms;
  const DeadManKey key{account, action.market};
  if (const auto entry = deadlines_ms.extract(key)) {
    state.dead_man_queue.erase({entry.mapped(), key});
    if (entry.mapped() <= state.time_ms) cancel_covered_orders(state, key);
  } else if (action.timeout_ms != 0) {
    TUVALO_TRY(check_backing(state, state.accounts[account], count_switches(state, account)));
  }
  state.fired_switch_heights.erase(key);
  if (action.timeout_ms != 0) {
    const uint64_t deadline_ms = state.time_ms + action.timeout_ms;
    deadlines_ms.emplace(key, deadline_ms);
    state.dead_man_queue.emplace(deadline_ms, key);
  }
  return {};
}

void fire_dead_man_switches(State& state) {
  auto& fired = state.fired_switch_heights;
  if (state.height % fired_switch_blocks == 0) {
    absl::erase_if(fired, [&](const auto& entry) { return state.height - entry.second > fired_switch_blocks; });
  }
  auto& queue = state.dead_man_queue;
  for (int64_t work = dead_man_work_per_block; work > 0 && !queue.empty() && queue.begin()->first <= state.time_ms;) {
    const DeadManKey key = queue.extract(queue.begin()).value().second;
    state.dead_man_deadlines_ms.erase(key);
    work -= work_per_dead_man_switch + cancel_covered_orders(state, key);
    fired[key] = state.height;
  }
}

bool has_expired_switch(const State& state, AccountIndex account, MarketId market) {
  const uint64_t time_ms = state.time_ms;
  if (state.dead_man_queue.empty() || state.dead_man_queue.begin()->first > time_ms) return false;
  const auto has_expired = [&](std::optional<MarketId> scope) {
    const auto entry = state.dead_man_deadlines_ms.find({account, scope});
    return entry != state.dead_man_deadlines_ms.end() && entry->second <= time_ms;
  };
  return has_expired(std::nullopt) || has_expired(market);
}

TradingResult check_switches(const State& state, AccountIndex account, MarketId market) {
  const bool has_fired = !state.fired_switch_heights.empty() && has_fired_switch(state, account, market);
  return has_fired || has_expired_switch(state, account, market) ? refuse(TradingRefusal::dead_man_switch_fired)
                                                                 : TradingResult();
}

}  // namespace tuvalo::exchange
