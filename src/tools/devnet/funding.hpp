// Makes a running devnet ready to trade, from any host that has its directory.
#pragma once

#include <ostream>

#include "devnet/devnet.hpp"

namespace tuvalo::devnet {

// What the audit needs to know of fund_traders().
struct RegistrationRecord {
  std::vector<uint32_t> traders;  // In the order in which the chain registered them, which breaks its ties.
  uint64_t retry_count = 0;       // The registrations signed beyond one for each trader.
};

// Sets the oracle prices, deposits each trader's initial balance, registers the traders through the SDK, and writes the
// RegistrationRecord. It waits for a chain that is still starting, and running it again changes no account.
[[nodiscard]] Result<> fund_traders(const Devnet& devnet, std::ostream& progress);

Path get_registration_path(const Devnet& devnet);
// Returns nothing unless one call of fund_traders() with this directory has registered every trader.
[[nodiscard]] Result<std::optional<RegistrationRecord>> read_registration_record(const Devnet& devnet);

// Does what fund_traders() does for the devnet's personal account, which has no trader index and so is never used by a
// load. Returns its keys.
[[nodiscard]] Result<crypto::TraderKeys> fund_personal_account(const Devnet& devnet);

// Makes a new deposit, through the bridge contract if the devnet has one, and returns once the chain has credited it.
[[nodiscard]] Result<> deposit_collateral(const Devnet& devnet, const crypto::AccountId& account,
                                          protocol::Money amount);

}  // namespace tuvalo::devnet
