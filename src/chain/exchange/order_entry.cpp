#include "exchange/order_entry.hpp"

#include "exchange/bulk_cancel.hpp"
#include "exchange/collateral.hpp"
#include "exchange/dead_man_switch.hpp"
#include "exchange/id_compaction.hpp"
#include "exchange/maker_protection.hpp"
#include "exchange/market_state.hpp"
#include "exchange/matching.hpp"
#include "exchange/open_orders.hpp"
#include "protocol/hashed_ids.hpp"
#include "util/assert.hpp"

namespace tuvalo::exchange {
namespace {

using protocol::OrderType;
using protocol::PlaceOrder;
using protocol::TimeInForce;
using protocol::TriggerType;

// An order on its way into the book.
struct Entry {
  const PlaceOrder& request;
  Market& market;
  Account& account;
  Position& position;
  Taker taker;
  TimeInForce time_in_force;
  bool is_crossing;
  bool is_market_order;

  // Not an aggregate, because GCC would clear it and then copy a temporary Taker into it, which stalls on every field.
  Entry(State& state, AccountIndex index, const PlaceOrder& order);
};

bool can_rest(TimeInForce time_in_force) {
  return time_in_force == TimeInForce::gtc || time_in_force == TimeInForce::post_only;
}

int64_t compute_limit_price(const Market& market, const PlaceOrder& order) {
  if (order.peg_offset) [[unlikely]]
    return market.get_report() + *order.peg_offset;
  if (order.type == OrderType::limit) return order.price.value;
  const int64_t slippage = market.get_mark() * order.max_slippage_bps / bps_scale;
  return order.side == Side::buy ? std::min(market.get_mark() + slippage, market.band_limit[Side::buy])
                                 : std::max(market.get_mark() - slippage, market.band_limit[Side::sell]);
}

Entry::Entry(State& state, AccountIndex index, const PlaceOrder& order)
    : request(order),
      market(state.markets[order.market]),
      account(state.accounts[index]),
      position(account.positions.find_or_add(order.market)),
      time_in_force(order.time_in_force),
      is_market_order(order.type == OrderType::market) {
  if (is_market_order && time_in_force != TimeInForce::fok) time_in_force = TimeInForce::ioc;
  const int64_t price = compute_limit_price(market, order);
  taker.account = index;
  taker.client_order_id.emplace(order.client_order_id);
  taker.side = order.side;
  taker.limit_price = price;
  taker.remaining_size = order.size.value;
  taker.reduce_only = order.reduce_only;
  is_crossing = state.books.is_crossing(order.market, order.side, price) &&
                find_open_match(state, order.market, get_opposite(order.side), price) != no_index;
  if (is_crossing) taker.steps_left = compute_step_limit(state, account, StepKind::match);
}

// Whether the order can only close a position, even if the account's other orders on its side fill first.
bool is_closing(const Entry& entry, int64_t replaced_size) {
  const Taker& taker = entry.taker;
  const int64_t lots =
      taker.reduce_only ? 1 : entry.position.open_size[taker.side] - replaced_size + taker.remaining_size;
  return lots <= entry.position.get_closable_lots(taker.side);
}

// The prices at which an order's value is checked at entry.
struct EntryPrices {
  int64_t for_min_notional = 0;
  int64_t for_margin = 0;
};

// A market order never rests, so the check of each fill covers its slippage. At entry it passes whatever a limit order
// that trades at once could pass.
EntryPrices get_entry_prices(State& state, const Entry& entry) {
  const Taker& taker = entry.taker;
  if (!entry.is_market_order) return {taker.limit_price, taker.limit_price};
  const int64_t mark = entry.market.get_mark();
  const OrderIndex index = find_open_match(state, entry.market.id, get_opposite(taker.side), taker.limit_price);
  const int64_t best = index == no_index ? mark : state.books.get_price(state.books[index]);
  return {std::max(mark, best), taker.side == Side::buy ? best : std::min(mark, best)};
}

// `replaced_size` is the open size that a modify gives back. Requires the order's notional to be within `max_notional`.
TradingResult check_margin(State& state, const Entry& entry, int64_t replaced_size) {
  const auto& [request, market, account, position, taker, time_in_force, is_crossing, is_market_order] = entry;
  // An order that can only close needs no margin at entry: each of its fills is checked.
  if (is_closing(entry, replaced_size)) return {};
  if (taker.reduce_only) return refuse(TradingRefusal::reduce_only_would_increase);

  const int64_t open_size = position.open_size[taker.side] - replaced_size + taker.remaining_size;
  const EntryPrices prices = get_entry_prices(state, entry);
  if (market.get_notional(prices.for_min_notional, taker.remaining_size) < market.parameters.min_notional.value)
    return refuse(TradingRefusal::below_min_notional);
  const Wide notional = market.get_notional(prices.for_margin, taker.remaining_size);
  const int64_t old_exposure = position.get_exposure();
  const int64_t signed_size = get_sign(taker.side) * position.size;
  const int64_t other_open_size =
      position.open_size[Side::buy] + position.open_size[Side::sell] - position.open_size[taker.side];
  const int64_t exposure = std::max(signed_size + open_size, other_open_size - signed_size);
  if (exposure > max_size || multiply(exposure, market.lot_value) > max_notional)
    return refuse(TradingRefusal::overflow);

  const int64_t loss_per_lot =
      get_sign(taker.side) * (prices.for_margin * market.parameters.tick_lot_value - market.lot_value);
  const Wide loss = multiply(std::max<int64_t>(loss_per_lot, 0), taker.remaining_size);
  const Margins& cross = get_cross_margins(state, account);
  const Wide required = cross.initial +
                        market.compute_initial_margin_change(old_exposure, exposure, position.leverage) + loss +
                        compute_fee(notional, market.parameters.taker_fee_ppm);
  if (cross.equity - cross.held >= required) return {};
  return refuse(cross.equity >= required ? get_held_equity_refusal(state, account)
                                         : TradingRefusal::insufficient_margin);
}

TradingResult check_price(const Market& market, Price price) {
  if (price.value <= 0) return refuse(TradingRefusal::invalid_price);
  return price.value <= market.max_price ? TradingResult() : refuse(TradingRefusal::overflow);
}

// `price` is the order's current one.
[[gnu::noinline]] TradingResult check_peg(const State& state, const PlaceOrder& order, int64_t price) {
  const Market& market = state.markets[order.market];
  if (market.is_mark_stale(state.time_ms)) return refuse(TradingRefusal::stale_oracle);
  if (get_sign(order.side) * (price - order.price.value) > 0) return refuse(TradingRefusal::peg_limit);
  return check_price(market, Price(price));
}

TradingResult check_entry(State& state, const Entry& entry, int64_t replaced_size) {
  const Market& market = entry.market;
  const Taker& taker = entry.taker;
  TUVALO_TRY(check_market_open(state, market, is_closing(entry, replaced_size)));
  if (has_expired(state, entry.request.expiry_time_ms)) return refuse(TradingRefusal::invalid_expiry);
  if (entry.request.peg_offset) TUVALO_TRY(check_peg(state, entry.request, taker.limit_price));
  if (get_sign(taker.side) * (taker.limit_price - market.band_limit[taker.side]) > 0) {
    return refuse(TradingRefusal::outside_price_band);
  }
  if (market.get_notional(taker.limit_price, taker.remaining_size) > max_notional)
    return refuse(TradingRefusal::overflow);
  TUVALO_TRY(check_margin(state, entry, replaced_size));
  if (entry.time_in_force == TimeInForce::post_only && entry.is_crossing) return check_post_only(state, market, taker);
  return entry.time_in_force == TimeInForce::fok ? check_fill_or_kill(state, market, taker) : TradingResult();
}

// Trigger orders need no such check, because they wait until matching resumes.
TradingResult check_matching(const State& state, const Entry& entry) {
  const bool must_wait = entry.is_crossing && entry.time_in_force != TimeInForce::post_only &&
                         entry.market.is_matching_suspended(state.time_ms);
  return must_wait ? refuse(TradingRefusal::liquidation_pending) : TradingResult();
}

TradingResult check_book_entry(const State& state, Account& account) {
  const uint32_t order_count = account.resting_order_count;
  if (order_count >= max_resting_orders_per_account) return refuse(TradingRefusal::too_many_orders);
  return check_table_entry(state, account, order_count, state.books.get_order_count(), shared_resting_orders);
}

TradingResult check_new_entry(State& state, const Entry& entry) {
  if (can_rest(entry.time_in_force)) {
    const MakerProtection* protection = find_maker_protection(state, entry.taker.account, entry.market.id);
    if (protection != nullptr && protection->is_tripped() && !entry.taker.reduce_only)
      return refuse(TradingRefusal::maker_protection_tripped);
    TUVALO_TRY(check_book_entry(state, entry.account));
  }
  return check_entry(state, entry, 0);
}

// Lowers the entry's remaining size by what trades. Returns why the remainder must not rest.
std::optional<CancelReason> match_entry(State& state, Entry& entry) {
  if (!entry.is_crossing || entry.time_in_force == TimeInForce::post_only) return std::nullopt;
  // A copy, so that the entry of an order that only rests never needs an address.
  Taker matched = entry.taker;
  const std::optional<CancelReason> reason = match(state, entry.market, matched);
  charge_steps(state, entry.account, entry.taker.steps_left - matched.steps_left, StepKind::match);
  entry.taker.remaining_size = matched.remaining_size;
  return reason;
}

void cancel_remainder(State& state, const Entry& entry, CancelReason reason) {
  const Taker& taker = entry.taker;
  report_cancel(state, taker.account, {*taker.client_order_id, entry.market.id, reason, Size(taker.remaining_size)});
}

void rest_remainder(State& state, const Entry& entry, int64_t filled_size) {
  const Taker& taker = entry.taker;
  const PlaceOrder& request = entry.request;
  const bool is_pegged = request.peg_offset.has_value();
  const bool has_terms = is_pegged || request.expiry_time_ms != 0;
  add_resting_order(
      state, entry.account, entry.position,
      {*taker.client_order_id, is_pegged ? *request.peg_offset : taker.limit_price, taker.remaining_size, filled_size,
       taker.account, entry.market.id, taker.side, taker.reduce_only, entry.time_in_force == TimeInForce::post_only,
       is_pegged, has_terms, request.max_slippage_bps == 0 && state.rules.keeps_zero_slippage});
  if (has_terms) [[unlikely]]
    add_order_terms(state, {taker.account, request.client_order_id},
                    {is_pegged ? request.price.value : 0, request.expiry_time_ms});
  mark_new_order(state, entry.position.get_order_list(taker.reduce_only).first);
}

// `filled_size` is what the order traded before a modify.
void execute_entry(State& state, Entry& entry, int64_t filled_size) {
  const int64_t size = entry.taker.remaining_size;
  if (const std::optional<CancelReason> reason = match_entry(state, entry))
    return cancel_remainder(state, entry, *reason);
  if (entry.taker.remaining_size == 0) return;
  if (!can_rest(entry.time_in_force)) return cancel_remainder(state, entry, CancelReason::immediate_or_cancel);
  rest_remainder(state, entry, clamp_to(Wide{filled_size} + size - entry.taker.remaining_size, 0, INT64_MAX));
}

// One attempt of a fired order to close a position. Requires a market that matches.
void execute_protective_order(State& state, AccountIndex account, TriggerOrder trigger) {
  const Market& market = state.markets[trigger.order.market];
  PlaceOrder order = trigger.order;
  const int64_t sign = get_sign(order.side);
  order.price = Price(sign * std::min(sign * order.price.value, sign * market.band_limit[order.side]));
  // Only a trigger order from an earlier protocol version has such a condition.
  if (may_decline_match(order)) order.time_in_force = TimeInForce::gtc;
  Entry entry(state, account, order);
  const std::optional<CancelReason> reason = match_entry(state, entry);
  const int64_t remaining_size = entry.taker.remaining_size;
  if (remaining_size == 0) return;
  if (reason == CancelReason::reduce_only) return cancel_remainder(state, entry, *reason);

  trigger.filled_size += order.size.value - remaining_size;
  trigger.order.size = Size(remaining_size);
  if (!reason && !entry.is_market_order && order.price == trigger.order.price) {
    if (!can_rest(entry.time_in_force)) return cancel_remainder(state, entry, CancelReason::immediate_or_cancel);
    if (market.get_notional(order.price.value, remaining_size) <= max_notional &&
        check_book_entry(state, entry.account))
      return rest_remainder(state, entry, trigger.filled_size);
  }
  queue_fired_trigger(state, account, trigger);
}

// Enters a fired order that is not reduce-only. Returns false, with no effect, if it must close the position as a
// protective order instead: it is a market order that can do no more, or it would be refused.
bool execute_plain_trigger(State& state, AccountIndex account, const PlaceOrder& order) {
  Entry entry(state, account, order);
  const int64_t closable_lots = may_decline_match(order) ? 0 : entry.position.get_closable_lots(order.side);
  if (entry.is_market_order && order.size.value <= closable_lots) return false;
  // No position may open while matching is suspended.
  if (order.size.value > closable_lots && closable_lots > 0 && entry.market.is_matching_suspended(state.time_ms))
    return false;
  if (const TradingResult result = check_new_entry(state, entry)) {
    execute_entry(state, entry, 0);
  } else if (closable_lots > 0) {
    return false;
  } else {
    state.emit(account, protocol::OrderCancelledEvent{order.client_order_id, order.market,
                                                      CancelReason::trigger_refused, order.size, result.error()});
  }
  return true;
}

// If so, the sender cannot have seen a mark at which the order would wait, and its trigger price is a mistake.
bool was_due_at_every_recent_mark(const Market& market, const PlaceOrder& order) {
  return order.trigger_price.value != 0 && is_trigger_due(order, market.get_report()) &&
         std::ranges::all_of(market.recent_marks, [&](const MarkRange& range) {
           return is_trigger_due(order, get_trigger_direction(order) == Side::buy ? range.low : range.high);
         });
}

[[gnu::noinline]] TradingResult place_trigger_order(State& state, AccountIndex account, const PlaceOrder& order) {
  const Market& market = state.markets[order.market];
  Account& owner = state.accounts[account];
  if (order.reduce_only && may_decline_match(order)) return refuse(TradingRefusal::invalid_order_type);
  TUVALO_TRY(check_trigger_entries(state, owner, 1));
  const Position& position = owner.positions.find_or_add(order.market);
  TUVALO_TRY(check_market_open(state, market, order.reduce_only && position.get_closable_lots(order.side) > 0));
  if (has_expired(state, order.expiry_time_ms)) return refuse(TradingRefusal::invalid_expiry);
  if (was_due_at_every_recent_mark(market, order)) return refuse(TradingRefusal::would_trigger_immediately);
  if ((!order.reduce_only || position.size == 0) && get_cross_margins(state, owner).equity <= 0) {
    return refuse(TradingRefusal::insufficient_margin);
  }
  add_trigger_order(state, account, {order, state.trigger_sequence++, get_waiting_phase(owner, order)});
  state.emit(account, protocol::OrderAcceptedEvent{order});
  return {};
}

TradingResult place_plain_order(State& state, AccountIndex account, const PlaceOrder& order) {
  Entry entry(state, account, order);
  TUVALO_TRY(check_matching(state, entry));
  TUVALO_TRY(check_new_entry(state, entry));
  if (order.has_attachments()) TUVALO_TRY(check_attachments(state, account, order, entry.taker.limit_price));
  state.emit(account, protocol::OrderAcceptedEvent{order});
  if (order.has_attachments()) add_attachments(state, account, order);
  execute_entry(state, entry, 0);
  return {};
}

// Also finds a cancelled order that awaits removal.
const TriggerOrder* find_trigger_order(const State& state, const OrderKey& key) {
  const Account& account = state.accounts[key.account];
  if (account.trigger_count + account.cancelled_trigger_count == 0) return nullptr;
  const auto entry = state.triggers.find(key);
  return entry == state.triggers.end() ? nullptr : &entry->second;
}

[[gnu::noinline]] void block_id(State& state, const OrderKey& key) {
  Account& account = state.accounts[key.account];
  if (const auto entry = state.blocked_ids.find(key); entry != state.blocked_ids.end()) {
    if (std::exchange(entry->second, state.height) == state.height) return;
  } else {
    if (account.blocked_id_count >= max_blocked_ids_per_account) return;
    state.blocked_ids.emplace(key, state.height);
    ++account.blocked_id_count;
  }
  state.blocked_id_queue.push_back({key, state.height});
}

IdStatus get_id_status(const Account& account, const IdLookup& lookup, bool keeps_hashed_ids) {
  const auto [id, status, cursor] = lookup;
  if (!protocol::is_hashed_id(id)) return status;
  if (id == forgotten_ids_marker) return IdStatus::uncertain;
  const bool may_be_forgotten =
      status == IdStatus::unused && !keeps_hashed_ids && account.used_ids.contains(forgotten_ids_marker);
  return may_be_forgotten ? IdStatus::uncertain : status;
}

[[gnu::noinline]] TradingResult check_extension_fields(const Market& market, const PlaceOrder& order) {
  const bool has_trigger = order.trigger != TriggerType::none;
  const bool is_limit_order = order.type == OrderType::limit;
  const bool can_be_entry =
      !has_trigger && !order.reduce_only && order.client_order_id < protocol::first_attached_order_id;
  if ((order.peg_offset && (has_trigger || !is_limit_order)) ||
      (order.expiry_time_ms != 0 && !has_trigger && !(is_limit_order && can_rest(order.time_in_force))) ||
      (order.has_attachments() && !can_be_entry) ||
      (order.trailing_bps != 0 && order.trigger != TriggerType::trailing_stop))
    return refuse(TradingRefusal::invalid_order_type);
  for (const Price price : {order.take_profit_price, order.stop_loss_price}) {
    if (price.value != 0) TUVALO_TRY(check_price(market, price));
  }
  return {};
}

TradingResult check_trailing_fields(const Market& market, const PlaceOrder& order) {
  if (order.type != OrderType::market) return refuse(TradingRefusal::invalid_order_type);
  if (order.trailing_bps == 0 || order.trailing_bps > max_trailing_bps || order.trailing_bps % trailing_step_bps != 0)
    return refuse(TradingRefusal::invalid_trailing_bps);
  return order.trigger_price.value == 0 ? TradingResult() : check_price(market, order.trigger_price);
}

// Leaves the id unused, so an order that only rests can be removed again without a trace.
TradingResult enter_order(State& state, AccountIndex account, const PlaceOrder& action, const IdLookup& lookup,
                          bool keeps_hashed_ids) {
  TUVALO_TRY(check_order_fields(state, action));
  if (action.is_attached) return refuse(TradingRefusal::invalid_order_type);
  Account& owner = state.accounts[account];
  const OrderKey key{account, action.client_order_id};
  const IdStatus status = get_id_status(owner, lookup, keeps_hashed_ids);
  // An order can stay open after its id was forgotten.
  if (status == IdStatus::used || state.books.find_order(key) != no_index ||
      find_trigger_order(state, key) != nullptr) {
    return refuse(TradingRefusal::duplicate_client_order_id);
  }
  if (status == IdStatus::uncertain) return refuse(TradingRefusal::client_order_id_too_old);
  if (owner.blocked_id_count > 0 && state.blocked_ids.contains(key)) {
    return refuse(TradingRefusal::cancelled_before_arrival);
  }
  const bool is_protective = action.trigger != TriggerType::none && action.reduce_only &&
                             get_waiting_phase(owner, action) == TriggerPhase::armed;
  TUVALO_TRY(check_switches(state, account, action.market, is_protective));
  return action.trigger == TriggerType::none ? place_plain_order(state, account, action)
                                             : place_trigger_order(state, account, action);
}

}  // namespace

TradingResult check_order_fields(const State& state, const PlaceOrder& order) {
  const Market& market = state.markets[order.market];
  if (order.size.value <= 0 && !closes_whole_position(order)) {
    return refuse(TradingRefusal::invalid_size);
  }
  if (order.size.value > max_size) return refuse(TradingRefusal::overflow);
  if (order.type == OrderType::limit) {
    TUVALO_TRY(check_price(market, order.price));
  } else if (order.price.value != 0 || order.time_in_force == TimeInForce::post_only) {
    return refuse(TradingRefusal::invalid_order_type);
  }
  if (order.has_extension()) TUVALO_TRY(check_extension_fields(market, order));
  if (order.trigger == TriggerType::trailing_stop) return check_trailing_fields(market, order);
  if (order.trigger != TriggerType::none) return check_price(market, order.trigger_price);
  return order.trigger_price.value == 0 ? TradingResult() : refuse(TradingRefusal::invalid_order_type);
}

// Flattening keeps the entry and each check's result in registers. Without `hot`, GCC takes the code after so many
// early returns for cold, and optimizes it for size (journal/decisions/exchange-speed.md).
[[gnu::flatten, gnu::hot]] TradingResult apply_action(State& state, AccountIndex account, const PlaceOrder& action,
                                                      bool keeps_hashed_ids) {
  const IdLookup lookup = state.accounts[account].used_ids.find_id(action.client_order_id);
  TUVALO_TRY(enter_order(state, account, action, lookup, keeps_hashed_ids));
  add_used_id(state, account, lookup);
  // Each order adds its own removal to the budget, so removal keeps up with any rate of placement.
  ++state.budget.bulk_cancels;
  return {};
}

Result<void, PlacementFailure> place_all_or_none(State& state, AccountIndex account, std::span<const PlaceOrder> orders,
                                                 bool keeps_hashed_ids) {
  const Account& owner = state.accounts[account];
  const size_t event_count = state.events.size();
  for (size_t index = 0; index < orders.size(); ++index) {
    const PlaceOrder& order = orders[index];
    TUVALO_ASSERT(protocol::is_passive(order));
    const IdLookup lookup = owner.used_ids.find_id(order.client_order_id);
    const TradingResult result = order.market < state.markets.size()
                                     ? enter_order(state, account, order, lookup, keeps_hashed_ids)
                                     : refuse(TradingRefusal::unknown_market);
    if (result) continue;
    for (const PlaceOrder& entered : orders.first(index))
      remove_resting_order(state, state.books.find_order({account, entered.client_order_id}));
    state.events.resize(event_count);
    return tl::unexpected(PlacementFailure{index, result.error()});
  }
  for (const PlaceOrder& order : orders) {
    // Adding an earlier id may have closed the gap that holds this one.
    if (!owner.used_ids.contains(order.client_order_id)) add_used_id(state, account, order.client_order_id);
    ++state.budget.bulk_cancels;
  }
  return {};
}

OrderIndex find_open_order(const State& state, const OrderKey& key, MarketId market) {
  const OrderIndex index = state.books.find_order(key);
  if (index == no_index || state.books[index].market != market || is_cancelled(state, state.books[index]))
    return no_index;
  return index;
}

[[gnu::flatten, gnu::hot]] TradingResult apply_action(State& state, AccountIndex account,
                                                      const protocol::ModifyOrder& action) {
  const OrderKey key{account, action.client_order_id};
  const OrderIndex index = find_open_order(state, key, action.market);
  if (index == no_index) return refuse(TradingRefusal::unknown_order);
  const Order old_order = state.books[index];
  PlaceOrder order = describe_order(state, old_order);
  const Price old_price = std::exchange(order.price, action.price);
  order.size = action.size;
  TUVALO_TRY(check_order_fields(state, order));

  const bool may_have_attachments = state.accounts[account].trigger_count > 0;
  const auto report_change = [&] {
    state.emit(account, protocol::OrderModifiedEvent{action.client_order_id, action.market, action.price, action.size});
    if (may_have_attachments) resize_unfilled_attachments(state, key, action.size.value);
  };
  if (action.price == old_price && action.size.value < old_order.size) {
    shrink_resting_order(state, index, old_order.size - action.size.value);
    report_change();
    return {};
  }
  TUVALO_TRY(check_switches(state, account, action.market));
  Entry entry(state, account, order);
  TUVALO_TRY(check_matching(state, entry));
  TUVALO_TRY(check_entry(state, entry, old_order.size));
  if (may_have_attachments && action.price != old_price)
    TUVALO_TRY(check_entry_price(state, key, entry.taker.limit_price));
  remove_resting_order(state, index);
  report_change();
  execute_entry(state, entry, old_order.filled_size);
  return {};
}

TradingResult apply_action(State& state, AccountIndex account, const protocol::AmendOrder& action) {
  const OrderIndex index = find_open_order(state, {account, action.client_order_id}, action.market);
  if (index == no_index) return refuse(TradingRefusal::unknown_order);
  const Order& order = state.books[index];
  if (action.total_size && action.total_size->value <= 0) return refuse(TradingRefusal::invalid_size);
  const Price old_price = describe_order(state, order).price;
  const Price price = action.price.value_or(old_price);
  const Size size(action.total_size ? action.total_size->value - order.filled_size : order.size);
  if (size.value <= 0) {
    cancel_resting_order(state, index, CancelReason::total_size_filled);
  } else if (price == old_price && size.value == order.size) {
    state.emit(account, protocol::OrderModifiedEvent{action.client_order_id, action.market, price, size});
  } else {
    return apply_action(state, account, protocol::ModifyOrder{action.client_order_id, action.market, price, size});
  }
  return {};
}

[[gnu::flatten, gnu::hot]] TradingResult apply_action(State& state, AccountIndex account,
                                                      const protocol::CancelOrder& action) {
  const OrderKey key{account, action.client_order_id};
  if (const OrderIndex index = state.books.find_order(key); index != no_index) {
    const Order& order = state.books[index];
    if (order.market != action.market || is_cancelled(state, order)) return refuse(TradingRefusal::unknown_order);
    cancel_resting_order(state, index, CancelReason::requested);
    return {};
  }
  if (const TriggerOrder* trigger = find_trigger_order(state, key)) {
    if (trigger->order.market != action.market || trigger->cancel_reason) return refuse(TradingRefusal::unknown_order);
    cancel_trigger_order(state, key, CancelReason::requested);
    return {};
  }
  // The order may still be on its way through another validator.
  if (!state.accounts[account].used_ids.contains(action.client_order_id)) block_id(state, key);
  return refuse(TradingRefusal::unknown_order);
}

TradingResult apply_action(State& state, AccountIndex account, const protocol::CancelAll& action) {
  Account& owner = state.accounts[account];
  const uint32_t order_count = owner.resting_order_count + owner.trigger_count;
  cancel_orders(state, account, {action.market, action.scope}, CancelReason::cancel_all);
  // Every trigger order was visited, whether or not it was cancelled.
  state.get_block_work(owner).total += order_count - owner.resting_order_count;
  return {};
}

void cancel_unfillable_orders(State& state) {
  for (const auto& [key, market, price, reason] : std::exchange(state.unfillable_orders, {})) {
    const OrderIndex index = find_open_order(state, key, market);
    if (index != no_index && state.books[index].price == price) cancel_resting_order(state, index, reason);
  }
}

void expire_blocked_ids(State& state) {
  auto& queue = state.blocked_id_queue;
  for (; !queue.empty() && state.height - queue.front().height > blocked_id_blocks; queue.pop_front()) {
    const auto entry = state.blocked_ids.find(queue.front().key);
    if (entry->second != queue.front().height) continue;
    state.blocked_ids.erase(entry);
    --state.accounts[queue.front().key.account].blocked_id_count;
  }
}

void fire_trigger(State& state, OrderKey key) {
  if (const TriggerOrder& stored = state.triggers.at(key);
      stored.cancel_reason || has_expired_switch(state, key.account, stored.order.market, stored.is_protective()))
    return cancel_trigger_order(state, key, CancelReason::dead_man_switch);
  if (has_expired(state, state.triggers.at(key).get_expiry_time_ms()))
    return cancel_trigger_order(state, key, CancelReason::good_till_date);
  TriggerOrder trigger = remove_trigger_order(state, key);
  PlaceOrder& order = trigger.order;
  if (order.trigger == TriggerType::trailing_stop && trigger.phase == TriggerPhase::armed) {
    trigger.sequence = state.trigger_sequence++;
    return add_trailing_stop(state, key.account, trigger,
                             -get_sign(order.side) * state.markets[order.market].get_mark());
  }
  if (closes_whole_position(order)) {
    order.size = Size(state.accounts[key.account].positions.find_or_add(order.market).get_closable_lots(order.side));
  }
  if (trigger.phase != TriggerPhase::fired) {
    state.emit(key.account, protocol::OrderTriggeredEvent{order.client_order_id, order.market});
    if (order.is_attached) cancel_linked_orders(state, {key.account, trigger.entry_id}, order.market);
  }
  if (!order.reduce_only && execute_plain_trigger(state, key.account, order)) return;
  order.reduce_only = true;
  execute_protective_order(state, key.account, trigger);
}

void resolve_crossed_order(State& state, OrderIndex index) {
  const Order old_order = state.books[index];
  if (has_expired_switch(state, old_order.account, old_order.market))
    return cancel_resting_order(state, index, CancelReason::dead_man_switch);
  if (const std::optional<CancelReason> reason = find_violated_term(state, old_order))
    return cancel_resting_order(state, index, *reason);
  const PlaceOrder order = describe_order(state, old_order);
  remove_resting_order(state, index);
  Entry entry(state, old_order.account, order);
  const TradingResult result = check_entry(state, entry, 0);
  if (result) return execute_entry(state, entry, old_order.filled_size);
  report_cancel(state, old_order.account,
                {order.client_order_id, order.market, CancelReason::peg_crossed, order.size, result.error()});
}

PlaceOrder describe_order(const State& state, const Order& order) {
  PlaceOrder description{
      order.client_order_id, order.market,     order.side,
      Price(order.price),    Size(order.size), order.post_only ? TimeInForce::post_only : TimeInForce::gtc,
      order.reduce_only};
  if (order.has_zero_slippage) description.max_slippage_bps = 0;
  if (!order.has_terms) return description;
  const OrderTerms& terms = state.order_terms.at({order.account, order.client_order_id});
  description.expiry_time_ms = terms.expiry_time_ms;
  if (order.is_pegged) {
    description.peg_offset = static_cast<int32_t>(order.price);
    description.price = Price(terms.peg_limit);
  }
  return description;
}

}  // namespace tuvalo::exchange
