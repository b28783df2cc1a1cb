#include <iostream>

#include "cli/commands.hpp"
#include "cli/session_options.hpp"
#include "devnet/control.hpp"
#include "devnet/funding.hpp"
#include "devnet/trader_gateway.hpp"
#include "devnet/trading_page.hpp"
#include "exchange/decimal.hpp"
#include "wallet/key_file.hpp"

namespace tuvalo::cli {
namespace {

using devnet::Devnet;

constexpr const char* settings_help = "KEY=VALUE for each validator's configuration, or ROLE:KEY=VALUE; repeatable";

// Makes `command` run `action` on the existing devnet that --dir names.
void set_devnet_action(Command& command, std::function<Result<>(const Devnet&)> action) {
  auto& directory = command.create_state<std::filesystem::path>();
  command.add_option("--dir", directory, "The devnet's directory").require();
  command.run = [&directory, action = std::move(action)]() -> Result<> {
    return action(TUVALO_TRY(devnet::open_devnet(directory)));
  };
}

void add_selection_options(Command& command, devnet::NodeSelection& selection) {
  command.add_option("--validator", selection.validator_index, "Only the validator with this index");
  command.add_option("--host", selection.host, "Only the nodes of this host of the host list");
}

void add_creating_command(Command& group, std::string name, std::string description, bool starts_nodes) {
  Command& command = group.add_command(std::move(name), std::move(description));
  auto& options = command.create_state<devnet::CreateOptions>();
  command.add_option("--dir", options.directory, "The directory to create; it must be empty or absent").require();
  add_create_options(command, options);
  auto& has_bridge = command.create_state<bool>();
  auto& has_page = command.create_state<bool>();
  auto& bridge = command.create_state<devnet::BridgeOptions>();
  if (starts_nodes) {
    command.add_option("--bridge", has_bridge, "Also run an EVM node, the bridge contract and a bridge per validator");
    command.add_option("--page", has_page, "As --bridge, and also serve the trading page, with a relay and quotes");
    command.add_option("--dispute-seconds", bridge.dispute_s, "With --bridge, from a checkpoint to its first payment");
    command.add_option("--handover-seconds", bridge.handover_s, "With --bridge, from a handover until its set governs");
  }
  command.run = [&, starts_nodes]() -> Result<> {
    devnet::StartOptions start_options{.has_page = has_page};
    if (has_page) TUVALO_TRY(devnet::check_page_files());
    has_bridge = has_bridge || has_page;
    if (has_bridge) {
      if (options.host_list_path) return make_error("--bridge needs all nodes on this host; leave out --hosts");
      TUVALO_TRY(devnet::check_bridge_options(bridge));
      bridge.base_port = options.base_port;
      start_options.bridge = bridge;
    }
    const Devnet devnet = TUVALO_TRY(devnet::create_devnet(options));
    if (starts_nodes) TUVALO_TRY(devnet::bring_up(devnet, start_options, std::cerr));
    std::cout << "chain id " << to_hex(devnet.genesis.compute_chain_id()) << '\n';
    for (const devnet::Node& node : devnet.nodes) {
      std::cout << node.get_name() << ' ' << (node.http_url.empty() ? node.host : node.http_url) << '\n';
    }
    if (has_bridge) std::cout << TUVALO_TRY(devnet::format_bridges(devnet));
    std::cout << TUVALO_TRY(devnet::format_page(devnet));
    return {};
  };
}

void add_start_command(Command& group) {
  Command& command = group.add_command("start", "Start the nodes that are not running, and return at once");
  auto& options = command.create_state<devnet::StartOptions>();
  set_devnet_action(command, [&](const Devnet& devnet) { return devnet::start_nodes(devnet, options); });
  add_selection_options(command, options.selection);
  command.add_option("--data-root", options.data_root, "Keep the nodes' data directories under this one from now on");
  command.add_option("--set", options.settings, settings_help);
  command.add_option("--rejoin", options.is_rejoining, "The chain has run before this copy of the directory was made");
}

void add_down_command(Command& group) {
  Command& command = group.add_command("down", "Stop the nodes that were started from this directory");
  auto& selection = command.create_state<devnet::NodeSelection>();
  set_devnet_action(command, [&](const Devnet& devnet) { return devnet::stop_nodes(devnet, selection); });
  add_selection_options(command, selection);
}

void add_viewer_key_command(Command& group) {
  Command& command = group.add_command("viewer-key", "Print a trader's viewer key");
  auto& trader_index = command.create_state<uint32_t>();
  set_devnet_action(command, [&](const Devnet& devnet) -> Result<> {
    TUVALO_TRY(devnet.check_trader_index(trader_index));
    std::cout << crypto::format_viewer_key(devnet.derive_trader_keys(trader_index).viewer_key) << '\n';
    return {};
  });
  command.add_option("--trader", trader_index, "The trader's index, from 0").require();
}

void add_trader_key_command(Command& group) {
  Command& command = group.add_command("trader-key", "Write a trader's key file, for the commands that trade");
  auto& trader_index = command.create_state<uint32_t>();
  auto& output_path = command.create_state<std::filesystem::path>();
  set_devnet_action(command, [&](const Devnet& devnet) -> Result<> {
    TUVALO_TRY(devnet.check_trader_index(trader_index));
    return wallet::create_key_file(output_path, devnet.derive_trader_keys(trader_index));
  });
  command.add_option("--trader", trader_index, "The trader's index, from 0").require();
  command.add_option("--output", output_path, "The key file to create").require();
}

void add_trader_gateway_command(Command& group) {
  Command& command = group.add_command("gateway", "Start a trader's gateway, and print its address and credentials");
  auto& trader_index = command.create_state<std::optional<uint32_t>>();
  auto& port = command.create_state<uint16_t>();
  set_devnet_action(command, [&](const Devnet& devnet) -> Result<> {
    std::cout << TUVALO_TRY(devnet::start_gateway(devnet, trader_index, port)) << '\n';
    return {};
  });
  command.add_option("--trader", trader_index, "The trader's index, from 0; by default an account that no load uses");
  command.add_option("--port", port, "The port on 127.0.0.1; by default a free one");
}

void add_deposit_command(Command& group) {
  Command& command = group.add_command("deposit", "Credit an account, and return once the deposit is final");
  auto& amount = command.create_state<protocol::Money>();
  auto& account = command.create_state<std::optional<crypto::AccountId>>();
  auto& trader_index = command.create_state<std::optional<uint32_t>>();
  command.add_option("amount", "USD", amount, parse_positive_usd, "Such as 2500.50").require();
  set_devnet_action(command, [&](const Devnet& devnet) -> Result<> {
    if (account.has_value() == trader_index.has_value()) {
      command.failure_exit_code = usage_exit_code;
      return make_error("expected exactly one of --account and --trader");
    }
    if (trader_index) {
      TUVALO_TRY(devnet.check_trader_index(*trader_index));
      account = devnet.derive_trader_keys(*trader_index).get_account_id();
    }
    TUVALO_TRY(devnet::deposit_collateral(devnet, *account, amount));
    std::cout << fmt::format("deposited {} USD to account {}\n", exchange::format_money(amount),
                             crypto::format_account_id(*account));
    return {};
  });
  command.add_option("--account", "ID", account, crypto::parse_account_id, "Any account's id, as `key show` prints it");
  command.add_option("--trader", trader_index, "A devnet trader's index, in place of --account");
}

// `devnet start` runs it in the background for each validator that it restarts.
void add_restore_prices_command(Command& group) {
  Command& command = group.add_command("restore-prices", "");
  auto& index = command.create_state<uint32_t>();
  set_devnet_action(command,
                    [&](const Devnet& devnet) { return devnet::restore_prices_when_listening(devnet, index); });
  command.add_option("--validator", index, "The validator's index").require();
}

}  // namespace

void add_create_options(Command& command, devnet::CreateOptions& options) {
  command.add_option("--validators", options.validator_count, "Validators; by default one per stake or host, else 4");
  command.add_option("--stakes", options.stakes, "Relative stakes, such as 3,2,1,1; equal by default");
  command.add_option("--observers", options.observer_count, "Observers");
  command.add_option("--archive", options.has_archive,
                     "Give all nodes the directory archive/, so that validators prune history");
  command.add_option("--verifiers", options.verifiers_per_validator, "Verifier processes per validator");
  command.add_option("--traders", options.trader_count, "Funded traders").default_text =
      std::to_string(devnet::default_trader_count);
  command.add_option("--markets", options.market_count, "Markets").default_text =
      std::to_string(devnet::default_market_count);
  command.add_option("--trace", options.trace_path, "Take the traders and markets from this trace");
  command
      .add_option("--proof-profile", "NAME", options.proof_profile, crypto::parse_proof_profile,
                  "none, standard or groth16")
      .default_text = get_name(options.proof_profile);
  command.add_option("--epoch-blocks", options.epoch_blocks, "Blocks per epoch");
  command.add_option("--snapshot-blocks", options.snapshot_blocks, "Blocks between snapshots");
  command.add_option("--base-port", options.base_port,
                     "The first of the nodes' consecutive ports; by default a free range");
  command.add_option("--hosts", options.host_list_path, "A host list, with one line HOST [ROLE...] per host");
  command.add_option("--key-seed", options.key_seed, "Derive every key from this text instead of at random");
  command.add_option("--set", options.settings, settings_help);
  command.add_option("--set-chain", options.chain_settings, "KEY=VALUE for the chain file; repeatable");
}

void add_devnet_commands(Command& root) {
  Command& group = root.add_command("devnet", "Create, start and stop a development chain");
  add_creating_command(group, "up", "Create a chain, start its nodes and fund its traders", true);
  add_start_command(group);
  add_down_command(group);
  add_creating_command(group, "create", "Create a chain's directory and start nothing", false);
  set_devnet_action(group.add_command("fund", "Set the oracle prices, and fund and register the traders"),
                    [](const Devnet& devnet) { return devnet::fund_traders(devnet, std::cerr); });
  add_deposit_command(group);
  add_viewer_key_command(group);
  add_trader_key_command(group);
  add_trader_gateway_command(group);
  add_restore_prices_command(group);
  set_devnet_action(group.add_command("serve-page", ""), devnet::serve_page);  // `devnet up --page` runs it.
}

}  // namespace tuvalo::cli
