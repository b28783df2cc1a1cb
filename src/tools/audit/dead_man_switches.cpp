#include "audit/dead_man_switches.hpp"

namespace tuvalo::audit {

constexpr uint32_t min_timeout_ms = 100;
constexpr Height refusal_blocks = 40;
constexpr int64_t max_block_work = 32'768;

int64_t DeadManSwitches::cancel_orders(const Key& key) {
  Account& account = model_.accounts[key.first];
  const int64_t work = model_.cancel_orders(account, key.second, CancelReason::dead_man_switch,
                                            model_.version > 2 ? CancelScope::all : CancelScope::resting);
  return work + (model_.version > 2 ? std::ssize(account.triggers) : 0);
}

void DeadManSwitches::fire_due_switches() {
  model_.expired_switches.clear();
  int64_t work = 0;
  for (auto entry = queue_.begin(); entry != queue_.end() && entry->first <= model_.time_ms;) {
    const auto [deadline_ms, key] = *entry++;
    if (work >= max_block_work) {
      if (model_.version > 1) model_.expired_switches.insert(key);
      continue;
    }
    queue_.erase({deadline_ms, key});
    deadlines_ms_.erase(key);
    --model_.accounts[key.first].switch_count;
    if (model_.version > 1) fired_heights_[key] = model_.height;
    work += cancel_orders(key) + (model_.version > 1 ? 8 : 1);
  }
}

Decision DeadManSwitches::set_switch(Account& account, const SetDeadManSwitch& action) {
  if (action.timeout_ms != 0 && action.timeout_ms < min_timeout_ms) return TradingRefusal::invalid_timeout;
  const Key key{account.index, action.market};
  if (const auto armed = deadlines_ms_.extract(key)) {
    queue_.erase({armed.mapped(), key});
    --account.switch_count;
    if (model_.expired_switches.erase(key) > 0 && model_.version > 2) cancel_orders(key);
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
    if (model_.version > 2 && model_.expired_switches.contains({trader, scope})) return true;
    const auto entry = fired_heights_.find({trader, scope});
    return entry != fired_heights_.end() && model_.height <= entry->second + refusal_blocks;
  };
  return has_fired(std::nullopt) || has_fired(market);
}

}  // namespace tuvalo::audit
