// Dead-man switches.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

Refusal Model::act(AccountIndex account, const SetDeadManSwitch& action) {
  if (action.timeout_ms > 0 && action.timeout_ms < 100) return TradingRefusal::invalid_timeout;
  auto& switches = traders_[account].armed_switches;
  if (const auto armed = switches.extract(action.market)) {
    const auto [deadline_ms, scope] = armed.mapped();
    switch_queue_.erase({deadline_ms, account, action.market});
    if (deadline_ms <= time_ms_) cancel_covered_orders(account, action.market, scope);
  } else if (action.timeout_ms > 0 && !can_add_entry(account, std::ssize(switches))) {
    return TradingRefusal::insufficient_collateral;
  }
  traders_[account].fired_switches.erase(action.market);
  if (action.timeout_ms > 0) {
    switches[action.market] = {time_ms_ + action.timeout_ms, action.scope};
    switch_queue_.emplace(time_ms_ + action.timeout_ms, account, action.market);
  }
  return std::nullopt;
}

bool Model::has_switch_fired(AccountIndex account, const PlaceOrder& order) const {
  const auto& switches = traders_[account].fired_switches;
  const auto has_fired = [&](std::optional<MarketId> market) {
    return switches.contains(market) && height_ <= switches.at(market).height + 40 &&
           (switches.at(market).scope == DeadManScope::all || !is_protective(account, order));
  };
  return has_fired(std::nullopt) || has_fired(order.market) || has_switch_expired(account, order);
}

// Whether a switch that covers `order` is past its deadline and waits for its turn to fire.
bool Model::has_switch_expired(AccountIndex account, const PlaceOrder& order) const {
  const auto& switches = traders_[account].armed_switches;
  const auto has_expired = [&](std::optional<MarketId> market) {
    return switches.contains(market) && switches.at(market).deadline_ms <= time_ms_ &&
           (switches.at(market).scope == DeadManScope::all || !is_protective(account, order));
  };
  return has_expired(std::nullopt) || has_expired(order.market);
}

// Returns the work.
int64_t Model::cancel_covered_orders(AccountIndex account, std::optional<MarketId> market, DeadManScope scope) {
  const int64_t work = cancel_where(account, CancelReason::dead_man_switch, [&](const PlaceOrder& order) {
    return (!market || market == order.market) && (scope == DeadManScope::all || !is_protective(account, order));
  });
  return work + count_orders(account, true);
}

void Model::fire_switches() {
  for (int64_t work = 0; work < 32'768 && !switch_queue_.empty();) {
    const auto [deadline_ms, account, market] = *switch_queue_.begin();
    if (deadline_ms > time_ms_) return;
    switch_queue_.erase(switch_queue_.begin());
    const DeadManScope scope = traders_[account].armed_switches.extract(market).mapped().scope;
    traders_[account].fired_switches[market] = {height_, scope};
    work += 8 + cancel_covered_orders(account, market, scope);
  }
}

}  // namespace tuvalo::reference
