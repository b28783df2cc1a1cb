#include "exchange/migration.hpp"

#include "exchange/margin.hpp"
#include "exchange/review.hpp"

namespace tuvalo::exchange {

namespace {

// The format stores a sum and a count of samples, each of which stands for 5 s. The last of them began before
// `time_ms`.
void convert_premium_samples(Decoder& decoder, uint64_t time_ms, Market& market) {
  constexpr int64_t sample_interval_ms = 5'000;
  constexpr Wide max_premium_sum = Wide{1} << 90;
  const int64_t sample_count = market.premium_duration_ms;
  if (sample_count == 0) return;
  if (sample_count < 0 || sample_count > static_cast<int64_t>(protocol::funding_interval_ms) / sample_interval_ms ||
      market.premium_integral < -max_premium_sum || market.premium_integral > max_premium_sum)
    return decoder.fail("a market's premium samples are out of range");
  market.premium_duration_ms =
      std::min(sample_count * sample_interval_ms, static_cast<int64_t>(time_ms % protocol::funding_interval_ms));
  market.premium_integral = market.premium_integral / sample_count * market.premium_duration_ms;
}

}  // namespace

void decode_old_market_fields(Decoder& decoder, uint64_t time_ms, Market& market) {
  convert_premium_samples(decoder, time_ms, market);
  // The rankings for deleveraging are dropped, and built again when they are needed.
  decoder.read<std::array<std::tuple<DeleverageRanking, AccountIndex, uint8_t>, 2>>();
  decoder.read(market.status.state, market.recent_marks, market.daily_marks, market.has_kept_mark);
  decoder.read<uint8_t>();  // How long a corrected mark stayed recent.
  decoder.read(market.announced_price);
  decoder.read<std::vector<std::pair<AccountIndex, Wide>>>();  // The losses that accounts realized in a pause.
  market.mark = market.get_report();
}

void complete_migration(State& state) {
  state.premium_time_ms = state.time_ms;
  for (AccountIndex index = 0; index < state.accounts.get_count(); ++index) {
    Account& account = state.accounts[index];
    const bool is_bankrupt = std::ranges::any_of(account.positions, [&](const Position& position) {
      return position.size != 0 && get_group_margins(state, account, position).equity < 0;
    });
    if (is_bankrupt) state.inherited_bankruptcies.push_back(index);
    if (account.liquidation_priority != no_level) state.add_to_review_queue(index);
  }
  for (const Market& market : state.markets) {
    if (market.keeps_profit) raise_equity_floors(state, market);
  }
}

}  // namespace tuvalo::exchange
