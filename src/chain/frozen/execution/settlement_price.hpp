// The price that a scheduled settlement announces.
#pragma once

#include "frozen/execution/proposal_schedule.hpp"

namespace tuvalo::frozen {

// Zero unless `entries` has a settlement of `market` with a price.
inline protocol::Price find_settlement_price(const std::vector<protocol::ScheduledProposal>& entries,
                                             protocol::MarketId market) {
  for (const protocol::ScheduledProposal& entry : entries) {
    const auto* change = std::get_if<protocol::SetMarketState>(&entry.proposal);
    if (change != nullptr && change->market == market && change->state == protocol::MarketState::settled)
      return change->settlement_price;
  }
  return {};
}

}  // namespace tuvalo::frozen
