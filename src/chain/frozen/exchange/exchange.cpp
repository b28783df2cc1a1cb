#include "frozen/exchange/exchange.hpp"

#include "crypto/hash.hpp"
#include "frozen/exchange/bulk_cancel.hpp"
#include "frozen/exchange/collateral.hpp"
#include "frozen/exchange/dead_man_switch.hpp"
#include "frozen/exchange/funding.hpp"
#include "frozen/exchange/liquidation.hpp"
#include "frozen/exchange/market_state.hpp"
#include "frozen/exchange/order_entry.hpp"
#include "frozen/exchange/prefetch.hpp"
#include "frozen/exchange/settings.hpp"
#include "frozen/exchange/settlement.hpp"
#include "frozen/exchange/shortfall.hpp"
#include "frozen/exchange/snapshot.hpp"
#include "frozen/exchange/triggers.hpp"
#include "frozen/exchange/views.hpp"
#include "util/assert.hpp"

namespace tuvalo::frozen::exchange {
namespace {

bool has_market(const State& state, MarketId market) { return market < state.markets.size(); }
bool has_market(const State& state, std::optional<MarketId> market) { return !market || has_market(state, *market); }

TradingResult add_net_deposit(State& state, Money amount) {
  if (amount.value <= 0) return refuse(TradingRefusal::invalid_amount);
  if (state.treasury.net_deposits + amount.value > max_money) return refuse(TradingRefusal::overflow);
  state.treasury.net_deposits += amount.value;
  return {};
}

// Resets what version 1 does not encode, which differs between validators that started from different snapshots.
void leave_version_1(State& state) {
  normalize_order_lists(state);
  for (Market& market : state.markets) market.rankings = {};
}

void enter_version_3(State& state) {
  repair_insurance(state);
  for (AccountIndex index = 0; index < state.accounts.get_count(); ++index)
    state.accounts[index].used_ids.mark_earlier_losses();
}

void set_height(State& state, uint64_t height) {
  const uint64_t period_count =
      height / recent_period_blocks - std::exchange(state.height, height) / recent_period_blocks;
  if (period_count == 0) return;
  for (Market& market : state.markets) {
    market.recent_marks = {MarkRange(), period_count == 1 ? market.recent_marks.front() : MarkRange()};
    market.correction_period_count -= std::min<uint64_t>(market.correction_period_count, period_count);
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
      for (const auto& [level, account] : target.review_index[side]) state_->queue_review(account);
    }
  }
  target.parameters = parameters;
  target.insurance_drawn = 0;
  target.derive_values();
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
  return check_state_change(*state_, state_->markets[market], market_state, settlement_price);
}

void Exchange::set_version(protocol::ProtocolVersion version) {
  if (state_->is_version_1() && version > state_->version) leave_version_1(*state_);
  if (state_->is_before_version_3() && version >= 3) enter_version_3(*state_);
  state_->version = version;
}

void Exchange::begin_block(uint64_t height, uint64_t time_ms, protocol::ProtocolVersion version) {
  TUVALO_ASSERT(height >= state_->height && time_ms >= state_->time_ms && version >= state_->version);
  set_version(version);
  set_height(*state_, height);
  state_->time_ms = time_ms;
  ++state_->block_count;
  state_->budget = {};
  state_->are_shortfalls_current = false;
  state_->events.clear();
  // Room for the largest sweep. Untouched pages cost nothing, while growing would copy megabytes inside a block.
  state_->events.reserve(2 * order_match_steps_per_block);
  expire_blocked_ids(*state_);
  fire_dead_man_switches(*state_);
}

void Exchange::end_block() {
  update_shortfalls(*state_);
  update_funding(*state_);
  update_shortfalls(*state_);
  // Triggers go first, so that a stop can close a position that the same mark would liquidate.
  fire_triggers(*state_);
  if (run_liquidations(*state_)) close_settled_markets(*state_);
  if (!state_->bankrupt_accounts.empty()) {
    // Matching resumes in the markets whose bankrupt positions have closed.
    compute_shortfalls(*state_);
    fire_triggers(*state_);
  }
  remove_cancelled_orders(*state_);
  trim_unbacked_state(*state_);
}

TradingResult Exchange::set_oracle_price(MarketId market, Price price) {
  if (!has_market(*state_, market)) return refuse(TradingRefusal::unknown_market);
  // A market is paused because its feed is not trusted, so a report can only confirm its mark.
  const protocol::MarketStatus& status = state_->markets[market].status;
  if (status.state == MarketState::paused && price != status.oracle_price && !state_->is_before_version_3()) {
    return refuse(TradingRefusal::market_paused);
  }
  return set_mark(*state_, state_->markets[market], price);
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
  if (amount.value <= 0) return refuse(TradingRefusal::invalid_amount);
  if (state_->treasury.bad_debt > 0) return refuse(TradingRefusal::withdrawals_gated);
  update_shortfalls(*state_);
  if (has_pending_bankruptcy(*state_)) return refuse(TradingRefusal::liquidation_pending);
  const WithdrawalLimit limit = compute_withdrawal_limit(*state_, account);
  if (amount.value > limit.amount) return refuse(limit.refusal);
  // Unrealized profit can exceed the deposits until the losing side has been liquidated.
  if (amount.value > state_->treasury.net_deposits) return refuse(TradingRefusal::withdrawals_gated);
  state_->treasury.net_deposits -= amount.value;
  add_cash(state_->accounts[account], -amount.value);
  state_->queue_review(account);
  state_->emit(account, protocol::WithdrawalEvent{-amount});
  return {};
}

TradingResult Exchange::deposit_to_insurance_fund(Money amount) {
  TUVALO_TRY(add_net_deposit(*state_, amount));
  state_->treasury.credit(state_->treasury.insurance_fund, amount.value);
  return {};
}

TradingResult Exchange::apply(AccountIndex account, const protocol::TradingAction& action, bool keeps_hashed_ids) {
  if (account >= get_account_count()) return refuse(TradingRefusal::unknown_account);
  update_shortfalls(*state_);
  Account& owner = state_->accounts[account];
  BlockWork& work = state_->get_block_work(owner);
  // The first action of a block values the account's positions.
  work.total += 1 + (work.total == 0 ? owner.open_position_count / positions_per_work_unit : 0);
  return std::visit(
      [&]<class Action>(const Action& alternative) -> TradingResult {
        if (!has_market(*state_, alternative.market)) return refuse(TradingRefusal::unknown_market);
        if constexpr (std::is_same_v<Action, protocol::PlaceOrder>) {
          return apply_action(*state_, account, alternative, keeps_hashed_ids);
        } else if constexpr (std::is_same_v<Action, protocol::SetMakerProtection>) {
          return refuse(TradingRefusal::invalid_order_type);  // exists_in_version_3() rejects it earlier.
        } else {
          return apply_action(*state_, account, alternative);
        }
      },
      action);
}

void Exchange::prefetch(std::span<const PendingAction> actions) const { prefetch_actions(*state_, actions); }

void Exchange::prefetch_account(AccountIndex account) const {
  prefetch_objects(std::span<const Account>(&state_->accounts[account], 1));
}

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
  compute_shortfalls(*state);
  state_ = std::move(state);
}

}  // namespace tuvalo::frozen::exchange
