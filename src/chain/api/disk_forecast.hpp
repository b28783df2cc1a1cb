// Forecasts when the disk of a node's data directory will be full, from its free space over the last six hours.
#pragma once

#include <deque>
#include <filesystem>
#include <mutex>
#include <optional>

#include "util/time.hpp"

namespace tuvalo::api {

// Thread-safe.
class DiskForecast {
 public:
  // `advice` ends the warning in the log.
  DiskForecast(std::filesystem::path directory, std::string advice)
      : directory_(std::move(directory)), advice_(std::move(advice)) {}

  // Reads the free space, and logs a warning once an hour while less than 14 days remain. Call it every few seconds.
  void update(Instant now);
  void add_sample(Instant now, uint64_t available_bytes);

  // Nothing before the samples span ten minutes, or if the free space has not shrunk.
  std::optional<std::chrono::seconds> get_time_until_full() const;
  std::string format_metrics() const;

 private:
  struct Sample {
    Instant time;
    uint64_t available_bytes = 0;
  };

  const std::filesystem::path directory_;
  const std::string advice_;
  Instant warn_at_{};  // belongs to the thread that calls update()
  mutable std::mutex mutex_;
  std::deque<Sample> samples_;  // a minute or more apart
};

}  // namespace tuvalo::api
