// Turns the file of `vote parameters` or `vote market` into a proposal.
#pragma once

#include "launch/text_file.hpp"
#include "protocol/records.hpp"

namespace tuvalo::operator_tools {

[[nodiscard]] Result<protocol::Proposal> read_parameters_proposal(const launch::Path& path);
[[nodiscard]] Result<protocol::Proposal> read_market_proposal(const launch::Path& path);

}  // namespace tuvalo::operator_tools
