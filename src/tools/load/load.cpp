#include "load/load.hpp"

#include <sys/resource.h>

#include "devnet/feeder.hpp"
#include "load/client_pool.hpp"
#include "load/workload.hpp"
#include "net/system_runtime.hpp"

namespace tuvalo::load {
namespace {

constexpr uint64_t orders_per_connection_thread = 8'000;  // Per second.
constexpr size_t max_unresolved_count = 2'000'000;
// Preparation fails after this long without progress.
constexpr Duration setup_timeout = 30s;
// A chain that is still stalled after this long is not merely restarting, and the run measures it as it is.
constexpr Duration max_initial_stall = 10s;
// A validator may be down for the whole run.
constexpr Duration direct_path_timeout = 3s;
constexpr Duration progress_interval = 2s;
// Outside a halt, every order has its outcome this long after it was sent.
constexpr Duration priority_pairing_delay = 5s;

// Orders are handed to the senders in chunks of this size or this span of intended times, whichever is smaller.
constexpr size_t max_chunk_size = 64;
constexpr Duration max_chunk_span = 10ms;
// How long before its intended time an order is handed over.
constexpr Duration scheduling_lead = 250ms;
// A generator that falls behind keeps its backlog in the workload, where it takes no memory and does not expire.
constexpr size_t max_backlog_per_thread = 4096;
constexpr Duration max_tolerated_lag = 100ms;

Duration get_process_cpu_time() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return 1s * (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) + 1us * (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec);
}

size_t choose_connection_thread_count(const Options& options, const Workload& workload) {
  if (options.connection_thread_count > 0) return options.connection_thread_count;
  uint64_t needed_count =
      1 + workload.get_peak_rate() / orders_per_connection_thread + options.connection_count / 5'000;
  for (const Burst& burst : options.bursts) needed_count += burst.action_count / options.shard_count / 10'000;
  // At a low rate each order takes packets and a promise of its own, and so several times as long.
  needed_count = std::max(needed_count, std::min<uint64_t>(workload.get_peak_rate() / 1'000, 8));
  return std::min<size_t>(needed_count, std::max<size_t>(1, net::get_available_core_count() / 2));
}

size_t choose_signing_thread_count(const Options& options) {
  return options.signing_thread_count > 0 ? options.signing_thread_count
                                          : std::min<size_t>(net::get_available_core_count(), 16);
}

// With bundles, a hand-over to another thread costs more than the few signatures.
bool signs_on_pool(const Options& options) { return options.signing_thread_count > 0 || options.max_bundle_size == 1; }

protocol::AccountOperation make_operation(const devnet::Devnet& devnet, const trace::TraceEvent& event,
                                          protocol::ClientOrderId offset, uint64_t start_time_ms) {
  if (const auto* transfer = std::get_if<trace::Transfer>(&event.payload))
    return protocol::Transfer{transfer->amount, devnet.derive_trader_keys(transfer->recipient).get_account_id()};
  if (const auto* withdrawal = std::get_if<trace::Withdrawal>(&event.payload)) {
    protocol::ExternalAddress destination = crypto::hash_encoded("tuvalo/load-destination", event.trader);
    std::fill_n(destination.begin(), 12, 0);  // An address has 20 bytes.
    return protocol::Withdraw{withdrawal->amount, destination};
  }
  auto action = std::get<protocol::TradingAction>(event.payload);
  const auto add_offset = [offset](auto& alternative) {
    if constexpr (requires { alternative.client_order_id; }) alternative.client_order_id += offset;
  };
  std::visit(add_offset, action);
  if (auto* order = std::get_if<protocol::PlaceOrder>(&action); order != nullptr && order->expiry_time_ms != 0)
    order->expiry_time_ms += start_time_ms;
  return action;
}

// Zero for an event that names no order.
protocol::ClientOrderId find_order_id(const trace::TraceEvent& event) {
  protocol::ClientOrderId id = 0;
  const auto read_id = [&id](const auto& alternative) {
    if constexpr (requires { alternative.client_order_id; }) id = alternative.client_order_id;
  };
  if (const auto* action = std::get_if<protocol::TradingAction>(&event.payload)) std::visit(read_id, *action);
  return id;
}

class LoadRun {
 public:
  LoadRun(const Options& options, const devnet::Devnet& devnet, Workload workload, devnet::Feeder& feeder,
          std::shared_ptr<client::ChainVerifier> verifier, HistoryWriter* history, std::ostream& progress)
      : options_(options),
        devnet_(devnet),
        workload_(std::move(workload)),
        feeder_(feeder),
        progress_(progress),
        history_writer_(history),
        history_(history),
        signing_pool_(runtime_.create_pool("signing", choose_signing_thread_count(options), net::Priority::normal)),
        plan_(plan_clients(options, workload_.get_action_counts(), choose_connection_thread_count(options, workload_))),
        thread_count_(count_threads(plan_)),
        clients_(runtime_,
                 {clock_, signing_pool_, signs_on_pool(options), std::move(verifier), monitor_, priority_, history,
                  max_unresolved_count / thread_count_,
                  std::chrono::microseconds(std::max(options.send_interval_us, 1U)), options.sends_atomic_bundles},
                 options, thread_count_) {}
  ~LoadRun() { runtime_.stop(); }

  Result<Report> run(std::ostream& output) {
    Result<> prepared = log_in().and_then([this] { return apply_setup_events(); });
    if (options_.is_interrupted()) return make_error("interrupted before the clock started");
    TUVALO_TRY(prepared);
    wait_for_direct_paths();
    TUVALO_TRY(schedule_start(output));
    const Duration initial_cpu_time = get_process_cpu_time();
    TUVALO_TRY(send_workload());
    const Instant send_end_time = clock_.get_now();
    const BlockMeasurement blocks = monitor_.get_measurement(send_end_time);
    wait_for_outcomes();
    const Duration cpu_time = get_process_cpu_time() - initial_cpu_time;
    runtime_.stop();

    Report report{.run_id = compute_run_id(),
                  .proof_profile = devnet_.genesis.proof_profile,
                  .validator_count = static_cast<uint32_t>(devnet_.genesis.validators.size()),
                  .shard_count = options_.shard_count,
                  .shard_indexes = {options_.shard_index},
                  .duration = send_end_time - start_time_,
                  .cpu_time = cpu_time,
                  .block_count = blocks.block_count,
                  .max_block_gap = blocks.max_gap,
                  .block_intervals = blocks.intervals,
                  .statistics = clients_.finish()};
    report.statistics.priority = priority_.count_pairs_until(Duration::max());
    finish_history();
    return report;
  }

 private:
  // Returns false on a timeout.
  bool poll_until(const std::function<bool()>& is_done, Duration timeout) {
    for (const Instant deadline = clock_.get_now() + timeout;; std::this_thread::sleep_for(1ms)) {
      print_progress_if_due();
      if (is_done()) return true;
      if (clock_.get_now() > deadline) return false;
    }
  }

  // Returns false on a timeout or an interruption.
  bool wait_until(const std::function<bool()>& is_done, Duration timeout = 48h) {
    bool is_interrupted = false;
    const auto should_stop = [&] {
      is_interrupted = options_.is_interrupted();
      return is_interrupted || is_done();
    };
    return poll_until(should_stop, timeout) && !is_interrupted;
  }

  void wait_for_outcomes() {
    const auto is_resolved = [&] {
      const PoolProgress total = clients_.get_progress();
      return total.unsent_count == 0 && total.unresolved_count == 0;
    };
    wait_until(is_resolved, options_.drain_timeout);
    // The other side of the last trades, and the last deposits, arrive on other connections. After an interruption this
    // is the only wait.
    const protocol::Height last_height = monitor_.get_height() + 2;
    poll_until([&] { return is_resolved() && monitor_.get_height() >= last_height && are_deposits_credited(); }, 1s);
    // A client that has moved fetches the updates of its idle accounts after those that hold outcomes.
    const auto is_delivered = [&] {
      return std::ranges::all_of(clients_.get_senders(), &Sender::are_updates_delivered);
    };
    if (is_resolved() && !wait_until(is_delivered, options_.drain_timeout) && !options_.is_interrupted())
      progress_ << "ending before every client has fetched the updates that it missed\n";
  }

  bool are_deposits_credited() const { return clients_.get_progress().deposit_count >= requested_deposit_count_; }

  Result<> log_in() {
    progress_ << "logging traders in\n" << std::flush;
    const Instant start_time = clock_.get_now();
    TUVALO_TRY(clients_.connect(devnet_, workload_.get_action_counts().size(), plan_));
    const auto get_login_count = [&] { return clients_.get_progress().login_count; };
    for (uint64_t count = get_login_count(); count < clients_.get_trader_count(); count = get_login_count()) {
      if (!wait_until([&] { return get_login_count() > count; }, setup_timeout)) {
        return make_error("only {} of {} traders could log in: is the devnet in {} running?", count,
                          clients_.get_trader_count(), devnet_.directory.string());
      }
    }
    progress_ << fmt::format("logged in after {:.1f} s\n", (clock_.get_now() - start_time) / 1.0s) << std::flush;
    if (wait_until([&] { return monitor_.get_height().value > 0; }, setup_timeout)) return {};
    return make_error("no validator of the devnet in {} has shown a finalized block", devnet_.directory.string());
  }

  void wait_for_direct_paths() {
    const auto is_ready = [&] { return std::ranges::all_of(clients_.get_senders(), &Sender::are_direct_paths_ready); };
    if (!wait_until(is_ready, direct_path_timeout))
      progress_ << "starting before every client has reached every validator\n";
  }

  void feed_event(const trace::TraceEvent& event) {
    if (const auto* price = std::get_if<trace::OraclePrice>(&event.payload)) {
      return feeder_.set_prices(std::array{protocol::OraclePrice{price->market, price->price}});
    }
    const protocol::Money amount = std::get<trace::Deposit>(event.payload).amount;
    history_.add_record(DepositRecord{monitor_.get_height(), event.trader, amount});
    ++requested_deposit_count_;
    feeder_.add_deposit(clients_.get_trader(event.trader).account, amount);
  }

  Result<> apply_setup_events() {
    std::map<protocol::MarketId, protocol::Price> prices;
    for (const trace::TraceEvent& event : workload_.get_setup_events()) {
      feed_event(event);
      if (const auto* price = std::get_if<trace::OraclePrice>(&event.payload)) prices[price->market] = price->price;
    }
    const auto are_prices_set = [&] {
      const auto snapshot = clients_.get_senders().front()->read_markets();
      return snapshot && std::ranges::all_of(prices, [&](const auto& entry) {
               return entry.first < snapshot->markets.size() &&
                      snapshot->markets[entry.first].status.oracle_price == entry.second;
             });
    };
    const auto is_applied = [&] { return are_deposits_credited() && are_prices_set(); };
    if (wait_until(is_applied, max_initial_stall)) return {};
    if (monitor_.is_stalled()) {
      progress_ << "the chain is stalled: starting before the prices and deposits at time 0 are final\n";
      return {};
    }
    if (wait_until(is_applied, setup_timeout - max_initial_stall)) return {};
    return make_error("the prices and deposits at time 0 were not finalized within {} s", setup_timeout / 1s);
  }

  Result<> schedule_start(std::ostream& output) {
    Duration delay = scheduling_lead;
    if (options_.start_time_ms) {
      delay = 1ms * static_cast<int64_t>(*options_.start_time_ms - clock_.get_wall_time_ms());
      if (delay < Duration::zero())
        return make_error("the start time passed {} ms before this shard was ready", -delay / 1ms);
    }
    start_time_ = clock_.get_now() + delay;
    for (const auto& sender : clients_.get_senders()) sender->set_start_time(start_time_);
    control_loop_.post_after(delay, [this, &output] {
      monitor_.start_measurement(start_time_);
      has_started_ = true;
      output << "started\n" << std::flush;
    });
    return {};
  }

  void print_progress_if_due() {
    const Duration elapsed = clock_.get_now() - start_time_;
    if (!has_started_ || elapsed < next_progress_time_) return;
    next_progress_time_ = elapsed + progress_interval;
    const PoolProgress total = clients_.get_progress();
    progress_ << fmt::format("{:.0f} s: sent {}, finalized {}, pending {}, height {}{}\n", elapsed / 1.0s,
                             total.sent_count, total.finalized_count, total.unresolved_count, monitor_.get_height(),
                             monitor_.is_stalled() ? ", stalled" : "")
              << std::flush;
  }

  // Waits until orders with `intended_time` should be handed over and the senders have room for them.
  bool wait_for_turn(Duration intended_time) {
    return wait_until([&] {
      const PoolProgress total = clients_.get_progress();
      return clock_.get_now() >= start_time_ + intended_time - scheduling_lead &&
             (total.max_lag < max_tolerated_lag || total.unsent_count < max_backlog_per_thread * thread_count_);
    });
  }

  Result<> send_workload() {
    std::vector<std::vector<ScheduledAction>> chunks(thread_count_);
    const auto flush_chunk = [&](size_t index) {
      if (!chunks[index].empty()) clients_.get_senders()[index]->schedule_actions(std::exchange(chunks[index], {}));
    };
    // Generated ids count from 1, and must differ from those of earlier runs on this chain.
    const protocol::ClientOrderId id_offset = options_.trace_path ? 0 : monitor_.get_height().value << 32;
    const uint64_t start_time_ms = clock_.get_wall_time_ms() + (start_time_ - clock_.get_now()) / 1ms;
    Duration chunk_end_time{};
    for (trace::TraceEvent event; TUVALO_TRY(workload_.read_event(event));) {
      const Duration time(event.time_us);
      if (time >= chunk_end_time) {
        for (size_t index = 0; index < chunks.size(); ++index) flush_chunk(index);
        if (!wait_for_turn(time)) break;
        chunk_end_time = time + max_chunk_span;
        priority_.count_pairs_until(time - priority_pairing_delay);
      }
      if (!is_sent_by_trader(event)) {
        const Duration delay = std::max(Duration::zero(), start_time_ + time - clock_.get_now());
        control_loop_.post_after(delay, [this, event] { feed_event(event); });
        continue;
      }
      const Trader& trader = clients_.get_trader(event.trader, find_order_id(event));
      chunks[trader.sender_index].push_back({&trader, time, make_operation(devnet_, event, id_offset, start_time_ms)});
      if (chunks[trader.sender_index].size() < max_chunk_size) continue;
      flush_chunk(trader.sender_index);
      if (!wait_for_turn(time)) break;
    }
    for (size_t index = 0; index < chunks.size(); ++index) flush_chunk(index);
    wait_until([&] {
      return has_started_ && clock_.get_now() >= start_time_ + workload_.get_duration() &&
             clients_.get_progress().unsent_count == 0;
    });
    return {};
  }

  crypto::Hash compute_run_id() const {
    return crypto::hash_encoded("tuvalo/load-run", devnet_.genesis.compute_chain_id(), options_.start_time_ms,
                                options_.shard_count, options_.seed);
  }

  // The measurement stands without its history, so a failure here is only reported.
  void finish_history() {
    if (history_writer_ == nullptr) return;
    for (const StallRecord& stall : monitor_.get_stalls(clock_.get_now())) history_.add_record(stall);
    history_.flush();
    const auto written =
        history_writer_->finish({devnet_.genesis.compute_chain_id(), monitor_.get_height(), clock_.get_wall_time_ms()});
    if (!written) progress_ << written.error().message << '\n';
  }

  const Options& options_;
  const devnet::Devnet& devnet_;
  Workload workload_;
  devnet::Feeder& feeder_;
  std::ostream& progress_;
  HistoryWriter* history_writer_;
  HistoryBuffer history_;  // Used by the control loop while the clock runs.

  net::SystemRuntime runtime_;
  const Clock& clock_ = runtime_.get_clock();
  net::Loop& control_loop_ = runtime_.create_loop("control", net::Priority::latency_critical);
  WorkerPool& signing_pool_;
  std::vector<PlannedClient> plan_;
  size_t thread_count_;
  BlockMonitor monitor_;
  PriorityMonitor priority_;
  ClientPool clients_;

  Instant start_time_;
  std::atomic<bool> has_started_ = false;
  std::atomic<uint64_t> requested_deposit_count_ = 0;
  Duration next_progress_time_ = progress_interval;
};

}  // namespace

Result<Report> run_load(const Options& options, std::ostream& output, std::ostream& progress) {
  if (options.shard_count > 1 && !options.start_time_ms)
    return make_error("a run with several shards needs a start time");
  if (!crypto::is_valid_slot_count(options.max_bundle_size)) {
    return make_error("the maximum bundle size is {}, expected 1 to {}", options.max_bundle_size,
                      crypto::max_bundle_slot_count);
  }
  const devnet::Devnet devnet = TUVALO_TRY(devnet::open_devnet(options.devnet_directory));
  Workload workload = TUVALO_TRY(Workload::open(options, devnet.header));
  // An unwritable path fails now, not after the run.
  if (options.report_path && !std::ofstream(*options.report_path)) {
    return make_error("cannot write the report {}: {}", options.report_path->string(), std::strerror(errno));
  }
  std::unique_ptr<HistoryWriter> history;
  if (options.history_path) history = TUVALO_TRY(HistoryWriter::create(*options.history_path));
  const auto feeder = TUVALO_TRY(devnet::Feeder::create(devnet));
  auto verifier = TUVALO_TRY(client::ChainVerifier::create(devnet.genesis));

  LoadRun run(options, devnet, std::move(workload), *feeder, std::move(verifier), history.get(), progress);
  Report report = TUVALO_TRY(run.run(output));
  if (options.report_path) TUVALO_TRY(write_report(report, *options.report_path));
  return report;
}

}  // namespace tuvalo::load
