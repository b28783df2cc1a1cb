// tuvalo-audit. It exits with 0 if the run passes, 1 if it does not, and 2 if the audit cannot run.
#include <toml++/toml.h>

#include <CLI/CLI.hpp>
#include <iostream>

#include "audit/audit.hpp"

// Read by jemalloc. The recomputation accesses memory at random, and huge pages spare it most TLB misses.
extern "C" const char* const malloc_conf = "thp:always";

namespace tuvalo::audit {
namespace {

// A recorder soon asks again, so that it sees a node's first answers after a partition or a pause.
constexpr std::chrono::seconds recording_request_timeout{2};

// The manifest also holds the seed of the traders' keys, which an audit does not need.
void read_manifest(const std::filesystem::path& devnet_directory, std::chrono::milliseconds request_timeout,
                   AuditOptions& options) {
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
    options.nodes.push_back({fmt::format("{}-{}", role, node["index"].value_or(0)),
                             make_http_fetcher(node["http_url"].value_or(""), request_timeout)});
  }
}

void print_findings(const Findings& findings) {
  for (const std::string& message : findings.get_messages()) fmt::print("{}\n", message);
  for (const auto& [name, histogram] : findings.get_histograms()) {
    fmt::print("{}, as value:count:", name);
    for (const auto& [value, count] : histogram) fmt::print(" {}:{}", value, count);
    fmt::print("\n");
  }
  for (const auto& [name, count] : findings.get_counts()) fmt::print("{}={} ", name, count);
  const uint64_t violation_count = findings.get_violation_count();
  fmt::print("\naudit {}: {} violations\n", violation_count == 0 ? "passed" : "failed", violation_count);
}

int run_command(int argument_count, char** arguments) {
  CLI::App app("Checks a load run against the promises of docs/promises.md, sharing no code with the node.");
  AuditOptions options;
  std::filesystem::path devnet_directory;
  std::filesystem::path recording_path;
  std::filesystem::path reads_path;
  uint32_t catch_up_seconds = options.catch_up_timeout.count();
  app.add_option("--devnet", devnet_directory, "The devnet's directory")->required()->check(CLI::ExistingDirectory);
  CLI::App* mode = app.add_option_group("Mode")->require_option(1);
  mode->add_option("--history", options.history_paths, "The history of each shard");
  auto* recording =
      mode->add_option("--record-reads", recording_path, "Record every node's status in this new file until killed");
  app.add_option("--reads", reads_path, "The file that --record-reads wrote during the run")
      ->check(CLI::ExistingFile)
      ->excludes(recording);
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
  read_manifest(devnet_directory, recording_path.empty() ? default_request_timeout : recording_request_timeout,
                options);
  if (!recording_path.empty()) record_reads(options.nodes, recording_path);
  if (!reads_path.empty()) options.reads = load_read_log(reads_path);

  Findings findings;
  run_audit(options, findings, std::cerr);
  print_findings(findings);
  return findings.get_violation_count() == 0 ? 0 : 1;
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
