#include "audit/liquidation_checker.hpp"

#include "audit/margin_settings.hpp"

namespace tuvalo::audit {

LiquidationChecker::Objection LiquidationChecker::apply_events(Account& account, std::span<const TradingEvent> events) {
  const size_t first_index = account.events.size();
  const Slice first_slice = slice_;
  if (slice_.trader != account.trader) slice_ = {};
  has_closed_at_mark_ = false;
  fired_order_.reset();
  while (account.events.size() < events.size()) {
    size_t index = account.events.size();
    // The fill that follows produces the funding event.
    if (std::holds_alternative<FundingEvent>(events[index]) && index + 1 < events.size()) ++index;
    if (const Objection objection = apply_event(account, events[index]))
      return fmt::format("event {} is {}, but {}", index, format_value(events[index]), *objection);
  }
  slice_ = first_slice;
  for (const TradingEvent& event : std::span(account.events).subspan(first_index)) {
    const auto* fill = std::get_if<FillEvent>(&event);
    const auto* write_off = std::get_if<WriteOffEvent>(&event);
    if (fill != nullptr) treasury_turnover_ += std::abs(fill->fee) + 1;
    if (write_off != nullptr) treasury_turnover_ += write_off->amount;
    depends_on_order_ |= write_off != nullptr || (fill != nullptr && fill->fee < 0);
  }
  return end_fired_order(account);
}

LiquidationChecker::Objection LiquidationChecker::begin_liquidation(Account& account, Group group) {
  if (group && account.get_group(*group) != group) return "that position is not isolated";
  const Margin margin = model_.compute_liquidation_margin(account, group);
  if (!margin.is_under_water()) return "the account has its maintenance margin";
  account.get_liquidation_flag(group) = true;
  model_.emit_event(
      account, LiquidationEvent{group, static_cast<int64_t>(margin.equity), static_cast<int64_t>(margin.maintenance)});
  model_.cancel_orders(account, group, CancelReason::liquidation);
  return {};
}

LiquidationChecker::Objection LiquidationChecker::apply_event(Account& account, const TradingEvent& event) {
  if (ExchangeModel::take_deferred_cancel(account, event)) {
    model_.emit_event(account, event);
    return {};
  }
  if (const auto* settings = std::get_if<MarginSettingsEvent>(&event))
    return reset_settings(model_, account, settings->market) ? Objection() : "the collateral backs those settings";
  if (const auto* cancel = std::get_if<OrderCancelledEvent>(&event);
      cancel != nullptr && cancel->reason == CancelReason::insufficient_collateral) {
    if (Objection objection = end_fired_order(account)) return objection;
    return model_.cancel_unbacked_orders(account, cancel->client_order_id)
               ? Objection()
               : "the collateral backs the account's orders";
  }
  if (!allows_trades_) return "no order or liquidation causes it";
  if (fired_order_ && apply_fired_order_event(account, event)) return {};
  if (Objection objection = end_fired_order(account)) return objection;
  if (const auto* triggered = std::get_if<OrderTriggeredEvent>(&event))
    return fire_trigger(account, triggered->client_order_id);
  if (const auto* cancelled = std::get_if<OrderCancelledEvent>(&event)) return apply_cancel(account, *cancelled);
  if (const auto* liquidation = std::get_if<LiquidationEvent>(&event))
    return begin_liquidation(account, liquidation->isolated_market);
  if (std::holds_alternative<WriteOffEvent>(event)) return write_off_unpaid_deficit(account);
  const auto* fill = std::get_if<FillEvent>(&event);
  if (fill == nullptr || fill->type == FillType::taker) return "no order or liquidation causes it";
  if (fill->market >= model_.markets.size() || !model_.markets[fill->market].is_fresh(model_.time_ms))
    return "its market has no fresh mark";
  if (fill->size <= 0 || fill->price <= 0) return "its size or price is not positive";
  const Market& market = model_.markets[fill->market];
  if (fill->type == FillType::settlement && (!market.is_settled() || fill->price != market.mark))
    return "the market is not settled at that price";
  count_trade_side(*fill);
  return fill->type == FillType::maker ? apply_maker_fill(account, *fill) : apply_forced_fill(account, *fill);
}

LiquidationChecker::Objection LiquidationChecker::write_off_unpaid_deficit(Account& account) {
  const auto amount = static_cast<int64_t>(model_.compute_unexplained_deficit(account));
  if (model_.version < 3 || !has_closed_at_mark_ || amount <= 0) return "no order or liquidation causes it";
  model_.write_off_amount(account, slice_.market, amount);
  return {};
}

void LiquidationChecker::count_trade_side(const FillEvent& fill) {
  const bool is_taking = fill.type == FillType::liquidation || fill.type == FillType::taker ||
                         (fill.type == FillType::settlement && fill.side == Side::buy);
  unmatched_counts_[{fill.market, is_taking ? fill.side : get_opposite(fill.side), fill.price, fill.size}] +=
      is_taking ? 1 : -1;
}

LiquidationChecker::Objection LiquidationChecker::fire_trigger(Account& account, uint64_t id) {
  const auto entry = account.triggers.find(id);
  if (entry == account.triggers.end() || model_.version == 1) return "no such trigger order can fire";
  const Market& market = model_.markets[entry->second.order.market];
  if (!market.is_active(model_.time_ms) || !entry->second.is_reached(market.mark)) return "that order is not due";
  fired_orders_[{entry->second.get_direction(), entry->second.get_priority()}] = {account.trader, id};
  fired_order_ = model_.fire_trigger(account, id);
  fired_size_ = fired_order_->size;
  return {};
}

bool LiquidationChecker::apply_fired_order_event(Account& account, const TradingEvent& event) {
  const RestingOrder order = make_entering_order(model_, *fired_order_);
  if (const auto* cancel = std::get_if<OrderCancelledEvent>(&event)) {
    if (cancel->reason == CancelReason::self_trade && account.orders.contains(cancel->client_order_id)) {
      model_.cancel_order(account, cancel->client_order_id, cancel->reason);
      return true;
    }
    if (cancel->client_order_id != order.id) return false;
    model_.emit_event(account,
                      OrderCancelledEvent{order.id, order.market, cancel->reason, order.size, cancel->refusal});
    fired_order_.reset();
    return true;
  }
  const auto* fill = std::get_if<FillEvent>(&event);
  if (fill == nullptr || fill->type != FillType::taker || fill->size <= 0 || fill->size > order.size ||
      !is_within_limit(order, fill->price))
    return false;
  const Market& market = model_.markets[order.market];
  fired_order_->size -= fill->size;
  FillEvent terms{order.id, order.market, order.side, fill->type, fill->price, fill->size, fired_order_->size};
  terms.fee = market.compute_fee(fill->price, fill->size, market.parameters.taker_fee_ppm);
  count_trade_side(terms);
  model_.apply_fill(account, plan_fill(market, model_.get_exposure(account, order.market), terms));
  return true;
}

LiquidationChecker::Objection LiquidationChecker::end_fired_order(Account& account) {
  const std::optional<PlaceOrder> order = std::exchange(fired_order_, {});
  if (!order || order->size == 0) return {};
  if (!can_rest(*order)) return fmt::format("the fired order {} has neither filled nor ended", order->client_order_id);
  RestingOrder resting = make_entering_order(model_, *order);
  resting.filled_size = fired_size_ - order->size;
  model_.insert_order(account, resting);
  return {};
}

LiquidationChecker::Objection LiquidationChecker::apply_cancel(Account& account, const OrderCancelledEvent& event) {
  if (event.reason == CancelReason::liquidation) {
    if (!account.orders.contains(event.client_order_id) && !account.triggers.contains(event.client_order_id))
      return "the account has no such order";
    // An isolated position has its turn before the cross group.
    for (const Group group : {account.get_group(event.market), Group()}) {
      if (!model_.compute_liquidation_margin(account, group).is_under_water() ||
          model_.list_fresh_markets(account, group).empty())
        continue;
      const size_t order_count = account.orders.size() + account.triggers.size();
      model_.cancel_orders(account, group, event.reason);
      if (account.orders.size() + account.triggers.size() < order_count) return {};
    }
    return "the account has its maintenance margin";
  }
  const bool is_settlement = event.reason == CancelReason::market_settled && event.market < model_.markets.size() &&
                             model_.markets[event.market].is_settled();
  if (is_settlement && account.triggers.contains(event.client_order_id)) {
    model_.cancel_trigger(account, event.client_order_id, event.reason);
    return {};
  }
  const auto entry = account.orders.find(event.client_order_id);
  if (entry == account.orders.end()) return "that order is not in the book";
  const Exposure exposure = model_.get_exposure(account, entry->second.market);
  const bool is_unable_to_reduce =
      entry->second.is_reduce_only && exposure.position.get_closable_size(entry->second.side) == 0;
  if (!is_settlement &&
      event.reason != (is_unable_to_reduce ? CancelReason::reduce_only : CancelReason::insufficient_margin))
    return "no liquidation cancels for that reason";
  model_.cancel_order(account, event.client_order_id, event.reason);
  return {};
}

LiquidationChecker::Objection LiquidationChecker::apply_maker_fill(Account& account, const FillEvent& fill) {
  const auto entry = fill.client_order_id ? account.orders.find(*fill.client_order_id) : account.orders.end();
  if (entry == account.orders.end()) return "that order is not in the book";
  const RestingOrder order = entry->second;
  const Exposure exposure = model_.get_exposure(account, order.market);
  if (fill.size > order.size || (order.is_reduce_only && fill.size > exposure.position.get_closable_size(order.side)))
    return "the order cannot trade that size";
  const PlannedFill planned = model_.plan_maker_fill(exposure, order, fill.size);
  if (!planned.is_allowed) return "the maker lacks the margin";
  Priority& last = last_filled_priorities_.try_emplace({order.market, order.side}, order.get_priority()).first->second;
  last = std::max(last, order.get_priority());
  model_.apply_fill(account, planned);
  return {};
}

LiquidationChecker::Objection LiquidationChecker::check_liquidation_terms(Account& account, const FillEvent& fill) {
  const Market& market = model_.markets[fill.market];
  const auto has_fee_for = [&](int64_t bankruptcy_price) {
    const Int128 surplus = get_sign(fill.side) * market.compute_notional(bankruptcy_price - fill.price, fill.size);
    return fill.fee == std::min<Int128>(market.compute_fee(fill.price, fill.size, liquidation_fee_ppm), surplus);
  };
  const Margin margin = model_.compute_liquidation_margin(account, account.get_group(fill.market));
  const bool is_unabsorbed = fill.price == market.mark && fill.fee == 0;
  const Slice previous =
      std::exchange(slice_, {account.trader, fill.market, fill.remaining_size, slice_.bankruptcy_price,
                             slice_.needs_backstop || margin.needs_backstop()});
  if (previous.market == fill.market && previous.remaining_size == fill.size + fill.remaining_size &&
      (has_fee_for(previous.bankruptcy_price) || is_unabsorbed)) {
    return {};
  }
  if (margin.equity >= margin.maintenance) return "the account has its maintenance margin";
  slice_.needs_backstop = margin.needs_backstop();
  slice_.bankruptcy_price = model_.compute_bankruptcy_price(account, fill.market);
  if (fill.fee < 0 && !margin.needs_backstop()) return "the fund pays only below two-thirds of that margin";
  if (has_fee_for(slice_.bankruptcy_price) || (is_unabsorbed && margin.needs_backstop())) return {};
  return fmt::format("its fee does not follow from the bankruptcy price {}", slice_.bankruptcy_price);
}

LiquidationChecker::Objection LiquidationChecker::apply_forced_fill(Account& account, const FillEvent& fill) {
  if (fill.type == FillType::liquidation)
    model_.cancel_orders(account, account.get_group(fill.market), CancelReason::liquidation);
  const Exposure exposure = model_.get_exposure(account, fill.market);
  if (fill.size > exposure.position.get_closable_size(fill.side)) return "it does not only close a position";
  FillEvent terms{std::nullopt, fill.market, fill.side, fill.type, fill.price, fill.size};
  if (fill.type == FillType::liquidation) {
    if (Objection objection = check_liquidation_terms(account, fill)) return objection;
    terms.remaining_size = fill.remaining_size;
    terms.fee = fill.fee;
    has_closed_at_mark_ |= fill.price == model_.markets[fill.market].mark && fill.fee == 0;
    if (slice_.needs_backstop) ++backstop_counts_[{fill.market, fill.side, fill.price, fill.size}];
  }
  if (fill.type == FillType::auto_deleverage)
    --backstop_counts_[{fill.market, get_opposite(fill.side), fill.price, fill.size}];
  const Market& market = model_.markets[fill.market];
  const PlannedFill planned = plan_fill(market, exposure, terms);
  const Int128 equity = planned.exposure.get_group_margin(market).equity;
  if (fill.type == FillType::auto_deleverage &&
      equity < std::min<Int128>(exposure.get_group_margin(market).equity, 0) &&
      equity + model_.compute_recoverable_loss(account, fill.market) < 0)
    return "it takes the account's equity below zero";
  model_.apply_fill(account, planned);
  if (fill.type == FillType::liquidation) {
    const bool is_under_water =
        model_.compute_liquidation_margin(account, account.get_group(fill.market)).is_under_water();
    account.get_liquidation_flag(account.get_group(fill.market)) = is_under_water;
  }
  return {};
}

LiquidationChecker::Objection LiquidationChecker::check_counterparties() const {
  for (const auto& [trade, count] : unmatched_counts_) {
    const auto& [market, side, price, size] = trade;
    if (count != 0) return fmt::format("a liquidation of {} lots at {} in market {} lacks a side", size, price, market);
  }
  for (const auto& [trade, count] : backstop_counts_) {
    if (count < 0)
      return fmt::format("market {} deleveraged an account with two-thirds of its maintenance margin",
                         std::get<0>(trade));
  }
  return {};
}

LiquidationChecker::Objection LiquidationChecker::check_priority() const {
  for (const auto& [key, last_priority] : last_filled_priorities_) {
    const auto& book = model_.markets[key.first].books[get_index(key.second)];
    // An order that fired in this part of the block may have entered the book after that fill.
    const auto best =
        std::ranges::find_if(book, [&](const auto& entry) { return entry.first.second < first_sequence_; });
    if (best == book.end() || best->first >= last_priority) continue;
    return fmt::format("a liquidation in market {} passed over order {} of trader {}", key.first, best->second.second,
                       best->second.first);
  }
  return {};
}

void LiquidationChecker::sequence_fired_orders() {
  for (const auto& [priority, key] : fired_orders_) {
    Account& account = model_.accounts[key.first];
    if (!account.orders.contains(key.second)) continue;
    const RestingOrder order = account.orders.at(key.second);
    model_.reduce_order(account, order.id, order.size);
    model_.insert_order(account, order);
  }
}

}  // namespace tuvalo::audit
