#include "exchange/exchange.hpp"

#include "crypto/hash.hpp"
#include "exchange/attached_orders.hpp"
#include "exchange/bulk_cancel.hpp"
#include "exchange/collateral.hpp"
#include "exchange/dead_man_switch.hpp"
#include "exchange/deleveraging.hpp"
#include "exchange/funding.hpp"
#include "exchange/id_compaction.hpp"
#include "exchange/liquidation.hpp"
#include "exchange/maker_protection.hpp"
#include "exchange/margin.hpp"
#include "exchange/mark_move.hpp"
#include "exchange/market_state.hpp"
#include "exchange/order_entry.hpp"
#include "exchange/prefetch.hpp"
#include "exchange/review.hpp"
#include "exchange/settings.hpp"
#include "exchange/snapshot.hpp"
#include "exchange/transfers.hpp"
#include "exchange/triggers.hpp"
#include "exchange/views.hpp"
#include "util/assert.hpp"

namespace tuvalo::exchange {
namespace {

bool has_market(const State& state, MarketId market) { return market < state.markets.size(); }
bool has_market(const State& state, std::optional<MarketId> market) { return !market || has_market(state, *market); }

TradingResult add_net_deposit(State& state, Money amount) {
  if (amount.value <= 0) return refuse(TradingRefusal::invalid_amount);
  if (state.treasury.net_deposits + amount.value > max_money) return refuse(TradingRefusal::overflow);
  state.treasury.net_deposits += amount.value;
  return {};
}

[[gnu::always_inline]] inline void charge_actions(State& state, Account& owner, uint32_t action_count) {
  record_free_margin(state, owner);
  // The first action of a block values the account's positions.
  const uint32_t valuation_work = owner.open_position_count / positions_per_work_unit;
  owner.work.total += action_count + static_cast<uint32_t>(owner.work.total == 0) * valuation_work;
}

void set_height(State& state, uint64_t height) {
  const uint64_t period_count =
      height / recent_period_blocks - std::exchange(state.height, height) / recent_period_blocks;
  if (period_count == 0) return;
  for (Market& market : state.markets) {
    market.recent_marks = {MarkRange(), period_count == 1 ? market.recent_marks.front() : MarkRange()};
  }
}

}  // namespace

Exchange::Exchange() : state_(std::make_unique<State>()) {}
Exchange::Exchange(const Exchange& other) : state_(std::make_unique<State>(*other.state_)) {}
Exchange::Exchange(Exchange&& other) noexcept = default;
Exchange::~Exchange() = default;

Exchange& Exchange::operator=(Exchange other) noexcept {
  state_.swap(other.state_);
  return *this;
}

void Exchange::set_version(protocol::ProtocolVersion version) { state_->set_rules(Rules::from_version(version)); }

AccountIndex Exchange::add_account() { return state_->accounts.add({}); }

Result<MarketId> Exchange::add_market(const protocol::MarketParameters& parameters) {
  TUVALO_TRY(validate_market_parameters(parameters));
  if (get_market_count() >= max_market_count)
    return make_error("the exchange already has {} markets", max_market_count);
  for (const Market& market : state_->markets) {
    if (market.parameters.name == parameters.name) return make_error("market {} already exists", parameters.name);
  }
  state_->add_market({.parameters = parameters});
  return state_->markets.back().id;
}

Result<> Exchange::update_market(MarketId market, const protocol::MarketParameters& parameters) {
  if (!has_market(*state_, market)) return make_error("market {} does not exist", market);
  TUVALO_TRY(validate_market_parameters(parameters));
  Market& target = state_->markets[market];
  const protocol::MarketParameters& old = target.parameters;
  if (parameters.name != old.name || parameters.tick != old.tick || parameters.lot != old.lot) {
    return make_error("the name, tick and lot of market {} cannot change", old.name);
  }
  if (parameters.tiers != old.tiers) {
    // Review levels assume the old maintenance margin.
    for (const Side side : both_sides) {
      const AccountSet& holders = target.holders[side];
      for (AccountIndex index = holders.find_from(0); index != no_index; index = holders.find_from(index + 1))
        state_->add_to_review_queue(index);
    }
  }
  target.parameters = parameters;
  target.insurance_drawn = 0;
  target.derive_values();
  update_mark_trust(*state_, target);
  state_->invalidate_valuations();
  return {};
}

Result<> Exchange::set_market_state(MarketId market, protocol::MarketState market_state, Price settlement_price) {
  // A pause may announce a price as a delisting does, although check_market_state() refuses that for a vote.
  const bool is_pause = market_state == protocol::MarketState::paused;
  TUVALO_TRY(check_market_state(market, is_pause ? protocol::MarketState::delisted : market_state, settlement_price));
  change_state(*state_, state_->markets[market], market_state, settlement_price);
  return {};
}

Result<> Exchange::check_market_state(MarketId market, protocol::MarketState market_state,
                                      Price settlement_price) const {
  if (!has_market(*state_, market)) return make_error("market {} does not exist", market);
  return check_state_change(state_->markets[market], market_state, settlement_price);
}

void Exchange::begin_block(uint64_t height, uint64_t time_ms, const CascadeLimits& limits) {
  TUVALO_ASSERT(height >= state_->height && time_ms >= state_->time_ms);
  set_height(*state_, height);
  state_->time_ms = time_ms;
  ++state_->block_count;
  state_->budget = {limits, limits};
  state_->new_orders.clear();
  for (Market& market : state_->markets) update_mark_trust(*state_, market);
  expire_rankings(*state_);
  state_->events.clear();
  // Room for the largest sweep. Untouched pages cost nothing, while growing would copy megabytes inside a block.
  state_->events.reserve(2 * order_match_steps_per_block);
  expire_blocked_ids(*state_);
  expire_transfer_holds(*state_);
  fire_dead_man_switches(*state_);
  cancel_expired_orders(*state_);
}

void Exchange::update_marks() { move_marks(*state_); }

void Exchange::end_block() {
  update_funding(*state_);
  move_marks(*state_);
  match_crossed_pegs(*state_);
  // Triggers go first, so that a stop can close a position that the same mark would liquidate.
  fire_triggers(*state_);
  check_changed_accounts(*state_);
  state_->is_review_behind = state_->move.is_active() || !review_accounts(*state_);
  const auto is_suspended = [&](const Market& market) { return market.is_matching_suspended(state_->time_ms); };
  if (!state_->is_review_behind && std::ranges::none_of(state_->markets, is_suspended)) run_liquidations(*state_);
  cancel_unfillable_orders(*state_);
  if (!state_->move.is_active()) close_settled_markets(*state_);
  remove_cancelled_orders(*state_);
  trim_unbacked_state(*state_);
  cancel_unfilled_attachments(*state_);
  compact_queued_ids(*state_);
}

TradingResult Exchange::set_oracle_price(MarketId market, Price price) {
  if (!has_market(*state_, market)) return refuse(TradingRefusal::unknown_market);
  // A market is paused because its feed is not trusted, so a report can only confirm its mark.
  const protocol::MarketStatus& status = state_->markets[market].status;
  if (status.state == MarketState::paused && price != status.oracle_price) {
    return refuse(TradingRefusal::market_paused);
  }
  return report_price(*state_, state_->markets[market], price);
}

TradingResult Exchange::deposit(AccountIndex account, Money amount) {
  if (account >= get_account_count()) return refuse(TradingRefusal::unknown_account);
  TUVALO_TRY(add_net_deposit(*state_, amount));
  add_cash(state_->accounts[account], amount.value);
  state_->emit(account, protocol::DepositEvent{amount});
  return {};
}

TradingResult Exchange::withdraw(AccountIndex account, Money amount) {
  if (account >= get_account_count()) return refuse(TradingRefusal::unknown_account);
  return exchange::withdraw(*state_, account, amount);
}

TradingResult Exchange::transfer(AccountIndex sender, std::optional<AccountIndex> recipient, Money amount, Money fee) {
  if (sender >= get_account_count()) return refuse(TradingRefusal::unknown_account);
  // The check values every position, and a success settles two notes.
  constexpr uint32_t transfer_work = 4;
  Account& owner = state_->accounts[sender];
  state_->get_block_work(owner).total += transfer_work + owner.open_position_count / positions_per_work_unit;
  return exchange::transfer(*state_, sender, recipient, amount, fee);
}

TradingResult Exchange::deposit_to_insurance_fund(Money amount) {
  TUVALO_TRY(add_net_deposit(*state_, amount));
  state_->treasury.credit(state_->treasury.insurance_fund, amount.value);
  return {};
}

TradingResult Exchange::apply(AccountIndex account, const protocol::TradingAction& action, bool keeps_hashed_ids,
                              uint64_t key_id) {
  if (account >= get_account_count()) return refuse(TradingRefusal::unknown_account);
  charge_actions(*state_, state_->accounts[account], 1);
  return std::visit(
      [&]<class Action>(const Action& alternative) -> TradingResult {
        if (!has_market(*state_, alternative.market)) return refuse(TradingRefusal::unknown_market);
        if constexpr (std::is_same_v<Action, protocol::PlaceOrder>) {
          return apply_action(*state_, account, alternative, keeps_hashed_ids);
        } else if constexpr (std::is_same_v<Action, protocol::SetDeadManSwitch>) {
          return apply_action(*state_, account, alternative, key_id);
        } else {
          return apply_action(*state_, account, alternative);
        }
      },
      action);
}

Result<void, PlacementFailure> Exchange::place_all_or_none(AccountIndex account,
                                                           std::span<const protocol::PlaceOrder> orders,
                                                           bool keeps_hashed_ids) {
  TUVALO_ASSERT(account < get_account_count());
  charge_actions(*state_, state_->accounts[account], static_cast<uint32_t>(orders.size()));
  return exchange::place_all_or_none(*state_, account, orders, keeps_hashed_ids);
}

void Exchange::disarm_switches(AccountIndex account, uint64_t key_id) {
  if (state_->rules.disarms_switches_of_revoked_keys) exchange::disarm_switches(*state_, account, key_id);
}

bool Exchange::is_resting(AccountIndex account, const protocol::CancelOrder& cancel) const {
  return find_open_order(*state_, {account, cancel.client_order_id}, cancel.market) != no_index;
}

void Exchange::prefetch(std::span<const PendingAction> actions) const { prefetch_actions(*state_, actions); }

void Exchange::prefetch_views(std::span<const AccountIndex> accounts) const {
  exchange::prefetch_views(*state_, accounts);
}

void Exchange::prefetch_account(AccountIndex account) const { prefetch_object(state_->accounts[account]); }

Money Exchange::take_collected_fees() {
  Treasury& treasury = state_->treasury;
  const int64_t amount = clamp_to(std::min(treasury.fees, treasury.net_deposits), 0, max_money);
  treasury.fees -= amount;
  treasury.net_deposits -= amount;
  return Money(amount);
}

std::span<const AccountEvent> Exchange::get_events() const { return state_->events; }
void Exchange::clear_events() { state_->events.clear(); }
uint32_t Exchange::get_account_count() const { return state_->accounts.get_count(); }
size_t Exchange::get_market_count() const { return state_->markets.size(); }

const protocol::MarketParameters& Exchange::get_market_parameters(MarketId market) const {
  TUVALO_ASSERT(has_market(*state_, market));
  return state_->markets[market].parameters;
}

protocol::MarketStatus Exchange::get_market_status(MarketId market) const {
  TUVALO_ASSERT(has_market(*state_, market));
  protocol::MarketStatus status = state_->markets[market].status;
  status.is_mark_stale = state_->markets[market].is_mark_stale(state_->time_ms);
  return status;
}

Money Exchange::get_balance(AccountIndex account) const {
  TUVALO_ASSERT(account < get_account_count());
  return saturate_money(compute_balance(state_->accounts[account]));
}

protocol::AccountView Exchange::get_account_summary(AccountIndex account) const {
  TUVALO_ASSERT(account < get_account_count());
  return make_account_summary(*state_, account);
}

size_t Exchange::get_open_order_count(AccountIndex account) const {
  TUVALO_ASSERT(account < get_account_count());
  return size_t{state_->accounts[account].resting_order_count} + state_->accounts[account].trigger_count;
}

protocol::AccountView Exchange::get_account_view(AccountIndex account) const {
  protocol::AccountView view = get_account_summary(account);
  view.open_orders = list_open_orders(account);
  return view;
}

std::vector<protocol::OpenOrderView> Exchange::list_open_orders(AccountIndex account) const {
  TUVALO_ASSERT(account < get_account_count());
  return exchange::list_open_orders(*state_, account);
}

std::vector<protocol::OpenOrderView> Exchange::find_open_orders(AccountIndex account,
                                                                std::span<const protocol::ClientOrderId> ids) const {
  TUVALO_ASSERT(account < get_account_count());
  return exchange::find_open_orders(*state_, account, ids);
}

std::vector<protocol::ClientOrderId> Exchange::list_deferred_cancels(AccountIndex account,
                                                                     uint64_t after_height) const {
  TUVALO_ASSERT(account < get_account_count());
  return exchange::list_deferred_cancels(*state_, account, after_height);
}

size_t Exchange::get_used_id_run_count(AccountIndex account) const {
  TUVALO_ASSERT(account < get_account_count());
  return state_->accounts[account].used_ids.get_run_count();
}

Money Exchange::get_collateral(AccountIndex account) const {
  TUVALO_ASSERT(account < get_account_count());
  const Account& owner = state_->accounts[account];
  const bool is_cached = owner.valuation_epoch == state_->valuation_epoch;
  return Money(compute_collateral(owner, is_cached ? owner.cross : compute_cross_margins(*state_, owner)));
}

uint32_t Exchange::get_block_work(AccountIndex account) const {
  TUVALO_ASSERT(account < get_account_count());
  const Account& owner = state_->accounts[account];
  return owner.work.block == state_->block_count ? owner.work.total : 0;
}

Money Exchange::get_insurance_fund() const { return saturate_money(state_->treasury.insurance_fund); }
Money Exchange::get_bad_debt() const { return saturate_money(state_->treasury.bad_debt); }
bool Exchange::has_inherited_bankruptcies() const { return !state_->inherited_bankruptcies.empty(); }
std::vector<std::pair<protocol::ClientOrderId, protocol::ClientOrderId>> Exchange::list_used_id_runs(
    AccountIndex account) const {
  TUVALO_ASSERT(account < get_account_count());
  return state_->accounts[account].used_ids.list_runs();
}

uint64_t Exchange::get_resting_order_count() const { return state_->books.get_order_count(); }

Totals Exchange::compute_totals() const { return exchange::compute_totals(*state_); }

void Exchange::encode_to(Encoder& encoder) const {
  crypto::Hasher hasher;
  encode_state(*state_, [&](ByteView part) {
    hasher.update(part);
    encoder.write_bytes(part);
  });
  encoder.write(hasher.finish());
}

void Exchange::decode_from(Decoder& decoder) {
  auto state = std::make_unique<State>();
  const ByteView input = decoder.get_remaining();
  decode_state(decoder, *state);
  if (!decoder.is_valid()) return;
  const ByteView body = input.first(input.size() - decoder.get_remaining().size());
  if (decoder.read<crypto::Hash>() != crypto::compute_sha256(body)) {
    return decoder.fail("the exchange state does not match its checksum");
  }
  derive_reported_markets(*state);
  state_ = std::move(state);
}

FixedBytes<32> Exchange::compute_state_hash() const {
  crypto::Hasher hasher;
  encode_state(*state_, [&](ByteView part) { hasher.update(part); });
  return hasher.finish();
}

}  // namespace tuvalo::exchange
