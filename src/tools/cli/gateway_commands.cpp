#include <iostream>

#include "cli/commands.hpp"
#include "gateway/gateway.hpp"

namespace tuvalo::cli {
namespace {

Result<> serve_gateway(const gateway::Config& config) {
  gateway::Options options;
  options.on_ready = [&](const net::Address& /*address*/, const gateway::Credentials* credentials) {
    if (credentials == nullptr) {
      std::cout << "each account's API key and secret are in "
                << (config.data_directory / "accounts/NAME/credentials.toml").string() << '\n'
                << std::flush;
      return;
    }
    std::cout << "the API key and secret are in " << (config.data_directory / "credentials.toml").string() << '\n';
    std::cout.flush();
  };
  return gateway::run_gateway(config, options);
}

}  // namespace

void add_gateway_command(Command& root) {
  Command& command =
      root.add_command("gateway", "Run a trader's gateway, which serves Binance's futures API on loopback");
  auto& path = command.create_state<std::filesystem::path>();
  command.add_option("--config", path, "The gateway's TOML configuration file").require();
  command.run = [&path]() -> Result<> { return serve_gateway(TUVALO_TRY(gateway::read_config(path))); };
}

}  // namespace tuvalo::cli
