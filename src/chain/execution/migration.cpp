#include "execution/migration.hpp"

#include "util/assert.hpp"

namespace tuvalo::execution {

namespace {

// Frozen versions kept no inflow, so it starts from all that the chain owes.
void add_liabilities_to_inflow(StateData& state) {
  const auto add_amount = [&](__int128 amount) {
    state.bridge.add_inflow(static_cast<uint64_t>(std::clamp<__int128>(amount, 0, INT64_MAX)));
  };
  const StakingTotals& staking = state.operators.staking.get_totals();
  add_amount(
      (staking.genesis_stake + staking.deposited + staking.fees_paid - staking.withdrawn - staking.slashed).value);
  add_amount(state.exchange.compute_totals().net_deposits);
  add_amount(state.unpaid_fees.value);
  add_amount(state.insurance_deposits.value);
  for (const protocol::AccountId& id : state.accounts.list_ids())
    add_amount(state.accounts.sum_held_deposits(id).value);
}

}  // namespace

StateData migrate_state(frozen::StateData old_state) {
  const Bytes bytes = frozen::encode_last_format(std::move(old_state));
  Decoder decoder(bytes);
  decoder.set_format_version(decoder.read<uint32_t>());
  StateData state;
  decode_state(decoder, state);
  TUVALO_ASSERT(decoder.is_valid());
  state.operators.upgrades.approve_version(protocol::last_frozen_version + 1);
  add_liabilities_to_inflow(state);
  return state;
}

}  // namespace tuvalo::execution
