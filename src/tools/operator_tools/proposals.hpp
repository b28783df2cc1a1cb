// Describes proposals by what they change, so that an operator can tell rival ones apart.
#pragma once

#include "execution/staking_view.hpp"

namespace tuvalo::operator_tools {

// One paragraph for each open or passed proposal, with each changed key and its old and new values.
std::string format_proposals(const execution::StakingView& view, std::span<const protocol::MarketView> markets);

}  // namespace tuvalo::operator_tools
