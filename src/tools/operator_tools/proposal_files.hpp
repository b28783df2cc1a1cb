// Turns the file of `vote parameters` or `vote market` into the proposal that the chain's protocol version takes.
#pragma once

#include "execution/staking_view.hpp"
#include "launch/text_file.hpp"

namespace tuvalo::operator_tools {

[[nodiscard]] Result<protocol::Proposal> read_parameters_proposal(const launch::Path& path,
                                                                  const execution::StakingView& view);
[[nodiscard]] Result<protocol::Proposal> read_market_proposal(const launch::Path& path,
                                                              protocol::ProtocolVersion version,
                                                              std::span<const protocol::MarketView> markets);

}  // namespace tuvalo::operator_tools
