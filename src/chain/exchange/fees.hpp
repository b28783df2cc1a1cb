// Trading fees by rolling volume. In every trade the two fees sum to at least zero, whichever tiers the parties have.
#pragma once

#include "exchange/state.hpp"

namespace tuvalo::exchange {

[[nodiscard]] Result<> validate_fee_tiers(const protocol::MarketParameters& parameters);

// With the trades of the current block.
inline Money get_rolling_volume(const State& state, AccountIndex account) {
  return Money(account < state.volumes.size() ? state.volumes[account].get_sum(state.time_ms) : 0);
}

// The rates that `account` pays throughout the current block.
inline protocol::FeeTier get_fee_rates(const State& state, const Market& market, AccountIndex account) {
  const bool has_volume = !market.parameters.fee_tiers.empty() && account < state.volumes.size();
  return market.parameters.get_fee_rates(
      Money(has_volume ? state.volumes[account].get_sum_before_block(state.time_ms, state.block_count) : 0));
}

// The least that a liquidation pays on the book. It exceeds every rebate, so the insurance fund pays none.
inline int64_t get_min_liquidation_fee_ppm(const Market& market) {
  const auto& tiers = market.parameters.fee_tiers;
  return market.rules.pays_rebates_in_liquidations && !tiers.empty() ? tiers.back().taker_fee_ppm : 0;
}

void add_volume(State& state, AccountIndex account, Wide notional);

// One entry for each account whose rolling volume is not zero.
void encode_volumes(Encoder& encoder, const State& state);
void decode_volumes(Decoder& decoder, State& state);

}  // namespace tuvalo::exchange
