#include "frozen/exchange/deleveraging.hpp"

#include <boost/container/static_vector.hpp>

#include "frozen/exchange/collateral.hpp"
#include "frozen/exchange/prefetch.hpp"
#include "frozen/exchange/review.hpp"
#include "frozen/exchange/settlement.hpp"

namespace tuvalo::frozen::exchange {
namespace {

// What pays for a position's deficit. Each ranking that runs out after a rebuild leads to the next source.
enum class PaymentSource : uint8_t {
  equity,  // The holders' equity.
  hedges,  // Also the recent losses of their other positions, which their own deleveraging then recovers.
  none     // The rest closes at the mark, and the deficit stays with the account to be written off.
};

bool has_expired(const State& state, const DeleverageRanking& ranking) {
  return state.time_ms - ranking.time_ms >= deleverage_ranking_lifetime_ms;
}

// An account with many positions is valued once per cascade. Valuing it for each of its markets would be quadratic.
Wide get_ranking_equity(State& state, AccountIndex index, const Position& position) {
  Account& account = state.accounts[index];
  if (account.open_position_count < positions_per_work_unit || position.is_isolated() || state.is_version_1()) {
    return get_group_margins(state, account, position).equity;
  }
  if (index >= state.ranking_equities.size()) state.ranking_equities.resize(state.accounts.get_count(), no_level);
  int64_t& equity = state.ranking_equities[index];
  if (equity == no_level) {
    charge_valuation(state, account);
    equity = clamp_to(get_cross_margins(state, account).equity, 0, INT64_MAX);
  }
  return equity;
}

// Profit ratio x leverage in fixed point. An account without equity ranks last.
Wide compute_score(State& state, AccountIndex index, const Market& market) {
  const Position& position = *state.accounts[index].positions.find(market.id);
  const Wide equity = get_ranking_equity(state, index, position);
  if (equity <= 0) return -multiply(max_money, max_money) - 1;
  const Wide profit_ratio = divide_down(compute_unrealized_pnl(market, position) * ratio_scale,
                                        std::max<int64_t>(std::abs(position.cost), 1));
  const Wide leverage = divide_down(multiply(position.get_lots(), market.lot_value) * ratio_scale, equity);
  return multiply(clamp_to(profit_ratio, -max_money, max_money), clamp_to(leverage, 0, max_money));
}

// Per lot, the recent loss of `position`, without the profit at a kept mark that paid for another market's loss.
int64_t compute_recent_ticks(const Market& market, AccountIndex account, const Position& position) {
  const RecentLoss loss = compute_recent_loss(market, position);
  const auto entry = market.losses_in_pause.find(account);
  const Wide hidden_loss =
      entry == market.losses_in_pause.end() ? 0 : std::clamp<Wide>(entry->second, 0, loss.corrected);
  return static_cast<int64_t>(
      divide_up(loss.compute_total() - hidden_loss, market.get_notional(1, position.get_lots())));
}

class Deleverager {
 public:
  Deleverager(State& state, AccountIndex account, Position& position, int64_t bankruptcy_price)
      : state_(state),
        market_(state.markets[position.market]),
        account_(account),
        position_(position),
        side_(position.get_side()),
        ranking_(market_.rankings[get_opposite(side_)]),
        bankruptcy_price_(bankruptcy_price),
        covered_ticks_(std::max<int64_t>(get_sign(side_) * (bankruptcy_price - market_.get_mark()), 0)),
        recent_ticks_(compute_recent_ticks(market_, account, position)) {}

  bool close_position() {
    limit_cover();
    if (state_.is_version_1() && has_expired(state_, ranking_)) ranking_.heap.clear();
    if (state_.is_version_1() || ranking_.requester != account_) ranking_.rebuild_count = 0;
    ranking_.requester = account_;
    while (score_holders()) {
      if (close_against_ranking()) break;
      ranking_.next_holder = 0;
      if (get_source() != PaymentSource::none) ++ranking_.rebuild_count;
    }
    if (position_.size == 0) ranking_.rebuild_count = 0;
    return is_paid_;
  }

 private:
  PaymentSource get_source() const {
    if (ranking_.rebuild_count < 2) return PaymentSource::equity;
    return ranking_.rebuild_count == 2 && !state_.is_before_version_3() ? PaymentSource::hedges : PaymentSource::none;
  }

  // Lowers `covered_ticks_` to what the fund can pay on every lot of the open position.
  void limit_cover() {
    const int64_t available = get_available_insurance(state_, market_);
    covered_ticks_ = std::min(covered_ticks_, available / market_.parameters.tick_lot_value / position_.get_lots());
  }

  // Continues an incomplete ranking. Returns false if the block's budget ran out first.
  bool score_holders() {
    const AccountSet& holders = market_.holders[get_opposite(side_)];
    while (ranking_.next_holder != no_index) {
      if (!state_.can_continue_liquidation()) return false;
      boost::container::static_vector<AccountIndex, AccountPrefetcher::batch_size> batch;
      AccountIndex& next = ranking_.next_holder;
      for (next = holders.find_from(next); next != no_index && batch.size() < batch.capacity();
           next = holders.find_from(next + 1)) {
        batch.push_back(next);
      }
      AccountPrefetcher(state_, market_.id).advance(batch.begin(), batch.end());
      for (const AccountIndex holder : batch) {
        ranking_.heap.push_back({compute_score(state_, holder, market_), holder});
        std::push_heap(ranking_.heap.begin(), ranking_.heap.end());
      }
      state_.budget.liquidation_work -= std::ssize(batch);
      ranking_.time_ms = state_.time_ms;
    }
    return true;
  }

  // A holder gives up no more than the market's recent move, or its own profit if that is more.
  int64_t limit_price(const Account& holder, int64_t price) const {
    const Position* position = holder.positions.find(market_.id);
    if (state_.is_before_version_3() || position == nullptr || position->get_closable_lots(side_) == 0) return price;
    const Wide profit_ticks = compute_net_profit(market_, *position) / market_.get_notional(1, position->get_lots());
    const int64_t max_ticks = clamp_to(profit_ticks, recent_ticks_, market_.max_price);
    return market_.get_mark() + get_sign(side_) * std::min(get_sign(side_) * (price - market_.get_mark()), max_ticks);
  }

  // The lots that `holder` can close at `price` and pay for.
  int64_t compute_capacity(Account& holder, int64_t price) {
    const Position* position = holder.positions.find(market_.id);
    const int64_t lots = position == nullptr ? 0 : position->get_closable_lots(side_);
    const int64_t loss_per_lot = get_sign(side_) * (price - market_.get_mark()) * market_.parameters.tick_lot_value;
    if (lots == 0 || loss_per_lot <= 0) return lots;
    Wide available = get_group_margins(state_, holder, *position).equity;
    if (get_source() == PaymentSource::hedges && !position->is_isolated()) {
      state_.budget.liquidation_work -= holder.open_position_count / positions_per_work_unit;
      for (const Position& other : holder.positions) {
        if (&other != position) available += multiply(compute_recoverable_loss(state_, other), other.get_lots());
      }
    }
    return clamp_to(available / loss_per_lot, 0, lots);
  }

  // Returns false if the ranking ran out first.
  bool close_against_ranking() {
    const bool is_at_mark = get_source() == PaymentSource::none;
    while (position_.size != 0 && state_.can_continue_liquidation()) {
      if (ranking_.heap.empty()) return false;
      // The write-off of the previous holder's deficit may have drawn on the fund.
      if (!state_.is_before_version_3()) limit_cover();
      const int64_t full_price = bankruptcy_price_ - get_sign(side_) * covered_ticks_;
      const int64_t cover_per_lot = is_at_mark ? 0 : covered_ticks_ * market_.parameters.tick_lot_value;
      --state_.budget.liquidation_work;
      const AccountIndex holder = ranking_.heap.front().account;
      charge_valuation(state_, state_.accounts[holder]);
      const int64_t price = is_at_mark ? market_.get_mark() : limit_price(state_.accounts[holder], full_price);
      const int64_t size = std::min(compute_capacity(state_.accounts[holder], price), position_.get_lots());
      if (size < position_.get_lots()) {
        std::pop_heap(ranking_.heap.begin(), ranking_.heap.end());
        ranking_.heap.pop_back();
      }
      prefetch_next_holders();
      if (size <= 0) continue;
      trade_with(holder, price, size, cover_per_lot);
      is_paid_ = is_paid_ && !is_at_mark && price == full_price;
    }
    return true;
  }

  // The next liquidation in this market continues down the same ranking.
  void prefetch_next_holders() const {
    const std::vector<ScoredAccount>& heap = ranking_.heap;
    if (heap.size() < 3) return;
    prefetch_positions(state_.accounts[heap[0].account], market_.id);
    for (const size_t child : {1, 2})
      prefetch_objects(std::span(&std::as_const(state_).accounts[heap[child].account], 1));
  }

  void trade_with(AccountIndex index, int64_t price, int64_t size, int64_t cover_per_lot) {
    --state_.budget.match_steps;
    Account& holder = state_.accounts[index];
    const FillOutcome holder_outcome = compute_fill(
        state_, market_, copy_ledger(state_, holder, *holder.positions.find(market_.id)), {side_, price, size});
    const FillOutcome outcome = compute_fill(state_, market_, copy_ledger(state_, state_.accounts[account_], position_),
                                             {get_opposite(side_), price, size, -cover_per_lot * size});
    settle_trade(state_, market_, {index, std::nullopt, protocol::FillType::auto_deleverage, 0, holder_outcome},
                 {account_, std::nullopt, protocol::FillType::liquidation, position_.get_lots() - size, outcome});
    if (get_source() == PaymentSource::hedges) queue_if_under_water(state_, index);
  }

  State& state_;
  Market& market_;
  AccountIndex account_;
  Position& position_;
  Side side_;
  DeleverageRanking& ranking_;
  int64_t bankruptcy_price_;
  int64_t covered_ticks_;  // How far the fund moves the price from `bankruptcy_price_` toward the mark.
  int64_t recent_ticks_;
  bool is_paid_ = true;
};

}  // namespace

bool deleverage_position(State& state, AccountIndex account, Position& position, int64_t bankruptcy_price) {
  return Deleverager(state, account, position, bankruptcy_price).close_position();
}

void expire_rankings(State& state) {
  state.ranking_equities.clear();
  for (Market& market : state.markets) {
    for (DeleverageRanking& ranking : market.rankings.values) {
      if (has_expired(state, ranking) || ranking.rebuild_count > 0 || ranking.next_holder != no_index) ranking = {};
    }
  }
}

}  // namespace tuvalo::frozen::exchange
