#include "trace/generator.hpp"

#include <boost/algorithm/string/predicate.hpp>

#include "exchange/limits.hpp"
#include "trace/order_flow.hpp"

namespace tuvalo::trace {
namespace {

constexpr uint64_t us_per_second = 1'000'000;
constexpr uint64_t oracle_interval_us = 500'000;
constexpr uint64_t max_duration_us = us_per_second * 3'600 * 24 * 30;
constexpr uint64_t max_actions_per_second = 100'000'000;
constexpr uint64_t setup_end_percent = 30;
constexpr uint64_t crash_percent = 40;
// Makers requote together in this window after each price update.
constexpr uint64_t requote_window_us = 50'000;
constexpr uint64_t min_requote_rate_percent = 200;
constexpr uint64_t max_requote_rate_percent = 300;
constexpr uint64_t never = UINT64_MAX;

Result<> validate_options(const WorkloadOptions& options) {
  const auto check_range = [](std::string_view name, uint64_t value, uint64_t low, uint64_t high) -> Result<> {
    if (value < low || value > high) return make_error("{} is {}, expected {} to {}", name, value, low, high);
    return {};
  };
  TUVALO_TRY(check_range("trader_count", options.trader_count, 2, max_trader_count));
  TUVALO_TRY(check_range("market_count", options.market_count, 1, exchange::max_market_count));
  TUVALO_TRY(check_range("duration_us", options.duration_us, 1, max_duration_us));
  TUVALO_TRY(check_range("top_trader_percent", options.top_trader_percent, 0, 100));
  TUVALO_TRY(check_range("top_market_percent", options.top_market_percent, 0, 100));
  TUVALO_TRY(check_range("shard_count", options.shard_count, 1, max_trader_count));
  TUVALO_TRY(check_range("shard_index", options.shard_index, 0, options.shard_count - 1));
  if (options.rate_schedule.empty() || options.rate_schedule.front().start_us != 0 ||
      std::ranges::adjacent_find(options.rate_schedule, std::greater_equal(), &RateStep::start_us) !=
          options.rate_schedule.end()) {
    return make_error("rate_schedule must start at 0 and ascend");
  }
  for (const RateStep& step : options.rate_schedule) {
    TUVALO_TRY(check_range("actions_per_second", step.actions_per_second, 0, max_actions_per_second));
  }
  return {};
}

// Every shard draws the whole workload and drops the other shards' events. Drawing is cheap next to signing, and the
// shards need no coordination to agree.
class Generator final : public TraceSource {
 public:
  explicit Generator(const WorkloadOptions& options)
      : options_(options),
        header_(make_workload_header(options.trader_count, options.market_count)),
        flow_(options, header_),
        crash_time_us_(options.profile == Profile::cascade ? options.duration_us * crash_percent / 100 : never) {
    schedule_action();
  }

  const TraceHeader& get_header() const override { return header_; }

  Result<bool> read_event(TraceEvent& event) override {
    while (draw_event(event)) {
      if (std::holds_alternative<OraclePrice>(event.payload) ||
          event.trader % options_.shard_count == options_.shard_index)
        return true;
    }
    return false;
  }

 private:
  bool draw_event(TraceEvent& event) {
    if (deposit_count_ < flow_.get_maker_count()) {
      event = {0, deposit_count_++, Deposit{flow_.get_maker_deposit()}};
      return true;
    }
    if (std::min(oracle_time_us_, slot_time_us_) >= options_.duration_us) return false;
    event = oracle_time_us_ <= slot_time_us_ ? draw_oracle_price() : draw_action();
    return true;
  }

  TraceEvent draw_oracle_price() {
    if (oracle_time_us_ == crash_time_us_ && oracle_market_ == 0) flow_.crash_prices();
    const TraceEvent event{oracle_time_us_, 0, OraclePrice{oracle_market_, flow_.draw_oracle_price(oracle_market_)}};
    if (++oracle_market_ == options_.market_count) {
      oracle_market_ = 0;
      begin_price_period();
    }
    return event;
  }

  void begin_price_period() {
    period_start_us_ = batch_time_us_ = oracle_time_us_;
    oracle_time_us_ =
        std::min(oracle_time_us_ + oracle_interval_us, oracle_time_us_ < crash_time_us_ ? crash_time_us_ : never);
    flow_.end_batch();
    const auto next_step = std::ranges::upper_bound(options_.rate_schedule, period_start_us_, {}, &RateStep::start_us);
    const uint64_t end_us = std::min({oracle_time_us_, options_.duration_us,
                                      next_step == options_.rate_schedule.end() ? never : next_step->start_us});
    const bool is_whole_period = end_us == period_start_us_ + oracle_interval_us;
    requote_span_us_ = requote_window_us *
                       (is_whole_period && !options_.has_even_flow
                            ? flow_.draw_between(min_requote_rate_percent, max_requote_rate_percent)
                            : 100) /
                       100;
  }

  // Compresses the period's first `requote_span_us_` of slots into the requote window, and spreads the others.
  uint64_t get_send_time() const {
    const uint64_t offset_us = slot_time_us_ - period_start_us_;
    if (offset_us < requote_span_us_) return period_start_us_ + offset_us * requote_window_us / requote_span_us_;
    return period_start_us_ + requote_window_us +
           (offset_us - requote_span_us_) * (oracle_interval_us - requote_window_us) /
               (oracle_interval_us - requote_span_us_);
  }

  TraceEvent draw_action() {
    const uint64_t time_us = get_send_time();
    // A batch takes consecutive slots and leaves at the time of the first, so it must not reach into the next window.
    if (time_us / requote_window_us != batch_time_us_ / requote_window_us) flow_.end_batch();
    if (!flow_.is_in_batch()) batch_time_us_ = time_us;
    TraceEvent event = flow_.is_in_batch() ? flow_.continue_batch() : draw_first_of_batch();
    event.time_us = batch_time_us_;
    if (std::holds_alternative<Deposit>(event.payload)) return event;
    ++step_action_count_;
    schedule_action();
    return event;
  }

  TraceEvent draw_first_of_batch() {
    const ExtraRates& rates = options_.extra_rates;
    const std::array extras{std::pair(rates.deposits, &OrderFlow::draw_deposit),
                            std::pair(rates.withdrawals, &OrderFlow::draw_withdrawal),
                            std::pair(rates.cancel_alls, &OrderFlow::draw_cancel_all),
                            std::pair(rates.dead_man_switches, &OrderFlow::draw_dead_man_switch)};
    for (size_t index = 0; index < extras.size(); ++index) {
      const auto [rate, draw] = extras[index];
      if (__int128{extra_counts_[index]} * us_per_second >= __int128{rate} * slot_time_us_) continue;
      ++extra_counts_[index];
      return (flow_.*draw)();
    }
    return is_setup_order_due(slot_time_us_) ? flow_.draw_setup_order(setup_order_count_++) : flow_.draw_action();
  }

  bool is_setup_order_due(uint64_t time_us) const {
    const unsigned __int128 total = flow_.get_setup_order_count();
    const unsigned __int128 setup_end_us = options_.duration_us * setup_end_percent / 100;
    return setup_order_count_ < total && time_us < crash_time_us_ &&
           setup_order_count_ * setup_end_us <= total * time_us;
  }

  // Each action takes one slot. The slots of a rate step are spaced evenly.
  void schedule_action() {
    const std::vector<RateStep>& steps = options_.rate_schedule;
    for (; step_index_ < steps.size(); ++step_index_, step_action_count_ = 0, flow_.end_batch()) {
      const auto [start_us, rate] = steps[step_index_];
      if (rate == 0) continue;
      slot_time_us_ =
          start_us + step_action_count_ / rate * us_per_second + step_action_count_ % rate * us_per_second / rate;
      if (step_index_ + 1 == steps.size() || slot_time_us_ < steps[step_index_ + 1].start_us) return;
    }
    slot_time_us_ = never;
  }

  WorkloadOptions options_;
  TraceHeader header_;
  OrderFlow flow_;
  uint64_t crash_time_us_;
  uint32_t deposit_count_ = 0;
  uint64_t oracle_time_us_ = 0;
  protocol::MarketId oracle_market_ = 0;
  uint64_t period_start_us_ = 0;  // Of the last price update.
  uint64_t requote_span_us_ = requote_window_us;
  uint64_t slot_time_us_ = 0;
  uint64_t batch_time_us_ = 0;
  std::array<uint64_t, 4> extra_counts_{};
  size_t step_index_ = 0;
  uint64_t step_action_count_ = 0;
  uint64_t setup_order_count_ = 0;
};

}  // namespace

Result<Profile> parse_profile(std::string_view name) {
  if (boost::iequals(name, "normal")) return Profile::normal;
  if (boost::iequals(name, "cascade")) return Profile::cascade;
  return make_error("unknown profile \"{}\", expected normal or cascade", name);
}

TraceHeader make_workload_header(uint32_t trader_count, uint32_t market_count) {
  TraceHeader header{trader_count, protocol::Money(10'000 * protocol::micro_usd_per_usd)};
  for (int64_t market = 0; market < market_count; ++market) {
    const protocol::Price price(market == 0 ? 1'000'000 : 20'000 + 20'000 / market);
    header.markets.push_back({.initial_price = price,
                              .tick_lot_value = 100,
                              .initial_margin_bps = 500,
                              .maintenance_margin_bps = 250,
                              .maker_fee_ppm = 150,
                              .taker_fee_ppm = 450});
  }
  return header;
}

Result<std::unique_ptr<TraceSource>> make_workload(const WorkloadOptions& options) {
  TUVALO_TRY(validate_options(options));
  return std::make_unique<Generator>(options);
}

}  // namespace tuvalo::trace
