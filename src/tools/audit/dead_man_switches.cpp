#include "audit/dead_man_switches.hpp"

namespace tuvalo::audit {

constexpr uint32_t min_timeout_ms = 100;
constexpr Height refusal_blocks = 40;

void DeadManSwitches::fire_due_switches() {
  while (!queue_.empty() && queue_.begin()->first <= model_.time_ms) {
    const Key key = queue_.extract(queue_.begin()).value().second;
    deadlines_ms_.erase(key);
    --model_.accounts[key.first].switch_count;
    if (model_.version > 1) fired_heights_[key] = model_.height;
    model_.cancel_orders(model_.accounts[key.first], key.second, CancelReason::dead_man_switch,
                         model_.version > 2 ? CancelScope::all : CancelScope::resting);
  }
}

Decision DeadManSwitches::set_switch(Account& account, const SetDeadManSwitch& action) {
  if (action.timeout_ms != 0 && action.timeout_ms < min_timeout_ms) return TradingRefusal::invalid_timeout;
  const Key key{account.trader, action.market};
  if (const auto armed = deadlines_ms_.extract(key)) {
    queue_.erase({armed.mapped(), key});
    --account.switch_count;
  } else if (action.timeout_ms != 0 && !model_.can_back_entry(account, account.switch_count)) {
    return TradingRefusal::insufficient_collateral;
  }
  fired_heights_.erase(key);
  if (action.timeout_ms == 0) return {};
  queue_.emplace(deadlines_ms_[key] = model_.time_ms + action.timeout_ms, key);
  ++account.switch_count;
  return {};
}

bool DeadManSwitches::has_fired_lately(TraderIndex trader, MarketId market) const {
  const auto has_fired = [&](std::optional<MarketId> scope) {
    const auto entry = fired_heights_.find({trader, scope});
    return entry != fired_heights_.end() && model_.height <= entry->second + refusal_blocks;
  };
  return has_fired(std::nullopt) || has_fired(market);
}

}  // namespace tuvalo::audit
