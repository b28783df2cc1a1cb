// The public files of a launch, all TOML. The firms agree on a chain file, each publishes a signed descriptor, and
// anyone assembles the same genesis from them, in whatever order the descriptors are given.
#pragma once

#include "launch/toml_schema.hpp"
#include "protocol/genesis.hpp"

namespace tuvalo::launch {

// "This validator takes part in the launch of the chain with this name."
struct LaunchStatement {
  static constexpr std::string_view tag = "tuvalo/launch";
  std::string chain_name;
  protocol::GenesisValidator validator;
  TUVALO_FIELDS(chain_name, validator)
};

// Signed with both keys, so that nobody can list a key of another firm.
struct SignedDescriptor {
  LaunchStatement statement;
  crypto::Signature operator_signature{};
  crypto::Signature consensus_signature{};
};

struct DescriptorOptions {
  Path key_directory;
  std::string chain_name;
  std::string validator_name;
  protocol::Stake stake;
  protocol::ValidatorAddresses addresses;
};

// The four addresses on consecutive ports of one host: peer, sync, client, http.
protocol::ValidatorAddresses make_addresses(const net::Address& first_address);
// Fails unless other hosts can dial the address.
[[nodiscard]] Result<net::Address> parse_public_address(std::string_view text);

[[nodiscard]] Result<SignedDescriptor> sign_descriptor(const DescriptorOptions& options);
std::string format_descriptor(SignedDescriptor descriptor);
// Checks both signatures.
[[nodiscard]] Result<SignedDescriptor> read_descriptor_file(const Path& path);

// A chain file is a genesis without validators.
std::string format_chain_file(protocol::Genesis genesis);
// Validators are indexed in the order of their names.
[[nodiscard]] Result<protocol::Genesis> assemble_genesis(const Path& chain_file,
                                                         const std::vector<Path>& descriptor_files);

std::string format_genesis(protocol::Genesis genesis);
// Refuses a file that was edited after it was assembled, and, with `expected_chain_id`, one of another chain.
[[nodiscard]] Result<protocol::Genesis> read_genesis_file(
    const Path& path, const std::optional<protocol::ChainId>& expected_chain_id = {});

// For files of governance proposals, which use the same keys.
void bind_margin_tier(TomlSchema& schema, protocol::MarginTier& tier);
void bind_fee_tier(TomlSchema& schema, protocol::FeeTier& tier);
void bind_market(TomlSchema& schema, protocol::MarketParameters& market);
void bind_chain_parameters(TomlSchema& schema, protocol::ChainParameters& parameters);

}  // namespace tuvalo::launch
