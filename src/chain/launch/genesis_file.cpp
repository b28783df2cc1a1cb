#include "launch/genesis_file.hpp"

#include <map>
#include <set>

#include "exchange/exchange.hpp"
#include "launch/key_files.hpp"
#include "net/loopback.hpp"
#include "protocol/supported_version.hpp"

namespace tuvalo::launch {
namespace {

using protocol::Genesis;

constexpr int64_t format_version = 1;

void bind_validator(TomlSchema& schema, protocol::GenesisValidator& validator) {
  protocol::ValidatorDescriptor& descriptor = validator.descriptor;
  schema.require("name", descriptor.name);
  schema.require("stake_micro_usd", validator.stake);
  schema.require("operator_key", validator.operator_key);
  schema.require("consensus_key", descriptor.consensus_key);
  // Only files of releases up to 0.5.0 have it, and their hashes cover it.
  auto tls_key =
      descriptor.legacy_tls_key != FixedBytes<32>() ? std::optional(descriptor.legacy_tls_key) : std::nullopt;
  schema.bind("tls_key", tls_key);
  descriptor.legacy_tls_key = tls_key.value_or(FixedBytes<32>());
  schema.require("peer_address", descriptor.addresses.peer);
  schema.require("sync_address", descriptor.addresses.sync);
  schema.require("client_address", descriptor.addresses.client);
  schema.require("http_address", descriptor.addresses.http);
}

void bind_descriptor(TomlSchema& schema, SignedDescriptor& descriptor) {
  schema.require_version(format_version);
  schema.require("chain_name", descriptor.statement.chain_name);
  bind_validator(schema, descriptor.statement.validator);
  schema.require("operator_signature", descriptor.operator_signature);
  schema.require("consensus_signature", descriptor.consensus_signature);
}

void bind_chain(TomlSchema& schema, Genesis& genesis) {
  schema.require_version(format_version);
  schema.require("name", genesis.name);
  schema.bind("protocol_version", genesis.protocol_version, protocol::unstated_genesis_version,
              protocol::get_supported_version());
  schema.bind_text(
      "proof_profile", genesis.proof_profile, [](crypto::ProofProfile profile) { return get_name(profile); },
      crypto::parse_proof_profile);
  schema.bind("block_interval_ms", genesis.block_interval_ms);
  schema.bind("snapshot_blocks", genesis.snapshot_blocks);
  schema.bind("insurance_fund_micro_usd", genesis.insurance_fund);
  schema.bind_table("parameters", [&](TomlSchema& table) { bind_chain_parameters(table, genesis.parameters); });
  schema.bind_tables("markets", genesis.markets, bind_market);
}

void bind_genesis(TomlSchema& schema, Genesis& genesis, protocol::ChainId& chain_id) {
  schema.require("chain_id", chain_id);
  bind_chain(schema, genesis);
  schema.require("proof_iteration_count", genesis.proof_iteration_count);
  schema.bind_tables("validators", genesis.validators, bind_validator);
}

// A genesis cannot be changed, so its addresses are checked before it exists.
Result<> validate_addresses(const protocol::ValidatorDescriptor& descriptor) {
  const protocol::ValidatorAddresses& addresses = descriptor.addresses;
  for (const auto& [kind, text] : {std::pair{"peer", addresses.peer},
                                   {"sync", addresses.sync},
                                   {"client", addresses.client},
                                   {"http", addresses.http}}) {
    if (text.empty()) continue;
    if (const auto address = parse_public_address(text); !address)
      return make_error("the {} address of {} is not HOST:PORT: {}", kind, descriptor.name, address.error().message);
  }
  return {};
}

Result<> validate_genesis_and_markets(const Genesis& genesis) {
  TUVALO_TRY(protocol::validate_genesis(genesis));
  std::set<std::string_view> names;
  for (const protocol::MarketParameters& market : genesis.markets) {
    if (!names.insert(market.name).second) return make_error("market \"{}\" is listed twice", market.name);
    const Result<> validity = exchange::validate_market_parameters(market);
    if (!validity) return make_error("market \"{}\": {}", market.name, validity.error().message);
  }
  return {};
}

}  // namespace

void bind_margin_tier(TomlSchema& schema, protocol::MarginTier& tier) {
  schema.bind("notional_floor_micro_usd", tier.notional_floor);
  schema.require("initial_margin_bps", tier.initial_margin_bps);
  schema.require("maintenance_margin_bps", tier.maintenance_margin_bps);
}

void bind_fee_tier(TomlSchema& schema, protocol::FeeTier& tier) {
  schema.require("min_volume_micro_usd", tier.min_volume);
  schema.require("maker_fee_ppm", tier.maker_fee_ppm);
  schema.require("taker_fee_ppm", tier.taker_fee_ppm);
}

void bind_market(TomlSchema& schema, protocol::MarketParameters& market) {
  schema.require("name", market.name);
  schema.require("tick_mantissa", market.tick.mantissa);
  schema.require("tick_decimals", market.tick.scale);
  schema.require("lot_mantissa", market.lot.mantissa);
  schema.require("lot_decimals", market.lot.scale);
  schema.require("tick_lot_value_micro_usd", market.tick_lot_value);
  schema.bind("min_notional_micro_usd", market.min_notional);
  schema.bind("maker_fee_ppm", market.maker_fee_ppm);
  schema.bind("taker_fee_ppm", market.taker_fee_ppm);
  schema.bind("price_band_bps", market.price_band_bps);
  schema.bind("oracle_max_age_ms", market.oracle_max_age_ms);
  schema.bind("impact_notional_micro_usd", market.impact_notional);
  schema.bind("max_funding_rate_ppm", market.max_funding_rate_ppm);
  schema.bind("liquidation_slice_notional_micro_usd", market.liquidation_slice_notional);
  schema.bind("insurance_budget_micro_usd", market.insurance_budget);
  schema.bind("max_open_interest_micro_usd", market.max_open_interest);
  schema.bind_tables("tiers", market.tiers, bind_margin_tier);
  schema.bind_tables("fee_tiers", market.fee_tiers, bind_fee_tier);
}

void bind_chain_parameters(TomlSchema& schema, protocol::ChainParameters& parameters) {
  schema.bind("epoch_blocks", parameters.epoch_blocks);
  schema.bind("min_bond_micro_usd", parameters.min_bond);
  schema.bind("evidence_window_blocks", parameters.evidence_window_blocks);
  schema.bind("unbonding_blocks", parameters.unbonding_blocks);
  schema.bind("governance_delay_blocks", parameters.governance_delay_blocks);
  schema.bind("jail_after_blocks", parameters.jail_after_blocks);
  schema.bind("slash_bps", parameters.slash_bps);
  schema.bind("fee_payout_unit_micro_usd", parameters.fee_payout_unit);
  schema.bind("oracle_report_max_age_ms", parameters.oracle_report_max_age_ms);
  schema.bind("max_unfunded_account_count", parameters.max_unfunded_account_count);
}

protocol::ValidatorAddresses make_addresses(const net::Address& first_address) {
  const auto format_address = [&](int offset) {
    return net::to_string({first_address.host, static_cast<uint16_t>(first_address.port + offset)});
  };
  return {format_address(0), format_address(1), format_address(2), format_address(3)};
}

Result<net::Address> parse_public_address(std::string_view text) {
  net::Address address = TUVALO_TRY(net::parse_address(text));
  if (address.port != 0 && !net::is_wildcard_host(address.host)) return address;
  return make_error("address \"{}\" has a wildcard host or port; expected the address that other hosts dial", text);
}

Result<SignedDescriptor> sign_descriptor(const DescriptorOptions& options) {
  const ValidatorKeys keys = TUVALO_TRY(read_validator_keys(options.key_directory));
  const crypto::SigningKey operator_key =
      TUVALO_TRY(read_signing_key(get_key_path(options.key_directory, KeyKind::staking), KeyKind::staking));
  const protocol::ValidatorDescriptor descriptor{
      options.validator_name, keys.consensus_key.get_public_key(), {}, options.addresses};
  TUVALO_TRY(protocol::validate_descriptor(descriptor));
  TUVALO_TRY(validate_addresses(descriptor));
  if (options.stake == protocol::Stake{}) return make_error("the stake must be positive");
  const LaunchStatement statement{options.chain_name, {descriptor, operator_key.get_public_key(), options.stake}};
  const protocol::Hash digest = protocol::compute_hash(statement);
  return SignedDescriptor{statement, operator_key.sign(digest), keys.consensus_key.sign(digest)};
}

std::string format_descriptor(SignedDescriptor descriptor) {
  return format_toml([&](TomlSchema& schema) { bind_descriptor(schema, descriptor); });
}

Result<SignedDescriptor> read_descriptor_file(const Path& path) {
  SignedDescriptor descriptor;
  TUVALO_TRY(read_toml_file(path, [&](TomlSchema& schema) { bind_descriptor(schema, descriptor); }));
  const protocol::Hash digest = protocol::compute_hash(descriptor.statement);
  const protocol::GenesisValidator& validator = descriptor.statement.validator;
  if (!crypto::verify_signature(validator.operator_key, digest, descriptor.operator_signature) ||
      !crypto::verify_signature(validator.descriptor.consensus_key, digest, descriptor.consensus_signature)) {
    return make_error("{}: a signature is invalid; the descriptor was changed after it was signed", path.string());
  }
  return descriptor;
}

std::string format_chain_file(Genesis genesis) {
  return format_toml([&](TomlSchema& schema) { bind_chain(schema, genesis); });
}

Result<Genesis> assemble_genesis(const Path& chain_file, const std::vector<Path>& descriptor_files) {
  Genesis genesis;
  TUVALO_TRY(read_toml_file(chain_file, [&](TomlSchema& schema) { bind_chain(schema, genesis); }));
  genesis.proof_iteration_count = crypto::get_iteration_count(genesis.proof_profile);

  std::map<std::string, protocol::GenesisValidator> validators_by_name;
  for (const Path& path : descriptor_files) {
    const LaunchStatement statement = TUVALO_TRY(read_descriptor_file(path)).statement;
    if (statement.chain_name != genesis.name) {
      return make_error("{} is signed for the chain \"{}\", not \"{}\"", path.string(), statement.chain_name,
                        genesis.name);
    }
    const std::string& name = statement.validator.descriptor.name;
    if (!validators_by_name.emplace(name, statement.validator).second) {
      return make_error("{} repeats the validator name \"{}\"", path.string(), name);
    }
  }
  for (const auto& [name, validator] : validators_by_name) genesis.validators.push_back(validator);
  for (protocol::GenesisValidator& validator : genesis.validators) validator.descriptor.legacy_tls_key = {};
  TUVALO_TRY(validate_genesis_and_markets(genesis));
  for (const protocol::GenesisValidator& validator : genesis.validators)
    TUVALO_TRY(validate_addresses(validator.descriptor));
  return genesis;
}

std::string format_genesis(Genesis genesis) {
  protocol::ChainId chain_id = genesis.compute_chain_id();
  return format_toml([&](TomlSchema& schema) { bind_genesis(schema, genesis, chain_id); });
}

Result<Genesis> read_genesis_file(const Path& path, const std::optional<protocol::ChainId>& expected_chain_id) {
  Genesis genesis{.protocol_version = protocol::unstated_genesis_version};
  protocol::ChainId chain_id{};
  TUVALO_TRY(read_toml_file(path, [&](TomlSchema& schema) { bind_genesis(schema, genesis, chain_id); }));
  if (genesis.compute_chain_id() != chain_id) {
    return make_error("the genesis {} was changed after it was assembled: its hash is not its chain_id", path.string());
  }
  if (expected_chain_id && *expected_chain_id != chain_id) {
    return make_error("wrong genesis: {} has the chain id {}, but {} is expected", path.string(), to_hex(chain_id),
                      to_hex(*expected_chain_id));
  }
  const Result<> validity = validate_genesis_and_markets(genesis);
  if (!validity) return make_error("{}: {}", path.string(), validity.error().message);
  return genesis;
}

}  // namespace tuvalo::launch
