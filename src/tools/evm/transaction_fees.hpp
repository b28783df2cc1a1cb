// Chooses a transaction's EIP-1559 fees, without I/O.
//
// A pool replaces a transaction only by one whose two fees are both a tenth higher. An urgent transaction offers a
// maximum fee above that of every ordinary one, which costs nothing while the base fee is low. So it can replace any
// ordinary transaction of its account, and none can replace it, whichever process sends that.
#pragma once

#include <optional>

#include "util/result.hpp"

namespace tuvalo::evm {

inline constexpr uint64_t wei_per_gwei = 1'000'000'000;
// An urgent transaction may pay this many times the limit of an ordinary one.
inline constexpr uint64_t urgent_fee_factor = 4;

// Per gas.
struct Fees {
  uint64_t priority_fee_wei = 0;
  uint64_t max_fee_wei = 0;
  bool operator==(const Fees&) const = default;
};

struct FeeInputs {
  uint64_t fee_limit_wei = 0;  // of an ordinary transaction
  uint64_t base_fee_wei = 0;
  uint64_t suggested_priority_fee_wei = 0;
  uint64_t gas_limit = 0;
  uint64_t balance_wei = 0;
  std::optional<Fees> pending_fees;  // of the transaction to replace
};

// The result replaces no transaction if the limit leaves no room above `pending_fees`.
Fees choose_ordinary_fees(const FeeInputs& inputs);
Fees choose_urgent_fees(const FeeInputs& inputs);

}  // namespace tuvalo::evm
