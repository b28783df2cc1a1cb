#include "frozen/execution/state_data.hpp"
#include "protocol/hashed_ids.hpp"
#include "util/assert.hpp"
#include "util/overloaded.hpp"

namespace tuvalo::frozen {

using namespace protocol;
using exchange::AccountIndex;

namespace {

// Every validator checks the possession proof of a Register, also for an account that exists.
constexpr uint32_t repeated_registration_work = 64;

ActionResult to_action_result(const exchange::TradingResult& result) {
  return result ? ActionResult() : ActionResult(tl::unexpect, result.error());
}

bool exists_in_first_version(const AccountAction& action) {
  const auto* trading = std::get_if<TradingAction>(&action.operation);
  return action.stream.sequence == 0 && (trading == nullptr || !std::holds_alternative<AmendOrder>(*trading));
}

class OrderApplier final : public ActionExecutor {
 public:
  OrderApplier(StateData& state, Effects& effects)
      : state_(state),
        exchange_(state.exchange),
        effects_(effects),
        height_(state.cursor.height),
        is_first_version_(effects.block->block->version == first_protocol_version) {}

  void credit_deposit(const Deposit& deposit) {
    state_.accounts.hold_deposit(deposit.account, deposit.amount);
    if (const auto index = state_.accounts.find_index(deposit.account)) return credit_held_deposits(*index);
    effects_.activities.push_back({deposit.account, state_.accounts.sum_held_deposits(deposit.account)});
  }

  void apply_orders(OrderSequence orders) {
    if (effects_.is_complete) {
      effects_.outcomes.reserve(orders.size() + state_.streams.get_waiting_count());
      effects_.events.reserve(effects_.outcomes.capacity() * 5 / 4);
    }
    effects_.accounts.reserve(orders.size() / 4);
    take_events();
    first_event_index_ = static_cast<uint32_t>(effects_.events.size());
    if (!is_first_version_) state_.streams.begin_block(height_, effects_.block->block->version);
    for (uint32_t index = 0; index < orders.size(); ++index) {
      if (index % batch_size == 0) prefetch_actions(orders.subspan(index));
      if (index + batch_size < orders.size()) exchange::prefetch_objects(std::span(orders[index + batch_size], 1));
      const OpenedOrder& order = *orders[index];
      const Lookup& lookup = lookups_[index % batch_size];
      const Height expiry = order.action.expiry.height;
      if (!order.is_valid || !ReplayWindow::is_in_window(expiry, height_)) continue;
      if (is_first_version_) position_ = index;
      if (state_.replay_window.insert(expiry, order.id, lookup.id_hash)) apply_order(order, lookup.account);
    }
    state_.streams.end_block(*this);
    effects_.stream_gaps = state_.streams.take_new_gaps();
    if (effects_.is_complete) state_.sequencer.list_gaps(effects_.stream_gaps);
    state_.replay_window.end_block(height_);
  }

  void set_padding(OrderSequence orders) {
    const bool has_orders = !orders.empty() || effects_.block->order_count > 0;
    // From the block that carries an order to the one with its outcome. Its arrival rank may defer it by one.
    constexpr uint64_t max_outcome_delay_blocks = max_stream_wait_blocks + 1;
    if (has_orders && !is_first_version_) state_.last_padded_height = height_ + max_outcome_delay_blocks;
    effects_.may_have_outcomes = has_orders || height_ <= state_.last_padded_height;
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

  static constexpr size_t batch_size = exchange::prefetch_batch_size;

  // What prefetching has found of an order.
  struct Lookup {
    std::optional<AccountIndex> account;
    uint32_t id_hash = 0;
  };

  // An event of an account that has no slot yet. Slots determine salts, and accounts with an outcome get theirs first.
  struct UnassignedEvent {
    AccountIndex account = 0;
    uint32_t event_index = 0;
    bool has_note = false;
    bool is_fill = false;
  };

  // Overlaps the cache misses of the next orders, which would otherwise follow one another.
  void prefetch_actions(OrderSequence orders) {
    std::array<exchange::PendingAction, batch_size> actions;
    size_t count = 0;
    for (size_t offset = 0; offset < std::min(orders.size(), batch_size); ++offset) {
      const OpenedOrder& order = *orders[offset];
      const auto* action = std::get_if<AccountAction>(&order.action.body);
      const auto* trading = action != nullptr ? std::get_if<TradingAction>(&action->operation) : nullptr;
      const auto index = trading != nullptr ? state_.accounts.find_index(action->account) : std::nullopt;
      lookups_[offset] = {index, ReplayWindow::compute_hash(order.id)};
      state_.replay_window.prefetch(order.action.expiry.height, lookups_[offset].id_hash);
      if (!index) continue;
      exchange::prefetch_line(&state_.accounts[*index]);
      state_.streams.prefetch_account(*index);
      actions[count++] = {*index, trading};
    }
    exchange_.prefetch({actions.data(), count});
    for (const auto& action : std::span(actions).first(count)) state_.streams.prefetch_streams(action.account);
  }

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

  void apply_order(const OpenedOrder& order, std::optional<AccountIndex> index) {
    const auto* body = std::get_if<AccountAction>(&order.action.body);
    if (!order.is_well_formed || (is_first_version_ && body != nullptr && !exists_in_first_version(*body))) {
      return add_outcome(order.id, refuse_signer(order.signer, ActionRefusal::malformed_action));
    }
    if (body == nullptr) return add_outcome(order.id, register_account(order));

    // The account may have registered since the prefetch.
    if (!index) index = state_.accounts.find_index(body->account);
    if (!index || !is_authorized(*index, order.signer)) {
      // A stranger gets the same answer whether or not the account exists.
      const bool is_own = crypto::derive_account_id(order.signer) == body->account;
      const ActionRefusal refusal = is_own ? ActionRefusal::not_registered : ActionRefusal::unauthorized_key;
      return add_outcome(order.id, refuse_signer(order.signer, refusal));
    }
    const ActionRef action{*index, order.id, order.signer, order.action.expiry, *body};
    if (body->stream.sequence != 0) {
      state_.streams.add_action(action, *this);
    } else {
      execute_action(action, false);
    }
  }

  bool execute_action(const ActionRef& action, bool has_waited) override {
    const Decision decision = has_waited && !is_authorized(action.account, action.signer)
                                  ? refuse_signer(action.signer, ActionRefusal::unauthorized_key)
                                  : Decision{touch_account(action.account), decide_action(action)};
    add_outcome(action.id, decision);
    return decision.result.has_value();
  }

  void refuse_action(const ActionRef& action, ActionRefusal refusal) override {
    add_outcome(action.id, {touch_account(action.account), tl::unexpected(refusal)});
  }

  size_t get_max_stream_count(const ActionRef& action) override {
    const Account& account = state_.accounts[action.account];
    return compute_max_stream_count(account.key == action.signer, account.is_funded);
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

  bool is_authorized(AccountIndex index, const PublicKey& signer) const {
    const Account& account = state_.accounts[index];
    return FixedBytesEqual()(account.key, signer) || account.find_trade_key(signer, state_.time_ms) != nullptr;
  }

  bool has_expired(const Expiry& expiry) const { return expiry.time_ms < state_.time_ms; }

  ActionResult decide_action(const ActionRef& action) {
    if (has_expired(action.expiry)) return tl::unexpected(ActionRefusal::expired);
    if (!std::holds_alternative<TradingAction>(action.body.operation) &&
        state_.accounts[action.account].key != action.signer) {
      return tl::unexpected(ActionRefusal::trade_only_key);
    }
    return apply_operation(action.account, action.body.operation, is_id_keeping_stream(action.body.stream.id));
  }

  ActionResult apply_operation(AccountIndex index, const AccountOperation& operation, bool keeps_hashed_ids) {
    Account& account = state_.accounts[index];
    return std::visit(
        Overloaded{[&](const TradingAction& action) {
                     return to_action_result(exchange_.apply(index, action, keeps_hashed_ids));
                   },
                   [&](const AuthorizeKey& request) { return authorize_key(account, request); },
                   [&](const RevokeKey& request) { return revoke_key(account, request); },
                   [&](const Withdraw& request) { return withdraw(index, request); },
                   // exists_in_version_3() rejects the others.
                   [](const auto&) -> ActionResult { return tl::unexpected(ActionRefusal::malformed_action); }},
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

  ActionResult withdraw(AccountIndex index, const Withdraw& request) {
    if (request.amount < min_withdrawal) return tl::unexpected(ActionRefusal::below_min_withdrawal);
    if (!is_first_version_ && request.destination == ExternalAddress{}) {
      return tl::unexpected(ActionRefusal::invalid_destination);
    }
    WithdrawalQueue& queue = state_.operators.withdrawals;
    const bool has_shares = effects_.block->block->version >= 3;
    if (has_shares ? !queue.has_room_for(index, request.amount) : queue.is_full()) {
      return tl::unexpected(ActionRefusal::withdrawal_queue_full);
    }
    TUVALO_TRY(to_action_result(exchange_.withdraw(index, request.amount)));
    const Hash id = effects_.block->key->get_secret().compute_prf("withdrawal-id", height_.value, position_);
    const WithdrawalAuthorization authorization{crypto::truncate_bytes<sizeof(WithdrawalId)>(id), request.amount,
                                                request.destination};
    queue.add(authorization);
    if (has_shares) ++queue.entry_counts[index];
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
    if (touched.fill_count == 0 || effects_.block->block->version < fill_number_version) return;
    touched.first_fill_number = account.fill_count + 1;
    account.fill_count += touched.fill_count;
  }

  StateData& state_;
  exchange::Exchange& exchange_;
  Effects& effects_;
  Height height_;
  bool is_first_version_;
  uint32_t position_ = 0;           // of the next outcome
  uint32_t first_event_index_ = 0;  // of the next outcome
  std::array<Lookup, batch_size> lookups_;
  std::vector<UnassignedEvent> unassigned_events_;
  boost::unordered_flat_map<AccountId, uint32_t, FixedBytesHash> unregistered_slots_;
};

}  // namespace

void apply_orders(StateData& state, std::span<const Deposit> deposits, OrderSequence orders, Effects& effects) {
  OrderApplier applier(state, effects);
  for (const Deposit& deposit : deposits) applier.credit_deposit(deposit);
  applier.apply_orders(orders);
  state.exchange.end_block();
  applier.collect_effects();
  applier.set_padding(orders);
}

}  // namespace tuvalo::frozen
