// What is left of a block's limits on liquidation, deleveraging and final settlement.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "audit/exchange_model.hpp"

namespace tuvalo::audit {

inline constexpr int64_t positions_per_work_unit = 8;

struct LiquidationBudget {
  int64_t step_count = 4'096;
  int64_t work = 30'000;
  boost::unordered_flat_set<uint32_t> valued_accounts{};

  bool can_start_turn() const { return step_count > 0 && work > 0; }
  bool can_continue_turn(int version) const { return step_count > 0 && (work > 0 || version == 1); }
  void charge_valuation(const Account& counterparty, int version) {
    if (version > 1 && valued_accounts.insert(counterparty.index).second)
      work -= counterparty.count_open_positions() / positions_per_work_unit;
  }
};

}  // namespace tuvalo::audit
