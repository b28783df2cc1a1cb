// Changes of the balance as the rows of Binance's income history. The rows of an event sum to its cash change.
#pragma once

#include "protocol/trading.hpp"

namespace tuvalo::gateway {

TUVALO_NAMED_ENUM(IncomeType, transfer, realized_pnl, funding_fee, commission, insurance_clear, internal_transfer)

struct Income {
  IncomeType type = IncomeType::transfer;
  protocol::Money amount;
  std::optional<protocol::MarketId> market{};
  uint64_t id = 0;
  uint64_t time_ms = 0;
  uint64_t trade_id = 0;  // Zero unless a trade caused it.
  TUVALO_FIELDS(type, amount, market, id, time_ms, trade_id)
};

// Without ids and times, and without rows whose amount is zero.
std::vector<Income> list_incomes(const protocol::TradingEvent& event);

}  // namespace tuvalo::gateway
