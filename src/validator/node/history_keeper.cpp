#include "node/history_keeper.hpp"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "api/metric_text.hpp"

namespace tuvalo::node {

constexpr Duration idle_interval = 1s;
constexpr Duration failure_interval = 5s;

HistoryKeeper::HistoryKeeper(const ValidatorConfig& config, protocol::CommitteePtr genesis_committee,
                             Validator& validator, const Clock& clock)
    : validator_(validator),
      clock_(clock),
      archive_count_(config.archives.size()),
      archiver_(std::move(genesis_committee), validator.get_result_store(), segments::open_archives(config.archives),
                config.history_retention_blocks),
      disk_forecast_(config.data_directory, config.archives.empty()
                                                ? "no history is pruned until the configuration has [[archives]]"
                                                : "check the archives, or lower history_retention_blocks"),
      thread_(std::bind_front(&HistoryKeeper::run_until_stopped, this)) {
  if (archive_count_ == 0) spdlog::info("the configuration has no [[archives]], so all history is kept");
}

void HistoryKeeper::run_until_stopped(const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stop_signal;
  archiver_.set_stop_token(stop_token);
  while (!stop_token.stop_requested()) {
    disk_forecast_.update(clock_.get_now());
    const uint64_t old_error_count = archiver_.get_progress().error_count;
    const ValidatorStatus status = validator_.get_status();
    const bool has_advanced = archiver_.run_step(status.finalized_height, status.history.first_held_height);
    const segments::ArchiverProgress progress = archiver_.get_progress();
    validator_.set_archived_history({progress.first_needed_height, progress.first_kept_height});
    const Duration delay = progress.error_count > old_error_count ? failure_interval : idle_interval;
    if (!has_advanced) stop_signal.wait_for(lock, stop_token, delay, [] { return false; });
  }
}

std::string HistoryKeeper::format_metrics() const {
  const segments::ArchiverProgress progress = archiver_.get_progress();
  return disk_forecast_.format_metrics() +
         api::format_metric("archives", "Archives in the configuration", archive_count_) +
         api::format_metric("archived_height", "The newest height that every archive has returned",
                            progress.archived_height.value) +
         api::format_metric("first_height", "Results below this height are pruned",
                            validator_.get_result_store().get_first_result_height().value) +
         api::format_metric("archive_errors_total", "Failed writes and checks of archives", progress.error_count);
}

}  // namespace tuvalo::node
