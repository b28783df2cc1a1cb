#include "execution/members.hpp"
#include "execution/state_data.hpp"
#include "util/overloaded.hpp"

namespace tuvalo::execution {

using namespace protocol;

namespace {

// An unchanged price is published again this often, to keep it fresh without filling every result.
constexpr uint64_t max_price_refresh_ms = 1'000;

class RecordApplier {
 public:
  RecordApplier(StateData& state, PublicResult& result)
      : state_(state),
        context_{state.cursor.height, state.parameters, *state.committee, result},
        freshness_{state.time_ms, state.parameters.oracle_report_max_age_ms} {}

  // A refused record has no effect: its sender learns the cause from State::check_public_record().
  void apply_record(const OpenedRecord& opened) {
    const PublicKey& signer = opened.record.signer;
    std::visit(
        Overloaded{[&](const OracleReport& report) { apply_report(signer, report); },
                   [&](const DepositAttestation&) { apply_attestation(signer, opened.deposits, opened.sequence); },
                   [&](const KeyAnnouncement& announcement) { apply_announcement(announcement); },
                   [&](const Evidence& evidence) { apply_evidence(evidence); },
                   [&](const VersionReport& report) { apply_version_report(signer, report); },
                   [&](const BridgeReport& report) { apply_bridge_report(signer, report); },
                   [&](const OperatorRequest& request) {
                     std::ignore = apply_request(state_.operators, signer, request, state_.exchange, context_);
                   }},
        opened.record.record);
  }

  std::vector<Deposit> finish() {
    if (state_.insurance_deposits.value > 0 && state_.exchange.deposit_to_insurance_fund(state_.insurance_deposits)) {
      context_.result.insurance_deposit = std::exchange(state_.insurance_deposits, {});
    }
    // A market that resumes must not trade at the mark that its pause kept.
    const bool has_state_change = !context_.result.market_states.empty();
    if (has_new_report_ || has_state_change) set_prices();
    return std::move(account_deposits_);
  }

 private:
  void apply_report(const PublicKey& signer, const OracleReport& report) {
    const auto member = find_member(context_.committee, signer);
    if (!member || !state_.oracle.add_report(*member, report, freshness_)) return;
    state_.operators.staking.mark_seen(*member, context_.height);
    has_new_report_ = true;
  }

  void apply_attestation(const PublicKey& signer, const std::vector<Deposit>& deposits, uint64_t sequence) {
    const auto member = find_member(context_.committee, signer);
    if (!member || !state_.deposits.advance_sequence(signer, sequence)) return;
    for (const Deposit& deposit : deposits) {
      if (!state_.deposits.add_attestation(context_.committee, *member, deposit)) continue;
      state_.bridge.add_inflow(deposit.amount.value);
      if (state_.bridge.is_connected()) state_.deposits.extend_checksum(deposit);
      switch (deposit.target) {
        case DepositTarget::account:
          account_deposits_.push_back(deposit);
          break;
        case DepositTarget::operator_balance:
          state_.operators.staking.deposit(deposit.account, Stake(deposit.amount.value), context_);
          break;
        case DepositTarget::insurance_fund:
          state_.insurance_deposits += deposit.amount;
          break;
      }
    }
  }

  void apply_version_report(const PublicKey& signer, const VersionReport& report) {
    const auto member = find_member(context_.committee, signer);
    if (member) state_.operators.upgrades.add_report(*member, report, context_.height);
  }

  void apply_bridge_report(const PublicKey& signer, const BridgeReport& report) {
    const auto member = find_member(context_.committee, signer);
    if (member && state_.bridge.check_report(*member, report, context_.height))
      state_.bridge.add_report(context_.committee, *member, report);
  }

  void apply_announcement(const KeyAnnouncement& announcement) {
    std::optional<PendingEpoch>& pending = state_.pending_epoch;
    if (!pending || announcement.statement.pending_hash != compute_hash(*pending)) return;
    const auto is_valid = [&](const ValidatorSignature& signature) {
      return is_valid_acknowledgement(context_.committee, *pending, announcement.statement, signature);
    };
    if (announcement.signatures.size() > pending->validators.size() ||
        !has_pending_quorum(*pending, announcement.signatures) ||
        !std::ranges::all_of(announcement.signatures, is_valid)) {
      return;
    }
    const ProtocolVersion version = choose_next_version(state_, pending->validators);
    state_.next_epoch = EpochInfo{pending->epoch, std::move(pending->validators), announcement.statement.keys, version};
    // A validator that leaves must see the next set, because the contract needs its signature on the handover.
    state_.bridge.add_set(pending->epoch, state_.operators.staking.make_bridge_set(state_.next_epoch->validators));
    pending.reset();
  }

  void apply_evidence(const Evidence& evidence) {
    const auto offender = state_.evidence_window.verify_evidence(context_.committee, evidence);
    if (!offender) return;
    const auto penalty = state_.operators.staking.slash(*offender, context_);
    if (!penalty) return;
    state_.insurance_deposits += Money(static_cast<int64_t>(penalty->value));
    state_.operators.governance.remove_voter(*offender);
  }

  void set_prices() {
    exchange::Exchange& exchange = state_.exchange;
    for (const OraclePrice& median :
         state_.oracle.compute_prices(context_.committee, exchange.get_market_count(), freshness_)) {
      const MarketStatus status = exchange.get_market_status(median.market);
      const uint64_t refresh_ms =
          std::min<uint64_t>(max_price_refresh_ms, exchange.get_market_parameters(median.market).oracle_max_age_ms / 4);
      if (median.price != status.oracle_price || state_.time_ms >= status.oracle_time_ms + refresh_ms) {
        if (!exchange.set_oracle_price(median.market, median.price)) continue;
        context_.result.oracle_prices.push_back(median);
      }
      state_.operators.schedule.on_price_reported(median.market, exchange);
    }
  }

  StateData& state_;
  StakingContext context_;
  Freshness freshness_;
  bool has_new_report_ = false;
  std::vector<Deposit> account_deposits_;
};

}  // namespace

std::vector<Deposit> apply_records(StateData& state, Effects& effects) {
  RecordApplier applier(state, effects.public_result);
  for (const OpenedRecord& record : effects.block->records) applier.apply_record(record);
  return applier.finish();
}

}  // namespace tuvalo::execution
