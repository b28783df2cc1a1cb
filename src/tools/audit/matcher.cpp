#include "audit/matcher.hpp"

#include <map>
#include <numeric>

namespace tuvalo::audit {
namespace {

// The limits of docs/trading-rules.md.
constexpr size_t max_account_order_count = 131'072;
constexpr size_t max_account_blocked_count = 65'536;
constexpr int64_t max_block_trigger_count = 4'096;
constexpr int64_t triggers_per_turn = 64;
constexpr Height blocked_id_blocks = 40;
constexpr size_t min_exact_run_count = 96;
constexpr size_t min_counter_run_count = 64;
constexpr uint64_t min_hashed_id_count = 256;
constexpr uint64_t reserved_id = uint64_t{1} << 62;
constexpr uint64_t max_counter_step = 65'536;

bool is_id_used(const Account& account, uint64_t id) {
  const auto next = account.used_id_runs.upper_bound(id);
  return next != account.used_id_runs.begin() && std::prev(next)->second >= id;
}

bool is_hashed(uint64_t id) { return id >> 62 == 1; }

// Whether `id` lies between the ids of a counter with a step above 1.
bool is_off_counter(const Account& account, uint64_t id) {
  const auto first = account.used_id_runs.upper_bound(id);
  uint64_t step = 0;
  auto run = first;
  for (size_t count = 0; count < min_counter_run_count; ++count, ++run) {
    if (run == account.used_id_runs.end() || run->first != run->second) return false;
    step = std::gcd(step, run->first - first->first);
  }
  return step <= max_counter_step && first->first - id < step && is_id_used(account, first->first - step) &&
         !is_id_used(account, id);
}

void add_used_id(Account& account, uint64_t id, int version) {
  if (!is_hashed(id))
    account.highest_ids[account.accepted_count++ % account.highest_ids.size()] =
        std::max(id, std::ranges::max(account.highest_ids));
  const auto next = account.used_id_runs.upper_bound(id);
  if (next != account.used_id_runs.begin() && std::prev(next)->second + 1 == id) {
    std::prev(next)->second = id;
  } else {
    account.used_id_runs.emplace_hint(next, id, id);
  }
  account.hashed_id_count += is_hashed(id) ? 1 : 0;
  account.may_have_forgotten_ids |= version < 3 ? account.used_id_runs.size() >= min_counter_run_count
                                                : account.hashed_id_count > min_hashed_id_count;
}

bool must_wait_for_liquidation(const ExchangeModel& model, const RestingOrder& order) {
  return model.markets[order.market].is_suspended(model.time_ms) && !order.is_post_only && is_crossing(model, order);
}

}  // namespace

bool Matcher::may_be_too_old(const Account& account, uint64_t id) const {
  if (model_.version < 3 || account.orders.contains(id) || account.triggers.contains(id)) return false;
  if (is_hashed(id)) return account.may_have_forgotten_ids || id == reserved_id || is_id_used(account, reserved_id);
  const auto& runs = account.used_id_runs;
  return runs.size() > min_exact_run_count && id >= runs.begin()->first &&
         id <= std::ranges::min(account.highest_ids) && !is_off_counter(account, id);
}

void Matcher::begin_block() {
  steps_ = {};
  switches_.fire_due_switches();
  for (; !blocked_ids_.empty() && blocked_ids_.front().height + blocked_id_blocks < model_.height;
       blocked_ids_.pop_front()) {
    const auto& [height, trader, id] = blocked_ids_.front();
    if (model_.accounts[trader].blocked_ids.at(id) == height) model_.accounts[trader].blocked_ids.erase(id);
  }
}

Decision Matcher::apply_action(Account& account, const TradingAction& action) {
  return std::visit(
      [&](const auto& alternative) -> Decision {
        const std::optional<MarketId> market = alternative.market;
        if (market && *market >= model_.markets.size()) return TradingRefusal::unknown_market;
        return apply(account, alternative);
      },
      action);
}

Matcher::Step Matcher::plan_step(const RestingOrder& taker, const Exposure& taker_exposure, const RestingOrder& maker,
                                 const Exposure& maker_exposure, std::optional<CancelReason> maker_end) const {
  int64_t size = std::min(taker.size, maker.size);
  if (taker.is_reduce_only) size = std::min(size, taker_exposure.position.get_closable_size(taker.side));
  if (size == 0) return {.taker_end = CancelReason::reduce_only};
  if (maker_end) return {.maker_end = maker_end};
  if (maker.is_reduce_only) size = std::min(size, maker_exposure.position.get_closable_size(maker.side));
  if (size == 0) return {.maker_end = CancelReason::reduce_only};

  const Market& market = model_.markets[taker.market];
  if (model_.version >= 3 && !market.is_fresh(model_.time_ms)) {
    size = std::min(size, maker_exposure.position.get_closable_size(maker.side));
    if (size == 0) return {.maker_end = CancelReason::stale_oracle};
  }
  FillEvent terms{taker.id, taker.market, taker.side, FillType::taker, maker.price, size, taker.size - size};
  terms.fee = market.compute_fee(maker.price, size, market.parameters.taker_fee_ppm);
  Step step{.maker = model_.plan_maker_fill(maker_exposure, maker, size),
            .taker = plan_fill(market, taker_exposure, terms)};
  if (!step.maker.is_allowed) {
    step.maker_end = CancelReason::insufficient_margin;
  } else if (!step.taker.is_allowed) {
    step.taker_end = CancelReason::insufficient_margin;
  }
  return step;
}

bool Matcher::can_fill_completely(Account& account, RestingOrder order, int64_t& step_budget) {
  const Market& market = model_.markets[order.market];
  std::map<TraderIndex, Exposure> exposures{{account.index, model_.get_exposure(account, order.market)}};
  for (const auto& [priority, key] : market.books[get_index(get_opposite(order.side))]) {
    Account& owner = model_.accounts[key.first];
    const RestingOrder& maker = owner.orders.at(key.second);
    if (!is_within_limit(order, maker.price) || step_budget-- == 0) return false;
    Exposure& exposure = exposures.try_emplace(owner.index, model_.get_exposure(owner, order.market)).first->second;
    const Step step = plan_step(order, exposures[account.index], maker, exposure,
                                find_maker_end(model_, account, owner, order.market));
    if (step.taker_end) return false;
    if (step.maker_end) {
      if (!maker.is_reduce_only) exposure.add_open_size(market, maker.side, -maker.size);
      continue;
    }
    exposure = step.maker.exposure;
    exposures[account.index] = step.taker.exposure;
    order.size -= step.taker.fill.size;
    if (order.size == 0) return true;
  }
  return false;
}

std::optional<CancelReason> Matcher::match_order(Account& account, RestingOrder& order, int64_t& step_budget) {
  while (is_crossing(model_, order)) {
    if (step_budget == 0) return CancelReason::match_limit;
    --step_budget;
    const auto [trader, id] = model_.markets[order.market].books[get_index(get_opposite(order.side))].begin()->second;
    Account& owner = model_.accounts[trader];
    const Step step =
        plan_step(order, model_.get_exposure(account, order.market), owner.orders.at(id),
                  model_.get_exposure(owner, order.market), find_maker_end(model_, account, owner, order.market));
    if (step.taker_end) return step.taker_end;
    if (step.maker_end) {
      model_.cancel_order(owner, id, *step.maker_end);
      continue;
    }
    model_.apply_trade(owner, step.maker, account, step.taker);
    order.filled_size += step.taker.fill.size;
    order.size -= step.taker.fill.size;
    if (order.size == 0) break;
    if (order.is_reduce_only && step.taker.fill.position_size == 0) return CancelReason::reduce_only;
  }
  return {};
}

void Matcher::execute_order(Account& account, RestingOrder order, bool can_rest, int64_t step_limit) {
  int64_t step_budget = step_limit;
  const std::optional<CancelReason> reason = match_order(account, order, step_budget);
  steps_.charge_steps(model_, account, step_limit - step_budget);
  if (order.size == 0) return;
  if (can_rest && !reason) return model_.insert_order(account, order);
  model_.emit_event(account, OrderCancelledEvent{order.id, order.market,
                                                 reason.value_or(CancelReason::immediate_or_cancel), order.size});
}

Decision Matcher::check_fill_or_kill(Account& account, const RestingOrder& order) {
  const int64_t step_limit = steps_.compute_limit(model_, account, /*is_fill_or_kill_check=*/true);
  int64_t step_budget = step_limit;
  const bool can_fill = can_fill_completely(account, order, step_budget);
  if (!can_fill || model_.version == 1)
    steps_.charge_steps(model_, account, step_limit - std::max<int64_t>(step_budget, 0),
                        /*is_fill_or_kill_check=*/true);
  if (can_fill) return {};
  return step_budget < 0 && model_.version > 1 ? TradingRefusal::work_limit : TradingRefusal::fill_or_kill_unfilled;
}

// `action` is a new order without a trigger, or one whose trigger has fired.
Decision Matcher::enter_order(Account& account, const PlaceOrder& action) {
  const RestingOrder order = make_entering_order(model_, action);
  const bool is_new = action.trigger == TriggerType::none;
  if (is_new && can_rest(action) && switches_.has_fired_lately(account.index, action.market))
    return TradingRefusal::dead_man_switch_fired;
  if (is_new && must_wait_for_liquidation(model_, order)) return TradingRefusal::liquidation_pending;
  if (can_rest(action)) {
    if (account.orders.size() >= max_account_order_count) return TradingRefusal::too_many_orders;
    if (!model_.can_back_entry(account, account.orders.size())) return TradingRefusal::insufficient_collateral;
  }
  if (const Decision refusal = check_entry(model_, account, order, 0)) return refusal;
  const int64_t step_limit = steps_.compute_limit(model_, account);
  if (const Decision refusal =
          action.time_in_force == TimeInForce::fok ? check_fill_or_kill(account, order) : Decision())
    return refusal;
  if (is_new) model_.emit_event(account, OrderAcceptedEvent{action});
  execute_order(account, order, can_rest(action), step_limit);
  return {};
}

Decision Matcher::place_trigger(Account& account, const PlaceOrder& action) {
  if (const Decision refusal = check_trigger(model_, account, action)) return refusal;
  model_.insert_trigger(account, action);
  model_.emit_event(account, OrderAcceptedEvent{action});
  return {};
}

Decision Matcher::apply(Account& account, const PlaceOrder& action) {
  if (const Decision refusal = check_fields(model_, action)) return refusal;
  if (is_id_used(account, action.client_order_id)) return TradingRefusal::duplicate_client_order_id;
  if (account.blocked_ids.contains(action.client_order_id)) return TradingRefusal::cancelled_before_arrival;
  if (model_.version > 2 && switches_.has_fired_lately(account.index, action.market))
    return TradingRefusal::dead_man_switch_fired;
  const Decision refusal =
      action.trigger == TriggerType::none ? enter_order(account, action) : place_trigger(account, action);
  if (refusal) return refusal;
  add_used_id(account, action.client_order_id, model_.version);
  ++model_.removal_budget;
  return {};
}

Decision Matcher::apply(Account& account, const ModifyOrder& action) {
  const auto entry = account.orders.find(action.client_order_id);
  if (entry == account.orders.end() || entry->second.market != action.market) return TradingRefusal::unknown_order;
  const RestingOrder old_order = entry->second;
  RestingOrder order = old_order;
  order.price = action.price;
  order.size = action.size;
  if (const Decision refusal = check_fields(model_, {order.id, order.market, order.side, order.price, order.size}))
    return refusal;
  const bool keeps_priority = order.price == old_order.price && order.size < old_order.size;
  if (!keeps_priority && model_.version > 2 && switches_.has_fired_lately(account.index, order.market))
    return TradingRefusal::dead_man_switch_fired;
  if (must_wait_for_liquidation(model_, order)) return TradingRefusal::liquidation_pending;
  if (const Decision refusal = keeps_priority ? Decision() : check_entry(model_, account, order, old_order.size))
    return refusal;
  model_.emit_event(account, OrderModifiedEvent{order.id, order.market, order.price, order.size});
  model_.reduce_order(account, order.id, keeps_priority ? old_order.size - order.size : old_order.size);
  if (!keeps_priority) execute_order(account, order, true, steps_.compute_limit(model_, account));
  return {};
}

Decision Matcher::apply(Account& account, const AmendOrder& action) {
  const auto entry = account.orders.find(action.client_order_id);
  if (entry == account.orders.end() || entry->second.market != action.market) return TradingRefusal::unknown_order;
  const RestingOrder order = entry->second;
  const int64_t total_size = action.total_size.value_or(order.filled_size + order.size);
  if (total_size <= 0) return TradingRefusal::invalid_size;
  const ModifyOrder change{order.id, order.market, action.price.value_or(order.price), total_size - order.filled_size};
  if (change.size <= 0) {
    model_.cancel_order(account, order.id, CancelReason::total_size_filled);
    return {};
  }
  if (change.price != order.price || change.size != order.size) return apply(account, change);
  model_.emit_event(account, OrderModifiedEvent{order.id, order.market, order.price, order.size});
  return {};
}

Decision Matcher::apply(Account& account, const CancelOrder& action) {
  const uint64_t id = action.client_order_id;
  if (const auto entry = account.orders.find(id); entry != account.orders.end()) {
    if (entry->second.market != action.market) return TradingRefusal::unknown_order;
    model_.cancel_order(account, id, CancelReason::requested);
    return {};
  }
  if (const auto entry = account.triggers.find(id);
      entry != account.triggers.end() && entry->second.order.market == action.market) {
    model_.cancel_trigger(account, id, CancelReason::requested);
    return {};
  }
  const auto blocked = account.blocked_ids.find(id);
  if (blocked != account.blocked_ids.end()
          ? model_.version > 2 && blocked->second < model_.height
          : !is_id_used(account, id) && account.blocked_ids.size() < max_account_blocked_count) {
    account.blocked_ids[id] = model_.height;
    blocked_ids_.push_back({model_.height, account.index, id});
  }
  return TradingRefusal::unknown_order;
}

Decision Matcher::apply(Account& account, const CancelAll& action) {
  model_.cancel_orders(account, action.market, CancelReason::cancel_all, action.scope);
  return {};
}

Decision Matcher::apply(Account& account, const SetDeadManSwitch& action) {
  return switches_.set_switch(account, action);
}

void Matcher::fire_trigger(Account& account, uint64_t id) {
  if (model_.remove_cancelled_trigger(account, id)) return;
  if (model_.version > 2 && model_.has_expired_switch(account, account.triggers.at(id).order.market))
    return model_.cancel_trigger(account, id, CancelReason::dead_man_switch);
  const PlaceOrder order = model_.fire_trigger(account, id);
  if (const Decision refusal = enter_order(account, order))
    model_.emit_event(account,
                      OrderCancelledEvent{id, order.market, CancelReason::trigger_refused, order.size, refusal});
}

int64_t Matcher::fire_account_triggers(Account& account) {
  steps_.refill_shared_steps();
  const int64_t old_step_count = steps_.get_trigger_step_count();
  const auto triggers = account.triggers;
  for (const auto& [id, trigger] : triggers) {
    const PlaceOrder& order = trigger.order;
    const Market& market = model_.markets[order.market];
    const bool exists = account.triggers.contains(id) || account.cancelled_triggers.contains(id);
    if (!exists || !market.is_active(model_.time_ms) || !trigger.is_reached(market.mark)) continue;
    const Exposure exposure = model_.get_exposure(account, order.market);
    const bool only_reduces = exposure.position.get_closable_size(order.side) >= (order.reduce_only ? 1 : order.size);
    if (!market.is_suspended(model_.time_ms) || (only_reduces && exposure.get_group_margin(market).is_under_water()))
      fire_trigger(account, id);
  }
  return old_step_count - steps_.get_trigger_step_count();
}

int64_t Matcher::fire_market_triggers(const Market& market, int64_t max_count) {
  if (!market.is_active(model_.time_ms) || market.is_suspended(model_.time_ms)) return 0;
  int64_t fired_count = 0;
  for (const Side direction : {Side::buy, Side::sell}) {
    const Market::Queue& queue = market.triggers[get_index(direction)];
    for (; !queue.empty() && queue.begin()->first.first <= get_sign(direction) * market.mark; ++fired_count) {
      if (fired_count == max_count || !steps_.can_fire_trigger(model_)) return fired_count;
      const auto [trader, id] = queue.begin()->second;
      fire_trigger(model_.accounts[trader], id);
    }
  }
  return fired_count;
}

void Matcher::fire_triggers() {
  if (model_.version > 1) steps_ = {};
  int64_t remaining_count = max_block_trigger_count;
  for (size_t turn = model_.height, idle_count = 0; remaining_count > 0 && idle_count < model_.markets.size(); ++turn) {
    const int64_t max_count = model_.version == 1 ? remaining_count : std::min(remaining_count, triggers_per_turn);
    const int64_t fired_count = fire_market_triggers(model_.markets[turn % model_.markets.size()], max_count);
    remaining_count -= fired_count;
    idle_count = fired_count == 0 ? idle_count + 1 : 0;
  }
}

}  // namespace tuvalo::audit
