#include "execution/state.hpp"

#include "execution/state_data.hpp"

namespace tuvalo::execution {

using namespace protocol;

namespace {

constexpr uint32_t state_format_version = 3;

// They follow the StateData in format 3. A state of protocol version 1 or 2 has format 2, which release 0.4.0 reads.
auto get_format_3_fields(auto& data) {
  return std::tie(data.operators.withdrawals.entry_counts, data.operators.schedule.suspended_settlements,
                  data.deposits.last_sequences);
}

std::vector<uint64_t> get_funding_times_ms(const exchange::Exchange& exchange) {
  std::vector<uint64_t> times_ms(exchange.get_market_count());
  for (size_t market = 0; market < times_ms.size(); ++market) {
    times_ms[market] = exchange.get_market_status(market).funding_time_ms;
  }
  return times_ms;
}

void report_funding(const exchange::Exchange& exchange, std::span<const uint64_t> previous_times_ms,
                    PublicResult& result) {
  for (size_t market = 0; market < previous_times_ms.size(); ++market) {
    const MarketStatus status = exchange.get_market_status(market);
    if (status.funding_time_ms != previous_times_ms[market]) {
      result.funding_rates.push_back({static_cast<MarketId>(market), status.funding_rate_ppb});
    }
  }
}

Effects apply_block(StateData& state, Effects effects) {
  const std::vector<uint64_t> funding_times_ms = get_funding_times_ms(state.exchange);
  begin_block(state, effects);
  const std::vector<Deposit> deposits = apply_records(state, effects);
  apply_orders(state, deposits, state.sequencer.sequence_orders(*effects.block).sequence, effects);
  report_funding(state.exchange, funding_times_ms, effects.public_result);
  end_block(state, effects);
  return effects;
}

}  // namespace

State::State() : data_(std::make_unique<StateData>()) {}
State::State(const State& other) : data_(std::make_unique<StateData>(*other.data_)) {}
State::State(State&& other) noexcept = default;
State::~State() = default;

State& State::operator=(State other) noexcept {
  data_ = std::move(other.data_);
  return *this;
}

Result<State> State::create(const Genesis& genesis) {
  State state;
  StateData& data = *state.data_;
  data.committee = TUVALO_TRY(create_genesis_committee(genesis));
  data.chain_id = data.committee->get_chain_id();
  data.snapshot_blocks = genesis.snapshot_blocks;
  data.parameters = genesis.parameters;
  data.operators.staking = Staking(genesis);
  data.operators.upgrades = Upgrades(genesis);
  data.pending_epoch = PendingEpoch{Epoch(1), Height(0), data.committee->get_validators()};
  // The first block publishes it like any later deposit to the fund.
  data.insurance_deposits = genesis.insurance_fund;
  for (const MarketParameters& market : genesis.markets) {
    const auto added = data.exchange.add_market(market);
    if (!added) return make_error("market {}: {}", data.exchange.get_market_count(), added.error().message);
  }
  return state;
}

Effects State::apply(const OpenedBlockPtr& block) { return apply_block(*data_, {block}); }
void State::follow_block(const OpenedBlockPtr& block) { apply_block(*data_, {.block = block, .is_complete = false}); }

const ChainId& State::get_chain_id() const { return data_->chain_id; }
const EpochCursor& State::get_cursor() const { return data_->cursor; }
const CommitteePtr& State::get_committee() const { return data_->committee; }
const std::optional<EpochInfo>& State::get_next_epoch() const { return data_->next_epoch; }
std::optional<PendingEpoch> State::get_pending_epoch() const { return find_pending_epoch(*data_); }
const DepositTracker& State::get_deposits() const { return data_->deposits; }
const exchange::Exchange& State::get_exchange() const { return data_->exchange; }

std::optional<AccountView> State::get_account_summary(const AccountId& account) const {
  const auto index = data_->accounts.find_index(account);
  return index ? std::optional(data_->exchange.get_account_summary(*index)) : std::nullopt;
}

std::vector<std::pair<ClientOrderId, ClientOrderId>> State::list_used_id_runs(const AccountId& account) const {
  const auto index = data_->accounts.find_index(account);
  if (!index) return {};
  return data_->exchange.list_used_id_runs(*index);
}

std::optional<AccountView> State::get_account_view(const AccountId& account) const {
  const auto index = data_->accounts.find_index(account);
  return index ? std::optional(data_->exchange.get_account_view(*index)) : std::nullopt;
}

std::optional<std::vector<AuthorizeKey>> State::get_trade_keys(const AccountId& account) const {
  const Account* entry = data_->accounts.find_account(account);
  if (entry == nullptr) return std::nullopt;
  std::vector<AuthorizeKey> keys = entry->trade_keys;
  std::erase_if(keys, [&](const AuthorizeKey& key) { return key.expiry_time_ms < data_->time_ms; });
  return keys;
}

std::optional<uint64_t> State::get_key_expiry_ms(const AccountId& account, const PublicKey& key) const {
  if (crypto::derive_account_id(key) == account) return UINT64_MAX;
  const Account* entry = data_->accounts.find_account(account);
  const AuthorizeKey* trade_key = entry != nullptr ? entry->find_trade_key(key, data_->time_ms) : nullptr;
  return trade_key != nullptr ? std::optional(trade_key->expiry_time_ms) : std::nullopt;
}

bool State::may_have_deposited(const AccountId& account, Money amount) const {
  const Account* entry = data_->accounts.find_account(account);
  return (entry != nullptr && (entry->is_funded || amount < min_first_deposit)) ||
         data_->accounts.has_held_deposit(account, amount);
}

Height State::get_latest_update_height(const AccountId& account) const {
  const Account* entry = data_->accounts.find_account(account);
  return entry != nullptr ? entry->update_height : Height();
}

std::vector<StreamGap> State::list_stream_gaps() const {
  std::vector<StreamGap> gaps;
  for (exchange::AccountIndex index = 0; index < data_->streams.get_account_count(); ++index)
    data_->streams.list_gaps(index, data_->accounts[index].id, gaps);
  data_->sequencer.list_gaps(gaps);
  return gaps;
}

std::vector<AccountActivity> State::list_funded_accounts() const {
  std::vector<AccountActivity> accounts;
  for (const AccountId& id : data_->accounts.list_ids()) {
    const auto index = data_->accounts.find_index(id);
    const Money collateral = index ? data_->exchange.get_collateral(*index) : data_->accounts.sum_held_deposits(id);
    if (collateral.value > 0 || (index && data_->accounts[*index].is_funded)) accounts.push_back({id, collateral});
  }
  return accounts;
}

std::vector<MarketView> State::get_markets() const {
  const exchange::Exchange& exchange = data_->exchange;
  std::vector<MarketView> markets;
  markets.reserve(exchange.get_market_count());
  for (size_t market = 0; market < exchange.get_market_count(); ++market) {
    markets.push_back({exchange.get_market_parameters(market), exchange.get_market_status(market)});
  }
  return markets;
}

std::vector<OraclePrice> State::compute_oracle_prices() const {
  return data_->oracle.compute_prices(*data_->committee, data_->exchange.get_market_count(),
                                      {data_->time_ms, data_->parameters.oracle_report_max_age_ms});
}

const ChainParameters& State::get_parameters() const { return data_->parameters; }

StakingView State::get_staking_view() const {
  const OperatorState& operators = data_->operators;
  return {get_height(),
          data_->committee->get_info(),
          data_->parameters,
          operators.staking.get_operators(),
          operators.governance.get_open_proposals(),
          operators.schedule.get_entries(),
          operators.staking.get_totals(),
          operators.upgrades};
}

Result<> State::check_public_record(const SignedRecord& record) const {
  OperatorState trial = data_->operators;
  PublicResult result;
  StakingContext context{get_height() + 1, data_->parameters, *data_->committee, result};
  if (const auto* request = std::get_if<OperatorRequest>(&record.record)) {
    return apply_request(trial, record.signer, *request, data_->exchange, context);
  }
  const auto* evidence = std::get_if<Evidence>(&record.record);
  if (evidence == nullptr) return make_error("only operator requests and evidence can be submitted");
  const ValidatorIndex offender = TUVALO_TRY(data_->evidence_window.verify_evidence(*data_->committee, *evidence));
  TUVALO_TRY(trial.staking.slash(offender, context));
  return {};
}

void State::encode_to(Encoder& encoder) const {
  const uint32_t version = std::clamp<uint32_t>(data_->committee->get_version(), 2, state_format_version);
  encoder.write(version, data_->committee->get_info(), *data_);
  if (version >= 3) data_->accounts.encode_fill_counts(encoder);
  if (version >= 3) encoder.write(get_format_3_fields(*data_));
}

void State::decode_from(Decoder& decoder) {
  const auto version = decoder.read<uint32_t>();
  if (version == 0 || version > state_format_version) return decoder.fail("the state's format version is unknown");
  const uint32_t outer_version = decoder.get_format_version();
  decoder.set_format_version(version);
  auto info = decoder.read<EpochInfo>();
  data_ = std::make_unique<StateData>();
  decoder.read(*data_);
  if (version >= 3) data_->accounts.decode_fill_counts(decoder);
  if (auto fields = get_format_3_fields(*data_); version >= 3) decoder.read(fields);
  decoder.set_format_version(outer_version);
  auto committee = Committee::create(data_->chain_id, std::move(info));
  if (!committee) return decoder.fail("the validator set is invalid");
  data_->committee = std::move(*committee);
  if (!validate_parameters(data_->parameters) || data_->snapshot_blocks == 0) decoder.fail("a parameter is invalid");
  if (!data_->operators.staking.is_conserved()) decoder.fail("stake is not conserved");
  if (data_->accounts.get_count() != data_->exchange.get_account_count()) decoder.fail("the account counts differ");
  if (data_->streams.get_account_count() > data_->accounts.get_count()) decoder.fail("a stream has no account");
}

}  // namespace tuvalo::execution
