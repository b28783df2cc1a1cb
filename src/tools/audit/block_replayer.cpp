#include "audit/block_replayer.hpp"

#include <algorithm>

namespace tuvalo::audit {
namespace {

template <class T>
Objection find_difference(std::string_view name, const std::vector<T>& expected, const std::vector<T>& actual) {
  if (expected == actual) return std::nullopt;
  const auto [left, right] = std::ranges::mismatch(expected, actual);
  return fmt::format("expected {} {} to be {}, got {}", name, left - expected.begin(),
                     left == expected.end() ? "absent" : format_value(*left),
                     right == actual.end() ? "none" : format_value(*right));
}

std::set<MarketId> list_filled_markets(const std::vector<TradingEvent>& events) {
  std::set<MarketId> markets;
  for (const TradingEvent& event : events) {
    if (const auto* fill = std::get_if<FillEvent>(&event)) markets.insert(fill->market);
  }
  return markets;
}

template <class Action>
const Action* find_action(const ExecutedOrder& order) {
  return order.action ? std::get_if<Action>(std::get_if<TradingAction>(&*order.action)) : nullptr;
}

}  // namespace

BlockReplayer::BlockReplayer(const Genesis& genesis, const InitialAccounts& accounts, ModelFactory make_model)
    : model_(make_model(genesis, accounts.trader_count)),
      account_indexes_(accounts.trader_count),
      fill_counts_(accounts.trader_count),
      are_funded_(accounts.trader_count, accounts.balance >= protocol::micro_usd_per_usd),
      get_account_id_(accounts.get_account_id),
      expected_updates_(accounts.trader_count) {
  for (reference::AccountIndex account = 0; account < accounts.trader_count; ++account) {
    traders_.push_back(accounts.registration_order.empty() ? account : accounts.registration_order.at(account));
    account_indexes_.at(traders_.back()) = account;
    model_->deposit(account, Money(accounts.balance));
  }
  model_->get_events().clear();
}

BlockReplayer::ExpectedUpdate& BlockReplayer::get_expected_update(TraderIndex trader) {
  ExpectedUpdate& expected = expected_updates_[trader];
  if (!std::exchange(expected.is_present, true)) updated_traders_.push_back(trader);
  return expected;
}

void BlockReplayer::collect_events() {
  for (const auto& [account, event] : model_->get_events()) {
    const TraderIndex trader = traders_[account];
    ExpectedUpdate& expected = get_expected_update(trader);
    expected.events.push_back(event);
    if (version_ < protocol::fill_number_version || !std::holds_alternative<FillEvent>(event)) continue;
    ++fill_counts_[trader];
    if (expected.first_fill_number == 0) expected.first_fill_number = fill_counts_[trader];
  }
  model_->get_events().clear();
}

Objection BlockReplayer::apply_public_result(const PublicResult& result) {
  if (result.is_epoch_start) model_->take_collected_fees();
  for (const auto& [market, parameters] : result.market_changes) {
    if (market > model_->get_market_count()) return fmt::format("market {} changed before it was listed", market);
    model_->set_market(market, parameters);
  }
  for (const auto& [market, state, price] : result.market_states) {
    if (market >= model_->get_market_count() || !model_->set_market_state(market, state, price))
      return fmt::format("market {} cannot become {} at the price {}", market, get_name(state), price);
  }
  if (result.insurance_deposit.value != 0 && model_->deposit(std::nullopt, result.insurance_deposit))
    return fmt::format("the insurance fund cannot take the deposit {}", result.insurance_deposit);
  for (const auto& [market, price] : result.oracle_prices) {
    if (market >= model_->get_market_count() || model_->set_oracle_price(market, price))
      return fmt::format("market {} cannot take the price {}", market, price);
  }
  return std::nullopt;
}

// Attestations are encrypted, so only the updates show in which block a deposit is credited.
Objection BlockReplayer::apply_deposits(std::span<const UpdateRecord* const> updates) {
  for (const UpdateRecord* record : updates) {
    for (const TradingEvent& event : record->update.events) {
      const auto* deposit = std::get_if<DepositEvent>(&event);
      if (deposit == nullptr) continue;
      if (requested_deposits_.extract({record->trader, deposit->amount.value}).empty())
        return fmt::format("trader {} was credited {}, which no history deposited", record->trader, deposit->amount);
      model_->deposit(account_indexes_[record->trader], deposit->amount);
      if (deposit->amount.value >= protocol::micro_usd_per_usd) are_funded_[record->trader] = true;
    }
  }
  return std::nullopt;
}

std::optional<Refusal> BlockReplayer::apply_withdrawal(const ExecutedOrder& order, const Withdraw& request) {
  if (request.amount < protocol::min_withdrawal) return ActionRefusal::below_min_withdrawal;
  // An EVM address is a number from 1 to 2^160 - 1, so its first non-zero byte is one of the last 20.
  const auto first_digit = std::ranges::find_if(request.destination, [](uint8_t byte) { return byte != 0; });
  const auto byte_count = request.destination.end() - first_digit;
  if ((byte_count < 1 && version_ > protocol::first_protocol_version) ||
      (byte_count > 20 && version_ > protocol::last_frozen_version))
    return ActionRefusal::invalid_destination;
  // The queue of withdrawals is not modelled, so this refusal is taken from the update.
  if (order.reported_refusal == Refusal(ActionRefusal::withdrawal_queue_full)) return order.reported_refusal;
  if (const auto refusal = model_->withdraw(account_indexes_[order.trader], request.amount)) return *refusal;
  get_expected_update(order.trader).withdrawals.push_back(request);
  return std::nullopt;
}

std::optional<Refusal> BlockReplayer::apply_transfer(TraderIndex sender, const protocol::Transfer& request) {
  if (request.amount < protocol::min_transfer) return ActionRefusal::below_min_transfer;
  for (auto trader = static_cast<TraderIndex>(traders_by_id_.size()); trader < traders_.size(); ++trader)
    traders_by_id_.emplace(get_account_id_(trader), trader);
  const auto entry = traders_by_id_.find(request.recipient);
  if (entry == traders_by_id_.end())
    return model_->transfer(account_indexes_[sender], std::nullopt, request.amount, {});
  const TraderIndex recipient = entry->second;
  if (recipient == sender) return ActionRefusal::invalid_destination;
  const Money fee = are_funded_[recipient] ? Money(0) : protocol::activation_fee;
  if (const auto refusal = model_->transfer(account_indexes_[sender], account_indexes_[recipient], request.amount, fee))
    return *refusal;
  are_funded_[recipient] = true;
  return std::nullopt;
}

std::optional<Refusal> BlockReplayer::apply_operation(const ExecutedOrder& order, uint64_t time_ms) {
  if (order.reported_refusal == Refusal(ActionRefusal::skipped)) return order.reported_refusal;  // See StreamChecker.
  if (!order.action) return order.reported_refusal;
  if (time_ms > order.expiry_time_ms) return ActionRefusal::expired;
  if (const auto* request = std::get_if<Withdraw>(&*order.action)) return apply_withdrawal(order, *request);
  if (const auto* request = std::get_if<protocol::Transfer>(&*order.action))
    return apply_transfer(order.trader, *request);
  const auto* action = std::get_if<TradingAction>(&*order.action);
  if (action == nullptr) throw std::runtime_error("a history holds a change of keys, which is not modelled");
  const reference::AccountIndex account = account_indexes_[order.trader];
  // Which old gaps between its ids an account has closed is not modelled.
  const auto* placement = std::get_if<PlaceOrder>(action);
  if (order.reported_refusal == Refusal(TradingRefusal::client_order_id_too_old) && placement != nullptr &&
      model_->may_be_too_old(account, placement->client_order_id))
    return order.reported_refusal;
  return model_->apply(account, *action);
}

// Each has its outcome and its event at its position all the same.
void BlockReplayer::apply_resting_cancels(std::span<const ExecutedOrder> orders, uint64_t time_ms) {
  for (const ExecutedOrder& order : orders) {
    const auto* cancel = find_action<protocol::CancelOrder>(order);
    const reference::AccountIndex account = account_indexes_[order.trader];
    if (cancel == nullptr || time_ms > order.expiry_time_ms || !model_->is_resting(account, *cancel)) continue;
    model_->apply(account, *cancel);
    early_cancel_events_.emplace(&order, model_->get_events().at(0).event);
    model_->get_events().clear();
  }
}

// The outcome gets the model's events.
void BlockReplayer::add_outcome(const ExecutedOrder& order, const std::optional<Refusal>& refusal) {
  ExpectedUpdate& expected = get_expected_update(order.trader);
  const auto first_event_index = static_cast<uint32_t>(expected.events.size());
  collect_events();
  expected.outcomes.push_back({order.id, order.position, refusal, first_event_index,
                               static_cast<uint32_t>(expected.events.size()) - first_event_index});
}

void BlockReplayer::apply_order(const ExecutedOrder& order, uint64_t time_ms) {
  if (const auto early = early_cancel_events_.find(&order); early != early_cancel_events_.end()) {
    model_->get_events().push_back({account_indexes_[order.trader], early->second});
    return add_outcome(order, std::nullopt);
  }
  const std::optional<Refusal> refusal = apply_operation(order, time_ms);
  if (refusal && order.atomic_bundle_id && find_action<protocol::CancelOrder>(order) != nullptr)
    failed_bundle_ids_.insert(*order.atomic_bundle_id);
  add_outcome(order, refusal);
}

size_t BlockReplayer::apply_next_orders(std::span<const ExecutedOrder> orders, uint64_t time_ms) {
  const ExecutedOrder& first = orders.front();
  if (!first.atomic_bundle_id || find_action<protocol::CancelOrder>(first) != nullptr ||
      first.reported_refusal == Refusal(ActionRefusal::skipped)) {
    apply_order(first, time_ms);
    return 1;
  }
  std::vector<PlaceOrder> placements;
  for (const ExecutedOrder& order : orders) {
    if (order.atomic_bundle_id != first.atomic_bundle_id) break;
    const auto* placement = find_action<PlaceOrder>(order);
    if (placement == nullptr || !is_passive(*placement))
      throw std::runtime_error("a history holds an invalid atomic bundle, which is not modelled");
    placements.push_back(*placement);
  }
  orders = orders.first(placements.size());
  const reference::AccountIndex account = account_indexes_[first.trader];
  const bool has_failed_cancel = failed_bundle_ids_.erase(*first.atomic_bundle_id) != 0;
  if (has_failed_cancel || time_ms > first.expiry_time_ms) {
    for (const ExecutedOrder& order : orders)
      add_outcome(order, has_failed_cancel ? ActionRefusal::bundle_failed : ActionRefusal::expired);
    return orders.size();
  }
  const auto failure = model_->place_all_or_none(account, placements);
  const auto events = std::exchange(model_->get_events(), {});
  for (size_t index = 0; index < orders.size(); ++index) {
    std::optional<Refusal> refusal;
    if (failure) refusal = index == failure->first ? Refusal(failure->second) : ActionRefusal::bundle_failed;
    if (!failure) model_->get_events().push_back(events.at(index));
    add_outcome(orders[index], refusal);
  }
  return orders.size();
}

Objection BlockReplayer::compare_update(TraderIndex trader, const AccountUpdate& update) {
  const ExpectedUpdate& expected = get_expected_update(trader);
  if (Objection difference = find_difference("outcome", expected.outcomes, update.outcomes)) return difference;
  if (const size_t count = expected.events.size();
      count < update.events.size() && std::ranges::equal(expected.events, std::span(update.events).first(count)))
    return fmt::format("event {} is {}, but no order or liquidation causes it", count,
                       format_value(update.events[count]));
  if (Objection difference = find_difference("event", expected.events, update.events)) return difference;

  std::vector<Withdraw> withdrawals;
  withdrawals.reserve(update.withdrawals.size());
  for (const auto& [id, amount, destination] : update.withdrawals) withdrawals.push_back({amount, destination});
  if (Objection difference = find_difference("withdrawal", expected.withdrawals, withdrawals)) return difference;

  const reference::AccountIndex account = account_indexes_[trader];
  if (const Money balance = model_->get_balance(account); balance != update.balance)
    return fmt::format("expected the balance {}, got {}", balance, update.balance);
  if (expected.first_fill_number != update.first_fill_number)
    return fmt::format("expected first_fill_number to be {}, got {}", expected.first_fill_number,
                       update.first_fill_number);

  std::vector<PositionUpdate> positions;
  for (const MarketId market : list_filled_markets(expected.events))
    positions.push_back(model_->get_position(account, market));
  return find_difference("position", positions, update.positions);
}

Objection BlockReplayer::replay_block(const PublishedResult& result, std::span<const ExecutedOrder> orders,
                                      std::span<const UpdateRecord* const> updates) {
  for (const TraderIndex trader : std::exchange(updated_traders_, {})) expected_updates_[trader] = {};
  version_ = result.block.version;
  model_->begin_block(result.block);
  if (Objection objection = apply_public_result(result.public_result)) return objection;
  if (Objection objection = apply_deposits(updates)) return objection;
  const bool are_cancels_first = reference::Rules(version_).cancels_precede_mark_move;
  if (!are_cancels_first) model_->update_marks();
  collect_events();
  early_cancel_events_.clear();
  if (version_ > protocol::last_frozen_version) apply_resting_cancels(orders, result.block.time_ms);
  if (are_cancels_first) model_->update_marks();
  collect_events();
  while (!orders.empty()) orders = orders.subspan(apply_next_orders(orders, result.block.time_ms));
  model_->end_block();
  collect_events();

  std::vector<protocol::FundingRate> rates;
  for (const auto& [market, rate_ppb] : std::exchange(model_->get_funding_rates_ppb(), {}))
    rates.push_back({market, rate_ppb});
  if (Objection difference = find_difference("funding rate", rates, result.public_result.funding_rates))
    return difference;
  for (const UpdateRecord* record : updates) {
    if (const Objection objection = compare_update(record->trader, record->update))
      return fmt::format("for trader {}, {}", record->trader, *objection);
  }
  return std::nullopt;
}

}  // namespace tuvalo::audit
