#include "audit/fill_checker.hpp"

#include <algorithm>

namespace tuvalo::audit {
namespace {

// A client may miss the updates of its run's last blocks.
constexpr Height run_end_blocks = 60;
constexpr Height solvency_scan_blocks = 50;
// An account below two-thirds of maintenance margin must be traded out within this many blocks.
constexpr Height max_insolvent_blocks = 200;

constexpr Height max_deferred_cancel_blocks = 200;
constexpr int64_t min_withdrawal = one_usd;

constexpr size_t prefetch_distance = 4;

void prefetch_bytes(const void* data, size_t size) {
  constexpr size_t cache_line_size = 64;
  constexpr size_t max_size = 8 * cache_line_size;
  if (data == nullptr) return;
  for (size_t offset = 0; offset < std::min(size, max_size); offset += cache_line_size)
    __builtin_prefetch(static_cast<const char*>(data) + offset);
}

// The recomputation waits mostly for memory, so accounts are fetched in two steps before their orders.
void prefetch_accounts(const std::vector<Account>& accounts, std::span<const ExecutedOrder> orders) {
  if (orders.size() <= 2 * prefetch_distance) return;
  const auto get_account = [&](size_t index) -> const Account& {
    return accounts[std::min<size_t>(orders[index].trader, accounts.size() - 1)];
  };
  prefetch_bytes(&get_account(2 * prefetch_distance), sizeof(Account));
  const Account& account = get_account(prefetch_distance);
  if (account.is_touched) return;
  if (!account.positions.empty())
    prefetch_bytes(&*account.positions.begin(), account.positions.size() * sizeof(*account.positions.begin()));
  prefetch_bytes(account.outcomes.data(), 2 * sizeof(OrderOutcome));
  prefetch_bytes(account.events.data(), 2 * sizeof(TradingEvent));
}

AccountUpdate remove_deferred_cancels(Account& account, AccountUpdate update) {
  std::vector<uint32_t> new_indexes;
  for (const TradingEvent& event : std::exchange(update.events, {})) {
    new_indexes.push_back(update.events.size());
    if (!ExchangeModel::take_deferred_cancel(account, event)) update.events.push_back(event);
  }
  new_indexes.push_back(update.events.size());
  for (OrderOutcome& outcome : update.outcomes) {
    const size_t end_index = size_t{outcome.first_event_index} + outcome.event_count;
    if (end_index >= new_indexes.size()) continue;
    outcome.first_event_index = new_indexes[outcome.first_event_index];
    outcome.event_count = new_indexes[end_index] - outcome.first_event_index;
  }
  return update;
}

// The block in which an account's state is trimmed depends on other clients' registrations, so it is taken from
// `event`. Returns false unless the rules allow that event.
bool remove_unbacked_state(ExchangeModel& model, Account& account, const TradingEvent& event) {
  if (const auto* settings = std::get_if<MarginSettingsEvent>(&event))
    return reset_settings(model, account, settings->market);
  if (model.version < 3 || model.get_collateral(account) >= one_usd || account.count_open_positions() > 0) return false;
  const size_t event_count = account.events.size();
  model.cancel_unbacked_orders(account, 0);
  return account.events.size() > event_count;
}

uint64_t count_unknown_orders(const PublishedResult& result, const BlockOrders& orders) {
  // Without the bodies a copy looks like another client's order, but only the latter leaves a gap in the positions.
  const bool has_positions = orders.is_pruned && result.block.get_version() > 1 && !orders.executed.empty();
  const uint64_t total_count =
      has_positions ? orders.executed.back().position + 1 : result.certificate.header.order_count;
  return total_count - std::min(total_count, orders.known_envelope_count);
}

void extend_coverage(Account& account, Height run_last_height) {
  account.covered_height =
      std::max(account.covered_height, std::max(run_last_height, run_end_blocks + 1) - run_end_blocks);
}

template <class T>
std::optional<std::string> find_difference(std::string_view name, const std::vector<T>& expected,
                                           const std::vector<T>& actual) {
  if (expected == actual) return {};
  const auto [left, right] = std::ranges::mismatch(expected, actual);
  return fmt::format("expected {} {} to be {}, got {}", name, left - expected.begin(),
                     left == expected.end() ? "absent" : format_value(*left),
                     right == actual.end() ? "none" : format_value(*right));
}

}  // namespace

FillChecker::FillChecker(const Genesis& genesis, const InitialAccounts& accounts, Findings& findings)
    : findings_(findings) {
  for (const MarketParameters& parameters : genesis.markets) model_.markets.push_back({{parameters}});
  account_indexes_.resize(accounts.trader_count);
  for (uint32_t index = 0; index < accounts.trader_count; ++index) {
    const TraderIndex trader = accounts.registration_order.empty() ? index : accounts.registration_order.at(index);
    model_.accounts.push_back({trader, index, accounts.balance});
    account_indexes_.at(trader) = index;
  }
  model_.treasury.min_net_deposits = Int128{accounts.balance} * accounts.trader_count;
}

Account& FillChecker::get_account(TraderIndex trader) {
  if (trader >= model_.accounts.size()) throw std::runtime_error(fmt::format("the devnet has no trader {}", trader));
  return model_.accounts[account_indexes_[trader]];
}

void FillChecker::apply_public_result(const PublishedResult& result) {
  for (const auto& [market, parameters] : result.public_result.market_changes) {
    if (market == model_.markets.size()) model_.markets.emplace_back();
    if (std::exchange(model_.markets.at(market).parameters, parameters).tiers != parameters.tiers) {
      for (const auto& levels : model_.markets[market].review_levels) {
        for (const auto& [level, index] : levels) model_.queue_review(model_.accounts[index]);
      }
    }
    model_.treasury.drawn_amounts.erase(market);
    ++model_.mark_version;
  }
  for (const auto& [id, state, settlement_price] : result.public_result.market_states) {
    Market& market = model_.markets.at(id);
    market.awaits_report |= market.state == MarketState::paused && model_.version > 2;
    if (state == MarketState::paused && !market.awaits_report) market.losses_in_pause.clear();
    if (state == MarketState::settled || state == market.state ||
        (state == MarketState::trading && market.state != MarketState::paused))
      market.announced_price = 0;
    if (settlement_price != 0 && state != MarketState::settled) market.announced_price = settlement_price;
    if (settlement_price != 0 && state == MarketState::settled) model_.set_mark(market, settlement_price);
    market.awaits_report &= state != MarketState::settled;
    market.state = state;
    ++model_.mark_version;
    if (market.is_settled()) market.premium_sum_ppb = market.premium_count = 0;
  }
  for (const auto& [id, price] : result.public_result.oracle_prices) model_.set_mark(model_.markets.at(id), price);
  for (Market& market : model_.markets) market.isolates_losses = model_.version > 2;
  Treasury& treasury = model_.treasury;
  treasury.fund += treasury.repay_debt(result.public_result.insurance_deposit);
  treasury.min_net_deposits += result.public_result.insurance_deposit;
}

// Attestations are encrypted, so only the updates show in which block a deposit is credited.
FillChecker::Objection FillChecker::apply_deposits(std::span<const UpdateRecord* const> updates) {
  for (const UpdateRecord* record : updates) {
    for (const TradingEvent& event : record->update.events) {
      const auto* deposit = std::get_if<DepositEvent>(&event);
      if (deposit == nullptr) continue;
      if (requested_deposits_.extract({record->trader, deposit->amount}).empty())
        return fmt::format("trader {} was credited {}, which no history deposited", record->trader, deposit->amount);
      model_.add_cash(get_account(record->trader), deposit->amount);
      model_.treasury.min_net_deposits += deposit->amount;
      model_.emit_event(get_account(record->trader), event);
    }
  }
  return {};
}

// The queue of withdrawals is not modelled, so that refusal is taken from the update.
std::optional<Refusal> FillChecker::apply_withdrawal(Account& account, const Withdraw& request,
                                                     std::optional<Refusal> reported_refusal) {
  if (request.amount < min_withdrawal) return ActionRefusal::below_min_withdrawal;
  if (reported_refusal == Refusal(ActionRefusal::withdrawal_queue_full)) return reported_refusal;
  Treasury& treasury = model_.treasury;
  const bool may_be_gated = request.amount > treasury.min_net_deposits;
  if (treasury.bad_debt > 0 || (may_be_gated && reported_refusal == Refusal(TradingRefusal::withdrawals_gated)))
    return TradingRefusal::withdrawals_gated;
  if (const Decision refusal = check_withdrawal(model_, account, request.amount)) return refusal;
  treasury.min_net_deposits -= request.amount;
  model_.add_cash(account, -request.amount);
  model_.queue_review(account);
  model_.emit_event(account, WithdrawalEvent{-request.amount});
  account.withdrawals.push_back(request);
  return {};
}

std::optional<Refusal> FillChecker::apply_order(Account& account, const ExecutedOrder& order) {
  if (order.reported_refusal == Refusal(ActionRefusal::skipped)) return order.reported_refusal;  // See StreamChecker.
  if (!order.action) return order.reported_refusal;
  if (model_.time_ms > order.expiry_time_ms) return ActionRefusal::expired;
  if (const auto* request = std::get_if<Withdraw>(&*order.action))
    return apply_withdrawal(account, *request, order.reported_refusal);
  const auto* action = std::get_if<TradingAction>(&*order.action);
  if (action == nullptr) throw std::runtime_error("a history holds a change of keys, which is not modelled");
  // Which old gaps between its ids an account has closed is not modelled.
  const auto* placement = std::get_if<PlaceOrder>(action);
  if (order.reported_refusal == Refusal(TradingRefusal::client_order_id_too_old) && placement != nullptr &&
      matcher_.may_be_too_old(account, placement->client_order_id))
    return order.reported_refusal;
  return matcher_.apply_action(account, *action);
}

void FillChecker::apply_orders(std::span<const ExecutedOrder> orders) {
  for (; !orders.empty(); orders = orders.subspan(1)) {
    const ExecutedOrder& order = orders.front();
    Account& account = get_account(order.trader);
    prefetch_accounts(model_.accounts, orders);
    model_.touch_account(account);
    extend_coverage(account, order.run_last_height);
    OrderOutcome outcome{order.id, order.position, std::nullopt, static_cast<uint32_t>(account.events.size())};
    outcome.refusal = apply_order(account, order);
    outcome.event_count = account.events.size() - outcome.first_event_index;
    account.outcomes.push_back(outcome);
  }
}

FillChecker::Objection FillChecker::compare_update(Account& account, const AccountUpdate& update) {
  if (Objection difference = find_difference("outcome", account.outcomes, update.outcomes)) return difference;
  const bool has_expected_prefix = std::ranges::mismatch(account.events, update.events).in1 == account.events.end();
  while (has_expected_prefix && account.events.size() < update.events.size()) {
    const TradingEvent& event = update.events[account.events.size()];
    if (!remove_unbacked_state(model_, account, event))
      return fmt::format("event {} is {}, but no order or liquidation causes it", account.events.size(),
                         format_value(event));
  }
  if (Objection difference = find_difference("event", account.events, update.events)) return difference;
  std::vector<Withdraw> withdrawals;
  std::ranges::transform(update.withdrawals, std::back_inserter(withdrawals), &WithdrawalAuthorization::request);
  if (Objection difference = find_difference("withdrawal", account.withdrawals, withdrawals)) return difference;
  if (account.compute_balance() != update.balance)
    return fmt::format("expected the balance {}, got {}", account.compute_balance(), update.balance);

  boost::container::flat_map<MarketId, PositionUpdate> changes;
  for (const TradingEvent& event : account.events) {
    fired_trigger_count_ += std::holds_alternative<OrderTriggeredEvent>(event);
    withdrawal_count_ += std::holds_alternative<WithdrawalEvent>(event);
    const auto* fill = std::get_if<FillEvent>(&event);
    if (fill == nullptr) continue;
    ++fill_counts_.at(static_cast<size_t>(fill->type));
    changes[fill->market] = {fill->market, fill->position_size, fill->entry_notional};
  }
  std::vector<PositionUpdate> positions;
  for (const auto& [market, position] : changes) positions.push_back(position);
  account.is_touched = false;
  return find_difference("position", positions, update.positions);
}

FillChecker::Objection FillChecker::find_neglected_account() {
  model_.value_accounts();
  std::map<TraderIndex, Height> insolvent_since;
  for (Account& account : model_.accounts) {
    for (const auto& [id, cancel] : account.deferred_cancels) {
      if (model_.height > cancel.height + max_deferred_cancel_blocks)
        return fmt::format("trader {} was never told that its order {} ended at height {}", account.trader, id,
                           cancel.height);
    }
    const auto is_due = [&](Group group) {
      return model_.compute_liquidation_margin(account, group).needs_backstop() &&
             !model_.list_fresh_markets(account, group).empty();
    };
    if (std::ranges::none_of(account.list_groups(), is_due)) continue;
    const Height since = insolvent_since_.try_emplace(account.trader, model_.height).first->second;
    if (model_.height > since + max_insolvent_blocks)
      return fmt::format("trader {} has been due for auto-deleveraging since height {}", account.trader, since);
    insolvent_since.emplace(account.trader, since);
  }
  insolvent_since_ = std::move(insolvent_since);
  return {};
}

FillChecker::Objection FillChecker::compare_updates(std::span<const UpdateRecord* const> updates) {
  for (const UpdateRecord* record : updates) {
    Account& account = get_account(record->trader);
    model_.touch_account(account);
    const Objection objection = account.deferred_cancels.empty()
                                    ? compare_update(account, record->update)
                                    : compare_update(account, remove_deferred_cancels(account, record->update));
    if (objection) return fmt::format("for trader {}, {}", record->trader, *objection);
  }
  return {};
}

FillChecker::Objection FillChecker::recompute_block(const PublishedResult& result,
                                                    std::span<const ExecutedOrder> orders,
                                                    std::span<const UpdateRecord* const> updates) {
  const uint64_t previous_time_ms = model_.time_ms;
  model_.begin_block(result.block);
  matcher_.begin_block();
  apply_public_result(result);
  if (Objection objection = apply_deposits(updates)) return objection;
  model_.update_deficits();
  apply_orders(orders);

  const std::vector<FundingRate> rates = model_.update_funding(previous_time_ms);
  funding_rate_count_ += rates.size();
  if (Objection difference = find_difference("funding rate", rates, result.public_result.funding_rates))
    return difference;

  if (!rates.empty()) model_.update_deficits();
  matcher_.fire_triggers();
  liquidator_.recompute_block();
  if (!model_.bankrupt_accounts.empty()) {
    model_.update_deficits();
    matcher_.fire_triggers();
  }
  model_.remove_cancelled_orders();
  for (const auto& [id, amount] : model_.treasury.drawn_amounts) {
    if (amount > model_.markets[id].parameters.insurance_budget && missing_input_.empty())
      missing_input_ =
          fmt::format("protocol version {} overdrew the insurance budget of market {}", model_.version, id);
  }
  if (Objection objection = compare_updates(updates)) return objection;
  if (Objection objection = insurance_.check_block(model_, result.public_result, updates)) return objection;
  const bool is_scan_due = model_.height % solvency_scan_blocks == 0 && is_every_account_covered();
  return is_scan_due ? find_neglected_account() : Objection();
}

void FillChecker::end_block() {
  for (const TraderIndex trader : std::exchange(model_.touched_traders, {})) {
    Account& account = model_.accounts[trader];
    const bool is_missing = std::exchange(account.is_touched, false);
    account.update_height = model_.height;
    account.own_step_count = 0;
    if (is_missing && stop_cause_.empty() && missing_input_.empty() && model_.height <= account.covered_height) {
      findings_.add_violation(Promise::no_silence, "trader {} never got its update of height {}", trader,
                              model_.height);
    }
    account.outcomes.clear();
    account.events.clear();
    account.withdrawals.clear();
  }
}

bool FillChecker::is_every_account_covered() const {
  return std::ranges::all_of(model_.accounts, [&](const Account& account) {
    return account.covered_height == 0 || account.covered_height >= model_.height;
  });
}

std::vector<const UpdateRecord*> FillChecker::collect_records(std::span<const HeightRecords> records) {
  std::vector<const UpdateRecord*> updates;
  for (const HeightRecords& history : records) {
    for (const DepositRecord& deposit : history.deposits) requested_deposits_.emplace(deposit.trader, deposit.amount);
    for (const UpdateRecord& record : history.updates) {
      Account& account = get_account(record.trader);
      extend_coverage(account, history.run.last_height);
      // Runs that overlap get the same update. An account's first one credits the initial balance.
      if (std::exchange(account.received_height, model_.height) != model_.height && record.update.previous_height != 0)
        updates.push_back(&record);
    }
  }
  return updates;
}

// A slow devnet gets some registrations through two validators. The copies are no other client's orders.
uint64_t FillChecker::count_setup_copies(const BlockOrders& orders, const BlockArrivals& arrivals) {
  if (update_count_ > 0 || orders.known_envelope_count > 0 || !missing_input_.empty()) return 0;
  uint64_t copy_count = 0;
  for (const auto* carried_orders : {&arrivals.presented, &arrivals.deferred}) {
    for (const CarriedOrder& order : *carried_orders)
      copy_count += order.height == model_.height && !setup_order_ids_.insert(order.id).second;
  }
  return copy_count;
}

void FillChecker::find_missing_inputs(uint64_t unknown_envelope_count, std::span<const UpdateRecord* const> updates) {
  if (!missing_input_.empty()) return;
  // One envelope per trader, before any trading, is the devnet's registration.
  if (update_count_ == 0) setup_envelope_count_ += std::exchange(unknown_envelope_count, 0);
  if (unknown_envelope_count > 0 || setup_envelope_count_ > model_.accounts.size())
    missing_input_ = fmt::format("block {} holds orders that are in none of the histories", model_.height);
  for (const UpdateRecord* record : updates) {
    const Height expected_height = get_account(record->trader).update_height;
    if (expected_height == 0 || record->update.previous_height <= expected_height) continue;
    missing_input_ = fmt::format("no history holds the update of trader {} at height {}", record->trader,
                                 record->update.previous_height);
  }
}

void FillChecker::check_block(const PublishedResult& result, const BlockOrders& orders,
                              std::span<const HeightRecords> records, const BlockArrivals& arrivals) {
  model_.height = result.block.height;
  const std::vector<const UpdateRecord*> updates = collect_records(records);
  if (stop_cause_.empty()) {
    find_missing_inputs(count_unknown_orders(result, orders) - count_setup_copies(orders, arrivals), updates);
    if (const Objection objection = recompute_block(result, orders.executed, updates)) {
      if (missing_input_.empty())
        findings_.add_violation(Promise::determinism, "wrong result at height {}: {}", model_.height, *objection);
      stop_cause_ = fmt::format(
          "from height {} on, because {}", model_.height,
          missing_input_.empty() ? "its result is wrong" : fmt::format("{} ({})", missing_input_, *objection));
    }
    end_block();
  }
  (stop_cause_.empty() ? update_count_ : skipped_update_count_) += updates.size();
}

void FillChecker::finish(bool is_strict) {
  if (skipped_update_count_ > 0) {
    findings_.add_count("updates_not_recomputed", skipped_update_count_);
    const std::string text = fmt::format("fills were not recomputed {}", stop_cause_);
    if (is_strict) {
      findings_.add_violation(Promise::unverified, "{}", text);
    } else {
      findings_.add_note(text);
    }
  }
  findings_.add_count("updates_recomputed", update_count_);
  findings_.add_count("funding_rates_recomputed", funding_rate_count_);
  findings_.add_count("triggers_fired", fired_trigger_count_);
  findings_.add_count("withdrawals", withdrawal_count_);
  findings_.add_count("taker_fills", fill_counts_[static_cast<size_t>(FillType::taker)]);
  findings_.add_count("liquidation_fills", fill_counts_[static_cast<size_t>(FillType::liquidation)]);
  findings_.add_count("auto_deleverage_fills", fill_counts_[static_cast<size_t>(FillType::auto_deleverage)]);
}

}  // namespace tuvalo::audit
