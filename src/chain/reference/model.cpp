// The order of work in a block, and transfers.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

Model::Model(const std::vector<MarketParameters>& markets, uint32_t account_count, Bug bug)
    : bug_(bug), traders_(account_count) {
  for (const MarketParameters& parameters : markets) add_market(parameters);
}

void Model::begin_block(uint64_t height, uint64_t time_ms, const RiskWork& work) {
  height_ = height;
  time_ms_ = time_ms;
  ++block_count_;
  last_old_sequence_ = next_sequence_;
  steps_ = {};
  block_work_ = work_ = work;
  bulk_cancels_left_ = 8'192;
  invalidate_valuations();
  erase_empty_holdings();
  for (size_t market = 0; market < listings_.size(); ++market) update_freeze(market);
  expire_recent_marks();
  expire_rankings();
  expire_blocked_ids();
  fire_switches();
  cancel_expired_orders();
}

void Model::end_block() {
  run_funding();
  update_marks();
  match_crossed_pegs();
  run_triggers();
  check_changed_accounts();
  is_review_behind_ = move_.step_count > 0 || !review_accounts();
  bool are_marks_current = true;
  for (size_t market = 0; market < listings_.size(); ++market) are_marks_current &= !is_suspended(market);
  if (!is_review_behind_ && are_marks_current) run_liquidations();
  cancel_unfillable_orders();
  if (move_.step_count == 0) close_settled_markets();
  finish_deferred_cancels();
  trim_unbacked_state();
  cancel_unfilled_attachments();
  previous_block_time_ms_ = time_ms_;
}

Refusal Model::apply(AccountIndex account, const TradingAction& action) {
  if (account >= traders_.size()) return TradingRefusal::unknown_account;
  record_free_margin(account);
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
    fund_ += amount;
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
  if (const Refusal refusal = check_removal(account, Group(), amount)) return refusal;
  net_deposits_ -= amount;
  traders_[account].cash -= amount;
  queue_review(account);
  events.push_back({account, WithdrawalEvent{Money(-amount)}});
  return std::nullopt;
}

Refusal Model::transfer(AccountIndex sender, std::optional<AccountIndex> recipient, int64_t amount, int64_t fee) {
  if (amount <= 0) return TradingRefusal::invalid_amount;
  if (const Refusal refusal = check_removal(sender, Group(), amount)) return refusal;
  Integer held;
  for (const auto& [height, received] : traders_[sender].received_transfers) {
    if (height + 40 > height_ && bug_ != Bug::no_transfer_hold) held += received;
  }
  if (check_removal(sender, Group(), held + amount)) return TradingRefusal::transfer_on_hold;
  if (!recipient) return TradingRefusal::unknown_recipient;
  record_free_margin(*recipient);
  traders_[sender].cash -= amount;
  traders_[*recipient].cash += amount - fee;
  traders_[*recipient].received_transfers[height_] += amount - fee;
  fees_ += fee;
  queue_review(sender);
  events.push_back({sender, TransferEvent{Money(-amount)}});
  events.push_back({*recipient, TransferEvent{Money(amount - fee), Money(fee)}});
  return std::nullopt;
}

}  // namespace tuvalo::reference
