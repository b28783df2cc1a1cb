#include "evm/transaction_fees.hpp"

#include <algorithm>

namespace tuvalo::evm {
namespace {

// The default of geth's --rpc.txfeecap, which limits the gas limit times the maximum fee.
constexpr uint64_t node_fee_cap_wei = 1'000'000'000 * wei_per_gwei;

uint64_t compute_replacement_fee(uint64_t fee_wei) { return fee_wei + fee_wei / 10 + 1; }

// What the next few blocks need.
Fees compute_market_fees(const FeeInputs& inputs, uint64_t limit_wei) {
  const uint64_t priority_fee_wei = std::min(inputs.suggested_priority_fee_wei, limit_wei);
  return {priority_fee_wei, std::min(2 * std::min(inputs.base_fee_wei, limit_wei) + priority_fee_wei, limit_wei)};
}

// Raises `fees` to at least `raised`, within `limit_wei`.
Fees outbid_fees(Fees fees, const Fees& raised, const Fees& pending, uint64_t limit_wei) {
  if (compute_replacement_fee(pending.max_fee_wei) > limit_wei) return pending;
  fees.priority_fee_wei = std::min(std::max(fees.priority_fee_wei, raised.priority_fee_wei), limit_wei);
  fees.max_fee_wei = std::min(std::max({fees.max_fee_wei, raised.max_fee_wei, fees.priority_fee_wei}), limit_wei);
  return fees;
}

}  // namespace

Fees choose_ordinary_fees(const FeeInputs& inputs) {
  const uint64_t limit_wei = inputs.fee_limit_wei;
  Fees fees = compute_market_fees(inputs, limit_wei);
  // A transaction at the limit can never be replaced, so half of the distance to it stays unused.
  const uint64_t price_wei = std::min(std::min(inputs.base_fee_wei, limit_wei) + fees.priority_fee_wei, limit_wei);
  fees.max_fee_wei = std::min(fees.max_fee_wei, (price_wei + limit_wei) / 2);
  if (!inputs.pending_fees || inputs.pending_fees->max_fee_wei > limit_wei) return fees;
  const auto [priority_fee_wei, max_fee_wei] = *inputs.pending_fees;
  return outbid_fees(fees, {priority_fee_wei + priority_fee_wei / 4 + 1, max_fee_wei + max_fee_wei / 4 + 1},
                     *inputs.pending_fees, limit_wei);
}

Fees choose_urgent_fees(const FeeInputs& inputs) {
  const uint64_t budget_wei = urgent_fee_factor * inputs.fee_limit_wei;
  Fees fees = compute_market_fees(inputs, budget_wei);
  // A node refuses more than this, but the market's fees are worth a try.
  const uint64_t accepted_wei =
      std::min(inputs.balance_wei, node_fee_cap_wei) / std::max<uint64_t>(inputs.gas_limit, 1);
  const uint64_t limit_wei = std::min(budget_wei, std::max(accepted_wei, 2 * fees.max_fee_wei));
  fees.max_fee_wei = std::max(fees.max_fee_wei, std::min(compute_replacement_fee(inputs.fee_limit_wei), limit_wei / 2));
  if (inputs.pending_fees) {
    const Fees& pending = *inputs.pending_fees;
    fees = outbid_fees(fees, {2 * pending.priority_fee_wei + 1, compute_replacement_fee(pending.max_fee_wei)}, pending,
                       limit_wei);
    if (fees == pending) return fees;
  }
  // The last possible bid offers all that the limit allows.
  if (compute_replacement_fee(fees.max_fee_wei) > limit_wei) fees.priority_fee_wei = fees.max_fee_wei;
  return fees;
}

}  // namespace tuvalo::evm
