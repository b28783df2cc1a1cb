// The commands on an account as a whole: transfers, keys and fee rates.
#pragma once

#include "terminal/report.hpp"
#include "terminal/session.hpp"

namespace tuvalo::terminal {

// Exactly one of the two recipients must be present.
struct TransferRequest {
  protocol::Money amount;
  std::optional<protocol::AccountId> recipient;
  std::optional<uint32_t> sub_account_index;  // Of the session's keys.
};

// Returns once a final block has applied the transfer.
[[nodiscard]] Result<Report> transfer_collateral(Session& session, const TransferRequest& request);

Report describe_keys(const protocol::AccountSnapshot& snapshot);
Report describe_fees(const protocol::AccountSnapshot& snapshot, const Markets& markets);

}  // namespace tuvalo::terminal
