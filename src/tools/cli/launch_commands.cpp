#include <iostream>

#include "cli/commands.hpp"
#include "launch/genesis_file.hpp"
#include "launch/key_files.hpp"

namespace tuvalo::cli {
namespace {

using launch::KeyKind;
using launch::Path;

Result<> print_public_key(const Path& path, KeyKind kind) {
  if (kind == KeyKind::storage) return {};
  const FixedBytes<32> key = kind == KeyKind::tls ? TUVALO_TRY(launch::read_tls_identity(path)).certificate.public_key
                                                  : TUVALO_TRY(launch::read_signing_key(path, kind)).get_public_key();
  std::cout << fmt::format("{}_key = \"{}\"\n", kind == KeyKind::staking ? "operator" : get_name(kind), to_hex(key));
  return {};
}

void add_keygen_command(Command& root) {
  struct Options {
    Path directory;
    std::optional<KeyKind> kind;
    bool is_show_only = false;
  };
  Command& command = root.add_command("keygen", "Create a validator's secret keys, and print the public keys");
  auto& options = command.create_state<Options>();
  command.add_option("--dir", options.directory, "The key directory; no file in it is overwritten").require();
  command.add_option("--only", "KIND", options.kind, launch::parse_key_kind,
                     "One key: consensus, storage or staking, or tls for a verifier");
  command.add_option("--show", options.is_show_only, "Create nothing; print the public keys of existing files");
  command.run = [&]() -> Result<> {
    if (!options.is_show_only) {
      crypto::RandomSource& random = crypto::get_system_random();
      TUVALO_TRY(options.kind
                     ? launch::create_key_file(get_key_path(options.directory, *options.kind), *options.kind, random)
                     : launch::create_key_directory(options.directory, random));
    }
    if (options.kind) return print_public_key(get_key_path(options.directory, *options.kind), *options.kind);
    for (const KeyKind kind : launch::validator_key_kinds) {
      const Path path = get_key_path(options.directory, kind);
      std::error_code ignored;
      const bool is_offline = kind == KeyKind::staking && !exists(path, ignored);
      if (!is_offline) TUVALO_TRY(print_public_key(path, kind));
    }
    return {};
  };
}

Result<protocol::Stake> parse_stake(const std::string& text) {
  const auto usd = TUVALO_TRY(parse_value<uint32_t>(text));
  return protocol::Stake(uint64_t{usd} * protocol::micro_usd_per_usd);
}

Result<protocol::ValidatorAddresses> parse_addresses(const std::string& text) {
  const net::Address address = TUVALO_TRY(net::parse_address(text));
  if (address.port < 1 || address.port > 65'532) return make_error("the port must be from 1 to 65532");
  return launch::make_addresses(address);
}

void add_descriptor_command(Command& root) {
  Command& command = root.add_command("descriptor", "Write a validator's signed public descriptor for a launch");
  auto& options = command.create_state<launch::DescriptorOptions>();
  auto& output_path = command.create_state<Path>();
  command.add_option("--keys", options.key_directory, "The directory that keygen wrote").require();
  command.add_option("--chain-name", options.chain_name, "The name in the chain file").require();
  command.add_option("--name", options.validator_name, "The validator's public name").require();
  command.add_option("--stake", "USD", options.stake, parse_stake, "The stake at launch").require();
  command
      .add_option("--address", "HOST:PORT", options.addresses, parse_addresses,
                  "The first of four consecutive public ports: peer, sync, client, HTTP")
      .require();
  command.add_option("--client-address", options.addresses.client, "HOST:PORT for traders, if it is elsewhere");
  command.add_option("--http-address", options.addresses.http, "HOST:PORT for public reads, if it is elsewhere");
  command.add_option("--output", output_path, "The file to write").require();
  command.run = [&]() -> Result<> {
    std::error_code error;
    const bool has_content = std::filesystem::file_size(output_path, error) > 0 && !error;
    if (has_content && !launch::read_descriptor_file(output_path))
      return make_error("{} exists and is not a descriptor, so it is not overwritten", output_path.string());
    return launch::replace_text_file(output_path,
                                     launch::format_descriptor(TUVALO_TRY(launch::sign_descriptor(options))));
  };
}

void add_template_command(Command& group) {
  Command& command = group.add_command("template", "Print a chain file with the default parameters and one market");
  auto& chain = command.create_state<protocol::Genesis>();
  command.add_option("--chain-name", chain.name, "The chain's name").require();
  command.run = [&]() -> Result<> {
    chain.markets.push_back({.name = "BTCUSDC"});
    std::cout << launch::format_chain_file(chain);
    return {};
  };
}

void add_assemble_command(Command& group) {
  struct Options {
    Path chain_file;
    std::vector<Path> descriptor_files;
    Path output_path;
  };
  Command& command = group.add_command("assemble", "Check the descriptors, write the genesis, and print the chain id");
  auto& options = command.create_state<Options>();
  command.add_option("--chain", options.chain_file, "The chain file that the firms agreed on").require();
  command.add_option("--output", options.output_path, "The genesis file to create").require();
  command.add_option("descriptors", options.descriptor_files, "Every validator's descriptor, in any order").require();
  command.run = [&]() -> Result<> {
    const protocol::Genesis genesis =
        TUVALO_TRY(launch::assemble_genesis(options.chain_file, options.descriptor_files));
    TUVALO_TRY(launch::create_text_file(options.output_path, launch::format_genesis(genesis)));
    std::cout << to_hex(genesis.compute_chain_id()) << '\n';
    return {};
  };
}

void add_hash_command(Command& group) {
  Command& command = group.add_command("hash", "Check a genesis file, and print its chain id");
  auto& path = command.create_state<Path>();
  command.add_option("genesis", path, "The genesis file").require();
  command.run = [&]() -> Result<> {
    const protocol::Genesis genesis = TUVALO_TRY(launch::read_genesis_file(path));
    std::cout << to_hex(genesis.compute_chain_id()) << '\n';
    return {};
  };
}

}  // namespace

void add_launch_commands(Command& root) {
  add_keygen_command(root);
  add_descriptor_command(root);
  Command& genesis = root.add_command("genesis", "Assemble or check the genesis of a launch");
  add_template_command(genesis);
  add_assemble_command(genesis);
  add_hash_command(genesis);
}

}  // namespace tuvalo::cli
