#include "audit/reviewer.hpp"

#include <algorithm>

namespace tuvalo::audit {
namespace {

constexpr int64_t max_discovery_work = 60'000;
constexpr int64_t min_review_work = 4'000;
constexpr int64_t max_review_work = 20'000;

Int128 compute_priority(const Margin& margin, bool is_liquidating, int version) {
  const Int128 ratio = divide_floor(margin.equity * ratio_scale, margin.maintenance);
  if (margin.equity >= 0 || version < 3) return ratio + (is_liquidating && !margin.needs_backstop() ? ratio_scale : 0);
  return margin.reserve == 0 ? ratio - ratio_scale
                             : divide_floor(margin.equity * ratio_scale, margin.reserve - margin.equity);
}

}  // namespace

bool Reviewer::queue_if_due(Account& account) {
  std::optional<Int128> priority;
  for (const Group group : account.list_groups()) {
    const Margin margin = model_.compute_liquidation_margin(account, group);
    bool& is_liquidating = account.get_liquidation_flag(group);
    is_liquidating &= margin.is_under_water();
    if (!margin.is_under_water() || model_.list_fresh_markets(account, group).empty()) continue;
    const Int128 group_priority = compute_priority(margin, is_liquidating, model_.version);
    priority = std::min(priority.value_or(group_priority), group_priority);
  }
  if (!priority) return false;
  queue_.erase({std::exchange(priorities_[account.index], *priority), account.index});
  queue_.emplace(*priority, account.index);
  return true;
}

Account* Reviewer::take_next_account() {
  return queue_.empty() ? nullptr : &model_.accounts[queue_.extract(queue_.begin()).value().second];
}

bool Reviewer::visit_crossed_levels(MarketId id, Side side, int64_t& work) {
  auto& levels = model_.markets[id].review_levels[get_index(side)];
  while (!levels.empty() && levels.begin()->first > model_.markets[id].get_review_level(side)) {
    if (--work < 0) return false;
    Account& account = model_.accounts[levels.extract(levels.begin()).value().second];
    account.positions.at(id).review_level.reset();
    if (!valued_accounts_.insert(account.index).second) continue;
    work -= account.count_open_positions();
    if (!queue_if_due(account)) model_.queue_review(account);
  }
  return true;
}

void Reviewer::set_review_levels(Account& account) {
  const auto get_notional = [&](MarketId id, const Position& position) {
    return model_.markets[id].compute_notional(model_.markets[id].mark, std::abs(position.size));
  };
  const Margin cross = model_.get_margin(account);
  const int64_t position_count = account.count_open_positions();
  Int128 cross_notional = 0;
  for (const auto& [id, position] : account.positions)
    cross_notional += position.is_isolated ? 0 : get_notional(id, position);
  for (auto& [id, position] : account.positions) {
    if (position.size == 0) continue;
    Market& market = model_.markets[id];
    const Margin margin = position.is_isolated ? market.compute_own_margin(position) : cross;
    const Int128 slack = margin.equity - margin.maintenance - Int128{2} * (position.is_isolated ? 1 : position_count);
    const Int128 notional = position.is_isolated ? get_notional(id, position) : cross_notional;
    const Int128 safe_move = std::clamp<Int128>(2 * slack * ratio_scale / (3 * notional), 0, ratio_scale / 2);
    const auto distance = static_cast<int64_t>(market.compute_notional(market.mark, 1) * safe_move / ratio_scale);
    const int64_t current = market.get_review_level(position.get_side());
    auto& levels = market.review_levels[get_index(position.get_side())];
    if (const auto level = position.review_level) {
      if (*level >= current - distance && *level <= current) continue;
      levels.erase({*level, account.index});
    }
    levels.emplace(position.review_level.emplace(current - distance * 3 / 4), account.index);
  }
}

void Reviewer::review_account(Account& account) {
  account.awaits_review = false;
  if (queue_if_due(account)) return;
  const auto is_under_water = [&](Group group) {
    return model_.compute_liquidation_margin(account, group).is_under_water();
  };
  if (std::ranges::any_of(account.list_groups(), is_under_water)) return model_.queue_review(account);
  set_review_levels(account);
  if (model_.version > 1)
    model_.cancel_unbacked_orders(account, 4 * (free_entry_count + model_.get_collateral(account) / one_usd));
}

bool Reviewer::review_accounts() {
  for (const uint32_t index : model_.bankrupt_accounts) queue_if_due(model_.accounts[index]);
  valued_accounts_.clear();
  int64_t work = max_discovery_work;
  bool is_complete = true;
  for (size_t offset = 0; offset < model_.markets.size() && is_complete; ++offset) {
    const auto id = static_cast<MarketId>((model_.height + offset) % model_.markets.size());
    is_complete = visit_crossed_levels(id, Side::buy, work) && visit_crossed_levels(id, Side::sell, work);
  }
  work = model_.version == 1 ? max_review_work : std::clamp(work, min_review_work, max_review_work);
  for (size_t count = model_.review_queue.size(); count > 0 && work > 0; --count) {
    Account& account = model_.accounts[model_.review_queue.front()];
    model_.review_queue.pop_front();
    work -= 1 + account.count_open_positions();
    review_account(account);
  }
  return is_complete;
}

}  // namespace tuvalo::audit
