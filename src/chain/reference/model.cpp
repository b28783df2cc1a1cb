// The order of work in a block, and transfers.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

Model::Model(const std::vector<MarketParameters>& markets, uint32_t account_count, Bug bug)
    : bug_(bug), traders_(account_count) {
  for (const MarketParameters& parameters : markets) add_market(parameters);
}

void Model::begin_block(uint64_t height, uint64_t time_ms) {
  height_ = height;
  time_ms_ = time_ms;
  has_found_bankrupt_positions_ = false;
  ++block_count_;
  steps_ = {};
  bulk_cancels_left_ = 8'192;
  invalidate_valuations();
  erase_empty_holdings();
  expire_recent_marks();
  expire_blocked_ids();
  fire_switches();
}

void Model::end_block() {
  find_bankrupt_positions();
  run_funding();
  find_bankrupt_positions();
  run_triggers();
  run_liquidations();
  for (size_t market = 0; market < listings_.size(); ++market) {
    if (listings_[market].state == MarketState::settled) close_settled_market(market);
  }
  if (std::ranges::any_of(listings_, [](const Listing& listing) { return !listing.bankrupt_positions.empty(); })) {
    has_found_bankrupt_positions_ = false;
    find_bankrupt_positions();
    run_triggers();
  }
  finish_deferred_cancels();
  trim_unbacked_state();
  previous_block_time_ms_ = time_ms_;
}

Refusal Model::apply(AccountIndex account, const TradingAction& action) {
  if (account >= traders_.size()) return TradingRefusal::unknown_account;
  find_bankrupt_positions();
  const auto market =
      std::visit([](const auto& alternative) { return std::optional<MarketId>(alternative.market); }, action);
  if (market && *market >= listings_.size()) return TradingRefusal::unknown_market;
  return std::visit([&](const auto& alternative) { return act(account, alternative); }, action);
}

// Without `account`, the deposit goes to the insurance fund.
Refusal Model::deposit(std::optional<AccountIndex> account, int64_t amount) {
  if (amount <= 0) return TradingRefusal::invalid_amount;
  if (net_deposits_ + amount > raise_two(62)) return TradingRefusal::overflow;
  net_deposits_ += amount;
  if (account) {
    traders_[*account].cash += amount;
    events.push_back({*account, DepositEvent{Money(amount)}});
  } else {
    receive_income(fund_, amount);
  }
  return std::nullopt;
}

void Model::take_collected_fees() {
  const Integer amount = std::min(fees_, net_deposits_);
  fees_ -= amount;
  net_deposits_ -= amount;
}

Refusal Model::withdraw(AccountIndex account, int64_t amount) {
  if (amount <= 0) return TradingRefusal::invalid_amount;
  if (bad_debt_ > 0) return TradingRefusal::withdrawals_gated;
  find_bankrupt_positions();
  if (has_pending_bankruptcy()) return TradingRefusal::liquidation_pending;
  if (const Refusal refusal = check_removal(account, Group(), amount)) return refusal;
  if (amount > net_deposits_) return TradingRefusal::withdrawals_gated;
  net_deposits_ -= amount;
  traders_[account].cash -= amount;
  events.push_back({account, WithdrawalEvent{Money(-amount)}});
  return std::nullopt;
}

}  // namespace tuvalo::reference
