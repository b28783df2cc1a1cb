#include "execution/state.hpp"

#include "execution/migration.hpp"
#include "execution/state_views.hpp"

namespace tuvalo::execution {

using namespace protocol;

// Both alternatives have members of the same names, so each read is written once.
struct State::Data {
  std::variant<StateData, frozen::StateData> value;
};

State::State() : data_(std::make_unique<Data>()) {}
State::State(const State& other) : data_(std::make_unique<Data>(*other.data_)) {}
State::State(State&& other) noexcept = default;
State::~State() = default;

State& State::operator=(State other) noexcept {
  data_ = std::move(other.data_);
  return *this;
}

Result<State> State::create(const Genesis& genesis) {
  State state;
  if (genesis.protocol_version <= last_frozen_version) state.data_->value.emplace<frozen::StateData>();
  TUVALO_TRY(std::visit([&](auto& data) { return load_genesis(data, genesis); }, state.data_->value));
  return state;
}

void State::migrate() {
  if (auto* old_state = std::get_if<frozen::StateData>(&data_->value))
    data_->value = migrate_state(std::move(*old_state));
}

bool State::is_frozen() const { return std::holds_alternative<frozen::StateData>(data_->value); }

State State::copy_and_migrate() const {
  State copy = *this;
  copy.migrate();
  return copy;
}

Effects State::run_block(Effects effects) {
  if (effects.block->block->version > last_frozen_version) migrate();
  return std::visit([&](auto& data) { return apply_block(data, std::move(effects)); }, data_->value);
}

Effects State::apply(const OpenedBlockPtr& block, WorkerPool& pool) {
  const uint64_t previous_time_ms = std::visit([](const auto& data) { return data.time_ms; }, data_->value);
  Effects effects = run_block({block});
  if (const auto* data = std::get_if<StateData>(&data_->value))
    effects.state_views = collect_state_views(*data, effects, previous_time_ms, pool);
  return effects;
}

void State::follow_block(const OpenedBlockPtr& block) { run_block({.block = block, .is_complete = false}); }

const DepositTracker& State::get_deposits() const { return std::get<StateData>(data_->value).deposits; }
const exchange::Exchange& State::get_exchange() const { return std::get<StateData>(data_->value).exchange; }

BridgeView State::get_bridge_view(const BridgeRequest& request) const {
  const auto& data = std::get<StateData>(data_->value);
  BridgeView view = data.bridge.make_view(request.first_withdrawal_index);
  view.chain_id = data.chain_id;
  view.height = data.cursor.height;
  view.last_deposit_id = data.deposits.get_last_credited_id();
  for (const auto& [id, entry] : data.operators.staking.get_operators()) {
    if (entry.status == ValidatorStatus::left) view.resigned_keys.push_back(entry.descriptor.consensus_key);
  }
  for (const Deposit& deposit : request.deposits) {
    const bool is_match = data.deposits.matches_credited(deposit).value_or(false);
    view.deposit_statuses.push_back(!data.deposits.is_credited(deposit.id) ? DepositStatus::uncredited
                                    : is_match                             ? DepositStatus::credited
                                                                           : DepositStatus::conflicting);
  }
  return view;
}

bool State::is_deposit_credited(uint64_t id) const {
  return std::visit([&](const auto& data) { return data.deposits.is_credited(id); }, data_->value);
}

std::optional<bool> State::matches_credited(const Deposit& deposit) const {
  return std::visit([&](const auto& data) { return data.deposits.matches_credited(deposit); }, data_->value);
}

bool State::has_open_attestation(ValidatorIndex validator, uint64_t id) const {
  return std::visit([&](const auto& data) { return data.deposits.has_open_attestation(validator, id); }, data_->value);
}

Money State::get_insurance_fund() const {
  return std::visit([](const auto& data) { return data.exchange.get_insurance_fund(); }, data_->value);
}

Money State::get_bad_debt() const {
  return std::visit([](const auto& data) { return data.exchange.get_bad_debt(); }, data_->value);
}

const ChainId& State::get_chain_id() const {
  return std::visit([&](const auto& data) -> const ChainId& { return data.chain_id; }, data_->value);
}
const EpochCursor& State::get_cursor() const {
  return std::visit([&](const auto& data) -> const EpochCursor& { return data.cursor; }, data_->value);
}
const CommitteePtr& State::get_committee() const {
  return std::visit([&](const auto& data) -> const CommitteePtr& { return data.committee; }, data_->value);
}
const std::optional<EpochInfo>& State::get_next_epoch() const {
  return std::visit([&](const auto& data) -> const std::optional<EpochInfo>& { return data.next_epoch; }, data_->value);
}
std::optional<PendingEpoch> State::get_pending_epoch() const {
  return std::visit([&](const auto& data) -> std::optional<PendingEpoch> { return find_pending_epoch(data); },
                    data_->value);
}

std::optional<AccountView> State::get_account_summary(const AccountId& account) const {
  if (is_frozen()) return copy_and_migrate().get_account_summary(account);
  const auto index = std::get<StateData>(data_->value).accounts.find_index(account);
  return index ? std::optional(make_account_summary(std::get<StateData>(data_->value), *index)) : std::nullopt;
}

std::vector<std::pair<ClientOrderId, ClientOrderId>> State::list_used_id_runs(const AccountId& account) const {
  if (is_frozen()) return copy_and_migrate().list_used_id_runs(account);
  const auto index = std::get<StateData>(data_->value).accounts.find_index(account);
  if (!index) return {};
  return get_exchange().list_used_id_runs(*index);
}

std::optional<AccountView> State::get_account_view(const AccountId& account) const {
  if (is_frozen()) return copy_and_migrate().get_account_view(account);
  const auto index = std::get<StateData>(data_->value).accounts.find_index(account);
  return index ? std::optional(make_account_view(std::get<StateData>(data_->value), *index)) : std::nullopt;
}

std::optional<AuthorizedKey> State::find_authorized_key(const AccountId& account, const PublicKey& key) const {
  if (crypto::derive_account_id(key) == account) return AuthorizedKey{key, UINT64_MAX};
  if (const auto* data = std::get_if<StateData>(&data_->value)) {
    const Account* entry = data->accounts.find_account(account);
    const AuthorizedKey* found = entry != nullptr ? entry->find_key(key, data->time_ms) : nullptr;
    return found != nullptr ? std::optional(*found) : std::nullopt;
  }
  const auto& data = std::get<frozen::StateData>(data_->value);
  const frozen::Account* entry = data.accounts.find_account(account);
  const AuthorizeKey* found = entry != nullptr ? entry->find_trade_key(key, data.time_ms) : nullptr;
  return found != nullptr ? std::optional(AuthorizedKey{key, found->expiry_time_ms}) : std::nullopt;
}

bool State::may_have_deposited(const AccountId& account, Money amount) const {
  return std::visit(
      [&](const auto& data) -> bool {
        const auto* entry = data.accounts.find_account(account);
        return (entry != nullptr && (entry->is_funded || amount < min_first_deposit)) ||
               data.accounts.has_held_deposit(account, amount);
      },
      data_->value);
}

Height State::get_latest_update_height(const AccountId& account) const {
  return std::visit(
      [&](const auto& data) -> Height {
        const auto* entry = data.accounts.find_account(account);
        return entry != nullptr ? entry->update_height : Height();
      },
      data_->value);
}

std::vector<StreamGap> State::list_stream_gaps() const {
  return std::visit(
      [&](const auto& data) -> std::vector<StreamGap> {
        std::vector<StreamGap> gaps;
        for (exchange::AccountIndex index = 0; index < data.streams.get_account_count(); ++index)
          data.streams.list_gaps(index, data.accounts[index].id, gaps);
        data.sequencer.list_gaps(gaps);
        return gaps;
      },
      data_->value);
}

std::vector<AccountActivity> State::list_funded_accounts() const {
  return std::visit(
      [&](const auto& data) -> std::vector<AccountActivity> {
        std::vector<AccountActivity> accounts;
        for (const AccountId& id : data.accounts.list_ids()) {
          const auto index = data.accounts.find_index(id);
          const Money collateral = index ? data.exchange.get_collateral(*index) : data.accounts.sum_held_deposits(id);
          if (collateral.value > 0 || (index && data.accounts[*index].is_funded)) accounts.push_back({id, collateral});
        }
        return accounts;
      },
      data_->value);
}

std::vector<MarketView> State::get_markets() const {
  return std::visit([](const auto& data) { return list_markets(data.exchange); }, data_->value);
}

std::vector<OraclePrice> State::compute_oracle_prices() const {
  return std::visit(
      [&](const auto& data) -> std::vector<OraclePrice> {
        return data.oracle.compute_prices(*data.committee, data.exchange.get_market_count(),
                                          {data.time_ms, data.parameters.oracle_report_max_age_ms});
      },
      data_->value);
}

const ChainParameters& State::get_parameters() const {
  return std::visit([&](const auto& data) -> const ChainParameters& { return data.parameters; }, data_->value);
}

// The frozen state has types of its own with the same encoding.
StakingView State::get_staking_view() const {
  const auto* live_data = std::get_if<StateData>(&data_->value);
  const SetVenue venue = live_data != nullptr ? live_data->operators.staking.venue : SetVenue();
  const auto encode_view = [&](const auto& data) {
    const auto& operators = data.operators;
    return encode(data.cursor.height, data.committee->get_info(), data.parameters, operators.staking.get_operators(),
                  operators.governance.get_open_proposals(), operators.schedule.get_entries(),
                  operators.staking.get_totals(), operators.upgrades, venue);
  };
  return decode<StakingView>(std::visit(encode_view, data_->value)).value();
}

Result<> State::check_public_record(const SignedRecord& record) const {
  return std::visit([&](const auto& data) { return check_record(data, record); }, data_->value);
}

void State::encode_to(Encoder& encoder) const {
  std::visit([&](const auto& data) { encode_state(encoder, data); }, data_->value);
}

void State::decode_from(Decoder& decoder) {
  const auto format = decoder.read<uint32_t>();
  if (format == 0 || format > state_format) return decoder.fail("the state's format version is unknown");
  const uint32_t outer_format = decoder.get_format_version();
  decoder.set_format_version(format);
  data_ = std::make_unique<Data>();
  if (format <= frozen::last_format) data_->value.emplace<frozen::StateData>();
  std::visit([&](auto& data) { decode_state(decoder, data); }, data_->value);
  decoder.set_format_version(outer_format);
}

}  // namespace tuvalo::execution
