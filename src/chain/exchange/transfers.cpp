#include "exchange/transfers.hpp"

#include "exchange/collateral.hpp"
#include "util/assert.hpp"

namespace tuvalo::exchange {
namespace {

// Returns the most that may leave `account`, if `amount` is within it.
Result<Wide, TradingRefusal> check_outflow(const State& state, AccountIndex account, Money amount) {
  if (amount.value <= 0) return refuse(TradingRefusal::invalid_amount);
  if (state.treasury.bad_debt > 0) return refuse(TradingRefusal::withdrawals_gated);
  const WithdrawalLimit limit = compute_withdrawal_limit(state, account);
  if (amount.value > limit.amount) return refuse(limit.refusal);
  // Unrealized profit can exceed the deposits while an inherited bankruptcy waits.
  if (amount.value > state.treasury.net_deposits) return refuse(TradingRefusal::withdrawals_gated);
  return limit.amount;
}

void remove_cash(State& state, AccountIndex account, Money amount) {
  add_cash(state.accounts[account], -amount.value);
  state.queue_review(account);
}

void add_hold(State& state, const TransferHold& hold) {
  state.transfer_holds.push_back(hold);
  state.held_transfer_sums[hold.account] += hold.amount.value;
}

}  // namespace

TradingResult withdraw(State& state, AccountIndex account, Money amount) {
  TUVALO_TRY(check_outflow(state, account, amount));
  state.treasury.net_deposits -= amount.value;
  remove_cash(state, account, amount);
  state.emit(account, protocol::WithdrawalEvent{-amount});
  return {};
}

TradingResult transfer(State& state, AccountIndex sender, std::optional<AccountIndex> recipient, Money amount,
                       Money fee) {
  const Wide limit = TUVALO_TRY(check_outflow(state, sender, amount));
  const auto held = state.held_transfer_sums.find(sender);
  if (held != state.held_transfer_sums.end() && amount.value > limit - held->second)
    return refuse(TradingRefusal::transfer_on_hold);
  // This check is the last, so learning that an account exists costs a transfer to it.
  if (!recipient) return refuse(TradingRefusal::unknown_recipient);
  TUVALO_ASSERT(*recipient != sender && fee.value >= 0 && fee <= amount);

  remove_cash(state, sender, amount);
  state.emit(sender, protocol::TransferEvent{-amount});
  const Money credit = amount - fee;
  record_free_margin(state, state.accounts[*recipient]);
  add_cash(state.accounts[*recipient], credit.value);
  state.treasury.credit(state.treasury.fees, fee.value);
  if (credit.value > 0) add_hold(state, {*recipient, credit, state.height});
  state.emit(*recipient, protocol::TransferEvent{credit, fee});
  return {};
}

void expire_transfer_holds(State& state) {
  auto& holds = state.transfer_holds;
  for (; !holds.empty() && state.height - holds.front().height >= transfer_hold_blocks; holds.pop_front()) {
    const auto sum = state.held_transfer_sums.find(holds.front().account);
    sum->second -= holds.front().amount.value;
    if (sum->second == 0) state.held_transfer_sums.erase(sum);
  }
}

void decode_transfer_holds(Decoder& decoder, State& state) {
  uint64_t previous_height = 0;
  for (const TransferHold& hold : decoder.read<std::vector<TransferHold>>()) {
    if (hold.account >= state.accounts.get_count() || hold.amount.value <= 0 || hold.height > state.height ||
        hold.height < std::exchange(previous_height, hold.height))
      return decoder.fail("the hold of a transfer is invalid");
    add_hold(state, hold);
  }
}

}  // namespace tuvalo::exchange
