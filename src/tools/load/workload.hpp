// One shard's events of a load run, from a trace file or the generator.
#pragma once

#include <deque>

#include "load/options.hpp"
#include "load/order_extender.hpp"

namespace tuvalo::load {

// The other events go to the validators' feeds.
inline bool is_sent_by_trader(const trace::TraceEvent& event) {
  return std::holds_alternative<protocol::TradingAction>(event.payload) ||
         std::holds_alternative<trace::Withdrawal>(event.payload) ||
         std::holds_alternative<trace::Transfer>(event.payload);
}

class Workload {
 public:
  // Fails on invalid options, or if the workload needs traders or markets that the chain of `chain_header` lacks.
  // A trace is read once in full, so that a malformed line fails before the clock starts.
  [[nodiscard]] static Result<Workload> open(const Options& options, const trace::TraceHeader& chain_header);

  uint32_t get_trader_count() const { return source_->get_header().trader_count; }
  // This shard's highest rate, in actions per second, over any second for a trace and outside bursts otherwise.
  uint64_t get_peak_rate() const { return peak_rate_; }
  // By trader, for all shards: the actions in the trace, or in a sample of a generated workload.
  const std::vector<uint64_t>& get_action_counts() const { return action_counts_; }
  Duration get_duration() const { return duration_; }
  // What must be final before the clock starts: the header's prices, then the prices and deposits at time 0.
  const std::vector<trace::TraceEvent>& get_setup_events() const { return setup_events_; }

  // Stores the next of the other events in `event`, or returns false at the end.
  [[nodiscard]] Result<bool> read_event(trace::TraceEvent& event);

 private:
  Result<> open_trace(const std::filesystem::path& path);
  Result<> open_generator(const Options& options, const trace::TraceHeader& chain_header);
  Result<> sample_action_counts(const trace::WorkloadOptions& options);
  Result<bool> read_shard_event(trace::TraceEvent& event);
  Result<> read_setup_events();

  uint32_t shard_index_ = 0;
  uint32_t shard_count_ = 1;
  std::unique_ptr<trace::TraceSource> source_;
  OrderExtender extender_;
  std::vector<uint64_t> action_counts_;
  uint64_t peak_rate_ = 0;
  Duration duration_{};
  std::vector<trace::TraceEvent> setup_events_;
  std::deque<trace::TraceEvent> read_ahead_events_;
};

}  // namespace tuvalo::load
