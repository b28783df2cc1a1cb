#include "exchange/rules.hpp"
#include "execution/block_actions.hpp"
#include "protocol/hashed_ids.hpp"
#include "util/assert.hpp"
#include "util/overloaded.hpp"

namespace tuvalo::execution {

using namespace protocol;
using exchange::AccountIndex;

namespace {

// Every validator checks the possession proof of a Register, also for an account that exists.
constexpr uint32_t repeated_registration_work = 64;

ActionResult to_action_result(const exchange::TradingResult& result) {
  return result ? ActionResult() : ActionResult(tl::unexpect, result.error());
}

// An account has few keys, so their first bytes tell them apart.
uint64_t get_key_id(const PublicKey& key) { return Decoder(key).read<uint64_t>(); }

class OrderApplier final : public ActionExecutor {
 public:
  OrderApplier(StateData& state, Effects& effects)
      : state_(state),
        exchange_(state.exchange),
        effects_(effects),
        height_(state.cursor.height),
        rules_(exchange::Rules::from_version(effects.block->block->version)) {}

  void credit_deposit(const Deposit& deposit) {
    state_.accounts.hold_deposit(deposit.account, deposit.amount);
    if (const auto index = state_.accounts.find_index(deposit.account)) return credit_held_deposits(*index);
    effects_.activities.push_back({deposit.account, state_.accounts.sum_held_deposits(deposit.account)});
  }

  void apply_bundles(std::span<const BundleSlots> bundles) {
    BlockActions block = admit_bundles(state_, bundles);
    if (effects_.is_complete) {
      effects_.outcomes.reserve(block.actions.size() + state_.streams.get_waiting_count());
      effects_.events.reserve(effects_.outcomes.capacity() * 5 / 4);
    }
    effects_.accounts.reserve(block.actions.size() / 4);
    if (!rules_.cancels_precede_mark_move) exchange_.update_marks();
    take_events();
    execute_resting_cancels(state_, block);
    if (rules_.cancels_precede_mark_move) exchange_.update_marks();
    take_events();
    first_event_index_ = static_cast<uint32_t>(effects_.events.size());
    state_.streams.begin_block(height_);
    ActionPrefetcher prefetcher(state_, block);
    for (size_t index = 0; index < block.bundles.size(); ++index) {
      prefetcher.prefetch_bundle(index);
      const AdmittedBundle& bundle = block.bundles[index];
      apply_bundle(bundle, std::span(block.actions).subspan(bundle.action_begin, bundle.action_count));
    }
    state_.streams.end_block(*this);
    effects_.stream_gaps = state_.streams.take_new_gaps();
    if (effects_.is_complete) state_.sequencer.list_gaps(effects_.stream_gaps);
  }

  void collect_effects() {
    take_events();
    for (const auto& [index, event_index, has_note, is_fill] : unassigned_events_) {
      const uint32_t slot = touch_account(index);
      if (effects_.is_complete) effects_.events[event_index].slot = slot;
      effects_.accounts[slot].note_count += has_note ? 1 : 0;
      effects_.accounts[slot].fill_count += is_fill ? 1 : 0;
    }
    for (TouchedAccount& touched : effects_.accounts) {
      if (touched.note_count > 0) assign_notes(state_.accounts[*touched.index], touched);
    }
    if (effects_.is_complete) report_balances();
  }

 private:
  // The update that gets an order's outcome, and the outcome.
  struct Decision {
    uint32_t slot = 0;
    ActionResult result;
  };

  // An event of an account that has no slot yet. Slots determine salts, and accounts with an outcome get theirs first.
  struct UnassignedEvent {
    AccountIndex account = 0;
    uint32_t event_index = 0;
    bool has_note = false;
    bool is_fill = false;
  };

  void take_events() {
    for (const auto& [index, event] : exchange_.get_events()) {
      const Account& account = state_.accounts[index];
      const bool has_note = get_cash_change(event).has_value();
      const bool is_fill = std::holds_alternative<FillEvent>(event);
      if (account.update_height != height_) {
        unassigned_events_.push_back({index, static_cast<uint32_t>(effects_.events.size()), has_note, is_fill});
      } else if (has_note) {
        ++effects_.accounts[account.slot].note_count;
        effects_.accounts[account.slot].fill_count += is_fill ? 1 : 0;
      }
      if (effects_.is_complete) effects_.events.emplace_back(account.slot, event);
    }
    exchange_.clear_events();
  }

  void report_balances() {
    constexpr size_t prefetch_distance = 8;
    std::vector<TouchedAccount>& accounts = effects_.accounts;
    effects_.activities.reserve(effects_.activities.size() + accounts.size());
    for (size_t slot = 0; slot < accounts.size(); ++slot) {
      if (slot + prefetch_distance < accounts.size()) {
        if (const auto index = accounts[slot + prefetch_distance].index) exchange_.prefetch_account(*index);
      }
      TouchedAccount& touched = accounts[slot];
      effects_.activities.push_back(compute_activity(touched));
      if (touched.index) touched.balance = exchange_.get_balance(*touched.index);
    }
  }

  AccountActivity compute_activity(const TouchedAccount& touched) const {
    const uint32_t action_count = touched.outcome_count;
    if (!touched.index) return {touched.id, state_.accounts.sum_held_deposits(touched.id), action_count, action_count};
    const uint32_t work = std::max(action_count, exchange_.get_block_work(*touched.index)) +
                          repeated_registration_work * touched.repeated_registration_count;
    return {touched.id, exchange_.get_collateral(*touched.index), action_count, work};
  }

  void apply_bundle(const AdmittedBundle& admitted, std::span<const ActionRef> actions) {
    const OpenedOrder& first = *admitted.first_order;
    if (!first.is_well_formed)
      return add_outcome(first.id, refuse_signer(first.signer, ActionRefusal::malformed_action));
    if (actions.empty()) return add_outcome(first.id, register_account(first));

    const AccountId& account_id = actions.front().body->account;
    // The account may have registered in this block.
    const auto index = admitted.account ? admitted.account : state_.accounts.find_index(account_id);
    if (!index || !state_.accounts[*index].is_authorized(first.signer, state_.time_ms)) {
      // A stranger gets the same answer whether or not the account exists.
      const bool is_own = crypto::derive_account_id(first.signer) == account_id;
      const ActionRefusal refusal = is_own ? ActionRefusal::not_registered : ActionRefusal::unauthorized_key;
      for (const ActionRef& action : actions) {
        // A cancel that executed before this block revoked its key stands.
        if (action.removed_size.value != 0) {
          report_removal(*index, action);
        } else {
          add_outcome(*action.id, refuse_signer(first.signer, refusal));
        }
      }
      return;
    }
    const BundleRef bundle{*index, first.signer, first.action.expiry, actions, first.is_atomic};
    if (bundle.get_first_position().sequence != 0) {
      state_.streams.add_bundle(bundle, *this);
    } else {
      execute_bundle(bundle, false, *this);
    }
  }

  // The refusal of every action of the bundle, if its signer has lost its authority or its time has passed.
  std::optional<Decision> check_bundle(const BundleRef& bundle) {
    if (bundle.has_waited && !state_.accounts[bundle.account].is_authorized(bundle.signer, state_.time_ms))
      return refuse_signer(bundle.signer, ActionRefusal::unauthorized_key);
    if (!has_expired(bundle.expiry)) return std::nullopt;
    return Decision{touch_account(bundle.account), tl::unexpected(ActionRefusal::expired)};
  }

  bool execute_action(const BundleRef& bundle, const ActionRef& action) override {
    if (action.removed_size.value != 0) {
      report_removal(bundle.account, action);
      return true;
    }
    const std::optional<Decision> refusal = check_bundle(bundle);
    const Decision decision =
        refusal ? *refusal : Decision{touch_account(bundle.account), decide_action(bundle, *action.body)};
    add_outcome(*action.id, decision);
    return decision.result.has_value();
  }

  bool place_all_or_none(const BundleRef& bundle, std::span<const ActionRef> actions) override {
    if (const std::optional<Decision> refusal = check_bundle(bundle)) {
      for (const ActionRef& action : actions) add_outcome(*action.id, *refusal);
      return false;
    }
    atomic_orders_.clear();
    for (const ActionRef& action : actions)
      atomic_orders_.push_back(std::get<PlaceOrder>(std::get<TradingAction>(action.body->operation)));
    const auto result = exchange_.place_all_or_none(bundle.account, atomic_orders_,
                                                    is_id_keeping_stream(bundle.get_first_position().id));
    TUVALO_ASSERT(exchange_.get_events().size() == (result ? actions.size() : 0));
    exchange_.clear_events();
    for (size_t index = 0; index < actions.size(); ++index) {
      if (result) {
        report_success(bundle.account, actions[index], OrderAcceptedEvent{atomic_orders_[index]});
      } else if (index == result.error().index) {
        add_outcome(*actions[index].id, {touch_account(bundle.account), tl::unexpected(result.error().refusal)});
      } else {
        refuse_action(bundle, actions[index], ActionRefusal::bundle_failed);
      }
    }
    return result.has_value();
  }

  void report_removal(AccountIndex account, const ActionRef& action) {
    const auto& [id, market] = std::get<CancelOrder>(std::get<TradingAction>(action.body->operation));
    report_success(account, action, OrderCancelledEvent{id, market, CancelReason::requested, action.removed_size});
  }

  // For an action that has executed already, and whose only event changes no balance.
  void report_success(AccountIndex account, const ActionRef& action, const auto& event) {
    const uint32_t slot = touch_account(account);
    if (effects_.is_complete) effects_.events.emplace_back(slot, event);
    add_outcome(*action.id, {slot, {}});
  }

  void refuse_action(const BundleRef& bundle, const ActionRef& action, ActionRefusal refusal) override {
    add_outcome(*action.id, {touch_account(bundle.account), tl::unexpected(refusal)});
  }

  size_t get_max_stream_count(const BundleRef& bundle) override {
    const Account& account = state_.accounts[bundle.account];
    return compute_max_stream_count(account.key == bundle.signer, account.is_funded);
  }

  size_t get_waiting_weight(AccountIndex account) override {
    return compute_waiting_weight(state_.accounts[account].is_funded, exchange_.get_balance(account));
  }

  // The outcome gets the events since the previous one.
  void add_outcome(const OrderId& id, const Decision& decision) {
    const uint32_t position = position_++;
    take_events();
    if (!effects_.is_complete) return;
    ++effects_.accounts[decision.slot].outcome_count;
    const uint32_t event_begin = std::exchange(first_event_index_, static_cast<uint32_t>(effects_.events.size()));
    RawOutcome& outcome = effects_.outcomes.emplace_back(id, decision.slot, position, event_begin, first_event_index_);
    if (!decision.result) outcome.refusal = decision.result.error();
  }

  bool has_expired(const Expiry& expiry) const { return expiry.time_ms < state_.time_ms; }

  ActionResult decide_action(const BundleRef& bundle, const AccountAction& body) {
    if (!std::holds_alternative<TradingAction>(body.operation) && state_.accounts[bundle.account].key != bundle.signer)
      return tl::unexpected(ActionRefusal::trade_only_key);
    return apply_operation(bundle, body.operation, is_id_keeping_stream(body.stream.id));
  }

  ActionResult apply_operation(const BundleRef& bundle, const AccountOperation& operation, bool keeps_hashed_ids) {
    const AccountIndex index = bundle.account;
    Account& account = state_.accounts[index];
    return std::visit(Overloaded{[&](const TradingAction& action) {
                                   const uint64_t key_id =
                                       std::holds_alternative<SetDeadManSwitch>(action) ? get_key_id(bundle.signer) : 0;
                                   return to_action_result(exchange_.apply(index, action, keeps_hashed_ids, key_id));
                                 },
                                 [&](const AuthorizeKey& request) {
                                   return authorize_key(account, {request.key, request.expiry_time_ms, KeyRole::trade});
                                 },
                                 [&](const AuthorizeReadKey& request) {
                                   return authorize_key(account,
                                                        {request.key, request.expiry_time_ms, KeyRole::read_only});
                                 },
                                 [&](const RevokeKey& request) { return revoke_key(index, request.key); },
                                 [&](const RevokeKeyAndCancelOrders& request) -> ActionResult {
                                   TUVALO_TRY(revoke_key(index, request.key));
                                   return to_action_result(exchange_.apply(index, CancelAll{}));
                                 },
                                 [&](const Withdraw& request) { return withdraw(index, request); },
                                 [&](const Transfer& request) { return transfer(index, request); }},
                      operation);
  }

  ActionResult authorize_key(Account& account, const AuthorizedKey& request) {
    const AuthorizedKey* existing = account.find_key(request.key, state_.time_ms);
    const bool ends_logins =
        existing != nullptr && (request.expiry_time_ms < existing->expiry_time_ms || request.role != existing->role);
    TUVALO_TRY(account.authorize_key(request, state_.time_ms));
    // Sessions that logged in under the old expiry or role must log in again.
    if (ends_logins) effects_.revoked_keys.push_back({account.id, request.key});
    return {};
  }

  ActionResult revoke_key(AccountIndex index, const PublicKey& key) {
    Account& account = state_.accounts[index];
    TUVALO_TRY(account.revoke_key(key));
    exchange_.disarm_switches(index, get_key_id(key));
    effects_.revoked_keys.push_back({account.id, key});
    return {};
  }

  ActionResult transfer(AccountIndex index, const Transfer& request) {
    if (request.amount < min_transfer) return tl::unexpected(ActionRefusal::below_min_transfer);
    const std::optional<AccountIndex> recipient = state_.accounts.find_index(request.recipient);
    if (recipient == index) return tl::unexpected(ActionRefusal::invalid_destination);
    const Money fee = recipient && !state_.accounts[*recipient].is_funded ? activation_fee : Money(0);
    TUVALO_TRY(to_action_result(exchange_.transfer(index, recipient, request.amount, fee)));
    state_.accounts.mark_funded(*recipient);
    return {};
  }

  ActionResult withdraw(AccountIndex index, const Withdraw& request) {
    if (request.amount < min_withdrawal) return tl::unexpected(ActionRefusal::below_min_withdrawal);
    if (!is_payable(request.destination)) {
      return tl::unexpected(ActionRefusal::invalid_destination);
    }
    WithdrawalQueue& queue = state_.operators.withdrawals;
    if (!queue.has_room_for(index, request.amount, rules_.shares_withdrawal_queue_by_amount)) {
      return tl::unexpected(ActionRefusal::withdrawal_queue_full);
    }
    TUVALO_TRY(to_action_result(exchange_.withdraw(index, request.amount)));
    const Hash id = effects_.block->key->get_secret().compute_prf("withdrawal-id", height_.value, position_);
    const WithdrawalAuthorization authorization{crypto::truncate_bytes<sizeof(WithdrawalId)>(id), request.amount,
                                                request.destination};
    queue.add(authorization);
    ++queue.entry_counts[index];
    effects_.withdrawals.push_back({touch_account(index), authorization});
    return {};
  }

  Decision register_account(const OpenedOrder& order) {
    const AccountId id = crypto::derive_account_id(order.signer);
    const auto existing_index = state_.accounts.find_index(id);
    if (existing_index) {
      const uint32_t slot = touch_account(*existing_index);
      ++effects_.accounts[slot].repeated_registration_count;
    }
    if (has_expired(order.action.expiry)) return refuse_signer(order.signer, ActionRefusal::expired);
    if (existing_index) return refuse_signer(order.signer, ActionRefusal::already_registered);
    if (!order.has_valid_possession_proof) return refuse_signer(order.signer, ActionRefusal::invalid_possession_proof);
    if (state_.accounts.get_unfunded_count() >= state_.parameters.max_unfunded_account_count &&
        !state_.accounts.has_held_deposit(id, min_first_deposit)) {
      return refuse_signer(order.signer, ActionRefusal::deposit_required);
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

  Decision refuse_signer(const PublicKey& signer, ActionRefusal refusal) {
    const AccountId id = crypto::derive_account_id(signer);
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
    if (touched.fill_count == 0) return;
    touched.first_fill_number = account.fill_count + 1;
    account.fill_count += touched.fill_count;
  }

  StateData& state_;
  exchange::Exchange& exchange_;
  Effects& effects_;
  Height height_;
  exchange::Rules rules_;
  uint32_t position_ = 0;                  // of the next outcome
  uint32_t first_event_index_ = 0;         // of the next outcome
  std::vector<PlaceOrder> atomic_orders_;  // A buffer for place_all_or_none().
  std::vector<UnassignedEvent> unassigned_events_;
  boost::unordered_flat_map<AccountId, uint32_t, FixedBytesHash> unregistered_slots_;
};

}  // namespace

void apply_orders(StateData& state, std::span<const Deposit> deposits, std::span<const BundleSlots> bundles,
                  Effects& effects) {
  OrderApplier applier(state, effects);
  for (const Deposit& deposit : deposits) applier.credit_deposit(deposit);
  applier.apply_bundles(bundles);
  state.exchange.end_block();
  applier.collect_effects();
}

}  // namespace tuvalo::execution
