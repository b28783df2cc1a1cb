// Inputs other than orders. A batch carries each as the encoding of a SignedRecord, and execution skips invalid ones.
// Executing a record a second time changes nothing, so any of them may be resent.
#pragma once

#include <functional>
#include <map>

#include "protocol/action.hpp"
#include "protocol/evidence.hpp"
#include "protocol/genesis.hpp"

namespace tuvalo::protocol {

inline constexpr size_t max_record_bytes = 128 << 10;

// Signed by a member's consensus key. It is also the validator's sign of life, so it is sent even without prices.
struct OracleReport {
  uint64_t time_ms = 0;
  std::vector<Price> prices;  // by market; zero for no price. Encoded as variable-length integers.

  void encode_to(Encoder& encoder) const;
  void decode_from(Decoder& decoder);
};

TUVALO_NAMED_ENUM(DepositTarget, account, operator_balance, insurance_fund)

struct Deposit {
  uint64_t id = 0;  // the bridge's sequence number; each is credited once
  DepositTarget target = DepositTarget::account;
  AccountId account{};  // for an operator, crypto::derive_account_id(operator key); zero for the insurance fund
  Money amount;
  TUVALO_FIELDS(id, target, account, amount)
  auto operator<=>(const Deposit&) const = default;

  // From version 2, attesting an id alone retracts the attester's attestation of that id.
  bool is_retraction() const { return *this == Deposit{id}; }
};
inline constexpr size_t max_attestation_deposit_count = 2048;

// Signed by a member's consensus key. A padded list of deposits, encrypted under the key of `key_epoch`.
struct DepositAttestation {
  Epoch key_epoch;
  Bytes sealed_deposits;
  TUVALO_FIELDS(key_epoch, sealed_deposits)
};

// The validator set of the next epoch, which waits for its key.
struct PendingEpoch {
  static constexpr std::string_view tag = "tuvalo/pending-epoch-4";
  // Earlier releases acknowledged the hash under these tags, so only an announcement with `tag` leaves their versions.
  static constexpr std::string_view version_2_tag = "tuvalo/pending-epoch-2";  // and version 3
  static constexpr std::string_view version_1_tag = "tuvalo/pending-epoch";
  Epoch epoch;
  Height height;  // where it was fixed. A set that deals no key in time is replaced by a newer one.
  std::vector<ValidatorInfo> validators;
  TUVALO_FIELDS(epoch, height, validators)
  bool operator==(const PendingEpoch&) const = default;
};

// "I hold the secret of `keys` on disk."
struct KeyAcknowledgement {
  static constexpr std::string_view tag = "tuvalo/key-acknowledgement";
  Hash pending_hash{};
  crypto::EpochPublicKeys keys;
  TUVALO_FIELDS(pending_hash, keys)
};

// Carries acknowledgements from a quorum of the pending set.
struct KeyAnnouncement {
  KeyAcknowledgement statement;
  SignatureSet signatures;
  TUVALO_FIELDS(statement, signatures)
};

// A member of the pending set acknowledges with its consensus key in that set or, while it rotates keys, in `current`.
bool is_valid_acknowledgement(const Committee& current, const PendingEpoch& pending,
                              const KeyAcknowledgement& statement, const ValidatorSignature& signature);
// Whether those of `validators` for which `is_counted` holds have more than two-thirds of their stake.
bool has_quorum(std::span<const ValidatorInfo> validators, const std::function<bool(ValidatorIndex)>& is_counted);
// Whether the signers, taken as valid and distinct, hold more than two-thirds of the pending set's stake.
bool has_pending_quorum(const PendingEpoch& pending, const SignatureSet& signatures);

// Proposals, which pass with the votes of a quorum.

struct AdmitValidator {
  PublicKey operator_key{};
  TUVALO_FIELDS(operator_key)
  bool operator==(const AdmitValidator&) const = default;
};

// Adds the market, or replaces the parameters of the one with this name.
struct SetMarket {
  MarketParameters parameters;
  TUVALO_FIELDS(parameters)
  bool operator==(const SetMarket&) const = default;
};

// Moves the chain to `version`, the one after the current, at the first epoch boundary at which a quorum supports it.
struct UpgradeProtocol {
  ProtocolVersion version = 0;
  TUVALO_FIELDS(version)
  bool operator==(const UpgradeProtocol&) const = default;
};

// Pauses, resumes, delists or finally settles a market. Pausing and resuming have no governance delay.
struct SetMarketState {
  MarketId market = 0;
  MarketState state = MarketState::trading;
  Price settlement_price;  // Zero unless `state` is `settled`. In a proposal, zero also means the last mark.
  TUVALO_FIELDS(market, state, settlement_price)
  bool operator==(const SetMarketState&) const = default;
};

// By their keys in a genesis file.
using ParameterValues = std::map<std::string, int64_t>;

// Sets the named keys of the market with this name, or adds the market.
struct ChangeMarket {
  std::string name;
  ParameterValues values;
  std::optional<std::vector<MarginTier>> tiers;
  std::optional<std::vector<FeeTier>> fee_tiers{};
  TUVALO_FIELDS(name, values, tiers, fee_tiers)
  bool operator==(const ChangeMarket&) const = default;

  // Present `fee_tiers` are the byte 2 and their list before `tiers`. Absent ones have no byte, as in version 3.
  void encode_to(Encoder& encoder) const;
  void decode_from(Decoder& decoder);
};

// Sets the named keys of the ChainParameters.
struct ChangeParameters {
  ParameterValues values;
  TUVALO_FIELDS(values)
  bool operator==(const ChangeParameters&) const = default;
};

// Pays `fee_share_bps` of each payout of fees to the balance of this operator, before the validators share the rest. It
// need not run a validator. Both fields are zero for no venue. From version 4.
struct SetVenue {
  PublicKey operator_key{};
  uint16_t fee_share_bps = 0;
  TUVALO_FIELDS(operator_key, fee_share_bps)
  bool operator==(const SetVenue&) const = default;
};

// From version 3, votes name ChangeMarket and ChangeParameters instead of SetMarket and ChainParameters.
using Proposal = std::variant<AdmitValidator, SetMarket, ChainParameters, UpgradeProtocol, SetMarketState, ChangeMarket,
                              ChangeParameters, SetVenue>;
// Version 1 has only this many of the alternatives.
inline constexpr size_t version_1_proposal_kind_count = 3;

// Operations, signed by an operator key. Those that change the validator set take effect at an epoch boundary.

// Bonds `amount` of the operator's balance and becomes a candidate, until a quorum votes for AdmitValidator.
struct Join {
  ValidatorDescriptor descriptor;
  Stake amount;
  TUVALO_FIELDS(descriptor, amount)
};
struct AddStake {
  Stake amount;
  TUVALO_FIELDS(amount)
};
struct Unbond {
  Stake amount;
  TUVALO_FIELDS(amount)
};
// Unbonds everything and gives up the validator index for good.
struct Leave {
  TUVALO_FIELDS()
};
// Rotates keys or changes addresses.
struct UpdateDescriptor {
  ValidatorDescriptor descriptor;
  TUVALO_FIELDS(descriptor)
};
struct Unjail {
  TUVALO_FIELDS()
};
// Counts until the expiry height of its OperatorRequest.
struct CastVote {
  Proposal proposal;
  TUVALO_FIELDS(proposal)
};

// A descriptor's consensus key consents to its operator: its signature of compute_possession_hash().
struct ConsensusKeyProof {
  std::string chain_name;
  Signature signature{};
  TUVALO_FIELDS(chain_name, signature)
};
// The hash that a descriptor file signs.
Hash compute_possession_hash(const std::string& chain_name, const GenesisValidator& validator);

// From version 3, only these two may name a consensus key that the operator's descriptor does not have yet.
struct ProvenJoin {
  Join join;
  ConsensusKeyProof proof;  // with `join.amount` as the stake
  TUVALO_FIELDS(join, proof)
};
struct ProvenDescriptor {
  UpdateDescriptor update;
  ConsensusKeyProof proof;  // with a stake of zero
  TUVALO_FIELDS(update, proof)
};
ProvenDescriptor make_proven_descriptor(const std::string& chain_name, const ValidatorDescriptor& descriptor,
                                        const PublicKey& operator_key, const crypto::SigningKey& consensus_key);

// Withdraw pays out of the operator's balance: deposits, fees and stake that has finished unbonding.
using Operation = std::variant<Join, AddStake, Unbond, Leave, UpdateDescriptor, Unjail, CastVote, Withdraw, ProvenJoin,
                               ProvenDescriptor>;

struct OperatorRequest {
  static constexpr std::string_view tag = "tuvalo/operator-request";
  uint64_t nonce = 0;  // the number of this operator's requests that have taken effect
  Height expiry_height;
  Operation operation;
  TUVALO_FIELDS(nonce, expiry_height, operation)
};

// Signed by a member's consensus key: "at `height` my node supports up to `version`". Ignored in version 1.
struct VersionReport {
  Height height;
  ProtocolVersion version = 0;
  TUVALO_FIELDS(height, version)
};

// Signed by a member's consensus key, in its `tuvalo bridge` process. From version 4.
struct BridgeReport {
  Height height;
  Epoch governing_epoch;                 // of the contract's governing set, in a final block of the EVM chain
  uint64_t stored_withdrawal_count = 0;  // the authorizations that are synced in the process's own file
  std::string url;                       // where other bridge processes and traders reach it
  TUVALO_FIELDS(height, governing_epoch, stored_withdrawal_count, url)
};

// Any key may sign a KeyAnnouncement or Evidence.
using Record = std::variant<OracleReport, DepositAttestation, KeyAnnouncement, OperatorRequest, Evidence, VersionReport,
                            BridgeReport>;

struct SignedRecord {
  Record record;
  PublicKey signer{};
  Signature signature{};
  TUVALO_FIELDS(record, signer, signature)
};

// Returns the bytes that go into BatchBody::records.
Bytes sign_record(const ChainId& chain_id, const Record& record, const crypto::SigningKey& key);
// Checks the size, the encoding and the signature, but not who the signer is.
[[nodiscard]] Result<SignedRecord> open_record(const ChainId& chain_id, ByteView bytes);

}  // namespace tuvalo::protocol
