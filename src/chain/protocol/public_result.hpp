// The public effects of one block, whose hash is ResultHeader::public_hash.
//
// With the traders' own records it is enough to replay a block on an exchange::Exchange, in this order: begin_block();
// take_collected_fees() if `is_epoch_start`; `market_changes`; `market_states`; `insurance_deposit`; `oracle_prices`;
// deposits to registered accounts; actions by position (a Register adds the account and credits its held deposits);
// end_block().
#pragma once

#include "protocol/records.hpp"
#include "protocol/withdrawal.hpp"

namespace tuvalo::protocol {

struct OraclePrice {
  MarketId market = 0;
  Price price;
  TUVALO_FIELDS(market, price)
  bool operator==(const OraclePrice&) const = default;
};

struct FundingRate {
  MarketId market = 0;
  int64_t rate_ppb = 0;
  TUVALO_FIELDS(market, rate_ppb)
  bool operator==(const FundingRate&) const = default;
};

// Lists the market if `market` is the next id.
struct MarketChange {
  MarketId market = 0;
  MarketParameters parameters;
  TUVALO_FIELDS(market, parameters)
  bool operator==(const MarketChange&) const = default;
};

TUVALO_NAMED_ENUM(StakingEventKind, deposited, joined, admitted, stake_added, unbond_requested, leave_requested,
                  stake_released, descriptor_updated, jailed, unjailed, slashed, fees_paid, voted, withdrawn)

struct StakingEvent {
  StakingEventKind kind = StakingEventKind::deposited;
  AccountId operator_id{};  // crypto::derive_account_id(operator key)
  std::optional<ValidatorIndex> validator;
  Stake amount;
  TUVALO_FIELDS(kind, operator_id, validator, amount)
  bool operator==(const StakingEvent&) const = default;
};

struct ScheduledProposal {
  Height effective_height;
  Proposal proposal;
  TUVALO_FIELDS(effective_height, proposal)
  bool operator==(const ScheduledProposal&) const = default;
};

struct PublicResult {
  static constexpr std::string_view tag = "tuvalo/public-result";
  bool is_epoch_start = false;
  std::vector<OraclePrice> oracle_prices;  // each price that changed or was refreshed
  std::vector<FundingRate> funding_rates;  // settled in this block
  std::vector<MarketChange> market_changes;
  std::optional<ChainParameters> parameters;  // if they changed
  Money insurance_deposit;                    // attested deposits and slashed stake
  std::vector<StakingEvent> staking_events;
  std::vector<ScheduledProposal> passed_proposals;
  std::optional<PendingEpoch> pending_epoch;  // only at the height that fixes it
  std::vector<Hash> withdrawal_hashes;        // of WithdrawalAuthorization, ascending
  std::vector<SetMarketState> market_states;  // enacted in this block, with the final price of a settlement
  TUVALO_FIELDS(oracle_prices, funding_rates, market_changes, parameters, insurance_deposit, staking_events,
                passed_proposals, pending_epoch, withdrawal_hashes)
  bool operator==(const PublicResult&) const = default;

  // A byte of flags precedes those fields. Bit 0 is `is_epoch_start`, and bit 1 says that a non-empty `market_states`
  // follows them.
  void encode_to(Encoder& encoder) const;
  void decode_from(Decoder& decoder);
};

// Shows offline, to someone who holds only the genesis or a later validator set, that a quorum authorized a withdrawal.
struct WithdrawalProof {
  WithdrawalAuthorization authorization;
  PublicResult public_result;
  // From the height of `public_result` up to, but without, the certificate's. Each names the one before, so a later
  // certificate serves where that height's own was stored with less than a quorum.
  std::vector<ResultHeader> headers;
  ResultCertificate certificate;
  std::vector<EpochProof> epoch_proofs;  // from the epoch after the verifier's to the certificate's epoch
  TUVALO_FIELDS(authorization, public_result, headers, certificate, epoch_proofs)

  const ResultHeader& get_publication_header() const { return headers.empty() ? certificate.header : headers.front(); }
};

// `trusted` is the genesis committee or any later one; epoch proofs up to its epoch are skipped.
[[nodiscard]] Result<> verify_withdrawal_proof(CommitteePtr trusted, const WithdrawalProof& proof);

}  // namespace tuvalo::protocol
