#include "exchange/fees.hpp"

namespace tuvalo::exchange {

// No rate rises with the volume, so the last tier has the largest rebate and the lowest taker fee.
Result<> validate_fee_tiers(const protocol::MarketParameters& parameters) {
  if (parameters.fee_tiers.size() > max_tier_count)
    return make_error("fee_tiers has {} elements, expected at most {}", parameters.fee_tiers.size(), max_tier_count);
  protocol::FeeTier previous{Money(-1), static_cast<int32_t>(parameters.maker_fee_ppm), parameters.taker_fee_ppm};
  for (const protocol::FeeTier& tier : parameters.fee_tiers) {
    const auto check_range = [&](std::string_view field, int64_t value, int64_t low, int64_t high) -> Result<> {
      if (value >= low && value <= high) return {};
      return make_error("fee_tiers[{}].{} is {}, expected {} to {}", &tier - parameters.fee_tiers.data(), field, value,
                        low, high);
    };
    const int64_t taker_fee_ppm = tier.taker_fee_ppm;
    TUVALO_TRY(check_range("min_volume", tier.min_volume.value, previous.min_volume.value + 1, max_money));
    TUVALO_TRY(check_range("taker_fee_ppm", taker_fee_ppm, 1, previous.taker_fee_ppm));
    // A rebate is less than the taker's fee, so no volume is free.
    TUVALO_TRY(check_range("maker_fee_ppm", tier.maker_fee_ppm, 1 - taker_fee_ppm,
                           std::min<int64_t>(previous.maker_fee_ppm, taker_fee_ppm)));
    previous = tier;
  }
  return {};
}

void add_volume(State& state, AccountIndex account, Wide notional) {
  if (account >= state.volumes.size()) state.volumes.resize(account + 1);
  state.volumes[account].add_notional(state.time_ms, state.block_count, notional);
}

void encode_volumes(Encoder& encoder, const State& state) {
  for (AccountIndex account = 0; account < state.volumes.size(); ++account) {
    const RollingVolume& volume = state.volumes[account];
    if (volume.get_sum(state.time_ms) != 0) encoder.write(true, account, volume.get_daily_volumes(state.time_ms));
  }
  encoder.write(false);
}

void decode_volumes(Decoder& decoder, State& state) {
  while (decoder.read<bool>()) {
    const auto account = decoder.read<AccountIndex>();
    const auto volumes = decoder.read<RollingVolume::DailyVolumes>();
    const auto [lowest, highest] = std::ranges::minmax(volumes);
    if (account < state.volumes.size() || account >= state.accounts.get_count() || lowest < 0 || highest == 0 ||
        highest > max_daily_volume)
      return decoder.fail("a rolling volume is invalid");
    state.volumes.resize(account);
    state.volumes.emplace_back(state.time_ms, volumes);
  }
}

}  // namespace tuvalo::exchange
