#include "protocol/genesis.hpp"

#include <set>

#include "protocol/supported_version.hpp"

namespace tuvalo::protocol {
namespace {

constexpr uint64_t max_period_blocks = uint64_t{1} << 32;
constexpr size_t max_name_bytes = 64;
constexpr size_t max_address_bytes = 262;
constexpr unsigned proof_profile_bit_count = 2;

template <class T>
Result<> check_range(std::string_view field, T value, std::type_identity_t<T> min, std::type_identity_t<T> max) {
  if (value < min || value > max) return make_error("{} is {}, expected {} to {}", field, value, min, max);
  return {};
}

Result<> check_text(std::string_view field, std::string_view text, size_t min_bytes, size_t max_bytes) {
  TUVALO_TRY(check_range(fmt::format("the length of {}", field), text.size(), min_bytes, max_bytes));
  if (std::ranges::any_of(text, [](char character) { return character < ' ' || character > '~'; })) {
    return make_error("{} holds a character that is not printable ASCII", field);
  }
  return {};
}

Result<> validate_validator(const GenesisValidator& validator) {
  TUVALO_TRY(validate_descriptor(validator.descriptor));
  if (!crypto::is_valid_public_key(validator.operator_key)) return make_error("operator_key is not a BIP-340 key");
  return check_range("stake", validator.stake, Stake(1), max_bond);
}

Result<> validate_fields(const Genesis& genesis) {
  TUVALO_TRY(check_text("name", genesis.name, 1, max_name_bytes));
  TUVALO_TRY(
      check_range("protocol_version", genesis.protocol_version, unstated_genesis_version, get_supported_version()));
  const uint32_t iteration_count = crypto::get_iteration_count(genesis.proof_profile);
  if (genesis.proof_iteration_count != iteration_count) {
    return make_error("proof_iteration_count is {}, expected {} for profile {}", genesis.proof_iteration_count,
                      iteration_count, get_name(genesis.proof_profile));
  }
  TUVALO_TRY(check_range("block_interval_ms", genesis.block_interval_ms, 10, 1'000));
  TUVALO_TRY(check_range("snapshot_blocks", genesis.snapshot_blocks, 1, max_period_blocks));
  TUVALO_TRY(validate_parameters(genesis.parameters));
  TUVALO_TRY(check_range("insurance_fund", genesis.insurance_fund, Money(0), Money(max_bond.value)));
  TUVALO_TRY(check_range("the market count", genesis.markets.size(), 0, max_market_count));
  for (const MarketParameters& market : genesis.markets) {
    if (market.needs_version_4() && genesis.protocol_version < 4) {
      return make_error("{} of market {} needs protocol_version 4 or later",
                        market.fee_tiers.empty() ? "max_open_interest" : "fee_tiers", market.name);
    }
  }
  std::set<PublicKey> operator_keys;
  for (size_t index = 0; index < genesis.validators.size(); ++index) {
    const GenesisValidator& validator = genesis.validators[index];
    const auto checked = validate_validator(validator);
    if (!checked) return make_error("validator {}: {}", index, checked.error().message);
    if (!operator_keys.insert(validator.operator_key).second) {
      return make_error("validator {} repeats an operator key", index);
    }
  }
  return {};
}

}  // namespace

void Genesis::encode_to(Encoder& encoder) const {
  const unsigned version_offset = protocol_version - unstated_genesis_version;
  const auto flags =
      static_cast<uint8_t>(version_offset << proof_profile_bit_count | static_cast<unsigned>(proof_profile));
  encoder.write(name, flags, proof_iteration_count, block_interval_ms, snapshot_blocks, parameters, insurance_fund,
                markets, validators);
}

void Genesis::decode_from(Decoder& decoder) {
  uint8_t flags = 0;
  decoder.read(name, flags, proof_iteration_count, block_interval_ms, snapshot_blocks, parameters, insurance_fund,
               markets, validators);
  protocol_version = static_cast<ProtocolVersion>((flags >> proof_profile_bit_count) + unstated_genesis_version);
  const auto profile =
      decode<crypto::ProofProfile>(encode(static_cast<uint8_t>(flags % (1U << proof_profile_bit_count))));
  if (!profile) return decoder.fail("the proof profile is unknown");
  proof_profile = *profile;
}

ChainId Genesis::compute_chain_id() const { return compute_hash(*this); }

Result<> validate_parameters(const ChainParameters& parameters) {
  TUVALO_TRY(check_range("epoch_blocks", parameters.epoch_blocks, min_epoch_blocks, max_period_blocks));
  TUVALO_TRY(check_range("min_bond", parameters.min_bond, Stake(1), max_bond));
  TUVALO_TRY(check_range("evidence_window_blocks", parameters.evidence_window_blocks, 40, 2'000'000));
  TUVALO_TRY(check_range("unbonding_blocks, which must outlast evidence_window_blocks,", parameters.unbonding_blocks,
                         parameters.evidence_window_blocks + 1, max_period_blocks));
  TUVALO_TRY(check_range("governance_delay_blocks", parameters.governance_delay_blocks, 1, max_period_blocks));
  TUVALO_TRY(check_range("jail_after_blocks", parameters.jail_after_blocks, 200, max_period_blocks));
  TUVALO_TRY(check_range("slash_bps", parameters.slash_bps, 1, 10'000));
  TUVALO_TRY(check_range("fee_payout_unit", parameters.fee_payout_unit, Money(1), Money(max_bond.value)));
  return check_range("oracle_report_max_age_ms", parameters.oracle_report_max_age_ms, 2'000, 600'000);
}

Result<> validate_descriptor(const ValidatorDescriptor& descriptor) {
  TUVALO_TRY(check_text("name", descriptor.name, 1, max_name_bytes));
  if (!crypto::is_valid_public_key(descriptor.consensus_key)) return make_error("consensus_key is not a BIP-340 key");
  if (descriptor.legacy_tls_key == descriptor.consensus_key) return make_error("tls_key equals consensus_key");
  const ValidatorAddresses& addresses = descriptor.addresses;
  TUVALO_TRY(check_text("the peer address", addresses.peer, 0, max_address_bytes));
  TUVALO_TRY(check_text("the sync address", addresses.sync, 0, max_address_bytes));
  TUVALO_TRY(check_text("the client address", addresses.client, 0, max_address_bytes));
  return check_text("the http address", addresses.http, 0, max_address_bytes);
}

Result<> validate_genesis(const Genesis& genesis) {
  TUVALO_TRY(create_genesis_committee(genesis));
  return {};
}

ValidatorInfo make_validator_info(ValidatorIndex index, const ValidatorDescriptor& descriptor, Stake stake) {
  return {index, descriptor.name, stake, descriptor.consensus_key, descriptor.legacy_tls_key, descriptor.addresses};
}

Result<CommitteePtr> create_genesis_committee(const Genesis& genesis) {
  TUVALO_TRY(validate_fields(genesis));
  EpochInfo info;
  for (const GenesisValidator& validator : genesis.validators) {
    info.validators.push_back(make_validator_info(info.validators.size(), validator.descriptor, validator.stake));
  }
  return Committee::create(genesis.compute_chain_id(), std::move(info));
}

}  // namespace tuvalo::protocol
