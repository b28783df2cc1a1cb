// Checks that the insurance fund pays no more toward liquidations than it has, or than a market's budget allows.
// No update shows the fund's share of a write-off, so the balances here are upper bounds.
#pragma once

#include <map>
#include <span>

#include "audit/exchange_model.hpp"
#include "audit/history.hpp"

namespace tuvalo::audit {

class InsuranceChecker {
 public:
  // `updates` must hold every liquidation of the block. Returns the rule that is broken, if any.
  std::optional<std::string> check_block(const ExchangeModel& model, const PublicResult& result,
                                         std::span<const UpdateRecord* const> updates);

 private:
  Int128 fund_ = 0;
  std::map<MarketId, Int128> drawn_amounts_;
};

}  // namespace tuvalo::audit
