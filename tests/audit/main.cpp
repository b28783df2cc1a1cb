// tuvalo-audit. It exits with 0 if the run passes, 1 if it does not, and 2 if the audit cannot run.
#include <toml++/toml.h>

#include <CLI/CLI.hpp>
#include <iostream>

#include "audit/audit.hpp"

namespace tuvalo::audit {
namespace {

// The manifest also holds the seed of the traders' keys, which an audit does not need.
void read_manifest(const std::filesystem::path& devnet_directory, AuditOptions& options) {
  const std::string path = devnet_directory / "manifest.toml";
  const toml::table manifest = toml::parse_file(path);
  const auto trader_count = manifest["trader_count"].value<uint32_t>();
  const auto balance = manifest["initial_balance_micro_usd"].value<int64_t>();
  const toml::array* nodes = manifest["nodes"].as_array();
  if (!trader_count || !balance || nodes == nullptr) throw std::runtime_error(path + " is not a devnet's manifest");
  options.accounts = {*trader_count, *balance};
  for (const toml::node& element : *nodes) {
    const toml::node_view node(element);
    const std::string role = node["role"].value_or("");
    if (role == "verifier") continue;
    options.nodes.push_back(
        {fmt::format("{}-{}", role, node["index"].value_or(0)), make_http_fetcher(node["http_url"].value_or(""))});
  }
}

int run_command(int argument_count, char** arguments) {
  CLI::App app("Checks a load run against the promises of docs/promises.md, sharing no code with the node.");
  AuditOptions options;
  std::filesystem::path devnet_directory;
  uint32_t catch_up_seconds = options.catch_up_timeout.count();
  app.add_option("--devnet", devnet_directory, "The devnet's directory")->required()->check(CLI::ExistingDirectory);
  app.add_option("--history", options.history_paths, "The history of each shard")->required();
  app.add_option("--catch-up-timeout", catch_up_seconds, "Seconds to wait for nodes that are down or behind")
      ->capture_default_str();
  app.add_option("--clock-tolerance-ms", options.clock_tolerance_ms, "Allowed error of a reported block age")
      ->capture_default_str();
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  options.catch_up_timeout = std::chrono::seconds(catch_up_seconds);
  read_manifest(devnet_directory, options);

  Findings findings;
  run_audit(options, findings, std::cerr);
  for (const std::string& message : findings.get_messages()) fmt::print("{}\n", message);
  for (const auto& [name, count] : findings.get_counts()) fmt::print("{}={} ", name, count);
  const uint64_t violation_count = findings.get_violation_count();
  fmt::print("\naudit {}: {} violations\n", violation_count == 0 ? "passed" : "failed", violation_count);
  return violation_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace tuvalo::audit

int main(int argument_count, char** arguments) {
  try {
    return tuvalo::audit::run_command(argument_count, arguments);
  } catch (const std::exception& error) {
    std::cerr << "error: " << error.what() << '\n';
    return 2;
  }
}
