// The keys that a ChangeParameters or ChangeMarket proposal can name, and its effect on the parameters.
#pragma once

#include "protocol/records.hpp"

namespace tuvalo::execution {

// Every key with its value. A market's name, tiers and fee tiers are not among them.
protocol::ParameterValues list_values(protocol::ChainParameters parameters);
protocol::ParameterValues list_values(protocol::MarketParameters parameters);

// Each fails on an unknown key or a value that overflows its field. Neither validates the result.
[[nodiscard]] Result<protocol::ChainParameters> apply_change(protocol::ChainParameters parameters,
                                                             const protocol::ChangeParameters& change);
// Without `listed`, `change` must name the tick and lot, and the other keys have their defaults.
[[nodiscard]] Result<protocol::MarketParameters> apply_change(const std::optional<protocol::MarketParameters>& listed,
                                                              const protocol::ChangeMarket& change);

}  // namespace tuvalo::execution
