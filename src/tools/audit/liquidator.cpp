#include "audit/liquidator.hpp"

#include <algorithm>

namespace tuvalo::audit {
namespace {

constexpr int64_t ratio_scale = 1 << 20;
constexpr int64_t max_block_step_count = 4'096;
constexpr int64_t max_block_work = 30'000;
constexpr int64_t max_review_work = 20'000;
constexpr uint64_t ranking_lifetime_ms = 1'000;
constexpr Height backlog_blocks = 5;
constexpr int64_t min_cached_position_count = 8;

bool is_turn_event(const TradingEvent& event) {
  const auto* fill = std::get_if<FillEvent>(&event);
  const auto* cancel = std::get_if<OrderCancelledEvent>(&event);
  return std::holds_alternative<LiquidationEvent>(event) || (fill != nullptr && fill->type == FillType::liquidation) ||
         (cancel != nullptr && cancel->reason == CancelReason::liquidation);
}

// A funding event belongs to the fill that follows it.
const TradingEvent* find_next_event(std::span<const TradingEvent> events) {
  const size_t index = !events.empty() && std::holds_alternative<FundingEvent>(events.front()) ? 1 : 0;
  return index < events.size() ? &events[index] : nullptr;
}

bool has_pending_settlement(const ExchangeModel& model) {
  for (size_t id = 0; id < model.markets.size(); ++id) {
    const Market& market = model.markets[id];
    const auto has_position = [&](const Account& account) {
      return account.positions.contains(id) && account.positions.at(id).size != 0;
    };
    const size_t order_count =
        market.books[0].size() + market.books[1].size() + market.triggers[0].size() + market.triggers[1].size();
    if (market.is_settled() && (order_count > 0 || std::ranges::any_of(model.accounts, has_position))) return true;
  }
  return false;
}

}  // namespace

void Liquidator::note_backlog() {
  block_.has_backlog = block_.is_uncertain = true;
  backlog_end_height_ = model_.height + backlog_blocks;
  backlog_end_ms_ = model_.time_ms + 2 * ranking_lifetime_ms;
}

void Liquidator::charge_work(int64_t work, int64_t step_count) {
  block_.work += work;
  block_.step_count += step_count;
  if (block_.work >= max_block_work || block_.step_count >= max_block_step_count) note_backlog();
}

bool Liquidator::confirm_event(Account& account, const TradingEvent& event, bool is_uncertain) {
  if (!is_turn_uncertain() && !is_uncertain) return true;
  const TradingEvent* next = find_next_event(read_events_(account));
  block_.has_stopped |= next == nullptr || *next != event;
  return !block_.has_stopped;
}

bool Liquidator::shows_turn(Account& account, Group group) {
  const TradingEvent* next = find_next_event(read_events_(account));
  if (next == nullptr || !is_turn_event(*next)) return false;
  if (const auto* event = std::get_if<LiquidationEvent>(next)) return event->isolated_market == group;
  if (const auto* fill = std::get_if<FillEvent>(next)) return account.get_group(fill->market) == group;
  return !group || group == std::get<OrderCancelledEvent>(*next).market;
}

Int128 Liquidator::limit_to_insurance(MarketId market, Int128 amount) {
  const Int128 available = model_.get_available_insurance(market);
  const Int128 error = model_.treasury.max_error;
  block_.is_uncertain |= error > 0 && amount > std::max<Int128>(available - error, 0);
  return std::min(amount, available);
}

void Liquidator::queue_account(Account& account) {
  std::optional<Int128> priority;
  for (const Group group : account.list_groups()) {
    Margin margin = model_.get_group_margin(account, group);
    if (margin.is_under_water()) margin = model_.compute_liquidation_margin(account, group);
    bool& is_liquidating = account.get_liquidation_flag(group);
    is_liquidating &= margin.is_under_water();
    if (!margin.is_under_water() || model_.list_fresh_markets(account, group).empty()) continue;
    const Int128 ratio = divide_floor(margin.equity * ratio_scale, margin.maintenance) +
                         (is_liquidating && !margin.needs_backstop() ? ratio_scale : 0);
    priority = std::min(priority.value_or(ratio), ratio);
  }
  if (!priority) return;
  block_.queue.erase({std::exchange(block_.priorities[account.trader], *priority), account.trader});
  block_.queue.emplace(*priority, account.trader);
}

void Liquidator::review_accounts() {
  model_.value_accounts();
  for (Account& account : model_.accounts) {
    queue_account(account);
    while (account.is_touched) {
      const auto* cancel = std::get_if<OrderCancelledEvent>(find_next_event(read_events_(account)));
      if (cancel == nullptr || cancel->reason != CancelReason::insufficient_collateral ||
          !model_.cancel_unbacked_orders(account, cancel->client_order_id))
        break;
    }
  }
  if (block_.queue.empty()) return;
  int64_t review_work = 0;
  for (const Account& account : model_.accounts) review_work += 1 + account.count_open_positions();
  block_.may_delay_reviews = review_work > max_review_work;
  const auto lacks_turn = [&](const auto& entry) {
    return std::ranges::none_of(read_events_(model_.accounts[entry.second]), is_turn_event);
  };
  if (block_.may_delay_reviews && std::ranges::any_of(block_.queue, lacks_turn)) note_backlog();
}

void Liquidator::apply_trade(Account& maker, const PlannedFill& maker_fill, int64_t fee, bool is_uncertain) {
  Slice& slice = block_.slice;
  Account& taker = model_.accounts[slice.trader];
  const FillEvent& fill = maker_fill.fill;
  FillEvent terms{std::nullopt, slice.market, get_opposite(fill.side), FillType::liquidation, fill.price, fill.size};
  terms.remaining_size = slice.remaining_size - fill.size;
  terms.fee = fee;
  const PlannedFill taker_fill =
      plan_fill(model_.markets[slice.market], model_.get_exposure(taker, slice.market), terms);
  if (!confirm_event(maker, fill, is_uncertain) || !confirm_event(taker, taker_fill.fill, is_uncertain)) return;
  slice.remaining_size -= fill.size;
  model_.apply_trade(maker, maker_fill, taker, taker_fill);
}

void Liquidator::match_slice(Account& account, Side side) {
  const Slice& slice = block_.slice;
  const Market& market = model_.markets[slice.market];
  const Market::Queue& book = market.books[get_index(get_opposite(side))];
  while (slice.remaining_size > 0 && !book.empty() && !block_.has_stopped) {
    Account& owner = model_.accounts[book.begin()->second.first];
    const RestingOrder order = owner.orders.at(book.begin()->second.second);
    const Int128 surplus = market.compute_notional(slice.bankruptcy_price - order.price, get_sign(side));
    if (surplus < 0 && !(slice.needs_backstop && market.is_within_band(side, order.price))) return;
    charge_work(std::ssize(owner.positions) / min_cached_position_count, 1);
    const Exposure exposure = model_.get_exposure(owner, slice.market);
    int64_t size = std::min(slice.remaining_size, order.size);
    if (surplus < 0) size = static_cast<int64_t>(limit_to_insurance(slice.market, -surplus * size) / -surplus);
    if (size == 0) return;
    if (order.is_reduce_only) size = std::min(size, exposure.position.get_closable_size(order.side));
    const PlannedFill planned = model_.plan_maker_fill(exposure, order, size);
    if (&owner != &account && planned.is_allowed) {
      apply_trade(owner, planned,
                  static_cast<int64_t>(
                      std::min<Int128>(market.compute_fee(order.price, size, liquidation_fee_ppm), surplus * size)));
      continue;
    }
    const CancelReason reason = &owner == &account ? CancelReason::self_trade : CancelReason::insufficient_margin;
    if (confirm_event(owner, OrderCancelledEvent{order.id, order.market, reason, order.size}))
      model_.cancel_order(owner, order.id, reason);
  }
}

void Liquidator::close_on_book(Account& account, MarketId id) {
  const Market& market = model_.markets[id];
  const auto slice_size = static_cast<int64_t>(
      std::max(divide_ceiling(std::abs(account.positions[id].size), 5),
               divide_ceiling(market.parameters.liquidation_slice_notional, market.compute_notional(market.mark, 1))));
  while (!market.is_settled() && !block_.has_stopped) {
    const int64_t size = account.positions[id].size;
    const Margin margin = model_.compute_liquidation_margin(account, account.get_group(id));
    if (size == 0 || !margin.is_under_water()) return;
    block_.slice = {account.trader, id, std::min(slice_size, std::abs(size)),
                    model_.compute_bankruptcy_price(account, id), margin.needs_backstop()};
    match_slice(account, size > 0 ? Side::sell : Side::buy);
    if (block_.slice.remaining_size == 0) continue;
    // With another book or fund, the slice may have gone on.
    const auto* next = std::get_if<FillEvent>(find_next_event(read_events_(account)));
    block_.has_stopped |= is_turn_uncertain() && next != nullptr && next->type == FillType::liquidation &&
                          next->market == id && next->size + next->remaining_size == block_.slice.remaining_size &&
                          account.positions[id].size != size;
    return;
  }
}

void Liquidator::rank_holders(MarketId id, Side side) {
  const Market& market = model_.markets[id];
  Ranking& ranking = rankings_[{id, side}];
  ranking.time_ms = model_.time_ms;
  ranking.scores.clear();
  for (Account& account : model_.accounts) {
    if (!account.positions.contains(id) || account.positions.at(id).get_closable_size(side) == 0) continue;
    const Position position = account.positions.at(id);
    Int128 equity = model_.get_group_margin(account, position.get_group(id)).equity;
    charge_work(1);
    if (!position.is_isolated && account.count_open_positions() >= min_cached_position_count) {
      const auto [entry, is_new] = block_.ranking_equities.try_emplace(account.trader, equity);
      if (is_new) charge_work(std::ssize(account.positions) / min_cached_position_count);
      equity = entry->second;
    }
    Int128 score = -(Int128{1} << 126);
    if (equity > 0) {
      const Int128 profit = market.compute_notional(market.mark, position.size) - position.cost;
      score = divide_floor(profit * ratio_scale, std::max<int64_t>(std::abs(position.cost), 1)) *
              divide_floor(market.compute_notional(market.mark, std::abs(position.size)) * ratio_scale, equity);
    }
    ranking.scores.emplace_back(score, account.trader);
  }
  std::ranges::sort(ranking.scores, {}, [](const auto& entry) { return std::pair(entry.first, ~entry.second); });
}

void Liquidator::resolve_tie(Ranking& ranking) {
  auto& scores = ranking.scores;
  if (scores.size() < 2 || scores.back().first != scores.end()[-2].first) return;
  ranking.has_met_tie = true;
  const auto find_next_fill = [&](TraderIndex trader) {
    return std::get_if<FillEvent>(find_next_event(read_events_(model_.accounts[trader])));
  };
  const FillEvent* trade = find_next_fill(block_.slice.trader);
  for (auto entry = scores.rbegin(); trade != nullptr && entry != scores.rend() && entry->first == scores.back().first;
       ++entry) {
    const FillEvent* fill = find_next_fill(entry->second);
    if (fill != nullptr && fill->type == FillType::auto_deleverage &&
        std::tie(fill->market, fill->price, fill->size) == std::tie(trade->market, trade->price, trade->size))
      return std::swap(*entry, scores.back());
  }
}

void Liquidator::close_against_ranking(Side side, Pass pass, int64_t& covered_ticks) {
  const Slice& slice = block_.slice;
  const Market& market = model_.markets[slice.market];
  Ranking& ranking = rankings_[{slice.market, side}];
  auto& scores = ranking.scores;
  while (slice.remaining_size > 0 && !scores.empty() && !block_.has_stopped) {
    const Int128 tick_value = market.compute_notional(1, slice.remaining_size);
    covered_ticks =
        pass == Pass::at_mark
            ? 0
            : static_cast<int64_t>(limit_to_insurance(slice.market, covered_ticks * tick_value) / tick_value);
    const int64_t price = pass == Pass::at_mark ? market.mark : slice.bankruptcy_price - get_sign(side) * covered_ticks;
    resolve_tie(ranking);
    Account& holder = model_.accounts[scores.back().second];
    charge_work(1 + 2 * std::ssize(holder.positions) / min_cached_position_count, 1);
    const Exposure exposure = model_.get_exposure(holder, slice.market);
    int64_t size = std::min(slice.remaining_size, exposure.position.get_closable_size(side));
    if (const Int128 loss_per_lot = market.compute_notional(price - market.mark, get_sign(side)); loss_per_lot > 0) {
      const Int128 available = exposure.get_group_margin(market).equity +
                               (pass == Pass::with_hedges ? model_.compute_recoverable_loss(holder, slice.market) : 0);
      size = static_cast<int64_t>(std::clamp<Int128>(available / loss_per_lot, 0, size));
    }
    if (size < slice.remaining_size) scores.pop_back();
    if (size == 0) continue;
    apply_trade(holder,
                plan_fill(market, exposure, {std::nullopt, slice.market, side, FillType::auto_deleverage, price, size}),
                static_cast<int64_t>(-market.compute_notional(covered_ticks, size)), ranking.has_met_tie);
    if (pass == Pass::with_hedges) queue_account(holder);
  }
}

void Liquidator::deleverage_position(Account& account, MarketId id) {
  const Market& market = model_.markets[id];
  const int64_t size = account.positions[id].size;
  const Margin margin = model_.compute_liquidation_margin(account, account.get_group(id));
  if (size == 0 || block_.has_stopped || !margin.needs_backstop() || (market.is_settled() && margin.equity >= 0))
    return;
  if (block_.has_backlog) note_backlog();
  const Side side = size > 0 ? Side::buy : Side::sell;
  block_.slice = {account.trader, id, std::abs(size), model_.compute_bankruptcy_price(account, id), true};
  int64_t covered_ticks = std::max<int64_t>(get_sign(side) * (block_.slice.bankruptcy_price - market.mark), 0);
  for (const Pass pass : {Pass::reused_ranking, Pass::new_ranking, Pass::with_hedges, Pass::at_mark}) {
    if (block_.slice.remaining_size == 0) return;
    if (pass != Pass::reused_ranking) rank_holders(id, side);
    close_against_ranking(side, pass, covered_ticks);
    if (block_.has_stopped) return;
  }
  const auto deficit = static_cast<int64_t>(model_.compute_unexplained_deficit(account));
  if (deficit > 0 && !account.get_group(id)) model_.write_off_amount(account, id, deficit);
}

void Liquidator::liquidate_group(Account& account, Group group) {
  std::vector<MarketId> ids = model_.list_fresh_markets(account, group);
  const Margin margin = model_.compute_liquidation_margin(account, group);
  if (ids.empty() || !margin.is_under_water() || block_.has_stopped) return;
  if (is_turn_uncertain() && !shows_turn(account, group)) {
    if (margin.needs_backstop() || !account.get_liquidation_flag(group)) note_backlog();
    return;
  }
  const LiquidationEvent event{group, static_cast<int64_t>(margin.equity), static_cast<int64_t>(margin.maintenance)};
  const bool is_first_turn = is_turn_uncertain() || block_.may_delay_reviews
                                 ? std::get_if<LiquidationEvent>(find_next_event(read_events_(account))) != nullptr
                                 : !account.get_liquidation_flag(group);
  if (is_first_turn) model_.emit_event(account, event);
  model_.cancel_orders(account, group, CancelReason::liquidation);
  std::ranges::stable_sort(ids, std::greater(), [&](MarketId id) {
    return model_.markets[id].compute_maintenance_margin(account.positions.at(id).size);
  });
  for (const MarketId id : ids) close_on_book(account, id);
  for (const MarketId id : ids) deleverage_position(account, id);
  const bool is_under_water = model_.compute_liquidation_margin(account, group).is_under_water();
  account.get_liquidation_flag(group) = is_under_water;
}

void Liquidator::liquidate_account(Account& account) {
  charge_work(4 + 2 * std::ssize(account.positions) + std::ssize(account.orders) + 2 * std::ssize(account.triggers));
  if (is_turn_uncertain()) {
    block_.has_stopped = std::get_if<OrderTriggeredEvent>(find_next_event(read_events_(account))) != nullptr;
  } else {
    charge_work(0, matcher_.fire_account_triggers(account));
  }
  for (const Group group : account.list_groups()) liquidate_group(account, group);
}

std::optional<Slice> Liquidator::recompute_block() {
  block_ = {};
  if (model_.version < 3) {
    note_backlog();
    return Slice();
  }
  block_.has_backlog = block_.is_uncertain = model_.height <= backlog_end_height_ || model_.time_ms <= backlog_end_ms_;
  std::erase_if(rankings_,
                [&](const auto& entry) { return model_.time_ms >= entry.second.time_ms + ranking_lifetime_ms; });
  review_accounts();
  const auto has_turn = [&](TraderIndex trader) {
    return std::ranges::any_of(read_events_(model_.accounts[trader]), is_turn_event);
  };
  std::optional<Int128> previous_priority;
  while (!block_.queue.empty() && !block_.has_stopped) {
    const auto [priority, trader] = block_.queue.extract(block_.queue.begin()).value();
    block_.is_tied = std::exchange(previous_priority, priority) == priority ||
                     (!block_.queue.empty() && block_.queue.begin()->first == priority);
    liquidate_account(model_.accounts[trader]);
    block_.is_uncertain |= block_.is_tied && has_turn(trader);
  }
  if (block_.is_uncertain || block_.has_stopped) {
    if (block_.has_stopped || !rankings_.empty() || std::ranges::any_of(model_.touched_traders, has_turn))
      note_backlog();
    return block_.slice;
  }
  if (has_pending_settlement(model_)) return Slice();
  if (model_.has_bankrupt_position()) {
    model_.update_deficits();
    matcher_.fire_triggers();
  }
  return std::nullopt;
}

}  // namespace tuvalo::audit
