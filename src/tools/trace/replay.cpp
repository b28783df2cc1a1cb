#include "trace/replay.hpp"

#include <fmt/format.h>

#include <chrono>

#include "exchange/exchange.hpp"
#include "exchange/pool.hpp"
#include "trace/line_file.hpp"
#include "trace/reader.hpp"
#include "util/overloaded.hpp"

namespace tuvalo::trace {
namespace {

using exchange::AccountEvent;
using protocol::FillEvent;
using protocol::FillType;

constexpr uint64_t block_interval_us = 50'000;
constexpr uint64_t oracle_refresh_interval_us = 1'000'000;
constexpr size_t max_events_per_block = 1 << 16;
constexpr size_t read_ahead_events = 4 * max_events_per_block;
constexpr size_t event_prefetch_distance = 2 * exchange::prefetch_batch_size;
// Deferred work gets this many empty blocks, in a gap and after the last event. The rest of a longer gap is skipped.
constexpr uint64_t max_idle_blocks = 200;

std::string format_order_id(const FillEvent& fill) {
  return fill.client_order_id ? std::to_string(*fill.client_order_id) : "null";
}

std::string format_fill(const AccountEvent& maker, const AccountEvent& taker) {
  const auto& fill = std::get<FillEvent>(maker.event);
  return fmt::format(R"({{"market":{},"price":{},"size":{},"taker_trader":{},"taker_client_order_id":{},)"
                     R"("maker_trader":{},"maker_client_order_id":{}}})",
                     fill.market, fill.price, fill.size, taker.account,
                     format_order_id(std::get<FillEvent>(taker.event)), maker.account, format_order_id(fill));
}

class Replayer {
 public:
  Replayer(TraceSource& source, std::optional<LineWriter> fills, protocol::ProtocolVersion version)
      : source_(source), fills_(std::move(fills)) {
    exchange_.set_version(version);
  }

  Result<ReplayReport> run() {
    TUVALO_TRY(create_exchange(source_.get_header()));
    uint64_t time_us = 0;
    for (uint64_t idle_blocks = 0;;) {
      TUVALO_TRY(read_ahead());
      const auto pending =
          std::span(pending_).subspan(next_index_).first(std::min(pending_.size() - next_index_, max_events_per_block));
      if (idle_blocks == max_idle_blocks) {
        if (pending.empty()) break;
        time_us = pending.front().time_us - pending.front().time_us % block_interval_us;
      }
      const auto events = std::span(
          pending.begin(), std::ranges::lower_bound(pending, time_us + block_interval_us, {}, &TraceEvent::time_us));
      run_block(time_us, events);
      TUVALO_TRY(record_events());
      next_index_ += events.size();
      idle_blocks = events.empty() ? idle_blocks + 1 : 0;
      if (events.size() < max_events_per_block) time_us += block_interval_us;
    }
    if (fills_) TUVALO_TRY(fills_->close());
    return finish_report();
  }

 private:
  Result<> create_exchange(const TraceHeader& header) {
    for (const TraceMarket& market : header.markets) {
      const auto id = static_cast<protocol::MarketId>(exchange_.get_market_count());
      TUVALO_TRY(exchange_.add_market(make_market_parameters(header, id)));
      if (!exchange_.set_oracle_price(id, market.initial_price))
        return make_error("market {} has an invalid initial price", id);
    }
    for (uint32_t trader = 0; trader < header.trader_count; ++trader) {
      exchange_.add_account();
      if (header.initial_balance.value != 0 && !exchange_.deposit(trader, header.initial_balance)) {
        return make_error("initial_balance {} is out of range", header.initial_balance);
      }
    }
    return {};
  }

  // Parsing between any two blocks would push the exchange out of the cache, so it is done many blocks at a time.
  Result<> read_ahead() {
    if (is_source_exhausted_ || pending_.size() - next_index_ >= max_events_per_block) return {};
    pending_.erase(pending_.begin(), pending_.begin() + static_cast<ptrdiff_t>(std::exchange(next_index_, 0)));
    for (TraceEvent event; pending_.size() < read_ahead_events; pending_.push_back(event)) {
      is_source_exhausted_ = !TUVALO_TRY(source_.read_event(event));
      if (is_source_exhausted_) break;
    }
    return {};
  }

  void run_block(uint64_t time_us, std::span<const TraceEvent> events) {
    const auto start = std::chrono::steady_clock::now();
    exchange_.begin_block(++height_, time_us / 1'000);
    if (time_us - refresh_time_us_ >= oracle_refresh_interval_us) {
      refresh_time_us_ = time_us;
      for (protocol::MarketId market = 0; market < static_cast<protocol::MarketId>(exchange_.get_market_count());
           ++market) {
        count_refusal(exchange_.set_oracle_price(market, exchange_.get_market_status(market).oracle_price));
      }
    }
    for (size_t index = 0; index < events.size(); ++index) {
      if (index % exchange::prefetch_batch_size == 0) prefetch_events(events.subspan(index));
      // The read-ahead is larger than the cache.
      if (const size_t later_index = next_index_ + index + event_prefetch_distance; later_index < pending_.size())
        exchange::prefetch_object(pending_[later_index]);
      count_refusal(apply_event(events[index]));
      // Consecutive prices move together, as those of one block do on the chain.
      if (is_price(events[index]) && (index + 1 == events.size() || !is_price(events[index + 1])))
        exchange_.update_marks();
    }
    exchange_.end_block();

    const std::chrono::nanoseconds elapsed = std::chrono::steady_clock::now() - start;
    elapsed_ += elapsed;
    report_.max_block_us = std::max<uint64_t>(report_.max_block_us, elapsed.count() / 1'000);
    report_.event_count += events.size();
  }

  static bool is_price(const TraceEvent& event) { return std::holds_alternative<OraclePrice>(event.payload); }

  void prefetch_events(std::span<const TraceEvent> events) const {
    std::array<exchange::PendingAction, exchange::prefetch_batch_size> actions;
    size_t count = 0;
    for (const TraceEvent& event : events.first(std::min(events.size(), actions.size()))) {
      if (const auto* action = std::get_if<protocol::TradingAction>(&event.payload))
        actions[count++] = {event.trader, action};
    }
    exchange_.prefetch(std::span(actions).first(count));
  }

  exchange::TradingResult apply_event(const TraceEvent& event) {
    return std::visit(
        Overloaded{[&](const protocol::TradingAction& action) { return exchange_.apply(event.trader, action); },
                   [&](const OraclePrice& price) { return exchange_.set_oracle_price(price.market, price.price); },
                   [&](const Deposit& deposit) { return exchange_.deposit(event.trader, deposit.amount); },
                   [&](const Transfer& transfer) {
                     return exchange_.transfer(event.trader, transfer.recipient, transfer.amount);
                   },
                   [&](const Withdrawal& withdrawal) { return exchange_.withdraw(event.trader, withdrawal.amount); }},
        event.payload);
  }

  void count_refusal(const exchange::TradingResult& result) {
    if (!result) ++report_.refusal_counts[result.error()];
  }

  Result<> record_events() {
    const std::span<const AccountEvent> events = exchange_.get_events();
    for (size_t index = 0; index < events.size(); ++index) {
      if (std::holds_alternative<protocol::LiquidationEvent>(events[index].event)) ++report_.liquidation_count;
      const auto* fill = std::get_if<FillEvent>(&events[index].event);
      if (fill == nullptr || (fill->type != FillType::maker && fill->type != FillType::auto_deleverage)) continue;
      ++report_.fill_count;
      if (fill->type == FillType::auto_deleverage) ++report_.auto_deleverage_count;
      if (fills_) TUVALO_TRY(fills_->write_line(format_fill(events[index], events[index + 1])));
    }
    return {};
  }

  ReplayReport finish_report() {
    const double seconds = std::chrono::duration<double>(std::max(elapsed_, std::chrono::nanoseconds(1))).count();
    report_.events_per_second = static_cast<uint64_t>(static_cast<double>(report_.event_count) / seconds);
    report_.state_hash = exchange_.compute_state_hash();
    return report_;
  }

  TraceSource& source_;
  std::optional<LineWriter> fills_;
  exchange::Exchange exchange_;
  std::vector<TraceEvent> pending_;
  size_t next_index_ = 0;
  bool is_source_exhausted_ = false;
  ReplayReport report_;
  uint64_t height_ = 0;
  uint64_t refresh_time_us_ = 0;
  std::chrono::nanoseconds elapsed_{0};
};

}  // namespace

Result<ReplayReport> run_replay(const ReplayOptions& options) {
  const std::unique_ptr<TraceSource> source = TUVALO_TRY(open_trace(options.trace_path));
  std::error_code ignored;
  if (options.fills_path && std::filesystem::equivalent(options.trace_path, *options.fills_path, ignored)) {
    return make_error("the fills file {} is the trace itself", options.fills_path->string());
  }
  return replay_source(*source, options.fills_path);
}

Result<ReplayReport> replay_source(TraceSource& source, const std::optional<std::filesystem::path>& fills_path,
                                   protocol::ProtocolVersion version) {
  std::optional<LineWriter> fills;
  if (fills_path) fills = TUVALO_TRY(LineWriter::create(*fills_path));
  return Replayer(source, std::move(fills), version).run();
}

std::string format_report(const ReplayReport& report) {
  std::vector<std::string> refusals;
  refusals.reserve(report.refusal_counts.size());
  for (const auto& [refusal, count] : report.refusal_counts)
    refusals.push_back(fmt::format(R"("{}":{})", get_name(refusal), count));
  return fmt::format(R"({{"events":{},"fills":{},"liquidations":{},"auto_deleverages":{},"refusals":{{{}}},)"
                     R"("events_per_second":{},"max_block_us":{},"state_hash":"{}"}})",
                     report.event_count, report.fill_count, report.liquidation_count, report.auto_deleverage_count,
                     fmt::join(refusals, ","), report.events_per_second, report.max_block_us,
                     to_hex(report.state_hash));
}

}  // namespace tuvalo::trace
