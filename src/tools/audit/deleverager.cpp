#include "audit/deleverager.hpp"

#include <algorithm>

namespace tuvalo::audit {
namespace {

constexpr uint64_t ranking_lifetime_ms = 1'000;
constexpr int holders_per_batch = 16;

}  // namespace

void apply_liquidation_trade(ExchangeModel& model, Account& maker, const PlannedFill& maker_fill, Account& taker,
                             int64_t slice_size, Int128 fee) {
  const FillEvent& fill = maker_fill.fill;
  FillEvent terms{std::nullopt, fill.market, get_opposite(fill.side), FillType::liquidation, fill.price, fill.size};
  terms.remaining_size = slice_size - fill.size;
  terms.fee = static_cast<int64_t>(fee);
  model.apply_trade(maker, maker_fill, taker,
                    plan_fill(model.markets[fill.market], model.get_exposure(taker, fill.market), terms));
}

Int128 Deleverager::compute_score(Account& holder, MarketId id) {
  const Market& market = model_.markets[id];
  const Position position = holder.positions.at(id);
  Int128 equity = model_.get_group_margin(holder, position.get_group(id)).equity;
  if (model_.version > 1 && !position.is_isolated && holder.count_open_positions() >= positions_per_work_unit) {
    const auto [entry, is_new] = ranking_equities_.try_emplace(holder.index, equity);
    if (is_new) budget_.charge_valuation(holder, model_.version);
    equity = entry->second;
  }
  if (equity <= 0) return -(Int128{1} << 126);
  const Int128 profit = market.compute_notional(market.mark, position.size) - position.cost;
  return divide_floor(profit * ratio_scale, std::max<int64_t>(std::abs(position.cost), 1)) *
         divide_floor(market.compute_notional(market.mark, std::abs(position.size)) * ratio_scale, equity);
}

bool Deleverager::complete_ranking(Ranking& ranking, const Request& request) {
  const auto& holders = model_.markets[request.id].holders[get_index(get_opposite(request.side))];
  while (ranking.next_holder) {
    if (!budget_.can_continue_turn(model_.version)) return false;
    auto holder = holders.lower_bound(*ranking.next_holder);
    for (int count = 0; count < holders_per_batch && holder != holders.end(); ++count, ++holder) {
      ranking.scores.emplace(compute_score(model_.accounts[*holder], request.id), ~*holder);
      --budget_.work;
    }
    ranking.next_holder = holder == holders.end() ? std::nullopt : std::optional(*holder);
    ranking.time_ms = model_.time_ms;
  }
  return true;
}

void Deleverager::limit_cover(Request& request) {
  const Int128 tick_value = model_.markets[request.id].compute_notional(1, request.get_size());
  request.covered_ticks = static_cast<int64_t>(
      std::min<Int128>(request.covered_ticks, model_.get_available_insurance(request.id) / tick_value));
}

void Deleverager::close_against_first_holder(Ranking& ranking, Request& request) {
  const Market& market = model_.markets[request.id];
  Account& holder = model_.accounts[~ranking.scores.top().second];
  --budget_.work;
  budget_.charge_valuation(holder, model_.version);
  if (model_.version > 2) limit_cover(request);

  const int64_t open_size = request.get_size();
  const Exposure exposure = model_.get_exposure(holder, request.id);
  const int64_t held_size = exposure.position.get_closable_size(request.side);
  if (held_size == 0) return ranking.scores.pop();
  const bool is_unpaid = is_at_mark(ranking);
  const bool uses_hedges = ranking.rebuild_count == 2 && !is_unpaid;
  const int64_t full_ticks = request.deficit_ticks - request.covered_ticks;
  int64_t ticks = is_unpaid ? 0 : full_ticks;
  if (model_.version > 2 && ticks > request.recent_ticks) {
    const Int128 profit_ticks = market.compute_net_profit(exposure.position) / market.compute_notional(1, held_size);
    ticks = static_cast<int64_t>(std::clamp<Int128>(profit_ticks, request.recent_ticks, ticks));
  }
  int64_t size = std::min(open_size, held_size);
  if (ticks > 0) {
    Int128 available = exposure.get_group_margin(market).equity;
    if (uses_hedges && !exposure.position.is_isolated) {
      budget_.work -= holder.count_open_positions() / positions_per_work_unit;
      available += model_.compute_recoverable_loss(holder, request.id);
    }
    size = static_cast<int64_t>(std::clamp<Int128>(available / market.compute_notional(ticks, 1), 0, size));
  }
  if (size < open_size) ranking.scores.pop();
  if (size == 0) return;

  --budget_.step_count;
  const FillEvent terms{
      std::nullopt, request.id, request.side, FillType::auto_deleverage, market.mark + get_sign(request.side) * ticks,
      size};
  apply_liquidation_trade(model_, holder, plan_fill(market, exposure, terms), request.account, open_size,
                          is_unpaid ? 0 : -market.compute_notional(request.covered_ticks, size));
  request.is_paid &= !is_unpaid && ticks == full_ticks;
  if (uses_hedges) reviewer_.queue_if_due(holder);
}

bool Deleverager::close_position(Account& account, MarketId id) {
  const Market& market = model_.markets[id];
  const Position position = account.positions.at(id);
  Request request{account, id, position.get_side()};
  request.deficit_ticks = get_sign(request.side) * (model_.compute_bankruptcy_price(account, id) - market.mark);
  request.covered_ticks = std::max<int64_t>(request.deficit_ticks, 0);
  const auto loss = market.compute_recent_loss(position);
  const bool has_hidden_loss =
      model_.height < market.correction_end_height && market.losses_in_pause.contains(account.index);
  const Int128 hidden_loss = has_hidden_loss ? std::min(loss[1], market.losses_in_pause.at(account.index)) : 0;
  request.recent_ticks = static_cast<int64_t>(
      divide_ceiling(loss[0] + loss[1] - hidden_loss, market.compute_notional(1, request.get_size())));
  limit_cover(request);

  Ranking& ranking = rankings_[{id, request.side}];
  if (model_.version == 1 && model_.time_ms >= ranking.time_ms + ranking_lifetime_ms) ranking.scores = {};
  if (std::exchange(ranking.requester, account.index) != account.index || model_.version == 1)
    ranking.rebuild_count = 0;
  while (request.get_size() > 0 && complete_ranking(ranking, request) && budget_.can_continue_turn(model_.version)) {
    if (!ranking.scores.empty()) {
      close_against_first_holder(ranking, request);
      continue;
    }
    ranking.next_holder = 0;
    if (!is_at_mark(ranking)) ++ranking.rebuild_count;
  }
  if (request.get_size() == 0) ranking.rebuild_count = 0;
  return request.is_paid;
}

void Deleverager::expire_rankings() {
  ranking_equities_.clear();
  std::erase_if(rankings_, [&](const auto& entry) {
    const Ranking& ranking = entry.second;
    return model_.time_ms >= ranking.time_ms + ranking_lifetime_ms || ranking.rebuild_count > 0 || ranking.next_holder;
  });
}

}  // namespace tuvalo::audit
