// Everything that a chain starts from. Its hash is the chain id. It holds no account and no secret.
#pragma once

#include "crypto/proof.hpp"
#include "protocol/committee.hpp"
#include "protocol/trading.hpp"

namespace tuvalo::protocol {

// Stake is bonded collateral, in micro-USD.
inline constexpr Stake default_min_bond{1'000 * micro_usd_per_usd};
// A full validator set of these stays within the total that a Committee takes.
inline constexpr Stake max_bond{uint64_t{1} << 52};
// Longer than previous_key_blocks, so that at most two epoch keys are in use.
inline constexpr uint64_t min_epoch_blocks = 50;
inline constexpr size_t max_market_count = 1024;
// The protocol_version of a genesis that states none, as those of releases up to 0.4.0.
inline constexpr ProtocolVersion unstated_genesis_version = 2;

// What a delayed vote of a quorum can change. docs/staking.md explains each.
struct ChainParameters {
  uint64_t epoch_blocks = 72'000;
  Stake min_bond = default_min_bond;  // to join; genesis validators may have less
  uint64_t evidence_window_blocks = 72'000;
  uint64_t unbonding_blocks = 144'000;
  uint64_t governance_delay_blocks = 72'000;
  uint64_t jail_after_blocks = 12'000;
  uint32_t slash_bps = 500;
  Money fee_payout_unit{100 * micro_usd_per_usd};  // payouts are public, so they are rounded to hide single trades
  uint32_t oracle_report_max_age_ms = 5'000;
  uint32_t max_unfunded_account_count = 100'000;  // past it, an account must deposit before it registers
  TUVALO_FIELDS(epoch_blocks, min_bond, evidence_window_blocks, unbonding_blocks, governance_delay_blocks,
                jail_after_blocks, slash_bps, fee_payout_unit, oracle_report_max_age_ms, max_unfunded_account_count)
  bool operator==(const ChainParameters&) const = default;
};

// The public identity of a validator's node.
struct ValidatorDescriptor {
  std::string name;
  PublicKey consensus_key{};
  // Zero, except in chains launched before protocol version 4, until that version. It authenticates nothing.
  FixedBytes<32> legacy_tls_key{};
  ValidatorAddresses addresses;
  TUVALO_FIELDS(name, consensus_key, legacy_tls_key, addresses)
  bool operator==(const ValidatorDescriptor&) const = default;
};

struct GenesisValidator {
  ValidatorDescriptor descriptor;
  PublicKey operator_key{};  // signs staking and governance operations; the node never holds it
  Stake stake;
  TUVALO_FIELDS(descriptor, operator_key, stake)
  bool operator==(const GenesisValidator&) const = default;
};

struct Genesis {
  static constexpr std::string_view tag = "tuvalo/genesis";
  std::string name;
  crypto::ProofProfile proof_profile = crypto::ProofProfile::standard;
  uint32_t proof_iteration_count = crypto::get_iteration_count(crypto::ProofProfile::standard);
  uint32_t block_interval_ms = 50;
  uint64_t snapshot_blocks = 200;
  ChainParameters parameters;
  Money insurance_fund;
  std::vector<MarketParameters> markets;                       // a market's id is its index
  std::vector<GenesisValidator> validators;                    // a validator's index is its index here
  ProtocolVersion protocol_version = latest_protocol_version;  // the version that the chain reaches without a vote
  TUVALO_FIELDS(name, proof_profile, proof_iteration_count, block_interval_ms, snapshot_blocks, parameters,
                insurance_fund, markets, validators, protocol_version)
  bool operator==(const Genesis&) const = default;

  // protocol_version shares the byte of proof_profile, so a genesis that states none keeps its chain id.
  void encode_to(Encoder& encoder) const;
  void decode_from(Decoder& decoder);
  ChainId compute_chain_id() const;
};

// Each names the first invalid field. execution::State::create() also checks the markets' parameters.
[[nodiscard]] Result<> validate_parameters(const ChainParameters& parameters);
[[nodiscard]] Result<> validate_descriptor(const ValidatorDescriptor& descriptor);
[[nodiscard]] Result<> validate_genesis(const Genesis& genesis);

ValidatorInfo make_validator_info(ValidatorIndex index, const ValidatorDescriptor& descriptor, Stake stake);
// The committee of epoch 0.
[[nodiscard]] Result<CommitteePtr> create_genesis_committee(const Genesis& genesis);

}  // namespace tuvalo::protocol
