// The command groups of the `tuvalo` program, each defined in its own file, and the options that several share.
#pragma once

#include <array>

#include "cli/command.hpp"

namespace tuvalo::devnet {
struct CreateOptions;
}

namespace tuvalo::cli {

void add_demo_command(Command& root);
void add_terminal_commands(Command& root);
void add_node_commands(Command& root);
void add_archive_commands(Command& root);
void add_status_command(Command& root);
void add_launch_commands(Command& root);
void add_devnet_commands(Command& root);
void add_load_commands(Command& root);
void add_key_commands(Command& root);
void add_history_commands(Command& root);
void add_replay_command(Command& root);
void add_gateway_command(Command& root);
void add_relay_command(Command& root);
void add_staking_commands(Command& root);
void add_evidence_commands(Command& root);
void add_bridge_commands(Command& root);
void add_contract_commands(Command& root);

// In the order of `tuvalo --help`.
inline constexpr std::array command_groups{
    add_demo_command,       //
    add_devnet_commands,    //
    add_load_commands,      //
    add_terminal_commands,  //
    add_gateway_command,    //
    add_relay_command,      //
    add_replay_command,     //
    add_key_commands,       //
    add_history_commands,   //
    add_node_commands,      //
    add_archive_commands,   //
    add_status_command,     //
    add_launch_commands,    //
    add_staking_commands,   //
    add_evidence_commands,  //
    add_bridge_commands,    //
    add_contract_commands,  //
};

// `withdrawal status` and `withdrawal redeem`.
void add_redemption_commands(Command& withdrawal_group);
// Every option of `devnet create` but --dir.
void add_create_options(Command& command, devnet::CreateOptions& options);

}  // namespace tuvalo::cli
