// Withdrawals, validator sets and a contract's state, for tests without an EVM node.
#pragma once

#include <gmock/gmock.h>

#include "bridge/policy.hpp"
#include "storage/storage_testing.hpp"

namespace tuvalo::bridge {

inline constexpr uint64_t test_amount_micro_usd = 10'000'000;

inline std::vector<protocol::WithdrawalAuthorization> make_withdrawals(size_t count) {
  std::vector<protocol::WithdrawalAuthorization> withdrawals(count);
  for (size_t index = 0; index < count; ++index) {
    withdrawals[index] = {
        crypto::truncate_bytes<sizeof(protocol::WithdrawalId)>(crypto::hash_encoded("test/id", index)),
        protocol::Money(test_amount_micro_usd), protocol::make_external_address({1})};
  }
  return withdrawals;
}

inline BridgeSet make_set(uint64_t stake) { return {{{1}, {2}, protocol::Stake(stake)}}; }

// At time 1,000, with make_set(1) from epoch 1.
inline ContractState make_contract_state() {
  return {.head = {.time_s = 1'000},
          .summary = {.dispute_s = 400,
                      .relay_fee_micro_usd = 1'000'000,
                      .hourly_limit_micro_usd = 1'000 * test_amount_micro_usd,
                      .available_micro_usd = 1'000 * test_amount_micro_usd},
          .history = {.sets = {{Epoch(1), {make_set(1)}}}}};
}

}  // namespace tuvalo::bridge
