// Dead-man switches.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

Refusal Model::act(AccountIndex account, const SetDeadManSwitch& action) {
  if (action.timeout_ms > 0 && action.timeout_ms < 100) return TradingRefusal::invalid_timeout;
  auto& deadlines_ms = traders_[account].dead_man_deadlines_ms;
  if (const auto armed = deadlines_ms.extract(action.market)) {
    switch_queue_.erase({armed.mapped(), account, action.market});
    if (armed.mapped() <= time_ms_) cancel_covered_orders(account, action.market);
  } else if (action.timeout_ms > 0 && !can_add_entry(account, std::ssize(deadlines_ms))) {
    return TradingRefusal::insufficient_collateral;
  }
  traders_[account].switch_fired_at_height.erase(action.market);
  if (action.timeout_ms > 0) {
    deadlines_ms[action.market] = time_ms_ + action.timeout_ms;
    switch_queue_.emplace(time_ms_ + action.timeout_ms, account, action.market);
  }
  return std::nullopt;
}

bool Model::has_switch_fired(AccountIndex account, const PlaceOrder& order) const {
  const auto& heights = traders_[account].switch_fired_at_height;
  const auto has_fired = [&](std::optional<MarketId> scope) {
    return heights.contains(scope) && height_ <= heights.at(scope) + 40;
  };
  return has_fired(std::nullopt) || has_fired(order.market) || has_switch_expired(account, order);
}

// Whether a switch that covers `order` is past its deadline and waits for its turn to fire.
bool Model::has_switch_expired(AccountIndex account, const PlaceOrder& order) const {
  const auto& deadlines_ms = traders_[account].dead_man_deadlines_ms;
  const auto has_expired = [&](std::optional<MarketId> scope) {
    return deadlines_ms.contains(scope) && deadlines_ms.at(scope) <= time_ms_;
  };
  return has_expired(std::nullopt) || has_expired(order.market);
}

// Returns the work.
int64_t Model::cancel_covered_orders(AccountIndex account, std::optional<MarketId> market) {
  const int64_t work = cancel_where(account, CancelReason::dead_man_switch,
                                    [&](const PlaceOrder& order) { return !market || market == order.market; });
  return work + count_orders(account, true);
}

void Model::fire_switches() {
  for (int64_t work = 0; work < 32'768 && !switch_queue_.empty();) {
    const auto [deadline_ms, account, market] = *switch_queue_.begin();
    if (deadline_ms > time_ms_) return;
    switch_queue_.erase(switch_queue_.begin());
    traders_[account].dead_man_deadlines_ms.erase(market);
    traders_[account].switch_fired_at_height[market] = height_;
    work += 8 + cancel_covered_orders(account, market);
  }
}

}  // namespace tuvalo::reference
