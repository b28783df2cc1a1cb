#include "load/workload.hpp"

#include "trace/reader.hpp"

namespace tuvalo::load {
namespace {

// A report keeps two histograms per second.
constexpr Duration max_duration = 24h;

trace::TraceMarket remove_fees(trace::TraceMarket market) {
  market.maker_fee_ppm = market.taker_fee_ppm = 0;
  return market;
}

}  // namespace

Result<Workload> Workload::open(const Options& options, const trace::TraceHeader& chain_header) {
  if (options.shard_index >= options.shard_count) {
    return make_error("the shard index {} is not below the shard count {}", options.shard_index, options.shard_count);
  }
  if (options.extended_order_percent > 100)
    return make_error("the share of extended orders is {}%, expected at most 100", options.extended_order_percent);
  if (options.extended_order_percent > 0 && options.trace_path)
    return make_error("--extended-order-percent needs a generated workload, so it excludes --trace");
  Workload workload;
  workload.shard_index_ = options.shard_index;
  workload.shard_count_ = options.shard_count;
  TUVALO_TRY(options.trace_path ? workload.open_trace(*options.trace_path)
                                : workload.open_generator(options, chain_header));

  const trace::TraceHeader& header = workload.source_->get_header();
  if (header.trader_count > chain_header.trader_count || header.markets.size() > chain_header.markets.size()) {
    return make_error("the trace has {} traders and {} markets, but the devnet has {} and {}: create it with --trace",
                      header.trader_count, header.markets.size(), chain_header.trader_count,
                      chain_header.markets.size());
  }
  if (!options.trace_path && !std::ranges::equal(header.markets, chain_header.markets, {}, remove_fees, remove_fees)) {
    return make_error(
        "the devnet's markets come from a trace, so a generated workload does not fit them: pass --trace");
  }
  TUVALO_TRY(workload.read_setup_events());
  return workload;
}

Result<> Workload::open_trace(const std::filesystem::path& path) {
  source_ = TUVALO_TRY(trace::open_trace(path));
  uint64_t count_in_second = 0;
  action_counts_.resize(get_trader_count());
  for (trace::TraceEvent event; TUVALO_TRY(source_->read_event(event));) {
    action_counts_[event.trader] += is_sent_by_trader(event);
    if (event.trader % shard_count_ != shard_index_) continue;
    if (event.time_us > static_cast<uint64_t>(max_duration.count())) {
      return make_error("the trace {} has time_us {}, above the limit of 24 hours", path.string(), event.time_us);
    }
    const Duration time(event.time_us);
    count_in_second = time / 1s == duration_ / 1s ? count_in_second + 1 : 1;
    peak_rate_ = std::max(peak_rate_, count_in_second);
    duration_ = time;
  }
  source_ = TUVALO_TRY(trace::open_trace(path));
  return {};
}

Result<> Workload::open_generator(const Options& options, const trace::TraceHeader& chain_header) {
  if (options.duration <= Duration::zero() || options.duration > max_duration) {
    return make_error("the duration of {} s is not between 0 and 24 hours", options.duration / 1.0s);
  }
  const trace::WorkloadOptions workload{.profile = options.profile,
                                        .trader_count = chain_header.trader_count,
                                        .market_count = static_cast<uint32_t>(chain_header.markets.size()),
                                        .seed = options.seed,
                                        .duration_us = static_cast<uint64_t>(options.duration.count()),
                                        .rate_schedule = add_bursts(options.rate_schedule, options.bursts),
                                        .top_trader_percent = options.top_trader_percent,
                                        .top_market_percent = options.top_market_percent,
                                        .has_even_flow = options.has_even_flow,
                                        .shard_index = shard_index_,
                                        .shard_count = shard_count_,
                                        .extra_rates = options.extra_rates};
  source_ = TUVALO_TRY(trace::make_workload(workload));
  extender_ = OrderExtender(source_->get_header(), options.extended_order_percent);
  TUVALO_TRY(sample_action_counts(workload));
  for (const trace::RateStep& step : options.rate_schedule) {
    peak_rate_ = std::max(peak_rate_, step.actions_per_second / shard_count_);
  }
  duration_ = options.duration;
  return {};
}

Result<> Workload::sample_action_counts(const trace::WorkloadOptions& options) {
  const auto sample = TUVALO_TRY(trace::make_workload({.trader_count = options.trader_count,
                                                       .market_count = 1,
                                                       .duration_us = 1'000'000,
                                                       .top_trader_percent = options.top_trader_percent}));
  action_counts_.resize(options.trader_count);
  for (trace::TraceEvent event; TUVALO_TRY(sample->read_event(event));)
    action_counts_[event.trader] += is_sent_by_trader(event);
  return {};
}

Result<bool> Workload::read_shard_event(trace::TraceEvent& event) {
  while (TUVALO_TRY(source_->read_event(event))) {
    extender_.extend_event(event);
    // A price has trader 0, so shard 0 feeds it.
    if (event.trader % shard_count_ == shard_index_) return true;
  }
  return false;
}

Result<> Workload::read_setup_events() {
  const auto& markets = source_->get_header().markets;
  for (size_t market = 0; shard_index_ == 0 && market < markets.size(); ++market) {
    setup_events_.push_back(
        {.payload = trace::OraclePrice{static_cast<protocol::MarketId>(market), markets[market].initial_price}});
  }
  for (trace::TraceEvent event; TUVALO_TRY(read_shard_event(event));) {
    if (event.time_us == 0 && !is_sent_by_trader(event)) {
      setup_events_.push_back(event);
      continue;
    }
    read_ahead_events_.push_back(event);
    if (event.time_us > 0) break;
  }
  return {};
}

Result<bool> Workload::read_event(trace::TraceEvent& event) {
  if (read_ahead_events_.empty()) return read_shard_event(event);
  event = read_ahead_events_.front();
  read_ahead_events_.pop_front();
  return true;
}

}  // namespace tuvalo::load
