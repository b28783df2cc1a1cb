#include "exchange/dead_man_switch.hpp"

#include "exchange/bulk_cancel.hpp"
#include "exchange/collateral.hpp"

namespace tuvalo::exchange {
namespace {

using protocol::DeadManScope;

// Returns the work done.
int64_t cancel_covered_orders(State& state, const DeadManKey& key, DeadManScope scope) {
  const auto& [account, market] = key;
  const int64_t work =
      cancel_orders(state, account, {.market = market, .spares_protective = scope != DeadManScope::all},
                    CancelReason::dead_man_switch);
  // The trigger orders that remain were visited too.
  return work + state.accounts[account].trigger_count;
}

// Requires an armed switch. If it has expired, its orders are cancelled all the same.
void remove_switch(State& state, const DeadManKey& key) {
  const ArmedSwitch armed = state.armed_switches.extract(key).mapped();
  state.dead_man_queue.erase({armed.deadline_ms, key});
  if (armed.deadline_ms <= state.time_ms) cancel_covered_orders(state, key, armed.scope);
}

// Whether `predicate` holds for one of `switches` that covers an order in `market`.
bool has_covering_switch(const auto& switches, AccountIndex account, MarketId market, bool is_protective,
                         const auto& predicate) {
  const auto covers_order = [&](std::optional<MarketId> switch_market) {
    const auto entry = switches.find({account, switch_market});
    return entry != switches.end() && (!is_protective || entry->second.scope == DeadManScope::all) &&
           predicate(entry->second);
  };
  return covers_order(std::nullopt) || covers_order(market);
}

// Whether an order that was signed before the switch fired can still arrive.
bool is_recent(const State& state, const FiredSwitch& fired) {
  return state.height - fired.height <= fired_switch_blocks;
}

}  // namespace

int64_t count_switches(const State& state, AccountIndex account) {
  return std::distance(state.armed_switches.lower_bound({account, std::nullopt}),
                       state.armed_switches.lower_bound({account + 1, std::nullopt}));
}

TradingResult apply_action(State& state, AccountIndex account, const protocol::SetDeadManSwitch& action,
                           uint64_t key_id) {
  if (action.timeout_ms != 0 && action.timeout_ms < min_dead_man_timeout_ms)
    return refuse(TradingRefusal::invalid_timeout);
  const DeadManKey key{account, action.market};
  if (state.armed_switches.contains(key)) {
    remove_switch(state, key);
  } else if (action.timeout_ms != 0) {
    TUVALO_TRY(check_backing(state, state.accounts[account], count_switches(state, account)));
  }
  state.fired_switches.erase(key);
  if (action.timeout_ms != 0) {
    const uint64_t deadline_ms = state.time_ms + action.timeout_ms;
    state.armed_switches.emplace(
        key, ArmedSwitch{deadline_ms, action.scope, state.rules.disarms_switches_of_revoked_keys ? key_id : 0});
    state.dead_man_queue.emplace(deadline_ms, key);
  }
  return {};
}

void disarm_switches(State& state, AccountIndex account, uint64_t key_id) {
  std::vector<DeadManKey> keys;
  for (auto entry = state.armed_switches.lower_bound({account, std::nullopt});
       entry != state.armed_switches.end() && entry->first.first == account; ++entry) {
    if (entry->second.key_id == key_id) keys.push_back(entry->first);
  }
  for (const DeadManKey& key : keys) remove_switch(state, key);
}

void fire_dead_man_switches(State& state) {
  if (state.height % fired_switch_blocks == 0)
    absl::erase_if(state.fired_switches, [&](const auto& entry) { return !is_recent(state, entry.second); });
  auto& queue = state.dead_man_queue;
  for (int64_t work = dead_man_work_per_block; work > 0 && !queue.empty() && queue.begin()->first <= state.time_ms;) {
    const DeadManKey key = queue.extract(queue.begin()).value().second;
    const DeadManScope scope = state.armed_switches.extract(key).mapped().scope;
    work -= work_per_dead_man_switch + cancel_covered_orders(state, key, scope);
    state.fired_switches[key] = {state.height, scope};
  }
}

bool has_expired_switch(const State& state, AccountIndex account, MarketId market, bool is_protective) {
  if (state.dead_man_queue.empty() || state.dead_man_queue.begin()->first > state.time_ms) return false;
  return has_covering_switch(state.armed_switches, account, market, is_protective,
                             [&](const ArmedSwitch& armed) { return armed.deadline_ms <= state.time_ms; });
}

bool has_fired_switch(const State& state, AccountIndex account, MarketId market, bool is_protective) {
  return has_covering_switch(state.fired_switches, account, market, is_protective,
                             [&](const FiredSwitch& fired) { return is_recent(state, fired); });
}

}  // namespace tuvalo::exchange
