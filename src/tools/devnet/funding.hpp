// Makes a running devnet ready to trade, from any host that has its directory.
#pragma once

#include <ostream>

#include "devnet/devnet.hpp"

namespace tuvalo::devnet {

// Sets the oracle prices, deposits each trader's initial balance, and registers the traders through the SDK in index
// order. It waits for a chain that is still starting, and running it again changes nothing.
[[nodiscard]] Result<> fund_traders(const Devnet& devnet, std::ostream& progress);

// The traders' indexes in the order in which the chain registered them, which breaks its ties. Empty unless
// fund_traders() saw a failover change that order.
[[nodiscard]] Result<std::vector<uint32_t>> read_registration_order(const Devnet& devnet);

// Does what fund_traders() does for the devnet's personal account, which has no trader index and so is never used by a
// load. Returns its keys.
[[nodiscard]] Result<crypto::TraderKeys> fund_personal_account(const Devnet& devnet);

// Makes a new deposit, through the bridge contract if the devnet has one, and returns once the chain has credited it.
[[nodiscard]] Result<> deposit_collateral(const Devnet& devnet, const crypto::AccountId& account,
                                          protocol::Money amount);

}  // namespace tuvalo::devnet
