// Makes a running devnet ready to trade, from any host that has its directory.
#pragma once

#include <ostream>

#include "devnet/devnet.hpp"

namespace tuvalo::devnet {

// Sets the oracle prices, deposits each trader's initial balance, and registers the traders through the SDK in index
// order. It waits for a chain that is still starting, and running it again changes nothing.
[[nodiscard]] Result<> fund_traders(const Devnet& devnet, std::ostream& progress);

}  // namespace tuvalo::devnet
