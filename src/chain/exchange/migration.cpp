#include "exchange/migration.hpp"

#include "exchange/margin.hpp"

namespace tuvalo::exchange {

void decode_old_market_fields(Decoder& decoder, Market& market) {
  // The rankings for deleveraging are dropped, and built again when they are needed.
  decoder.read<std::array<std::tuple<DeleverageRanking, AccountIndex, uint8_t>, 2>>();
  decoder.read(market.status.state, market.recent_marks, market.daily_marks, market.has_kept_mark);
  decoder.read<uint8_t>();  // How long a corrected mark stayed recent.
  decoder.read(market.announced_price);
  decoder.read<std::vector<std::pair<AccountIndex, Wide>>>();  // The losses that accounts realized in a pause.
  market.mark = market.get_report();
}

void complete_migration(State& state) {
  for (AccountIndex index = 0; index < state.accounts.get_count(); ++index) {
    Account& account = state.accounts[index];
    const bool is_bankrupt = std::ranges::any_of(account.positions, [&](const Position& position) {
      return position.size != 0 && get_group_margins(state, account, position).equity < 0;
    });
    if (is_bankrupt) state.inherited_bankruptcies.push_back(index);
    if (account.liquidation_priority != no_level) state.add_to_review_queue(index);
  }
}

}  // namespace tuvalo::exchange
