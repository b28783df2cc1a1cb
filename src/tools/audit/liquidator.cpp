#include "audit/liquidator.hpp"

#include <algorithm>

namespace tuvalo::audit {

constexpr int max_discovery_wait_count = 4;

bool Liquidator::match_slice(Account& account, MarketId id, int64_t size) {
  const Market& market = model_.markets[id];
  const Side side = get_opposite(account.positions.at(id).get_side());
  const int64_t bankruptcy_price = model_.compute_bankruptcy_price(account, id);
  const bool may_use_fund = model_.compute_liquidation_margin(account, account.get_group(id)).needs_backstop();
  const Market::Queue& book = market.books[get_index(get_opposite(side))];
  while (size > 0 && !book.empty() && budget_.step_count > 0) {
    Account& owner = model_.accounts[book.begin()->second.first];
    const RestingOrder order = owner.orders.at(book.begin()->second.second);
    const Int128 surplus = market.compute_notional(bankruptcy_price - order.price, get_sign(side));
    if (surplus < 0 && !(may_use_fund && market.is_within_band(side, order.price))) break;
    --budget_.step_count;
    budget_.charge_valuation(owner, model_.version);
    int64_t fill_size = std::min(size, order.size);
    if (surplus < 0)
      fill_size = static_cast<int64_t>(std::min<Int128>(fill_size, model_.get_available_insurance(id) / -surplus));
    if (fill_size == 0) break;
    const Exposure exposure = model_.get_exposure(owner, id);
    if (order.is_reduce_only) fill_size = std::min(fill_size, exposure.position.get_closable_size(order.side));
    const PlannedFill planned = model_.plan_maker_fill(exposure, order, fill_size);
    if (const auto reason = find_maker_end(model_, account, owner, id); reason || !planned.is_allowed) {
      model_.cancel_order(owner, order.id, reason.value_or(CancelReason::insufficient_margin));
      continue;
    }
    apply_liquidation_trade(
        model_, owner, planned, account, size,
        std::min<Int128>(market.compute_fee(order.price, fill_size, liquidation_fee_ppm), surplus * fill_size));
    size -= fill_size;
  }
  return size == 0;
}

void Liquidator::close_on_book(Account& account, MarketId id) {
  const Market& market = model_.markets[id];
  const auto slice_size = static_cast<int64_t>(
      std::max(divide_ceiling(std::abs(account.positions[id].size), 5),
               divide_ceiling(market.parameters.liquidation_slice_notional, market.compute_notional(market.mark, 1))));
  while (!market.is_settled() && budget_.can_continue_turn(model_.version)) {
    const int64_t size = std::abs(account.positions[id].size);
    if (size == 0 || !model_.compute_liquidation_margin(account, account.get_group(id)).is_under_water()) return;
    if (!match_slice(account, id, std::min(slice_size, size))) return;
  }
}

void Liquidator::deleverage_group(Account& account, Group group, const std::vector<MarketId>& ids) {
  const auto write_off_unexplained = [&](MarketId id, Int128 older_loss) {
    const auto deficit = static_cast<int64_t>(model_.compute_unexplained_deficit(account, older_loss));
    if (deficit > 0 && !group && model_.version > 2) model_.write_off_amount(account, id, deficit);
  };
  for (const MarketId id : ids) {
    const Margin margin = model_.compute_liquidation_margin(account, group);
    if (account.positions[id].size == 0 || !budget_.can_continue_turn(model_.version) || !margin.needs_backstop() ||
        (model_.markets[id].is_settled() && margin.equity >= 0))
      continue;
    const Int128 older_loss = model_.markets[id].compute_recent_loss(account.positions[id])[3];
    if (!deleverager_.close_position(account, id)) write_off_unexplained(id, older_loss);
  }
  if (model_.list_fresh_markets(account, group).empty()) write_off_unexplained(ids.front(), 0);
}

void Liquidator::liquidate_group(Account& account, Group group, bool is_resumed) {
  std::vector<MarketId> ids = model_.list_fresh_markets(account, group);
  const Margin margin = model_.compute_liquidation_margin(account, group);
  if (ids.empty() || !margin.is_under_water()) return;
  if (!account.get_liquidation_flag(group))
    model_.emit_event(account, LiquidationEvent{group, static_cast<int64_t>(margin.equity),
                                                static_cast<int64_t>(margin.maintenance)});
  budget_.work -= std::ssize(ids) + model_.cancel_orders(account, group, CancelReason::liquidation);
  std::ranges::stable_sort(ids, std::greater(), [&](MarketId id) {
    return model_.markets[id].compute_maintenance_margin(account.positions.at(id).size);
  });

  const int64_t kept_step_count = is_resumed ? budget_.step_count / 2 : 0;
  const int64_t kept_work = is_resumed ? budget_.work / 2 : 0;
  budget_.step_count -= kept_step_count;
  budget_.work -= kept_work;
  for (const MarketId id : ids) close_on_book(account, id);
  budget_.step_count += kept_step_count;
  budget_.work += kept_work;
  deleverage_group(account, group, ids);

  const Margin after = model_.compute_liquidation_margin(account, group);
  account.get_liquidation_flag(group) = after.is_under_water();
  if (!budget_.can_start_turn() && after.needs_backstop() && model_.version > 1) interrupted_account_ = &account;
}

void Liquidator::liquidate_account(Account& account, bool is_resumed) {
  if (!account.triggers.empty() && model_.version > 1) {
    budget_.work -= std::ssize(account.triggers);
    budget_.step_count -= matcher_.fire_account_triggers(account);
  }
  budget_.work -= 4;
  const auto positions = account.positions;
  for (const auto& [id, position] : positions) {
    if (position.size == 0) continue;
    --budget_.work;
    if (position.is_isolated) liquidate_group(account, id, is_resumed);
  }
  liquidate_group(account, std::nullopt, is_resumed);
  model_.queue_review(account);
}

bool Liquidator::run_liquidations() {
  if (model_.version > 1 && interrupted_account_ == nullptr && !reviewer_.has_priority_below(2 * ratio_scale / 3))
    deleverager_.expire_rankings();
  const bool is_review_complete = reviewer_.review_accounts();
  discovery_wait_count_ = is_review_complete ? 0 : discovery_wait_count_ + 1;
  if (!is_review_complete && discovery_wait_count_ <= max_discovery_wait_count) return false;
  if (Account* account = std::exchange(interrupted_account_, nullptr))
    liquidate_account(*account, /*is_resumed=*/model_.version > 2);
  while (Account* account = budget_.can_start_turn() ? reviewer_.take_next_account() : nullptr)
    liquidate_account(*account, /*is_resumed=*/false);
  return is_review_complete && interrupted_account_ == nullptr && !reviewer_.has_priority_below(0);
}

bool Liquidator::continue_settlement(MarketId id) {
  const Market& market = model_.markets[id];
  for (const Market::Queue& book : market.books) {
    if (book.empty()) continue;
    const auto [index, order_id] = book.begin()->second;
    model_.cancel_order(model_.accounts[index], order_id, CancelReason::market_settled);
    return true;
  }
  for (const Market::Queue& triggers : market.triggers) {
    if (triggers.empty()) continue;
    const auto [index, order_id] = triggers.begin()->second;
    if (!model_.remove_cancelled_trigger(model_.accounts[index], order_id))
      model_.cancel_trigger(model_.accounts[index], order_id, CancelReason::market_settled);
    return true;
  }
  if (market.holders[0].empty()) return false;
  Account& seller = model_.accounts[*market.holders[0].begin()];
  Account& buyer = model_.accounts[*market.holders[1].begin()];
  const int64_t size = std::min(seller.positions.at(id).size, -buyer.positions.at(id).size);
  const auto plan_close = [&](Account& account, Side side) {
    budget_.charge_valuation(account, model_.version);
    return plan_fill(market, model_.get_exposure(account, id),
                     {std::nullopt, id, side, FillType::settlement, market.mark, size});
  };
  model_.apply_trade(seller, plan_close(seller, Side::sell), buyer, plan_close(buyer, Side::buy));
  return true;
}

void Liquidator::recompute_block() {
  if (std::exchange(previous_version_, model_.version) == 1 && model_.version > 1) deleverager_.clear_rankings();
  const LiquidationBudget full_budget;
  budget_ = full_budget;
  if (model_.version == 1) budget_.step_count *= 2;
  if (!run_liquidations()) return;
  budget_.step_count = std::max(budget_.step_count, full_budget.step_count / 4);
  budget_.work = std::max(budget_.work, full_budget.work / 4);
  for (size_t id = 0; id < model_.markets.size(); ++id) {
    while (model_.markets[id].is_settled() && budget_.can_start_turn() && continue_settlement(id)) --budget_.step_count;
  }
}

}  // namespace tuvalo::audit
