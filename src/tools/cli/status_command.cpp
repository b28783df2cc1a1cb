#include <iostream>

#include "cli/commands.hpp"
#include "operator_tools/cluster_status.hpp"

namespace tuvalo::cli {
namespace {

using operator_tools::ClusterHealth;

constexpr int degraded_exit_code = 3;
constexpr int halted_exit_code = 4;

struct StatusOptions {
  std::string url;
  uint32_t timeout_ms = 2'000;
  bool is_json = false;
};

}  // namespace

void add_status_command(Command& root) {
  Command& command = root.add_command("status", "Show the chain's health and the state of every validator");
  command.footer =
      "Exit codes: 0 healthy, 1 the URL did not answer, 2 wrong command line,\n"
      "3 degraded (blocks finalize, but a validator is not voting, lacks history or has a wrong clock), 4 halted.";
  auto& options = command.create_state<StatusOptions>();
  command.add_option("--url", options.url, "Any validator's or observer's HTTP address, such as http://HOST:PORT")
      .require();
  command.add_option("--timeout-ms", options.timeout_ms, "How long to wait for each node");
  command.add_option("--json", options.is_json, "Print one JSON object");
  command.run = [&]() -> Result<> {
    const auto cluster = TUVALO_TRY(operator_tools::fetch_cluster_status(options.url, options.timeout_ms * 1ms));
    std::cout << (options.is_json ? format_status_json(cluster) : format_status_table(cluster));
    const ClusterHealth health = cluster.get_health();
    if (health == ClusterHealth::healthy) return {};
    command.failure_exit_code = health == ClusterHealth::halted ? halted_exit_code : degraded_exit_code;
    return make_error("the chain is {}", get_name(health));
  };
}

}  // namespace tuvalo::cli
