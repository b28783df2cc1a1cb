// Runs the peak load on 21 simulated validators with limited links and verification and with stalling hosts, and prints
// the latencies. One simulated order stands for eight. docs/simulator.md describes it.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "sim/load_generator.hpp"
#include "sim/log.hpp"
#include "sim/processor_time.hpp"

namespace tuvalo::sim {
namespace {

constexpr uint64_t scale = 8;
constexpr HostId first_generator_host = protocol::max_validator_count;
constexpr size_t hot_lane = 5;
// With more validators, both lists repeat.
constexpr std::array<uint64_t, 21> stakes_usd{10, 9, 8, 7, 7, 6, 6, 5, 5, 5, 5, 4, 4, 4, 4, 4, 3, 3, 3, 3, 3};
constexpr std::array<HostId, 6> lost_hosts{0, 2, 9, 12, 16, 20};
constexpr Duration leader_pause_duration = 300ms;

struct Options {
  uint64_t seed = 1;
  double orders_per_second = 150'000;
  uint64_t link_megabytes_per_second = 240;
  uint64_t verifier_core_count = 24;
  uint64_t stalls_per_second = 2;
  size_t validator_count = stakes_usd.size();
  size_t bundle_size = 4;
  std::string fault = "none";
  bool has_log = false;
};

ClusterOptions make_cluster_options(uint64_t seed, size_t validator_count) {
  ClusterOptions options{.seed = seed,
                         .stakes_usd = {},
                         .epoch_blocks = 10'000,
                         .snapshot_blocks = 10'000,
                         .max_body_bytes = node::ValidatorConfig().max_body_bytes};
  options.max_direct_bytes_per_second /= scale;
  for (size_t index = 0; index < validator_count; ++index)
    options.stakes_usd.push_back(stakes_usd.at(index % stakes_usd.size()) * 10'000);
  return options;
}

std::string format_percentiles(std::vector<double> delays_ms) {
  std::ranges::sort(delays_ms);
  return fmt::format("p50 {:.1f} ms, p99 {:.1f} ms", delays_ms.at(delays_ms.size() / 2),
                     delays_ms.at(delays_ms.size() * 99 / 100));
}

class PeakModel {
 public:
  explicit PeakModel(Options options)
      : options_(std::move(options)), cluster_(make_cluster_options(options_.seed, options_.validator_count)) {
    cluster_.start_all();
    wait_until([&] { return cluster_.has_caught_up(protocol::Height(10)); });
    for (HostId host = 0; host < stakes_usd.size(); ++host) {
      LoadGenerator& generator = generators_.emplace_back(cluster_, first_generator_host + host, host);
      if (options_.bundle_size > 1) generator.enable_bundles(options_.bundle_size);
    }
    wait_until([&] { return std::ranges::all_of(generators_, &LoadGenerator::is_registered); });
    // The clients open their direct paths meanwhile.
    set_rate(20'000);
    scheduler_.run_for(700ms);
    processor_time_.check_duration = Duration(180 * scale / options_.verifier_core_count);
    processor_time_.execution_duration = 6us;
    for (Host& host : cluster_.hosts) {
      cluster_.fabric.limit_bandwidth(host.id, options_.link_megabytes_per_second * 1'000'000 / scale);
      host.conditions.disk_latency = 4ms;
    }
  }

  void run_load() {
    const Instant start_time = scheduler_.get_now();
    const Duration fault_time = 1s + std::chrono::milliseconds(scheduler_.draw(500));
    Duration gap{};
    Duration max_gap{};
    for (Duration elapsed{}; elapsed < 2500ms; elapsed += 1ms) {
      const bool is_requoting = elapsed % 500ms >= 200ms && elapsed % 500ms < 250ms;
      set_rate(options_.orders_per_second * (is_requoting ? 2.5 : 2.5 / 3));
      if (elapsed == fault_time) stop_six_validators();
      if (elapsed >= 500ms && elapsed % 500ms == fault_time % 500ms) stop_next_leader();
      stall_hosts();
      const protocol::Height height = cluster_.checker.get_executed_height();
      scheduler_.run_for(1ms);
      max_gap = std::max(max_gap, gap += 1ms);
      if (cluster_.checker.get_executed_height() > height) gap = {};
    }
    set_rate(0);
    for (const LoadGenerator& generator : generators_)
      wait_until([&] { return generator.get_unresolved_count() == 0; });
    print_report(start_time, max_gap);
  }

 private:
  void wait_until(const std::function<bool()>& condition) {
    if (!scheduler_.run_until(condition, 30s)) throw std::runtime_error("the cluster made no progress for 30 s");
  }

  void set_rate(double orders_per_second) {
    for (size_t lane = 0; lane < generators_.size(); ++lane)
      generators_[lane].set_rate(orders_per_second / scale * (lane == hot_lane ? 0.2 : 0.04));
  }

  void stop_next_leader() {
    if (!options_.fault.ends_with("-leaders")) return;
    Host& leader = cluster_.hosts[cluster_.hosts[find_running_host()].validator->get_status().leader];
    spdlog::info("{}: host {}", options_.fault, leader.id);
    if (options_.fault == "kill-leaders") return cluster_.kill(leader);
    leader.conditions.paused_until = scheduler_.get_now() + leader_pause_duration;
  }

  HostId find_running_host() const {
    return std::ranges::find_if(cluster_.hosts, [](const Host& host) { return host.validator != nullptr; })->id;
  }

  void stop_six_validators() {
    for (const HostId host : lost_hosts) {
      if (options_.fault == "kill") cluster_.kill(cluster_.hosts[host]);
      if (options_.fault == "power-loss") cluster_.cut_power(cluster_.hosts[host]);
    }
  }

  void stall_hosts() {
    for (Host& host : cluster_.hosts) {
      if (scheduler_.draw(1000) >= options_.stalls_per_second) continue;
      Instant& paused_until = host.conditions.paused_until;
      paused_until = std::max(paused_until, scheduler_.get_now() + scheduler_.draw(3ms, 25ms));
    }
  }

  void print_report(Instant start_time, Duration max_gap) const {
    std::vector<double> preconfirmation_ms;
    std::vector<double> sequencing_ms;
    std::vector<double> finality_ms;
    for (const LoadGenerator& generator : generators_) {
      for (const LoadRecord& record : generator.get_records()) {
        if (record.send_time <= start_time) continue;
        const Duration finality_delay = record.finality_delay.value_or(Duration::max());
        preconfirmation_ms.push_back(std::min(record.preconfirmation_delay, finality_delay) / 1.0ms);
        sequencing_ms.push_back(std::min(record.sequencing_delay, finality_delay) / 1.0ms);
        finality_ms.push_back(record.finality_delay ? finality_delay / 1.0ms : INFINITY);
      }
    }
    fmt::print("pre-confirmation {}; sequencing {}; finality {}; longest block gap {} ms; {} of {} orders not saved\n",
               format_percentiles(preconfirmation_ms), format_percentiles(sequencing_ms),
               format_percentiles(finality_ms), max_gap / 1ms, std::ranges::count(finality_ms, INFINITY),
               finality_ms.size());
  }

  Options options_;
  Cluster cluster_;
  Scheduler& scheduler_ = cluster_.scheduler;
  ProcessorTime processor_time_{scheduler_};
  std::deque<LoadGenerator> generators_;
};

}  // namespace
}  // namespace tuvalo::sim

int main(int argc, char** argv) try {
  tuvalo::sim::Options options;
  CLI::App app("Runs the peak load on 21 simulated validators");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.seed);
  app.add_option("--rate", options.orders_per_second, "Orders per second")->check(CLI::Range(1'000, 1'000'000));
  app.add_option("--link", options.link_megabytes_per_second, "MB/s that each host can send")
      ->check(CLI::PositiveNumber);
  app.add_option("--verifier-cores", options.verifier_core_count, "Per validator")->check(CLI::PositiveNumber);
  app.add_option("--stalls", options.stalls_per_second, "Stalls of 3-25 ms, per host and second");
  app.add_option("--validators", options.validator_count, "The first 21 take the orders")
      ->check(CLI::Range(options.validator_count, tuvalo::protocol::max_validator_count));
  app.add_option("--bundle-size", options.bundle_size, "Orders that a client enqueues at once")
      ->check(CLI::Range(1, 128));
  app.add_option("--fault", options.fault, "What happens to six validators at once, or to a leader twice a second")
      ->check(CLI::IsMember({"none", "kill", "power-loss", "kill-leaders", "pause-leaders"}));
  app.add_flag("--log", options.has_log, "Print the validators' logs");
  CLI11_PARSE(app, argc, argv);
  if (options.has_log) tuvalo::sim::enable_log();
  spdlog::set_level(spdlog::level::off);
  tuvalo::sim::PeakModel(options).run_load();
} catch (const std::exception& error) {
  std::cerr << "error: " << error.what() << '\n';
  return 1;
}
