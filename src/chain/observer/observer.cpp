#include "observer/observer.hpp"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>
#include <spdlog/spdlog.h>

#include <boost/json/object.hpp>
#include <csignal>

#include "api/block_age.hpp"
#include "api/connection_limits.hpp"
#include "net/system_runtime.hpp"
#include "observer/explorer_api.hpp"
#include "pages/pages.hpp"
#include "protocol/supported_version.hpp"

namespace tuvalo::observer {
namespace {

using api::HttpResult;
using protocol::Height;

constexpr size_t probe_thread_count = 8;
constexpr size_t segment_thread_count = 2;
// Every validator may ask for a new group at the same time.
constexpr size_t max_pending_segment_count = 64;
constexpr Duration early_retry_interval = 1s;
constexpr std::string_view archive_path_prefix = "/v1/archive/";

prometheus::MetricFamily make_metric(std::string_view name, std::string help, double value) {
  prometheus::ClientMetric metric;
  metric.counter.value = metric.gauge.value = value;
  const auto type = name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge;
  return {fmt::format("tuvalo_{}", name), std::move(help), type, {metric}};
}

std::vector<api::ApiClient> create_upstream_clients(const ObserverConfig& config,
                                                    const Follower::ClientFactory& create_client) {
  std::vector<api::ApiClient> upstreams;
  upstreams.reserve(config.upstream_urls.size());
  for (const std::string& url : config.upstream_urls) upstreams.push_back(create_client(url));
  return upstreams;
}

// A validator deletes what this returns, so it serves only durable heights.
HttpResult serve_segment(const Archive& archive, const net::HttpRequest& request) {
  const std::optional<Height> height = segments::parse_segment_path(request.path.substr(archive_path_prefix.size()));
  const auto absent = tl::unexpected(api::HttpError(404, "this observer has no such segment"));
  const Progress progress = archive.get_progress();
  const Height synced_height = archive.get_synced_height();
  if (!height || *height < progress.first_height ||
      segments::get_group(*height) >= segments::get_group(synced_height + 1) ||
      !TUVALO_TRY(segments::is_segment_start(archive.get_results(), *height))) {
    return absent;
  }
  const Bytes file =
      segments::encode_segment(TUVALO_TRY(segments::build_segment(archive.get_results(), progress.chain_id, *height)));
  return net::HttpResponse{200, "application/octet-stream", std::string(to_text(file))};
}

}  // namespace

void add_index_routes(api::PublicApi& public_api, const Archive& archive, WorkerPool& pool) {
  public_api.add_route("GET", std::string(archive_path_prefix), {}, std::bind_front(serve_segment, std::cref(archive)));
  public_api.add_route("GET", "/v1/raw/newest-history", {}, [&archive](const net::HttpRequest&) -> HttpResult {
    return api::make_binary_response(TUVALO_TRY(archive.get_history(archive.get_progress().last_block->height)));
  });
  public_api.add_route("GET", "/v1/raw/index", {"from"}, [&archive](const net::HttpRequest& request) -> HttpResult {
    const uint64_t epoch = TUVALO_TRY(api::get_integer_parameter(request, "from", 0));
    return api::make_binary_response(
        TUVALO_TRY(archive.get_summary(protocol::Epoch(std::min<uint64_t>(epoch, UINT32_MAX)))));
  });
  public_api.add_route("GET", "/v1/raw/history", {"height"}, [&archive](const net::HttpRequest& request) -> HttpResult {
    const Height height(TUVALO_TRY(api::get_integer_parameter(request, "height")));
    return api::make_binary_response(TUVALO_TRY(archive.get_history(height)));
  });
  public_api.add_route("GET", "/v1/raw/market-changes", {"after", "tip"},
                       [&archive](const net::HttpRequest& request) -> HttpResult {
                         const Height after(TUVALO_TRY(api::get_integer_parameter(request, "after", 0)));
                         const Height tip_height(TUVALO_TRY(api::get_integer_parameter(request, "tip")));
                         return api::make_binary_response(TUVALO_TRY(archive.prove_market_results(after, tip_height)));
                       });
  public_api.add_route("GET", "/v1/raw/public-result", {"height", "tip"},
                       [&archive](const net::HttpRequest& request) -> HttpResult {
                         const Height height(TUVALO_TRY(api::get_integer_parameter(request, "height")));
                         const Height tip_height(TUVALO_TRY(api::get_integer_parameter(request, "tip")));
                         return api::make_binary_response(TUVALO_TRY(archive.prove_public_result(height, tip_height)));
                       });
  public_api.add_route("POST", "/v1/raw/lookup", {}, [&archive, &pool](const net::HttpRequest& request) -> HttpResult {
    const Result<api::LookupRequest> lookup = decode<api::LookupRequest>(to_bytes(request.body));
    if (!lookup) return tl::unexpected(api::HttpError(400, lookup.error().message));
    return api::make_binary_response(TUVALO_TRY(archive.look_up_buckets(*lookup, pool)));
  });
}

Observer::Observer(ObserverConfig config, net::Runtime& runtime, std::function<void(Error)> on_failure)
    : config_(std::move(config)),
      clock_(runtime.get_clock()),
      started_at_(clock_.get_now()),
      loop_(runtime.create_loop("follower", net::Priority::normal)),
      segment_pool_(runtime.create_pool("segments", segment_thread_count, net::Priority::normal)),
      on_failure_(std::move(on_failure)) {}

Result<std::unique_ptr<Observer>> Observer::start(ObserverConfig config, net::Runtime& runtime,
                                                  std::function<void(Error)> on_failure) {
  const protocol::CommitteePtr committee = TUVALO_TRY(protocol::create_genesis_committee(config.genesis));
  const api::ConnectionLimits limits = TUVALO_TRY(api::get_connection_limits());
  std::unique_ptr<Observer> observer(new Observer(std::move(config), runtime, std::move(on_failure)));
  Observer& self = *observer;
  self.archive_ = TUVALO_TRY(Archive::open(self.config_, committee->get_chain_id()));

  const size_t thread_count = self.config_.thread_count;
  WorkerPool& request_pool = runtime.create_pool("requests", thread_count, net::Priority::normal);
  WorkerPool& follower_pool = runtime.create_pool("following", thread_count, net::Priority::normal);
  const auto create_client = [&self](const std::string& url) {
    return api::ApiClient(url, self.config_.upstream_timeout, [&self] { return self.is_stopping_.load(); });
  };
  self.follower_.emplace(self.config_, committee, create_upstream_clients(self.config_, create_client), *self.archive_,
                         follower_pool, create_client, segments::open_archives(self.config_.archives));
  if (!self.config_.archives.empty() && self.config_.start_height == Height(1)) {
    self.early_history_.emplace(committee, *self.archive_, segments::open_archives(self.config_.archives),
                                create_upstream_clients(self.config_, create_client),
                                runtime.create_pool("backfilling", thread_count, net::Priority::normal));
  }
  self.repairer_.emplace(self.config_, create_upstream_clients(self.config_, create_client), *self.archive_,
                         self.follower_->get_counters());
  self.follower_->on_incomplete_height = std::bind_front(&Repairer::add_incomplete_height, &*self.repairer_);
  const api::PublicApiSources sources{self.config_.genesis, self.archive_->get_results(), self.archive_->get_log(),
                                      [&self] { return self.get_tip(); }, request_pool};
  self.public_api_.emplace(sources);
  self.probe_.emplace(self.config_.upstream_urls,
                      runtime.create_pool("probing", probe_thread_count, net::Priority::normal), self.clock_);
  add_explorer_routes(*self.public_api_, sources, *self.archive_, *self.probe_);
  add_index_routes(*self.public_api_, *self.archive_, request_pool);

  net::HttpServerOptions options{self.config_.listen};
  options.max_connection_count = limits.http_count;
  options.max_body_bytes = 64 << 10;
  // All of it is public, and a trading page on any host may read it.
  options.common_response_headers = {{"Access-Control-Allow-Origin", "*"}};
  options.make_error_response = std::bind_front(&api::PublicApi::make_error_response, &*self.public_api_);
  self.server_ = TUVALO_TRY(net::start_http_server(options, std::bind_front(&Observer::handle_request, &self)));
  self.loop_.post([&self] { self.poll_upstream(); });
  net::Loop& index_loop = runtime.create_loop("indexing", net::Priority::normal);
  index_loop.post([&] { self.extend_indexes(index_loop); });
  net::Loop& repair_loop = runtime.create_loop("repairing", net::Priority::normal);
  repair_loop.post([&] { self.repair_archive(repair_loop); });
  return observer;
}

void Observer::report_failure(const Error& error) { std::call_once(failure_flag_, on_failure_, error); }

void Observer::repair_archive(net::Loop& loop) {
  if (const auto time = follower_->get_ages().find_time_before_finality(archive_->get_progress().last_block->height))
    finality_time_file_.save_time(*time);
  disk_forecast_.update(clock_.get_now());
  const StorageResult<Duration> delay = repairer_->repair_next(clock_.get_now());
  if (!delay) return report_failure(delay.error());
  loop.post_after(*delay, [this, &loop] { repair_archive(loop); });
}

// The follower repairs a damaged result, so reading one is only retried.
void Observer::extend_indexes(net::Loop& loop) {
  StorageResult<bool> has_more = archive_->extend_indexes();
  if (has_more && early_history_ && clock_.get_now() >= early_retry_time_) {
    const StorageResult<bool> has_stored = early_history_->store_next_results();
    if (!has_stored.value_or(false)) early_retry_time_ = clock_.get_now() + early_retry_interval;
    has_more = has_stored.map([&](bool is_advanced) { return is_advanced || *has_more; });
  }
  if (has_error(has_more, storage::ErrorKind::fatal)) return report_failure(has_more.error());
  if (!has_more) spdlog::warn("cannot extend the indexes yet: {}", has_more.error().message);
  const Duration delay = !has_more ? 5000ms : *has_more ? 0ms : 100ms;
  loop.post_after(delay, [this, &loop] { extend_indexes(loop); });
}

void Observer::poll_upstream() {
  const Result<Duration> delay = follower_->poll_upstream(clock_.get_now());
  if (!delay) return report_failure(delay.error());
  loop_.post_after(*delay, [this] { poll_upstream(); });
}

// Building a segment takes as long as hundreds of other requests, so those do not wait behind it.
void Observer::queue_segment_request(net::HttpRequest request, std::shared_ptr<net::HttpResponder> responder) {
  if (++pending_segment_count_ > max_pending_segment_count) {
    --pending_segment_count_;
    return responder->reply(
        public_api_->make_error_response(503, "too many segment requests are waiting; retry later"));
  }
  segment_pool_.post([this, request = std::move(request), responder = std::move(responder)] {
    responder->reply(public_api_->answer_request(request));
    --pending_segment_count_;
  });
}

// Health checks do not wait behind other requests.
void Observer::handle_request(net::HttpRequest request, std::shared_ptr<net::HttpResponder> responder) {
  if (request.path.starts_with(archive_path_prefix))
    return queue_segment_request(std::move(request), std::move(responder));
  const bool is_status = request.path == "/v1/status" || request.path == "/v1/health";
  auto file = pages::find_explorer_file(request.path);
  if (!is_status && !file && request.path != "/metrics")
    return public_api_->handle_request(std::move(request), std::move(responder));
  if (request.method != "GET")
    return responder->reply(public_api_->make_error_response(405, "this endpoint takes GET"));
  if (file) return responder->reply(public_api_->add_tip_headers(std::move(*file)));
  if (public_api_->refuse_parameters(request, *responder)) return;
  responder->reply(is_status ? get_status(request.path == "/v1/health") : get_metrics());
}

api::ChainTip Observer::get_tip() const {
  const protocol::BlockPtr block = archive_->get_progress().last_block;
  const api::AgeEvidence evidence{started_at_, block->time_ms,
                                  follower_->get_ages().find_time_before_finality(block->height),
                                  finality_time_file_.get_inherited_time()};
  const api::BlockAge age = api::compute_block_age(evidence, clock_.get_now(), clock_.get_wall_time_ms());
  return {block->height, static_cast<uint64_t>(age.duration / 1ms), age.is_estimated};
}

net::HttpResponse Observer::get_status(bool is_health_check) const {
  const protocol::BlockPtr block = archive_->get_progress().last_block;
  const bool is_stalled =
      get_tip().age_ms > follower_->get_stall_age_ms() && !follower_->get_counters().is_upstream_ahead;
  const std::string_view state = !follower_->get_counters().is_caught_up ? "catching_up"
                                 : is_stalled                            ? "stalled"
                                                                         : "live";
  const uint64_t first_height = archive_->get_progress().first_height.value;
  const uint64_t start_height = archive_->get_history_start_height().value;
  const bool has_damaged_results = start_height > first_height;
  const bool has_damaged_index = archive_->has_damaged_index();
  const bool is_healthy = state == "live" && !has_damaged_results && !has_damaged_index;
  return public_api_->make_json_response({{"state", state},
                                          {"epoch", block->epoch.value},
                                          {"leader", block->proposer},
                                          {"is_voting", false},
                                          {"release", protocol::get_release()},
                                          {"protocol_version", block->version},
                                          {"supported_protocol_version", protocol::get_supported_version()},
                                          {"history_start_height", start_height},
                                          {"first_height", first_height},
                                          {"is_backfilling", early_history_ && first_height > 1},
                                          {"has_damaged_results", has_damaged_results},
                                          {"has_damaged_index", has_damaged_index}},
                                         is_health_check && !is_healthy ? 503 : 200);
}

net::HttpResponse Observer::get_metrics() const {
  const api::ChainTip tip = get_tip();
  const FollowerCounters& counters = follower_->get_counters();
  const std::vector<prometheus::MetricFamily> families{
      make_metric("start_time_seconds", "The Unix time at which this process started.", start_wall_time_ms_ / 1000.0),
      make_metric("finalized_height", "The height of the newest verified block.", tip.finalized_height.value),
      make_metric("finalized_age_seconds", "The age of the newest verified block.", tip.age_ms / 1000.0),
      make_metric("observer_caught_up", "1 if the observer is level with its upstream.", counters.is_caught_up),
      make_metric("first_height", "The first height of the served history.",
                  archive_->get_progress().first_height.value),
      make_metric("observer_backfill_height", "The next height to read from the archives, or 0 if none is missing.",
                  archive_->get_next_early_height().value_or(Height(0)).value),
      make_metric("observer_body_bytes", "The size of the stored order bodies.", archive_->get_log().get_size_bytes()),
      make_metric("observer_orders_total", "Orders in verified blocks.", counters.order_count),
      make_metric("observer_outputs_total", "Indexed outputs, padding included.", counters.output_count),
      make_metric("observer_verified_proofs_total", "Proofs that were checked.", counters.verified_proof_count),
      make_metric("observer_missing_bodies_total", "Heights whose bodies no upstream had.",
                  counters.missing_body_count),
      make_metric("observer_missing_witnesses_total", "Orders whose witnesses no node had.",
                  counters.missing_witness_count),
      make_metric("observer_incomplete_heights",
                  "Heights whose missing bodies or witnesses an upstream may still supply.",
                  repairer_->get_incomplete_height_count()),
      make_metric("observer_repairs_total", "Repairs of damaged results.", counters.repaired_height_count),
      make_metric("observer_upstream_errors_total", "Failed or invalid upstream replies.",
                  counters.upstream_error_count)};
  return public_api_->add_tip_headers(
      {200, "text/plain; version=0.0.4",
       prometheus::TextSerializer().Serialize(families) + disk_forecast_.format_metrics()});
}

Result<> run_observer(const ObserverConfig& config) {
  // A write past the file size limit then fails like one to a full disk, with a message.
  std::signal(SIGXFSZ, SIG_IGN);
  net::ShutdownSignal shutdown;
  net::SystemRuntime runtime;
  Result<> result;
  const auto observer = TUVALO_TRY(Observer::start(config, runtime, [&](Error error) {
    result = tl::unexpected(std::move(error));
    shutdown.request_shutdown();
  }));
  spdlog::info("the observer listens on {}", net::to_string(observer->get_address()));
  shutdown.wait();
  observer->cancel_requests();
  runtime.stop();
  return result;
}

}  // namespace tuvalo::observer
