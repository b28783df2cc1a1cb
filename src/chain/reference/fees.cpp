// Fee rates by rolling volume.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

constexpr uint64_t day_ms = 86'400'000;

Integer Model::get_fee(MarketId market, int64_t price, int64_t size, int64_t ppm) const {
  return (bug_ == Bug::fee_rounds_down ? round_down : round_up)(get_value(market, price, size) * ppm, 1'000'000);
}

Integer Model::sum_volume(const std::map<uint64_t, Integer>& daily_volumes) const {
  Integer sum;
  for (const auto& [day, volume] : daily_volumes) {
    if (day + 14 > time_ms_ / day_ms || bug_ == Bug::volume_never_expires) sum += volume;
  }
  return sum;
}

FeeTier Model::get_rates(AccountIndex account, MarketId market) const {
  const MarketParameters& parameters = listings_[market].parameters;
  const Trader& trader = traders_[account];
  FeeTier rates{{}, static_cast<int32_t>(parameters.maker_fee_ppm), parameters.taker_fee_ppm};
  const Integer volume = trader.volume_block == block_count_ ? trader.volume_before_block : sum_volume(trader.volumes);
  for (const FeeTier& tier : parameters.fee_tiers) {
    if (volume >= tier.min_volume.value) rates = tier;
  }
  return rates;
}

int64_t Model::get_least_liquidation_ppm(MarketId market) const {
  const std::vector<FeeTier>& tiers = listings_[market].parameters.fee_tiers;
  return tiers.empty() || !rules_.pays_rebates_in_liquidations ? 0 : tiers.back().taker_fee_ppm;
}

void Model::add_volume(AccountIndex account, const Integer& notional) {
  Trader& trader = traders_[account];
  if (std::exchange(trader.volume_block, block_count_) != block_count_)
    trader.volume_before_block = sum_volume(trader.volumes);
  Integer& volume = trader.volumes[time_ms_ / day_ms];
  volume = std::min(volume + notional, raise_two(58));
}

}  // namespace tuvalo::reference
