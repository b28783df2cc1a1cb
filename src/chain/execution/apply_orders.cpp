#include "execution/state_data.hpp"
#include "util/assert.hpp"
#include "util/overloaded.hpp"

namespace tuvalo::execution {

using namespace protocol;
using exchange::AccountIndex;

namespace {

// Lets an account register once the chain holds its limit of unfunded accounts.
constexpr Money min_first_deposit{micro_usd_per_usd};

ActionResult to_action_result(const exchange::TradingResult& result) {
  return result ? ActionResult() : ActionResult(tl::unexpect, result.error());
}

class OrderApplier {
 public:
  OrderApplier(StateData& state, Effects& effects)
      : state_(state), exchange_(state.exchange), effects_(effects), height_(state.cursor.height) {}

  void credit_deposit(const Deposit& deposit) {
    state_.accounts.hold_deposit(deposit.account, deposit.amount);
    if (const auto index = state_.accounts.find_index(deposit.account)) credit_held_deposits(*index);
  }

  void apply_orders(std::span<const OpenedOrder> orders) {
    effects_.outcomes.reserve(orders.size());
    for (uint32_t position = 0; position < orders.size(); ++position) {
      if (position % exchange::prefetch_batch_size == 0) prefetch_actions(orders.subspan(position));
      const OpenedOrder& order = orders[position];
      const Height expiry = order.action.expiry.height;
      if (!order.is_valid || !ReplayWindow::is_in_window(expiry, height_)) continue;
      if (state_.replay_window.insert(expiry, order.id)) apply_order(order, position);
    }
    state_.replay_window.end_block(height_);
  }

  void collect_effects() {
    const auto events = exchange_.get_events();
    effects_.events.reserve(events.size());
    for (const auto& [index, event] : events) {
      const uint32_t slot = touch_account(index);
      effects_.events.push_back({slot, event});
      ++effects_.accounts[slot].event_count;
      if (get_cash_change(event)) ++effects_.accounts[slot].note_count;
    }
    for (TouchedAccount& touched : effects_.accounts) {
      if (!touched.index) continue;
      touched.balance = exchange_.get_balance(*touched.index);
      if (touched.note_count > 0) assign_notes(state_.accounts[*touched.index], touched);
    }
  }

 private:
  // The update that gets an order's outcome, and the outcome.
  struct Decision {
    uint32_t slot = 0;
    ActionResult result;
  };

  // Overlaps the cache misses of the next orders, which would otherwise follow one another.
  void prefetch_actions(std::span<const OpenedOrder> orders) {
    std::array<exchange::PendingAction, exchange::prefetch_batch_size> actions;
    size_t count = 0;
    for (const OpenedOrder& order : orders.first(std::min(orders.size(), actions.size()))) {
      const auto* action = std::get_if<AccountAction>(&order.action.body);
      const auto* trading = action != nullptr ? std::get_if<TradingAction>(&action->operation) : nullptr;
      const auto index = trading != nullptr ? state_.accounts.find_index(action->account) : std::nullopt;
      if (!index) continue;
      __builtin_prefetch(&state_.accounts[*index]);
      actions[count++] = {*index, trading};
    }
    exchange_.prefetch({actions.data(), count});
  }

  uint32_t get_event_count() const { return static_cast<uint32_t>(exchange_.get_events().size()); }

  void apply_order(const OpenedOrder& order, uint32_t position) {
    const uint32_t event_begin = get_event_count();
    const Decision decision = decide_order(order, position);
    ++effects_.accounts[decision.slot].outcome_count;
    RawOutcome& outcome =
        effects_.outcomes.emplace_back(RawOutcome{decision.slot, position, event_begin, get_event_count()});
    if (!decision.result) outcome.refusal = decision.result.error();
  }

  Decision decide_order(const OpenedOrder& order, uint32_t position) {
    if (!order.is_well_formed) return refuse_signer(order, ActionRefusal::malformed_action);
    const auto* action = std::get_if<AccountAction>(&order.action.body);
    if (action == nullptr) return register_account(order);

    const auto index = state_.accounts.find_index(action->account);
    const bool is_account_key = index && state_.accounts[*index].key == order.signer;
    if (!is_account_key && !(index && state_.accounts[*index].find_trade_key(order.signer, state_.time_ms))) {
      // A stranger gets the same answer whether or not the account exists.
      const bool is_own = crypto::derive_account_id(order.signer) == action->account;
      return refuse_signer(order, is_own ? ActionRefusal::not_registered : ActionRefusal::unauthorized_key);
    }
    const uint32_t slot = touch_account(*index);
    if (has_expired(order)) return {slot, tl::unexpected(ActionRefusal::expired)};
    if (!is_account_key && !std::holds_alternative<TradingAction>(action->operation)) {
      return {slot, tl::unexpected(ActionRefusal::trade_only_key)};
    }
    return {slot, apply_operation(*index, action->operation, position)};
  }

  bool has_expired(const OpenedOrder& order) const { return order.action.expiry.time_ms < state_.time_ms; }

  ActionResult apply_operation(AccountIndex index, const AccountOperation& operation, uint32_t position) {
    Account& account = state_.accounts[index];
    return std::visit(
        Overloaded{[&](const TradingAction& action) { return to_action_result(exchange_.apply(index, action)); },
                   [&](const AuthorizeKey& request) { return authorize_key(account, request); },
                   [&](const RevokeKey& request) { return revoke_key(account, request); },
                   [&](const Withdraw& request) { return withdraw(index, request, position); }},
        operation);
  }

  ActionResult authorize_key(Account& account, const AuthorizeKey& request) {
    const AuthorizeKey* existing = account.find_trade_key(request.key, state_.time_ms);
    const bool is_shortened = existing != nullptr && request.expiry_time_ms < existing->expiry_time_ms;
    TUVALO_TRY(account.authorize_key(request, state_.time_ms));
    // Sessions that logged in under the old expiry must log in again.
    if (is_shortened) effects_.revoked_keys.push_back({account.id, request.key});
    return {};
  }

  ActionResult revoke_key(Account& account, const RevokeKey& request) {
    TUVALO_TRY(account.revoke_key(request.key));
    effects_.revoked_keys.push_back({account.id, request.key});
    return {};
  }

  ActionResult withdraw(AccountIndex index, const Withdraw& request, uint32_t position) {
    if (request.amount < min_withdrawal) return tl::unexpected(ActionRefusal::below_min_withdrawal);
    if (state_.operators.withdrawals.is_full()) return tl::unexpected(ActionRefusal::withdrawal_queue_full);
    TUVALO_TRY(to_action_result(exchange_.withdraw(index, request.amount)));
    const Hash id = effects_.block->key->get_secret().compute_prf("withdrawal-id", height_.value, position);
    const WithdrawalAuthorization authorization{crypto::truncate_bytes<sizeof(WithdrawalId)>(id), request.amount,
                                                request.destination};
    state_.operators.withdrawals.add(authorization);
    effects_.withdrawals.push_back({touch_account(index), authorization});
    return {};
  }

  Decision register_account(const OpenedOrder& order) {
    const AccountId id = crypto::derive_account_id(order.signer);
    if (has_expired(order)) return refuse_signer(order, ActionRefusal::expired);
    if (state_.accounts.find_index(id)) return refuse_signer(order, ActionRefusal::already_registered);
    if (!order.has_valid_possession_proof) return refuse_signer(order, ActionRefusal::invalid_possession_proof);
    if (state_.accounts.get_unfunded_count() >= state_.parameters.max_unfunded_account_count &&
        !state_.accounts.has_held_deposit(id, min_first_deposit)) {
      return refuse_signer(order, ActionRefusal::deposit_required);
    }
    const AccountIndex index = state_.accounts.add_account(order.signer, std::get<Register>(order.action.body).keys);
    const AccountIndex exchange_index = exchange_.add_account();
    TUVALO_ASSERT(exchange_index == index);
    // Refusals earlier in this block go into the same update.
    const uint32_t slot = touch_unregistered(id);
    effects_.accounts[slot].index = index;
    state_.accounts[index].update_height = height_;
    state_.accounts[index].slot = slot;
    credit_held_deposits(index);
    return {slot, {}};
  }

  void credit_held_deposits(AccountIndex index) {
    const AccountId& id = state_.accounts[index].id;
    for (const Money amount : state_.accounts.take_held_deposits(id)) {
      if (!exchange_.deposit(index, amount)) {
        state_.accounts.hold_deposit(id, amount);
      } else if (amount >= min_first_deposit) {
        state_.accounts.mark_funded(index);
      }
    }
  }

  Decision refuse_signer(const OpenedOrder& order, ActionRefusal refusal) {
    const AccountId id = crypto::derive_account_id(order.signer);
    const auto index = state_.accounts.find_index(id);
    return {index ? touch_account(*index) : touch_unregistered(id), tl::unexpected(refusal)};
  }

  uint32_t touch_account(AccountIndex index) {
    Account& account = state_.accounts[index];
    if (account.update_height != height_) {
      account.slot = static_cast<uint32_t>(effects_.accounts.size());
      effects_.accounts.push_back({account.id, index, std::exchange(account.update_height, height_)});
    }
    return account.slot;
  }

  uint32_t touch_unregistered(const AccountId& id) {
    const auto [entry, is_new] = unregistered_slots_.try_emplace(id, effects_.accounts.size());
    if (is_new) effects_.accounts.push_back({id});
    return entry->second;
  }

  void assign_notes(Account& account, TouchedAccount& touched) const {
    if (std::exchange(account.note_epoch, state_.cursor.epoch) != state_.cursor.epoch) account.note_count = 0;
    touched.stealth_keys = account.stealth_keys;
    touched.first_note_index = account.note_count;
    account.note_count += touched.note_count;
  }

  StateData& state_;
  exchange::Exchange& exchange_;
  Effects& effects_;
  Height height_;
  boost::unordered_flat_map<AccountId, uint32_t, FixedBytesHash> unregistered_slots_;
};

}  // namespace

void apply_orders(StateData& state, std::span<const Deposit> deposits, Effects& effects) {
  OrderApplier applier(state, effects);
  for (const Deposit& deposit : deposits) applier.credit_deposit(deposit);
  applier.apply_orders(effects.block->orders);
  state.exchange.end_block();
  applier.collect_effects();
}

}  // namespace tuvalo::execution
