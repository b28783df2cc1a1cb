// Bounds what the insurance fund pays, from the updates alone. It holds even if the engine and the model share a wrong
// rule.
#pragma once

#include <span>

#include "audit/history.hpp"

namespace tuvalo::audit {

class InsuranceChecker {
 public:
  explicit InsuranceChecker(const std::vector<MarketParameters>& markets);

  // Returns an objection if the fund or a market's budget is overdrawn after the block.
  std::optional<std::string> check_block(const PublicResult& result, std::span<const UpdateRecord* const> updates);

 private:
  struct Budget {
    __int128 limit = 0;
    __int128 drawn = 0;  // A lower bound.
  };

  __int128 fund_ = 0;  // An upper bound.
  std::map<MarketId, Budget> budgets_;
};

}  // namespace tuvalo::audit
