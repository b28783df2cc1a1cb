#include "exchange/deleveraging.hpp"

#include "exchange/prefetch.hpp"
#include "exchange/settlement.hpp"
#include "util/assert.hpp"

namespace tuvalo::exchange {
namespace {

// Profit ratio x leverage in fixed point. An account without equity ranks last.
Wide compute_score(const State& state, Account& account, const Market& market) {
  const Position& position = *account.positions.find(market.id);
  const Wide equity = get_group_margins(state, account, position).equity;
  if (equity <= 0) return -multiply(max_money, max_money) - 1;
  const Wide profit_ratio =
      divide_down(compute_unrealized_pnl(market, position) * ratio_scale, std::abs(position.cost));
  const Wide leverage = divide_down(multiply(position.get_lots(), market.lot_value) * ratio_scale, equity);
  return multiply(clamp_to(profit_ratio, -max_money, max_money), clamp_to(leverage, 0, max_money));
}

class Deleverager {
 public:
  Deleverager(State& state, AccountIndex account, Position& position)
      : state_(state),
        market_(state.markets[position.market]),
        account_(account),
        position_(position),
        side_(position.get_side()),
        ranking_(market_.rankings[get_opposite(side_)]) {}

  int64_t close_position(int64_t bankruptcy_price) {
    const int64_t sign = get_sign(side_);
    const int64_t tick_lot_value = market_.parameters.tick_lot_value;
    const int64_t shortfall_ticks = std::max<int64_t>(sign * (bankruptcy_price - market_.get_mark()), 0);
    const int64_t covered_ticks =
        std::min(shortfall_ticks, get_available_insurance(state_, market_) / tick_lot_value / position_.get_lots());
    const int64_t price = bankruptcy_price - sign * covered_ticks;

    // Ranking values every holder, so one ranking serves all liquidations of a cascade's second.
    if (state_.time_ms - ranking_.time_ms >= deleverage_ranking_lifetime_ms) ranking_.accounts.clear();
    if (close_against_ranking(price, covered_ticks * tick_lot_value)) return work_;
    rank_holders();
    if (close_against_ranking(price, covered_ticks * tick_lot_value)) return work_;
    // Nobody can absorb more loss. The rest closes at the mark, which costs the other side nothing, and the deficit
    // stays with this account to be written off.
    rank_holders();
    const bool has_enough_holders = close_against_ranking(market_.get_mark(), 0);
    TUVALO_ASSERT(has_enough_holders);
    return work_;
  }

 private:
  void rank_holders() {
    std::vector<std::pair<Wide, AccountIndex>> scores;
    const auto& holders = market_.holders[get_opposite(side_)];
    scores.reserve(holders.size());
    AccountPrefetcher prefetcher(state_, market_.id);
    for (auto holder = holders.begin(); holder != holders.end(); ++holder) {
      prefetcher.advance(holder, holders.end());
      scores.emplace_back(-compute_score(state_, state_.accounts[*holder], market_), *holder);
    }
    std::ranges::sort(scores, std::greater());
    ranking_.accounts.resize(scores.size());
    std::ranges::transform(scores, ranking_.accounts.begin(), &std::pair<Wide, AccountIndex>::second);
    ranking_.time_ms = state_.time_ms;
    work_ += std::ssize(scores);
  }

  // The lots that `holder` can close at `price` without falling below zero.
  int64_t compute_capacity(Account& holder, int64_t price) {
    const Position* position = holder.positions.find(market_.id);
    const int64_t lots = position == nullptr ? 0 : position->get_closable_lots(side_);
    const int64_t loss_per_lot = get_sign(side_) * (price - market_.get_mark()) * market_.parameters.tick_lot_value;
    if (lots == 0 || loss_per_lot <= 0) return lots;
    return clamp_to(get_group_margins(state_, holder, *position).equity / loss_per_lot, 0, lots);
  }

  // Returns false if the ranking ran out first.
  bool close_against_ranking(int64_t price, int64_t cover_per_lot) {
    while (position_.size != 0 && state_.match_steps_left > 0) {
      if (ranking_.accounts.empty()) return false;
      ++work_;
      const AccountIndex holder = ranking_.accounts.back();
      const int64_t size = std::min(compute_capacity(state_.accounts[holder], price), position_.get_lots());
      if (size < position_.get_lots()) ranking_.accounts.pop_back();
      prefetch_next_holders();
      if (size > 0) trade_with(holder, price, size, cover_per_lot);
    }
    return true;
  }

  // The next liquidation in this market continues down the same ranking.
  void prefetch_next_holders() const {
    const std::vector<AccountIndex>& holders = ranking_.accounts;
    if (holders.size() < 3) return;
    prefetch_objects(std::span(&std::as_const(state_).accounts[holders.end()[-3]], 1));
    prefetch_positions(state_.accounts[holders.end()[-2]], market_.id);
  }

  void trade_with(AccountIndex index, int64_t price, int64_t size, int64_t cover_per_lot) {
    --state_.match_steps_left;
    Account& holder = state_.accounts[index];
    const FillOutcome holder_outcome =
        compute_fill(market_, copy_ledger(state_, holder, *holder.positions.find(market_.id)), {side_, price, size});
    const FillOutcome outcome = compute_fill(market_, copy_ledger(state_, state_.accounts[account_], position_),
                                             {get_opposite(side_), price, size, -cover_per_lot * size});
    settle_trade(state_, market_, {index, std::nullopt, protocol::FillType::auto_deleverage, 0, holder_outcome},
                 {account_, std::nullopt, protocol::FillType::liquidation, position_.get_lots() - size, outcome});
  }

  State& state_;
  Market& market_;
  AccountIndex account_;
  Position& position_;
  Side side_;
  DeleverageRanking& ranking_;
  int64_t work_ = 0;
};

}  // namespace

int64_t deleverage_position(State& state, AccountIndex account, Position& position, int64_t bankruptcy_price) {
  return Deleverager(state, account, position).close_position(bankruptcy_price);
}

}  // namespace tuvalo::exchange
