#include "execution/state_data.hpp"

#include "execution/members.hpp"

namespace tuvalo::execution {

using namespace protocol;

namespace {

// They follow the StateData and the fill counts.
auto get_trailing_fields(auto& data) {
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

}  // namespace

Result<> load_genesis(StateData& data, const Genesis& genesis) {
  data.committee = TUVALO_TRY(create_genesis_committee(genesis));
  data.chain_id = data.committee->get_chain_id();
  data.snapshot_blocks = genesis.snapshot_blocks;
  data.parameters = genesis.parameters;
  data.operators.staking = Staking(genesis);
  data.operators.upgrades = Upgrades(genesis);
  data.pending_epoch = PendingEpoch{Epoch(1), Height(0), data.committee->get_validators()};
  // The first block publishes it like any later deposit to the fund.
  data.insurance_deposits = genesis.insurance_fund;
  data.bridge.add_inflow(genesis.insurance_fund.value);
  data.bridge.add_inflow(data.operators.staking.get_totals().genesis_stake.value);
  data.exchange.set_version(data.committee->get_version());
  for (const MarketParameters& market : genesis.markets) {
    const auto added = data.exchange.add_market(market);
    if (!added) return make_error("market {}: {}", data.exchange.get_market_count(), added.error().message);
  }
  return {};
}

Effects apply_block(StateData& state, Effects effects) {
  const std::vector<uint64_t> funding_times_ms = get_funding_times_ms(state.exchange);
  begin_block(state, effects);
  const std::vector<Deposit> deposits = apply_records(state, effects);
  apply_orders(state, deposits, state.sequencer.sequence_orders(*effects.block).bundles, effects);
  report_funding(state.exchange, funding_times_ms, effects.public_result);
  end_block(state, effects);
  return effects;
}

Result<> check_record(const StateData& state, const SignedRecord& record) {
  if (const auto* report = std::get_if<BridgeReport>(&record.record)) {
    const auto member = find_member(*state.committee, record.signer);
    if (!member) return make_error("the signer of the bridge report is not in the validator set");
    return state.bridge.check_report(*member, *report, state.cursor.height + 1);
  }
  OperatorState trial = state.operators;
  PublicResult result;
  StakingContext context{state.cursor.height + 1, state.parameters, *state.committee, result};
  if (const auto* request = std::get_if<OperatorRequest>(&record.record)) {
    return apply_request(trial, record.signer, *request, state.exchange, context);
  }
  const auto* evidence = std::get_if<Evidence>(&record.record);
  if (evidence == nullptr) return make_error("only operator requests and evidence can be submitted");
  const ValidatorIndex offender = TUVALO_TRY(state.evidence_window.verify_evidence(*state.committee, *evidence));
  TUVALO_TRY(trial.staking.slash(offender, context));
  return {};
}

AccountView make_account_summary(const StateData& state, exchange::AccountIndex index) {
  AccountView view = state.exchange.get_account_summary(index);
  view.keys = state.accounts[index].list_keys(state.time_ms);
  return view;
}

AccountView make_account_view(const StateData& state, exchange::AccountIndex index) {
  AccountView view = state.exchange.get_account_view(index);
  view.keys = state.accounts[index].list_keys(state.time_ms);
  return view;
}

void encode_state(Encoder& encoder, const StateData& state) {
  encoder.write(state_format, state.committee->get_info(), state);
  state.accounts.encode_fill_counts(encoder);
  encoder.write(get_trailing_fields(state));
}

void decode_state(Decoder& decoder, StateData& state) {
  auto info = decoder.read<EpochInfo>();
  decoder.read(state);
  if (decoder.get_format_version() < state_format) decoder.read<Height>();  // frozen::StateData::last_padded_height
  state.accounts.decode_fill_counts(decoder);
  auto fields = get_trailing_fields(state);
  decoder.read(fields);
  auto committee = Committee::create(state.chain_id, std::move(info));
  if (!committee) return decoder.fail("the validator set is invalid");
  state.committee = std::move(*committee);
  if (!validate_parameters(state.parameters) || state.snapshot_blocks == 0) decoder.fail("a parameter is invalid");
  if (!state.operators.staking.is_conserved()) decoder.fail("stake is not conserved");
  if (!state.operators.staking.check_venue(state.operators.staking.venue)) decoder.fail("the venue is invalid");
  if (state.accounts.get_count() != state.exchange.get_account_count()) decoder.fail("the account counts differ");
  if (state.streams.get_account_count() > state.accounts.get_count()) decoder.fail("a stream has no account");
}

}  // namespace tuvalo::execution
