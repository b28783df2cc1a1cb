#include "check/exchange_replay.hpp"

namespace tuvalo::check {
namespace {

using protocol::AccountUpdate;

std::string describe_event(const std::vector<protocol::TradingEvent>& events, size_t index) {
  if (index >= events.size()) return "no event";
  const auto* fill = std::get_if<protocol::FillEvent>(&events[index]);
  if (fill == nullptr) return fmt::format("the event encoded as {}", to_hex(encode(events[index])));
  return fmt::format("a {} fill to {} {} lots at {} ticks in market {} that changes the balance by {}",
                     get_name(fill->type), get_name(fill->side), fill->size, fill->price, fill->market, fill->amount);
}

std::string describe_outcome(const std::vector<protocol::OrderOutcome>& outcomes, size_t index) {
  if (index >= outcomes.size()) return "no outcome";
  const protocol::OrderOutcome& outcome = outcomes[index];
  return fmt::format("order {} at position {} {} with {} events from index {}", to_hex(outcome.order_id),
                     outcome.position,
                     outcome.refusal ? fmt::format("refused as {}", protocol::get_name(*outcome.refusal)) : "accepted",
                     outcome.event_count, outcome.first_event_index);
}

template <class T>
size_t find_first_mismatch(const std::vector<T>& left, const std::vector<T>& right) {
  return std::ranges::mismatch(left, right).in1 - left.begin();
}

}  // namespace

Result<ExchangeReplay> ExchangeReplay::create(const protocol::Genesis& genesis) {
  ExchangeReplay replay;
  for (const protocol::MarketParameters& market : genesis.markets) TUVALO_TRY(replay.exchange_.add_market(market));
  TUVALO_TRY(replay.apply_public_result({.insurance_deposit = genesis.insurance_fund}));
  return replay;
}

Result<> ExchangeReplay::add_traders(std::vector<uint32_t> traders, protocol::Money balance) {
  traders_ = std::move(traders);
  accounts_.resize(traders_.size());
  update_heights_.resize(traders_.size());
  for (const uint32_t trader : traders_) {
    const exchange::AccountIndex account = accounts_[trader] = exchange_.add_account();
    if (balance.value != 0 && !exchange_.deposit(account, balance))
      return make_error("the initial balance {} is invalid", balance);
  }
  return {};
}

Result<> ExchangeReplay::apply_public_result(const protocol::PublicResult& result) {
  if (result.is_epoch_start) exchange_.take_collected_fees();
  for (const auto& [market, parameters] : result.market_changes) {
    if (market == exchange_.get_market_count()) {
      TUVALO_TRY(exchange_.add_market(parameters));
    } else {
      TUVALO_TRY(exchange_.update_market(market, parameters));
    }
  }
  if (result.insurance_deposit.value != 0 && !exchange_.deposit_to_insurance_fund(result.insurance_deposit)) {
    return make_error("the insurance deposit {} is invalid", result.insurance_deposit);
  }
  for (const auto& [market, price] : result.oracle_prices) {
    if (!exchange_.set_oracle_price(market, price))
      return make_error("the price {} of market {} is invalid", price, market);
  }
  return {};
}

void ExchangeReplay::collect_events(ExpectedUpdates& updates) {
  for (const auto& [account, event] : exchange_.get_events().subspan(collected_event_count_)) {
    updates[traders_[account]].events.push_back(event);
    fill_count_ += load::is_counted_fill(event);
    ++collected_event_count_;
  }
}

Result<ExpectedUpdates> ExchangeReplay::apply_block(const protocol::Block& block, const protocol::PublicResult& result,
                                                    std::span<const load::DepositRecord> deposits,
                                                    std::span<const ExecutedOrder> orders) {
  ExpectedUpdates updates;
  exchange_.begin_block(block.height.value, block.time_ms);
  collected_event_count_ = 0;
  TUVALO_TRY(apply_public_result(result));
  for (const load::DepositRecord& deposit : deposits) {
    if (!exchange_.deposit(accounts_.at(deposit.trader), deposit.amount))
      return make_error("the deposit of {} is invalid", deposit.amount);
  }
  collect_events(updates);

  for (const auto& [position, order] : orders) {
    AccountUpdate& update = updates[order->trader];
    protocol::OrderOutcome outcome{
        .order_id = order->id, .position = position, .first_event_index = static_cast<uint32_t>(update.events.size())};
    if (block.time_ms > order->expiry.time_ms) {
      outcome.refusal = protocol::ActionRefusal::expired;
    } else if (const auto applied = exchange_.apply(accounts_.at(order->trader), order->action); !applied) {
      outcome.refusal = applied.error();
    }
    collect_events(updates);
    outcome.event_count = update.events.size() - outcome.first_event_index;
    update.outcomes.push_back(outcome);
  }
  exchange_.end_block();
  collect_events(updates);

  for (auto& [trader, update] : updates) {
    update.balance = exchange_.get_balance(accounts_[trader]);
    update.previous_height = std::exchange(update_heights_.at(trader), block.height);
  }
  return updates;
}

std::optional<std::string> find_difference(const AccountUpdate& expected, const AccountUpdate& actual) {
  if (expected.events != actual.events) {
    const size_t index = find_first_mismatch(expected.events, actual.events);
    return fmt::format("expected {}, got {}", describe_event(expected.events, index),
                       describe_event(actual.events, index));
  }
  if (expected.outcomes != actual.outcomes) {
    const size_t index = find_first_mismatch(expected.outcomes, actual.outcomes);
    return fmt::format("expected {}, got {}", describe_outcome(expected.outcomes, index),
                       describe_outcome(actual.outcomes, index));
  }
  if (expected.balance != actual.balance)
    return fmt::format("expected the balance {}, got {}", expected.balance, actual.balance);
  if (expected.previous_height.value != 0 && expected.previous_height != actual.previous_height) {
    return fmt::format("expected the previous update at height {}, got {}", expected.previous_height,
                       actual.previous_height);
  }
  return {};
}

}  // namespace tuvalo::check
