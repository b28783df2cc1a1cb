// Runs seeds of a simulator. docs/simulator.md describes them.
#include <fmt/core.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "consensus/adversary_testing.hpp"
#include "sim/log.hpp"
#include "sim/scenario.hpp"

namespace tuvalo::sim {
namespace {

// Ends a seed that loops without advancing the virtual clock.
constexpr unsigned seed_timeout_s = 600;

struct Options {
  std::string layer = "cluster";
  uint64_t first_seed = 0;
  uint64_t seed_count = 1;
  size_t job_count = 1;
  bool is_verbose = false;
};

bool run_seed(const Options& options, uint64_t seed) {
  RunReport report;
  if (options.layer == "cluster") {
    report = run_scenario(seed, FaultProfile::mixed);
  } else if (options.layer == "epoch-changes") {
    report = run_scenario(seed, FaultProfile::epoch_changes);
  } else if (options.layer == "consensus") {
    report.violation = consensus::run_random_faults(seed);
  } else {
    report.violation = consensus::run_byzantine_scheduler(seed, 1);
  }
  const bool has_passed = report.violation.empty();
  fmt::print("seed {} {}{} {}\n", seed, has_passed ? "passed" : "FAILED: ", report.violation, report.summary);
  return std::fflush(stdout) == 0 && has_passed;
}

// Each seed has a process of its own, so that a failed assertion ends that seed alone.
uint64_t count_passing_seeds(const Options& options) {
  std::map<pid_t, uint64_t> running_seeds;
  uint64_t started_count = 0;
  uint64_t passed_count = 0;
  while (started_count < options.seed_count || !running_seeds.empty()) {
    if (started_count < options.seed_count && running_seeds.size() < options.job_count) {
      const uint64_t seed = options.first_seed + started_count++;
      const pid_t child = fork();
      if (child < 0) throw std::system_error(errno, std::generic_category(), "fork");
      if (child == 0) {
        alarm(seed_timeout_s);
        std::exit(run_seed(options, seed) ? 0 : 1);
      }
      running_seeds.emplace(child, seed);
      continue;
    }
    int status = 0;
    const auto finished = running_seeds.extract(wait(&status));
    if (finished && WIFSIGNALED(status)) fmt::print("seed {} FAILED: signal {}\n", finished.mapped(), WTERMSIG(status));
    std::fflush(stdout);
    if (finished && status == 0) ++passed_count;
  }
  return passed_count;
}

}  // namespace
}  // namespace tuvalo::sim

int main(int argument_count, char** arguments) {
  using namespace tuvalo::sim;
  Options options;
  CLI::App app("Runs Tuvalo on a seeded clock, network and disk, and checks its promises.");
  app.add_option("--layer", options.layer, "What to simulate")
      ->check(CLI::IsMember({"cluster", "epoch-changes", "consensus", "adversary"}))
      ->capture_default_str();
  app.add_option("--seed", options.first_seed, "The first seed")->capture_default_str();
  app.add_option("--count", options.seed_count, "How many consecutive seeds to run")->check(CLI::PositiveNumber);
  app.add_option("--jobs", options.job_count, "How many seeds to run at a time")->check(CLI::Range(1, 1024));
  app.add_flag("--verbose", options.is_verbose, "Log the faults and every node's events to standard error");
  CLI11_PARSE(app, argument_count, arguments);

  if (options.is_verbose) enable_log();
  if (options.seed_count == 1) return run_seed(options, options.first_seed) ? 0 : 1;
  const uint64_t passed_count = count_passing_seeds(options);
  fmt::print("{} of {} seeds passed\n", passed_count, options.seed_count);
  return passed_count == options.seed_count ? 0 : 1;
}
