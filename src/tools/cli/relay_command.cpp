#include "cli/commands.hpp"
#include "launch/genesis_file.hpp"
#include "relay/relay.hpp"

namespace tuvalo::cli {

void add_relay_command(Command& root) {
  Command& command = root.add_command("relay", "Forward browsers' encrypted connections to the chain's validators");
  auto& genesis_path = command.create_state<std::filesystem::path>();
  auto& options = command.create_state<relay::Options>();
  command.add_option("--genesis", genesis_path, "The chain's genesis file").require();
  command.add_option("--listen", "HOST:PORT", options.address, net::parse_address, "Where to accept WebSockets")
      .default_text = net::to_string(options.address);
  command.add_option("--url", options.node_urls, "An observer or validator that serves epoch proofs; repeatable");
  relay::Limits& limits = options.limits;
  command.add_option("--max-connections", limits.max_connection_count, "Open connections in all");
  command.add_option("--max-host-connections", limits.max_host_connection_count,
                     "Open connections of one IPv4 address or IPv6 /64, except loopback");
  command.add_option("--max-bytes-per-second", limits.max_bytes_per_second, "Of one connection, in each direction");
  command.run = [&]() -> Result<> {
    return relay::run_relay(TUVALO_TRY(launch::read_genesis_file(genesis_path)), options);
  };
}

}  // namespace tuvalo::cli
