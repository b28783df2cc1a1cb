// Dead-man switches.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

Refusal Model::act(AccountIndex account, const SetDeadManSwitch& action) {
  if (action.timeout_ms > 0 && action.timeout_ms < 100) return TradingRefusal::invalid_timeout;
  const auto& deadlines_ms = traders_[account].dead_man_deadlines_ms;
  if (action.timeout_ms > 0 && !deadlines_ms.contains(action.market) &&
      !can_add_entry(account, std::ssize(deadlines_ms)))
    return TradingRefusal::insufficient_collateral;
  traders_[account].switch_fired_at_height.erase(action.market);
  traders_[account].dead_man_deadlines_ms.erase(action.market);
  if (action.timeout_ms > 0) traders_[account].dead_man_deadlines_ms[action.market] = time_ms_ + action.timeout_ms;
  return std::nullopt;
}

bool Model::has_switch_fired(AccountIndex account, const PlaceOrder& order) const {
  const auto& fired = traders_[account].switch_fired_at_height;
  return fired.contains(std::nullopt) || fired.contains(order.market);
}

void Model::fire_switches() {
  std::set<std::tuple<uint64_t, AccountIndex, std::optional<MarketId>>> expired;
  for (AccountIndex account = 0; account < traders_.size(); ++account) {
    std::erase_if(traders_[account].switch_fired_at_height,
                  [&](const auto& entry) { return height_ > entry.second + 40; });
    for (const auto& [market, deadline_ms] : traders_[account].dead_man_deadlines_ms) {
      if (deadline_ms <= time_ms_) expired.emplace(deadline_ms, account, market);
    }
  }
  for (const auto& [deadline_ms, account, market] : expired) {
    traders_[account].dead_man_deadlines_ms.erase(market);
    traders_[account].switch_fired_at_height[market] = height_;
    cancel_where(account, CancelReason::dead_man_switch,
                 [&, scope = market](const PlaceOrder& order) { return !scope || scope == order.market; });
  }
}

}  // namespace tuvalo::reference
