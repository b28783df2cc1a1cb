// The armed dead-man switches, and those that fired lately.
#pragma once

#include <map>
#include <set>

#include "audit/entry_rules.hpp"

namespace tuvalo::audit {

class DeadManSwitches {
 public:
  explicit DeadManSwitches(ExchangeModel& model) : model_(model) {}

  // Call it at the start of every block.
  void fire_due_switches();
  Decision set_switch(Account& account, const SetDeadManSwitch& action);
  bool has_fired_lately(TraderIndex trader, MarketId market) const;

 private:
  using Key = SwitchKey;

  // Returns the work that the block is charged.
  int64_t cancel_orders(const Key& key);

  ExchangeModel& model_;
  std::map<Key, uint64_t> deadlines_ms_;
  std::set<std::pair<uint64_t, Key>> queue_;
  std::map<Key, Height> fired_heights_;
};

}  // namespace tuvalo::audit
