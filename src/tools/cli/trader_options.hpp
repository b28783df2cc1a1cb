// The options, and their environment variables, that select a trader's key and chain.
#pragma once

#include "cli/command.hpp"
#include "terminal/report.hpp"
#include "terminal/session.hpp"

namespace tuvalo::cli {

inline constexpr int unknown_outcome_exit_code = 3;

// Binds the members `key_file`, `passphrase_file` and `sub_account_index` of `options`. Returns the option --key-file.
Option& add_key_file_options(Command& command, auto& options) {
  Option& option =
      command.add_option("--key-file", options.key_file, "The trader's key file").read_environment("TUVALO_KEY_FILE");
  command.add_option("--passphrase-file", options.passphrase_file, "Holds the key file's passphrase")
      .read_environment("TUVALO_PASSPHRASE_FILE");
  command
      .add_option("--sub-account", options.sub_account_index,
                  "Use this sub-account of the key file; 0 is its own account")
      .read_environment("TUVALO_SUB_ACCOUNT");
  return option;
}

// Makes `command` connect, call `make_report` and print the report.
void set_report(Command& command, std::string_view example,
                std::function<Result<terminal::Report>(terminal::Session&)> make_report);

inline terminal::SessionOptions& add_account_options(Command& command) {
  auto& options = command.create_state<terminal::SessionOptions>();
  add_key_file_options(command, options);
  command.add_option("--genesis", options.genesis_file, "The chain's genesis file").read_environment("TUVALO_GENESIS");
  command.add_option("--chain-id", "HEX", options.chain_id, parse_fixed_hex<32>, "With --validator, replaces --genesis")
      .read_environment("TUVALO_CHAIN_ID");
  command.add_option("--validator", "HOST:PORT", options.validators, net::parse_address, "A validator's client address")
      .read_environment("TUVALO_VALIDATOR");
  command.add_option("--devnet", options.devnet_directory, "With --trader, replaces the key file and the genesis")
      .read_environment("TUVALO_DEVNET");
  command.add_option("--trader", options.trader_index, "A devnet trader's index").read_environment("TUVALO_TRADER");
  command.add_option("--timeout", options.timeout_s, "Seconds to wait for the login, and again for the outcome");
  return options;
}

}  // namespace tuvalo::cli
