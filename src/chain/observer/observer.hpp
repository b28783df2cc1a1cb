// A node with no secret: it follows the chain, and serves the public API with the tag index that statements need.
#pragma once

#include <atomic>

#include "api/disk_forecast.hpp"
#include "api/finality_time_file.hpp"
#include "net/runtime.hpp"
#include "observer/early_history.hpp"
#include "observer/follower.hpp"
#include "observer/repairer.hpp"
#include "observer/upstream_probe.hpp"

namespace tuvalo::observer {

// Adds /v1/raw/index, /v1/raw/lookup, /v1/raw/market-changes, /v1/raw/public-result, /v1/raw/history,
// /v1/raw/newest-history and /v1/archive/.
void add_index_routes(api::PublicApi& public_api, const Archive& archive, WorkerPool& pool);

class Observer {
 public:
  // `on_failure` is called at most once, on another thread, when storage fails. Stop `runtime` before destroying this.
  [[nodiscard]] static Result<std::unique_ptr<Observer>> start(ObserverConfig config, net::Runtime& runtime,
                                                               std::function<void(Error)> on_failure);

  const net::Address& get_address() const { return server_->get_address(); }
  // Ends the replies that are arriving from upstreams, so that the runtime stops soon. Thread-safe.
  void cancel_requests() { is_stopping_ = true; }

 private:
  Observer(ObserverConfig config, net::Runtime& runtime, std::function<void(Error)> on_failure);

  void poll_upstream();
  void report_failure(const Error& error);
  void repair_archive(net::Loop& loop);
  void extend_indexes(net::Loop& loop);
  void handle_request(net::HttpRequest request, std::shared_ptr<net::HttpResponder> responder);
  void queue_segment_request(net::HttpRequest request, std::shared_ptr<net::HttpResponder> responder);
  api::ChainTip get_tip() const;
  net::HttpResponse get_status(bool is_health_check) const;
  net::HttpResponse get_metrics() const;

  const ObserverConfig config_;
  const Clock& clock_;
  const Instant started_at_;
  const uint64_t start_wall_time_ms_ = clock_.get_wall_time_ms();
  net::Loop& loop_;
  WorkerPool& segment_pool_;
  std::atomic<size_t> pending_segment_count_ = 0;
  std::function<void(Error)> on_failure_;
  std::atomic<bool> is_stopping_ = false;
  std::once_flag failure_flag_;
  std::unique_ptr<Archive> archive_;
  api::FinalityTimeFile finality_time_file_{storage::get_posix_file_system(), config_.data_directory,
                                            api::read_boot_id()};
  std::optional<Follower> follower_;
  std::optional<Repairer> repairer_;
  std::optional<EarlyHistory> early_history_;  // absent unless heights below a checkpoint are expected
  Instant early_retry_time_{};
  api::DiskForecast disk_forecast_{config_.data_directory, "an observer keeps all history, so give it a larger disk"};
  std::optional<UpstreamProbe> probe_;
  std::optional<api::PublicApi> public_api_;
  std::unique_ptr<net::HttpServer> server_;
};

// Runs until SIGINT or SIGTERM, or until storage fails.
[[nodiscard]] Result<> run_observer(const ObserverConfig& config);

}  // namespace tuvalo::observer
