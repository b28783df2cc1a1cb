#include "audit/exchange_model.hpp"

#include <algorithm>
#include <map>

#include "audit/parallel.hpp"

namespace tuvalo::audit {
namespace {

constexpr uint64_t sample_interval_ms = 5'000;
constexpr uint64_t funding_interval_ms = 3'600'000;
constexpr uint64_t day_ms = 86'400'000;
constexpr Height recent_mark_period_blocks = 64;
constexpr int64_t block_removal_count = 8'192;
constexpr int64_t unfunded_entry_count = 2;
constexpr int64_t interest_ppb = 100'000;
constexpr int64_t max_adjustment_ppb = 500'000;
constexpr size_t max_scan_thread_count = 4;
constexpr size_t accounts_per_scan_thread = 2'000;

void add_open_size(const ExchangeModel& model, Account& account, const RestingOrder& order, int64_t size) {
  if (order.is_reduce_only) return;
  Position& position = account.positions[order.market];
  // A stale margin is computed from the positions when it is next needed.
  if (account.mark_version != model.mark_version) {
    position.open_sizes[get_index(order.side)] += size;
    return;
  }
  Exposure exposure{account.margin, position};
  exposure.add_open_size(model.markets[order.market], order.side, size);
  account.margin = exposure.margin;
  position = exposure.position;
}

// Fills up to `size` lots of `order` on `exposure`, a copy of its owner's. Returns the lots that can fill.
int64_t simulate_fill(const ExchangeModel& model, const Account& owner, Exposure& exposure, const RestingOrder& order,
                      int64_t size) {
  if (order.is_reduce_only) size = std::min(size, exposure.position.get_closable_size(order.side));
  if (size == 0) return 0;
  if (const PlannedFill planned = model.plan_maker_fill(exposure, order, size);
      planned.is_allowed && !model.has_expired_switch(owner, order.market)) {
    exposure = planned.exposure;
    return size;
  }
  if (!order.is_reduce_only) exposure.add_open_size(model.markets[order.market], order.side, -order.size);
  return 0;
}

// In ticks x lots, how much better than the mark `size` lots trade against `side`.
Int128 compute_impact(ExchangeModel& model, const Market& market, Side side, int64_t size) {
  Int128 impact = 0;
  std::map<TraderIndex, Exposure> exposures;
  for (const auto& [priority, key] : market.books[get_index(side)]) {
    Account& owner = model.accounts[key.first];
    const RestingOrder& order = owner.orders.at(key.second);
    int64_t taken_size = std::min(size, order.size);
    if (model.version > 2) {
      if (!market.is_within_band(get_opposite(side), order.price)) break;
      Exposure& exposure = exposures.try_emplace(owner.index, model.get_exposure(owner, order.market)).first->second;
      taken_size = simulate_fill(model, owner, exposure, order, taken_size);
    }
    impact += Int128{get_sign(side)} * (order.price - market.mark) * taken_size;
    size -= taken_size;
    if (size == 0) return std::max<Int128>(impact, 0);
  }
  return 0;
}

int64_t settle_funding_rate(Market& market) {
  const Int128 premium = std::exchange(market.premium_sum_ppb, 0) / market.premium_count;
  const Int128 adjustment = std::clamp<Int128>(interest_ppb - premium, -max_adjustment_ppb, max_adjustment_ppb);
  const Int128 cap = Int128{market.parameters.max_funding_rate_ppm} * 1'000;
  const Int128 rate = std::clamp((premium + adjustment) / 8, -cap, cap) * std::exchange(market.premium_count, 0) /
                      (funding_interval_ms / sample_interval_ms);
  market.funding_index += rate * market.compute_notional(market.mark, 1);
  market.funding_drift += 2 * static_cast<int64_t>(divide_ceiling(
                                  std::max(rate, -rate) * market.compute_notional(market.mark, 1), ppb_scale));
  return static_cast<int64_t>(rate);
}

// Returns whether the account has any.
bool add_bankrupt_positions(ExchangeModel& model, Account& account) {
  if (account.margin.equity >= 0 && !account.has_used_isolation) return false;
  bool is_bankrupt = false;
  for (const auto& [id, position] : account.positions) {
    if (position.size == 0 || model.get_group_margin(account, position.get_group(id)).equity >= 0) continue;
    is_bankrupt = true;
    Market& market = model.markets[id];
    const Side side = position.size > 0 ? Side::buy : Side::sell;
    market.deficits[get_index(side)].add_position(
        position.size,
        market.compute_notional(model.compute_bankruptcy_price(account, id) - market.mark, get_sign(side)));
  }
  return is_bankrupt;
}

// Adds the recent losses of each cross group whose reserves exceed its equity.
void add_hedges(ExchangeModel& model) {
  std::vector<bool> is_added(model.accounts.size());
  for (bool has_grown = true; std::exchange(has_grown, false);) {
    for (Account& account : model.accounts) {
      const std::vector<MarketId> ids = model.list_fresh_markets(account, {});
      Int128 reserve = 0;
      for (const MarketId id : ids) {
        reserve += model.markets[id].compute_deficit_reserve(account.positions.at(id).size);
      }
      if (reserve == 0 || reserve <= account.margin.equity - account.margin.maintenance || is_added[account.index])
        continue;
      is_added[account.index] = has_grown = true;
      for (const MarketId id : ids) {
        const Position& position = account.positions.at(id);
        const auto loss = model.markets[id].compute_recent_loss(position);
        model.markets[id].deficits[position.size > 0 ? 0 : 1].add_position(
            position.size, (loss[0] + loss[1]) / std::abs(position.size));
      }
    }
  }
}

// Returns whether the position closed or reversed.
bool store_fill(ExchangeModel& model, Account& account, const PlannedFill& planned) {
  const FillEvent& fill = planned.fill;
  if (fill.type == FillType::maker) {
    account.orders.at(*fill.client_order_id).filled_size += fill.size;
    model.reduce_order(account, *fill.client_order_id, fill.size);
  }
  if (const auto funding = static_cast<int64_t>(divide_ceiling(planned.exact_funding, ppb_scale)); funding != 0)
    model.emit_event(account, FundingEvent{fill.market, -funding});
  model.emit_event(account, fill);
  model.treasury.collect_fee(fill);
  account.cash += planned.cash_change;
  account.margin = planned.exposure.margin;
  model.queue_review(account);
  if (account.margin.held > 0 && fill.realized_pnl < 0 && !account.get_group(fill.market)) {
    for (const auto& [id, other] : account.positions) {
      if (other.size != 0 && !other.is_isolated && model.markets[id].state == MarketState::paused)
        model.markets[id].losses_in_pause[account.index] -= fill.realized_pnl;
    }
  }
  Position& position = account.positions[fill.market];
  const Position old = std::exchange(position, planned.exposure.position);
  if (Int128{old.size} * position.size > 0) return false;
  Market& market = model.markets[fill.market];
  market.holders[get_index(old.get_side())].erase(account.index);
  if (old.review_level) market.review_levels[get_index(old.get_side())].erase({*old.review_level, account.index});
  position.review_level.reset();
  if (position.size != 0) market.holders[get_index(position.get_side())].insert(account.index);
  return old.size != 0;
}

void finish_position(ExchangeModel& model, Account& account, MarketId market) {
  model.cancel_orders(account, market, CancelReason::reduce_only);
  Position& position = account.positions[market];
  position.is_liquidating = false;
  const bool is_flat = position.is_isolated ? position.size == 0 : account.margin.maintenance == 0;
  const int64_t balance = position.is_isolated ? position.isolated_margin : account.cash;
  if (is_flat && balance < 0) model.write_off_amount(account, market, -balance);
}

}  // namespace

boost::container::small_vector<Group, 2> Account::list_groups() const {
  boost::container::small_vector<Group, 2> groups;
  for (auto entry = positions.begin(); has_used_isolation && entry != positions.end(); ++entry) {
    if (entry->second.is_isolated && entry->second.size != 0) groups.emplace_back(entry->first);
  }
  groups.emplace_back();
  return groups;
}

int64_t Account::count_open_positions() const {
  return std::ranges::count_if(positions, [](const auto& entry) { return entry.second.size != 0; });
}

int64_t Account::compute_balance() const {
  int64_t balance = cash;
  for (const Group group : list_groups()) balance += group ? positions.at(*group).isolated_margin : 0;
  return balance;
}

int64_t ExchangeModel::get_collateral(Account& account) const {
  auto collateral = static_cast<int64_t>(std::max<Int128>(get_margin(account).equity, 0));
  for (const Group group : account.list_groups())
    collateral += group ? std::max<int64_t>(account.positions.at(*group).isolated_margin, 0) : 0;
  return collateral;
}

Int128 ExchangeModel::get_available_insurance(MarketId market) {
  return std::max<Int128>(
      std::min(treasury.fund, markets[market].parameters.insurance_budget - treasury.drawn_amounts[market]), 0);
}

void ExchangeModel::begin_block(const Block& block) {
  version = block.get_version();
  time_ms = block.time_ms;
  // Versions 1 and 2 can overdraw both.
  if (version > 2) {
    if (treasury.fund < 0) treasury.bad_debt -= std::exchange(treasury.fund, 0);
    for (auto& [id, amount] : treasury.drawn_amounts)
      amount = std::min<Int128>(amount, markets[id].parameters.insurance_budget);
  }
  removal_budget = block_removal_count;
  for (Market& market : markets) {
    auto& marks = market.replaced_marks;
    while (!marks.empty() && marks.front().first / recent_mark_period_blocks + 1 < height / recent_mark_period_blocks)
      marks.pop_front();
  }
}

void ExchangeModel::set_mark(Market& market, int64_t price) {
  if (std::exchange(market.awaits_report, false))
    market.correction_end_height = (height / recent_mark_period_blocks + 2) * recent_mark_period_blocks;
  auto& [today, yesterday] = market.daily_marks;
  if (std::exchange(market.mark_time_ms, time_ms) / day_ms != time_ms / day_ms && market.state != MarketState::paused)
    yesterday = std::exchange(today, {});
  if (market.mark == price) return;
  if (market.mark > 0 && version > 2) {
    const auto [low, high] = today.value_or(std::pair(market.mark, market.mark));
    today = {std::min(low, market.mark), std::max(high, market.mark)};
  }
  if (market.mark > 0 && version > 1) market.replaced_marks.emplace_back(height, market.mark);
  market.mark = price;
  ++mark_version;
}

bool ExchangeModel::can_back_entry(Account& account, size_t entry_count) const {
  if (version == 1 || entry_count < unfunded_entry_count) return true;
  const int64_t collateral = get_collateral(account);
  return collateral > 0 && std::cmp_less(entry_count, free_entry_count + collateral / one_usd);
}

void ExchangeModel::queue_review(Account& account) {
  if (!std::exchange(account.awaits_review, true)) review_queue.push_back(account.index);
}

void ExchangeModel::touch_account(Account& account) {
  if (!std::exchange(account.is_touched, true)) touched_traders.push_back(account.index);
}

void ExchangeModel::emit_event(Account& account, const TradingEvent& event) {
  touch_account(account);
  account.events.push_back(event);
}

void ExchangeModel::add_cash(Account& account, int64_t amount) {
  account.cash += amount;
  account.margin.equity += amount;
}

const Margin& ExchangeModel::get_margin(Account& account) const {
  if (std::exchange(account.mark_version, mark_version) == mark_version) return account.margin;
  account.margin = {.equity = account.cash};
  for (auto entry = account.positions.begin(); entry != account.positions.end();) {
    const auto& [market, position] = *entry;
    if (position.size == 0 && position.open_sizes[0] == 0 && position.open_sizes[1] == 0 && !position.has_settings()) {
      entry = account.positions.erase(entry);
    } else {
      account.margin.add_share(markets[market].compute_share(position), 1);
      ++entry;
    }
  }
  return account.margin;
}

Margin ExchangeModel::get_group_margin(Account& account, Group group) const {
  return group ? markets[*group].compute_own_margin(account.positions.at(*group)) : get_margin(account);
}

Margin ExchangeModel::compute_liquidation_margin(Account& account, Group group) const {
  Margin margin = get_group_margin(account, group);
  if (version < 3 || margin.equity < 0) return margin;
  for (const auto& [id, position] : account.positions) {
    if (markets[id].is_settled() && position.get_group(id) == group)
      margin.maintenance -= markets[id].compute_maintenance_margin(position.size);
  }
  return margin;
}

std::vector<MarketId> ExchangeModel::list_fresh_markets(const Account& account, Group group) const {
  std::vector<MarketId> ids;
  for (const auto& [id, position] : account.positions) {
    if (position.size != 0 && position.get_group(id) == group && markets[id].is_fresh(time_ms)) ids.push_back(id);
  }
  return ids;
}

Int128 ExchangeModel::compute_recoverable_loss(const Account& account, MarketId id) const {
  Int128 total = 0;
  for (const MarketId other_id : list_fresh_markets(account, account.get_group(id))) {
    const auto loss = markets[other_id].compute_recent_loss(account.positions.at(other_id));
    if (other_id != id && version > 2) total += loss[0] + loss[1];
  }
  return total;
}

int64_t ExchangeModel::compute_bankruptcy_price(Account& account, MarketId id) const {
  const Group group = account.get_group(id);
  const Margin margin = compute_liquidation_margin(account, group);
  const Market& market = markets[id];
  const Position& position = account.positions.at(id);
  Int128 equity = margin.equity;
  Int128 equity_share = 0;
  std::array<Int128, 4> totals{};
  Int128 corrected_profit = 0;
  for (const auto& [other_id, other] : account.positions) {
    if (other.get_group(other_id) != group || version < 3 || equity >= 0) continue;
    const auto loss = markets[other_id].compute_recent_loss(other);
    std::ranges::transform(totals, loss, totals.begin(), std::plus());
    if (height < markets[other_id].correction_end_height) corrected_profit += loss[1];
  }
  const Int128 hidden_loss = std::min(corrected_profit, totals[3]);
  for (const auto& [part, limit] :
       {std::pair(0, totals[0]), {3, hidden_loss}, {1, totals[1]}, {2, totals[2]}, {3, totals[3] - hidden_loss}}) {
    const Int128 deficit = std::clamp<Int128>(-equity, 0, limit);
    if (deficit > 0) equity_share -= divide_ceiling(deficit * market.compute_recent_loss(position)[part], totals[part]);
    equity += deficit;
  }
  if (version > 2) equity = std::max<Int128>(equity, 0);
  equity_share += divide_floor(equity * market.compute_maintenance_margin(position.size), margin.maintenance);
  const Int128 distance = divide_floor(equity_share, market.compute_notional(1, std::abs(position.size)));
  return static_cast<int64_t>(std::max<Int128>(position.size > 0 ? market.mark - distance : market.mark + distance, 1));
}

Int128 ExchangeModel::compute_unexplained_deficit(Account& account, Int128 unpaid_older_loss) const {
  Int128 deficit = -get_margin(account).equity;
  Int128 corrected_profit = 0;
  for (const auto& [id, position] : account.positions) {
    const auto loss = markets[id].compute_recent_loss(position);
    if (position.is_isolated) continue;
    deficit -= loss[0] + loss[1] + loss[2];
    if (height < markets[id].correction_end_height) corrected_profit += loss[1];
  }
  return deficit + std::min(unpaid_older_loss, corrected_profit);
}

void ExchangeModel::value_accounts() {
  const size_t count = accounts.size();
  const size_t thread_count = std::min(1 + count / accounts_per_scan_thread, max_scan_thread_count);
  const auto value_part = [&](size_t part) {
    for (size_t index = count * part / thread_count; index < count * (part + 1) / thread_count; ++index)
      get_margin(accounts[index]);
  };
  thread_count == 1 ? value_part(0) : run_parallel(thread_count, thread_count, value_part);
}

void ExchangeModel::update_deficits() {
  if (version < 3) return;
  for (Market& market : markets) {
    const bool is_uncertain = market.state == MarketState::paused || market.awaits_report;
    if (std::exchange(market.reserves_profit, is_uncertain) != is_uncertain) ++mark_version;
    if (std::exchange(market.holds_notional, !market.is_fresh(time_ms)) == market.is_fresh(time_ms)) ++mark_version;
  }
  if (solvent_mark_version == mark_version) return;
  clear_deficits();
  value_accounts();
  bankrupt_accounts.clear();
  for (Account& account : accounts) {
    if (add_bankrupt_positions(*this, account)) bankrupt_accounts.push_back(account.index);
  }
  if (!bankrupt_accounts.empty()) {
    add_hedges(*this);
    ++mark_version;
  } else {
    solvent_mark_version = mark_version;
  }
}

void ExchangeModel::clear_deficits() {
  for (Market& market : markets) {
    if (std::exchange(market.deficits, {}) != std::array<Deficit, 2>{}) ++mark_version;
  }
}

Exposure ExchangeModel::get_exposure(Account& account, MarketId market) const {
  return {get_margin(account), account.positions[market]};
}

void ExchangeModel::insert_order(Account& account, RestingOrder order) {
  order.sequence = next_sequence++;
  account.orders.emplace(order.id, order);
  account.reduce_only_count += order.is_reduce_only ? 1 : 0;
  markets[order.market].books[get_index(order.side)].emplace(order.get_priority(), std::pair(account.index, order.id));
  add_open_size(*this, account, order, order.size);
}

void ExchangeModel::reduce_order(Account& account, uint64_t id, int64_t size) {
  RestingOrder& order = account.orders.at(id);
  add_open_size(*this, account, order, -size);
  order.size -= size;
  if (order.size > 0) return;
  markets[order.market].books[get_index(order.side)].erase(order.get_priority());
  account.reduce_only_count -= order.is_reduce_only ? 1 : 0;
  account.orders.erase(id);
}

void ExchangeModel::cancel_order(Account& account, uint64_t id, CancelReason reason) {
  const RestingOrder& order = account.orders.at(id);
  emit_event(account, OrderCancelledEvent{id, order.market, reason, order.size});
  reduce_order(account, id, order.size);
}

void ExchangeModel::insert_trigger(Account& account, const PlaceOrder& order) {
  const TriggerOrder trigger{order, next_sequence++};
  account.triggers.emplace(order.client_order_id, trigger);
  markets[order.market].triggers[get_index(trigger.get_direction())].emplace(
      trigger.get_priority(), std::pair(account.index, order.client_order_id));
}

PlaceOrder ExchangeModel::remove_trigger(Account& account, uint64_t id) {
  const TriggerOrder trigger = account.triggers.at(id);
  account.triggers.erase(id);
  markets[trigger.order.market].triggers[get_index(trigger.get_direction())].erase(trigger.get_priority());
  return trigger.order;
}

PlaceOrder ExchangeModel::fire_trigger(Account& account, uint64_t id) {
  PlaceOrder order = remove_trigger(account, id);
  if (order.size == 0) order.size = account.positions[order.market].get_closable_size(order.side);
  emit_event(account, OrderTriggeredEvent{id, order.market});
  return order;
}

void ExchangeModel::cancel_trigger(Account& account, uint64_t id, CancelReason reason) {
  const PlaceOrder order = remove_trigger(account, id);
  emit_event(account, OrderCancelledEvent{id, order.market, reason, order.size});
}

PlannedFill ExchangeModel::plan_maker_fill(const Exposure& exposure, const RestingOrder& order, int64_t size) const {
  const Market& market = markets[order.market];
  FillEvent terms{order.id, order.market, order.side, FillType::maker, order.price, size, order.size - size};
  terms.fee = market.compute_fee(order.price, size, market.parameters.maker_fee_ppm);
  return plan_fill(market, exposure, terms, order.is_reduce_only ? 0 : size);
}

void ExchangeModel::apply_trade(Account& maker, const PlannedFill& maker_fill, Account& taker,
                                const PlannedFill& taker_fill) {
  treasury.round_funding(maker_fill.exact_funding);
  treasury.round_funding(taker_fill.exact_funding);
  const bool has_maker_ended = store_fill(*this, maker, maker_fill);
  const bool has_taker_ended = store_fill(*this, taker, taker_fill);
  if (has_maker_ended) finish_position(*this, maker, maker_fill.fill.market);
  if (has_taker_ended) finish_position(*this, taker, taker_fill.fill.market);
}

void ExchangeModel::write_off_amount(Account& account, MarketId market, int64_t amount) {
  const Int128 covered_amount = std::min<Int128>(amount, get_available_insurance(market));
  treasury.add_to_fund(market, -covered_amount);
  treasury.bad_debt += amount - covered_amount;
  emit_event(account, WriteOffEvent{amount});
  if (!account.get_group(market)) return add_cash(account, amount);
  account.positions.at(market).isolated_margin += amount;
}

std::vector<FundingRate> ExchangeModel::update_funding(uint64_t previous_time_ms) {
  std::vector<FundingRate> rates;
  if (time_ms / sample_interval_ms == previous_time_ms / sample_interval_ms) return rates;
  for (size_t id = 0; id < markets.size(); ++id) {
    Market& market = markets[id];
    if (time_ms / funding_interval_ms != previous_time_ms / funding_interval_ms && market.premium_count > 0) {
      rates.push_back({static_cast<MarketId>(id), settle_funding_rate(market)});
      ++mark_version;
    }
    if (!market.is_active(time_ms)) continue;
    const auto size = static_cast<int64_t>(
        divide_ceiling(market.parameters.impact_notional, market.compute_notional(market.mark, 1)));
    const Int128 impact =
        compute_impact(*this, market, Side::buy, size) - compute_impact(*this, market, Side::sell, size);
    market.premium_sum_ppb += impact * ppb_scale / (Int128{size} * market.mark);
    ++market.premium_count;
  }
  return rates;
}

}  // namespace tuvalo::audit
