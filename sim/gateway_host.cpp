#include "sim/gateway_host.hpp"

namespace tuvalo::sim {

using namespace gateway;
using protocol::Height;

void visit_updates(
    const Checker& checker, const protocol::AccountId& account, Height after_height,
    const std::function<void(const protocol::ResultHeader&, const protocol::AccountUpdate&)>& on_update) {
  for (Height height = after_height + 1; height <= checker.get_executed_height(); ++height) {
    const execution::BlockResultPtr result = checker.find_result(height);
    if (const auto proven = result->updates.find_proven_update(account)) on_update(result->header, proven->update);
  }
}

namespace {

struct DelayingRunner final : TaskRunner {
  DelayingRunner(TaskRunner& target_runner, const Duration& added_delay) : target(target_runner), delay(added_delay) {}

  void post(Task task) override {
    delay == Duration::zero() ? target.post(std::move(task)) : post_after({}, std::move(task));
  }
  void post_after(Duration task_delay, Task task) override { target.post_after(task_delay + delay, std::move(task)); }

  TaskRunner& target;
  const Duration& delay;
};

}  // namespace

// One life of the process.
struct GatewayHost::Run {
  explicit Run(GatewayHost& gateway_host) : host(gateway_host) {}

  void fail(const Error& error) const { host.cluster_.checker.fail("the gateway failed: {}", error.message); }

  Platform make_platform() {
    const auto open_database = [this](const Path& /*directory*/, bool is_new) {
      if (is_new) host.disk.database->values.clear();
      return host.disk.database;
    };
    const auto update_statement = [this](statement::Statement& current, const crypto::ViewerKey& /*key*/,
                                         const statement::UpdateOptions& options) {
      return host.update_statement(current, options);
    };
    return {process,
            [this] { return 1'000 * process.get_wall_time_ms(); },
            process.get_random(),
            *host.disk.files,
            open_database,
            update_statement,
            host.row_limits_};
  }

  GatewayHost& host;
  Process& process = host.cluster_.create_process(host.host_, host.conditions);
  net::Loop& loop = process.create_loop("account", net::Priority::latency_critical);
  net::Loop& query_loop = process.create_loop("query", net::Priority::normal);
  // These two names give a loop the latency of the disk.
  net::Loop& sync_loop = process.create_loop("log", net::Priority::normal);
  net::Loop& compaction_loop = process.create_loop("archive", net::Priority::normal);
  DelayingRunner archive_runner{compaction_loop, host.archive_delay};
  Platform platform = make_platform();
  StreamHub streams{1};
  MarketDataService market_data{{*host.disk.files, sync_loop, compaction_loop}, query_loop, process, streams};
  ChainConnection connection{{loop, process, process.get_random(), [] {}, [](const MarketsPtr&) {},
                              std::bind_front(&Run::fail, this), [](const Error&) {}},
                             {.verifier = client::ChainVerifier::create(host.cluster_.genesis).value(),
                              .promise_path = client::PromisePath::direct,
                              .keeps_hashed_ids = true}};
  SharedServices shared{loop,       platform,   connection,        streams,      market_data,
                        query_loop, query_loop, {&archive_runner}, {&sync_loop}, {&query_loop}};
  AccountRegistry registry;
  Router router{shared, registry, SIZE_MAX};
  ServedAccount account{shared,
                        {},
                        0,
                        {},
                        {host.keys_.get_account_id(), host.cluster_.genesis.compute_chain_id(), {}, {}},
                        host.keys_.viewer_key,
                        [this] { router.set_ready(); },
                        std::bind_front(&Run::fail, this)};
};

GatewayHost::GatewayHost(Cluster& cluster, HostId host, crypto::TraderKeys keys, RowLimits row_limits)
    : cluster_(cluster), host_(host), keys_(std::move(keys)), row_limits_(row_limits) {}

GatewayHost::~GatewayHost() { kill(); }

void GatewayHost::start() {
  Run& run = *(run_ = std::make_unique<Run>(*this));
  run.connection.start();
  const Result<> opened = run.account.service.open("/journal", crypto::SecretKey(), run.account.identity.chain_id,
                                                   keys_.account_key, keys_.get_account_id());
  if (!opened) return run.fail(opened.error());
  run.loop.post([&run] { run.account.service.attach(run.connection); });
}

void GatewayHost::stop_cleanly() {
  if (!run_) return;
  run_->process.stop();
  if (const Result<> stopped = run_->account.service.stop(); !stopped) run_->fail(stopped.error());
  kill();
}

void GatewayHost::kill() {
  if (!run_) return;
  Process& process = run_->process;
  process.stop();
  run_.reset();
  process.release_tasks();
}

void GatewayHost::cut_power() {
  kill();
  disk.files->lose_power(cluster_.scheduler.draw());
}

const OrderStore& GatewayHost::get_store() const { return run_->account.service.get_store(); }

void GatewayHost::send_request(std::string_view route_name, net::HttpFields fields,
                               std::function<void(const GatewayResult&)> on_reply) {
  if (!run_) return;
  const auto is_outage = [](const HistoryGap& gap) { return gap.after_height > Height(); };
  if (std::ranges::any_of(get_store().get_history_gaps(), is_outage)) ++gap_request_count;
  run_->router.start(
      *run_->router.find_route(route_name), &run_->account, Parameters::create(std::move(fields)).value(),
      [on_reply = std::move(on_reply)](ApiResult<ReplyBody> body) { on_reply(build_result(std::move(body))); });
}

Result<> GatewayHost::update_statement(statement::Statement& current, const statement::UpdateOptions& options) const {
  if (!is_observer_reachable) return make_error("the observer is not reachable");
  const auto add_entries = [&](const protocol::ResultHeader& header, const protocol::AccountUpdate& update) {
    size_t address_index = 0;
    for (const protocol::TradingEvent& event : update.events) {
      const std::optional<protocol::Note> note = protocol::make_note(event, protocol::latest_protocol_version);
      if (!note) continue;
      options.on_entry(current.entry_count++, {.epoch = header.epoch,
                                               .height = header.height,
                                               .time_ms = header.time_ms,
                                               .address = update.stealth_addresses.at(address_index++),
                                               .note = *note});
    }
  };
  visit_updates(cluster_.checker, keys_.get_account_id(), current.height, add_entries);
  current.height = cluster_.checker.get_executed_height();
  return {};
}

}  // namespace tuvalo::sim
