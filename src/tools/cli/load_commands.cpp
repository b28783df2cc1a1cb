#include <atomic>
#include <iostream>

#include "cli/commands.hpp"
#include "cli/output_file.hpp"
#include "devnet/temporary_devnet.hpp"
#include "load/check.hpp"
#include "load/load.hpp"
#include "net/system_runtime.hpp"

namespace tuvalo::cli {
namespace {

Result<Duration> parse_seconds(const std::string& text) {
  const double seconds = TUVALO_TRY(parse_value<double>(text));
  constexpr double max_seconds = 1e7;
  if (seconds <= 0 || seconds > max_seconds)
    return make_error("expected more than 0 and at most {} seconds", max_seconds);
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

// The options that `load` and `bench` share.
void add_workload_options(Command& command, load::Options& options) {
  command.add_option("--profile", "NAME", options.profile, trace::parse_profile, "normal or cascade").default_text =
      "normal";
  command
      .add_option("--rate", "RATE", options.rate_schedule, load::parse_rate_schedule,
                  "Orders per second, or a schedule such as 60000,150000@20")
      .default_text = std::to_string(options.rate_schedule.front().actions_per_second);
  command.add_option("--duration", "SECONDS", options.duration, parse_seconds, "How long to send").default_text =
      std::to_string(options.duration / 1s);
  command.add_option("--seed", options.seed, "The workload's seed");
  command.add_option("--burst", "BURST", options.bursts, load::parse_burst,
                     "Extra orders, as COUNT/MILLISECONDS@SECONDS; repeatable");
  command.add_option("--top-trader-percent", options.top_trader_percent,
                     "The least share of orders that trader 0 sends");
  command.add_option("--even-flow", options.has_even_flow, "Leave out the makers' bursts after each price update");
  command.add_option("--top-market-percent", options.top_market_percent,
                     "The least share of orders that market 0 takes");
  command.add_option("--cancel-all-rate", options.extra_rates.cancel_alls, "Makers' cancel-alls per second");
  command.add_option("--dead-man-rate", options.extra_rates.dead_man_switches, "Dead-man switches set per second");
  command.add_option("--deposit-rate", options.extra_rates.deposits, "Deposits per second");
  command.add_option("--withdrawal-rate", options.extra_rates.withdrawals, "Withdrawals per second");
  command.add_option("--extended-order-percent", options.extended_order_percent,
                     "The share of orders that become pegged, expiring, attached or trailing, or set maker protection");
  command.add_option("--connections", options.connection_count,
                     "SDK clients of this shard; by default all shards together have at least 64");
  command.add_option("--max-client-rate", options.max_client_rate,
                     "A generated trader gets one client per this many orders per second; 0 for one only");
  command.add_option("--send-interval-us", options.send_interval_us, "Orders due within this time share a packet");
  command.add_option("--connection-threads", options.connection_thread_count, "By default sized to the rate");
  command.add_option("--signing-threads", options.signing_thread_count,
                     "By default none, or with --max-bundle-size 1 one per core, at most 16");
  command.add_option("--atomic-bundles", options.sends_atomic_bundles,
                     "Send a trader's cancels and post-only orders of one instant as atomic bundles");
  command.add_option("--max-bundle-size", options.max_bundle_size,
                     "The most orders that share a signature; 1 sends each order alone");
  command
      .add_option("--drain-timeout", "SECONDS", options.drain_timeout, parse_seconds,
                  "How long to wait for the last outcomes, and then for missed updates")
      .default_text = std::to_string(options.drain_timeout / 1s);
  command.add_option("--report", options.report_path, "Write the JSON report to this file");
  command.add_option("--history", options.history_path,
                     "Record everything that the clients send and receive in this file");
}

Result<load::Report> run_guarded_load(const load::Options& options) {
  TUVALO_TRY(check_output_file(options.report_path, R"({"sent":)", "a load report"));
  TUVALO_TRY(check_output_file(options.history_path, "tuvalo-history-", "a load history"));
  return load::run_load(options, std::cout, std::cerr);
}

void add_load_command(Command& root) {
  Command& command =
      root.add_command("load", "Send open-loop load to a devnet through the SDK, and print a JSON report");
  auto& options = command.create_state<load::Options>();
  command.add_option("--devnet", options.devnet_directory, "The devnet's directory").require();
  command.add_option("--trace", options.trace_path, "Send this trace instead of a generated workload");
  add_workload_options(command, options);
  command.add_option("--shard-index", options.shard_index, "This host's part of a run from several hosts, from 0");
  command.add_option("--shard-count", options.shard_count, "The number of such parts");
  command.add_option("--start-time-ms", options.start_time_ms, "The Unix time at which all shards start");
  command.run = [&]() -> Result<> {
    std::atomic<bool> is_interrupted = false;
    options.is_interrupted = [&] { return is_interrupted.load(); };
    const net::ShutdownWatcher watcher([&] { is_interrupted = true; });
    const load::Report report = TUVALO_TRY(run_guarded_load(options));
    std::cout << load::format_report(report) << '\n';
    return {};
  };
}

void add_merge_command(Command& root) {
  Command& command = root.add_command("merge-reports", "Print the one report of a load run's shards");
  auto& paths = command.create_state<std::vector<std::filesystem::path>>();
  command.add_option("reports", paths, "Each shard's report file").require();
  command.run = [&]() -> Result<> {
    const load::Report report = TUVALO_TRY(load::merge_reports(paths));
    std::cout << load::format_report(report) << '\n';
    return {};
  };
}

void add_check_command(Command& root) {
  Command& command = root.add_command("check", "Check clients' histories and the nodes against the promises P1 to P5");
  auto& options = command.create_state<load::CheckOptions>();
  command.add_option("--devnet", options.devnet_directory, "The devnet's directory").require();
  command.add_option("--history", options.history_paths, "The history of each load run and shard on this chain")
      .require();
  command.add_option("--strict", options.is_strict,
                     "Count it as a violation if the histories do not explain every fill");
  command.add_option("--reads", options.reads_path, "The file that record-reads wrote during the run");
  command.add_option("--answers", options.answers_path, "What other interfaces said of their orders during the run");
  command.add_option("--catch-up-timeout", options.catch_up_timeout_seconds,
                     "Seconds to wait for nodes that are behind");
  command.add_option("--clock-tolerance-ms", options.clock_tolerance_ms, "The allowed error of a reported block age");
  command.run = [&] { return load::run_check(options, std::cout, std::cerr); };
}

void add_record_reads_command(Command& root) {
  Command& command = root.add_command("record-reads", "Record every node's status for `check --reads`, until killed");
  auto& directory = command.create_state<std::filesystem::path>();
  auto& path = command.create_state<std::filesystem::path>();
  command.add_option("--devnet", directory, "The devnet's directory").require();
  command.add_option("--output", path, "A new file").require();
  command.run = [&] { return load::record_reads(directory, path); };
}

// The report is printed even if the check fails, and is the last line of standard output.
Result<> run_bench(const devnet::CreateOptions& devnet_options, load::Options load_options) {
  std::optional<load::Report> report;
  Result<> result = devnet::run_with_devnet(devnet_options, std::cerr, [&](const devnet::Devnet& devnet) -> Result<> {
    load_options.devnet_directory = devnet.directory;
    load_options.trace_path = devnet_options.trace_path;
    load_options.history_path = load_options.history_path.value_or(devnet.directory / "history");
    report = TUVALO_TRY(run_guarded_load(load_options));
    return load::run_check({devnet.directory, {*load_options.history_path}, /*is_strict=*/true}, std::cerr, std::cerr);
  });
  if (report) std::cout << load::format_report(*report) << '\n';
  return result;
}

void add_bench_command(Command& root) {
  Command& command = root.add_command("bench", "Run devnet up, load, check and devnet down, and print the report last");
  auto& devnet_options = command.create_state<devnet::CreateOptions>();
  auto& load_options = command.create_state<load::Options>();
  command.add_option("--dir", devnet_options.directory,
                     "Keep the devnet in this directory; by default it is temporary");
  add_create_options(command, devnet_options);
  add_workload_options(command, load_options);
  command.run = [&] { return run_bench(devnet_options, load_options); };
}

}  // namespace

void add_load_commands(Command& root) {
  add_bench_command(root);
  add_load_command(root);
  add_check_command(root);
  add_record_reads_command(root);
  add_merge_command(root);
}

}  // namespace tuvalo::cli
