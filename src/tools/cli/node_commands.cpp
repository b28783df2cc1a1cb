#include <iostream>

#include "api/connection_limits.hpp"
#include "cli/commands.hpp"
#include "node/config_file.hpp"
#include "node/run.hpp"
#include "observer/observer.hpp"

namespace tuvalo::cli {
namespace {

template <class ReadConfig, class Run>
void add_config_command(Command& root, std::string name, std::string description, ReadConfig read_config, Run run) {
  Command& command = root.add_command(std::move(name), std::move(description));
  auto& path = command.create_state<std::filesystem::path>();
  auto& is_check_only = command.create_state<bool>();
  command.add_option("--config", path, "The node's TOML configuration file").require();
  command.add_option("--check", is_check_only, "Only check the configuration and the files that it names");
  command.run = [&, read_config, run]() -> Result<> {
    const auto config = TUVALO_TRY(read_config(path));
    launch::apply_log_level(config.log_level);
    if (!is_check_only) return run(config);
    if constexpr (requires { config.data_directory; }) TUVALO_TRY(api::get_connection_limits());
    std::cout << path.string() << " is valid\n";
    return {};
  };
}

Result<> initialize_validator(const node::ValidatorConfig& config) {
  TUVALO_TRY(node::initialize_data_directory(storage::get_posix_file_system(), config.data_directory));
  std::cout << "initialized " << config.data_directory.string() << '\n';
  return {};
}

}  // namespace

void add_node_commands(Command& root) {
  add_config_command(root, "validator", "Run a validator", node::read_validator_config, node::run_validator);
  add_config_command(root, "verifier", "Run a verifier, which checks proofs for its operator's validator",
                     node::read_verifier_config, node::run_verifier);
  add_config_command(root, "observer", "Run an observer, which follows the chain and serves its public data",
                     observer::read_observer_config, observer::run_observer);
  add_config_command(root, "init", "Prepare a validator's data directory, once, before the chain's first start",
                     node::read_validator_config, initialize_validator);
}

}  // namespace tuvalo::cli
