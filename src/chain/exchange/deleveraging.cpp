#include "exchange/deleveraging.hpp"

#include <boost/container/static_vector.hpp>

#include "exchange/collateral.hpp"
#include "exchange/prefetch.hpp"
#include "exchange/settlement.hpp"

namespace tuvalo::exchange {
namespace {

// An account with many positions is valued once per cascade. Valuing it for each of its markets would be quadratic.
Wide get_ranking_equity(State& state, AccountIndex index, const Position& position) {
  Account& account = state.accounts[index];
  if (account.open_position_count < positions_per_work_unit || position.is_isolated()) {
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
  Wide profit = compute_unrealized_pnl(market, position);
  // The profit of a hedge's leg is offset by the group's other positions.
  if (const Account& account = state.accounts[index];
      state.rules.protects_deleveraged_hedges && !position.is_isolated())
    profit = std::min(profit, equity - account.cash + compute_unsettled_funding(market, position));
  const Wide profit_ratio = divide_down(profit * ratio_scale, std::max<int64_t>(std::abs(position.cost), 1));
  const Wide leverage = divide_down(multiply(position.get_lots(), market.lot_value) * ratio_scale, equity);
  return multiply(clamp_to(profit_ratio, -max_money, max_money), clamp_to(leverage, 0, max_money));
}

// Call it before a cross position of `index` is deleveraged in a move. The position's gain may be what pays for the
// losses of the account's others, which then close before they take more than a small share of its equity.
void set_hedge_floor(State& state, AccountIndex index) {
  Account& account = state.accounts[index];
  if (account.open_position_count < 2 || state.move.floors.contains(index)) return;
  Wide net_loss = 0;
  Wide gross_loss = 0;
  for (const Position& position : account.positions) {
    const Market& market = state.markets[position.market];
    if (position.is_isolated() || !market.is_fresh(state.time_ms)) continue;
    const Wide loss = compute_loss(market, position, market.get_report());
    net_loss += loss;
    gross_loss += std::max<Wide>(loss, 0);
  }
  const Wide equity = get_cross_margins(state, account).equity;
  const int64_t safe_equity = clamp_to(equity - std::max<Wide>(net_loss, 0), 0, max_money);
  const int64_t floor = safe_equity - safe_equity / unhedged_loss_divisor;
  if (floor > 0 && equity - gross_loss < floor) state.move.floors.emplace(index, floor);
}

class Deleverager {
 public:
  Deleverager(State& state, AccountIndex account, Position& position, int64_t price)
      : state_(state),
        market_(state.markets[position.market]),
        account_(account),
        position_(position),
        side_(position.get_side()),
        ranking_(market_.rankings[get_opposite(side_)]),
        price_(price) {}

  void close_position(int64_t max_lots, absl::FunctionRef<bool()> is_done) {
    while (position_.size != 0 && state_.budget.can_liquidate()) {
      if (ranking_.next_holder != no_index) {
        score_holders();
      } else if (ranking_.heap.empty()) {
        ranking_.next_holder = 0;
      } else if (close_against_first_holder(std::min(max_lots, position_.get_lots())) && position_.size != 0 &&
                 is_done()) {
        return;
      }
    }
  }

 private:
  // Adds the next batch of holders to an incomplete ranking.
  void score_holders() {
    const AccountSet& holders = market_.holders[get_opposite(side_)];
    boost::container::static_vector<AccountIndex, holders_per_ranking_batch> batch;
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

  // Returns false if that holder no longer has a position.
  bool close_against_first_holder(int64_t max_lots) {
    --state_.budget.liquidation_work;
    const AccountIndex index = ranking_.heap.front().account;
    Account& holder = state_.accounts[index];
    const Position* position = holder.positions.find(market_.id);
    const int64_t lots = position == nullptr ? 0 : position->get_closable_lots(side_);
    if (lots <= max_lots) {
      std::pop_heap(ranking_.heap.begin(), ranking_.heap.end());
      ranking_.heap.pop_back();
    }
    prefetch_next_holders();
    if (lots == 0) return false;
    --state_.budget.liquidation_steps;
    charge_valuation(state_, holder);
    if (state_.rules.protects_deleveraged_hedges && state_.move.is_active() && !position->is_isolated())
      set_hedge_floor(state_, index);
    const int64_t size = std::min(lots, max_lots);
    const int64_t price = limit_price(holder, *position, size);
    const FillOutcome holder_outcome =
        compute_fill(market_, copy_ledger(state_, holder, *position), {side_, price, size});
    const FillOutcome outcome = compute_fill(market_, copy_ledger(state_, state_.accounts[account_], position_),
                                             {get_opposite(side_), price, size});
    settle_trade(state_, market_, {index, std::nullopt, protocol::FillType::auto_deleverage, 0, holder_outcome},
                 {account_, std::nullopt, protocol::FillType::liquidation, position_.get_lots() - size, outcome});
    return true;
  }

  // Only an inherited bankruptcy has a price that is worse for the holder than the mark. The holder then gives up no
  // more than its profit since entry and its equity.
  int64_t limit_price(Account& holder, const Position& position, int64_t size) const {
    const int64_t ticks = get_sign(side_) * (price_ - market_.get_mark());
    if (ticks <= 0) return price_;
    const Wide max_ticks =
        std::min(compute_net_profit(market_, position) / market_.get_notional(1, position.get_lots()),
                 get_group_margins(state_, holder, position).equity / market_.get_notional(1, size));
    return market_.get_mark() + get_sign(side_) * clamp_to(max_ticks, 0, ticks);
  }

  // The next liquidation in this market continues down the same ranking.
  void prefetch_next_holders() const {
    const std::vector<ScoredAccount>& heap = ranking_.heap;
    if (heap.size() < 3) return;
    prefetch_positions(state_.accounts[heap[0].account], market_.id);
    for (const size_t child : {1, 2}) prefetch_object(state_.accounts[heap[child].account]);
  }

  State& state_;
  Market& market_;
  AccountIndex account_;
  Position& position_;
  Side side_;
  DeleverageRanking& ranking_;
  int64_t price_;
};

}  // namespace

void deleverage_position(State& state, AccountIndex account, Position& position, int64_t price, int64_t max_lots,
                         absl::FunctionRef<bool()> is_done) {
  Deleverager(state, account, position, price).close_position(max_lots, is_done);
}

void expire_rankings(State& state) {
  const auto& queue = state.liquidation_queue;
  if (state.is_review_behind || state.interrupted_liquidation ||
      (!queue.empty() && queue.begin()->first < 2 * ratio_scale / 3))
    return;
  state.ranking_equities.clear();
  for (Market& market : state.markets) {
    for (DeleverageRanking& ranking : market.rankings.values) {
      if (state.time_ms - ranking.time_ms >= deleverage_ranking_lifetime_ms || ranking.next_holder != no_index)
        ranking = {};
    }
  }
}

}  // namespace tuvalo::exchange
