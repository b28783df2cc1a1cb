#include "frozen/execution/members.hpp"
#include "frozen/execution/state_data.hpp"
#include "util/overloaded.hpp"

namespace tuvalo::frozen {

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
                   [](const BridgeReport&) {},  // exists_in_version_3() rejects it.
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
    const bool has_state_change = context_.committee.get_version() >= 3 && !context_.result.market_states.empty();
    if (has_new_report_ || has_state_change) set_prices();
    return std::move(account_deposits_);
  }

 private:
  bool is_version_1() const { return context_.committee.get_version() == first_protocol_version; }

  void apply_report(const PublicKey& signer, const OracleReport& report) {
    const auto member = find_member(context_.committee, signer);
    if (!member || !state_.oracle.add_report(*member, report, freshness_)) return;
    state_.operators.staking.mark_seen(*member, context_.height);
    has_new_report_ = true;
  }

  void apply_attestation(const PublicKey& signer, const std::vector<Deposit>& deposits, uint64_t sequence) {
    const auto member = find_member(context_.committee, signer);
    if (!member || (is_version_1() && std::ranges::any_of(deposits, &Deposit::is_retraction))) return;
    if (context_.committee.get_version() >= DepositTracker::sequence_version &&
        !state_.deposits.advance_sequence(signer, sequence))
      return;
    for (const Deposit& deposit : deposits) {
      if (!state_.deposits.add_attestation(context_.committee, *member, deposit)) continue;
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
    if (member && !is_version_1()) state_.operators.upgrades.add_report(*member, report, context_.height);
  }

  // Returns nothing unless `pending_hash` names `pending`.
  std::optional<ProtocolVersion> find_announced_version(const PendingEpoch& pending, const Hash& pending_hash) const {
    if (pending_hash == compute_hash(pending)) return last_frozen_version + 1;
    if ((state_.pending_epoch || is_version_1()) &&
        pending_hash == crypto::hash_encoded(PendingEpoch::version_2_tag, pending)) {
      return state_.operators.upgrades.choose_next_version(context_.committee, pending.validators);
    }
    if (is_version_1() && pending_hash == crypto::hash_encoded(PendingEpoch::version_1_tag, pending)) {
      return first_protocol_version;
    }
    return std::nullopt;
  }

  void apply_announcement(const KeyAnnouncement& announcement) {
    std::optional<PendingEpoch> pending = find_pending_epoch(state_);
    if (!pending) return;
    const auto version = find_announced_version(*pending, announcement.statement.pending_hash);
    const auto is_valid = [&](const ValidatorSignature& signature) {
      return is_valid_acknowledgement(context_.committee, *pending, announcement.statement, signature);
    };
    if (!version || announcement.signatures.size() > pending->validators.size() ||
        !has_pending_quorum(*pending, announcement.signatures) ||
        !std::ranges::all_of(announcement.signatures, is_valid)) {
      return;
    }
    state_.next_epoch =
        EpochInfo{pending->epoch, std::move(pending->validators), announcement.statement.keys, *version};
    state_.pending_epoch.reset();
  }

  void apply_evidence(const Evidence& evidence) {
    const auto offender = state_.evidence_window.verify_evidence(context_.committee, evidence);
    if (!offender) return;
    const auto penalty = state_.operators.staking.slash(*offender, context_);
    if (!penalty) return;
    state_.insurance_deposits += Money(static_cast<int64_t>(penalty->value));
    if (context_.committee.get_version() >= 3) state_.operators.governance.remove_voter(*offender);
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

}  // namespace tuvalo::frozen
