#include "node/metrics.hpp"

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>
#include <unistd.h>

#include <array>
#include <cmath>
#include <ctime>
#include <fstream>
#include <mutex>

#include "storage/padding.hpp"

namespace tuvalo::node {
namespace {

constexpr std::array stage_names{"cutoff",    "payload",  "log_sync",  "witnesses",   "safety_sync",
                                 "consensus", "verdicts", "execution", "certificate", "core_delay"};
static_assert(stage_names.size() == static_cast<size_t>(Stage::core_delay) + 1);

const auto process_start_time = std::chrono::system_clock::now();

}  // namespace

const char* get_name(Stage stage) { return stage_names.at(static_cast<size_t>(stage)); }

struct Metrics::State {
  prometheus::Registry registry;
  std::array<prometheus::Histogram*, stage_names.size()> stages{};
  std::once_flag stages_flag;  // only validators have stages
  std::mutex counter_mutex;

  void set_value(const std::string& name, const std::string& help, const prometheus::Labels& labels, double value) {
    if (!name.ends_with("_total")) {
      return prometheus::BuildGauge().Name(name).Help(help).Register(registry).Add(labels).Set(value);
    }
    prometheus::Counter& counter = prometheus::BuildCounter().Name(name).Help(help).Register(registry).Add(labels);
    const std::lock_guard lock(counter_mutex);
    counter.Increment(value - counter.Value());
  }
};

Metrics::Metrics() : state_(std::make_unique<State>()) {}
Metrics::~Metrics() = default;

void Metrics::observe(Stage stage, Duration duration) {
  std::call_once(state_->stages_flag, [this] {
    const prometheus::Histogram::BucketBoundaries seconds{0.00025, 0.0005, 0.001, 0.002, 0.003, 0.005, 0.0075, 0.01,
                                                          0.015,   0.02,   0.03,  0.05,  0.1,   0.2,   0.5,    2};
    auto& family = prometheus::BuildHistogram()
                       .Name("tuvalo_stage_seconds")
                       .Help("Time in each stage of an order's path")
                       .Register(state_->registry);
    for (size_t i = 0; i < stage_names.size(); ++i)
      state_->stages[i] = &family.Add({{"stage", stage_names[i]}}, seconds);
  });
  // On a quiet chain, a finer time would tell a fill from a cancel.
  if (stage == Stage::execution)
    duration = std::chrono::ceil<std::chrono::milliseconds>(std::max<Duration>(duration, 1ms));
  state_->stages[static_cast<size_t>(stage)]->Observe(std::chrono::duration<double>(duration).count());
}

void Metrics::set_value(const std::string& name, const std::string& help, double value) {
  state_->set_value("tuvalo_" + name, help, {}, value);
}

void Metrics::set_value(const std::string& name, const std::string& help, const std::string& reason, double value) {
  state_->set_value("tuvalo_" + name, help, {{"reason", reason}}, value);
}

void Metrics::update_process_values() {
  set_value("start_time_seconds", "Unix time at which this process started",
            std::chrono::duration<double>(process_start_time.time_since_epoch()).count());
  size_t page_count = 0;
  size_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count >> resident_page_count;
  // Both follow the work that orders cause, so they are published coarsely.
  constexpr size_t memory_unit_bytes = 32 << 20;
  state_->set_value(
      "process_resident_memory_bytes", "Resident memory", {},
      static_cast<double>(storage::get_padded_size(resident_page_count * getpagesize(), memory_unit_bytes)));
  state_->set_value("process_cpu_seconds_total", "Processor time", {},
                    std::floor(static_cast<double>(std::clock()) / CLOCKS_PER_SEC));
}

std::string Metrics::format_text() const { return prometheus::TextSerializer().Serialize(state_->registry.Collect()); }

}  // namespace tuvalo::node
