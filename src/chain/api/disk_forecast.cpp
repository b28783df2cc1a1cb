#include "api/disk_forecast.hpp"

#include <spdlog/spdlog.h>

#include "api/metric_text.hpp"

namespace tuvalo::api {

constexpr Duration sample_interval = 1min;
constexpr Duration min_sample_span = 10min;
constexpr Duration max_sample_span = 6h;
constexpr std::chrono::seconds warning_horizon = 14 * 24h;
constexpr std::chrono::seconds max_forecast = 3650 * 24h;

void DiskForecast::update(Instant now) {
  std::error_code error;
  const uint64_t available_bytes = std::filesystem::space(directory_, error).available;
  if (error) return;
  add_sample(now, available_bytes);
  const std::chrono::seconds remaining = get_time_until_full().value_or(max_forecast);
  if (remaining >= warning_horizon || now < warn_at_) return;
  warn_at_ = now + 1h;
  spdlog::warn("the disk of {} has {} MB free, and will be full in {} hours at the recent rate; {}",
               directory_.string(), available_bytes / 1'000'000, remaining / 1h, advice_);
}

void DiskForecast::add_sample(Instant now, uint64_t available_bytes) {
  const std::lock_guard lock(mutex_);
  if (!samples_.empty() && now < samples_.back().time + sample_interval) return;
  samples_.push_back({now, available_bytes});
  while (now - samples_.front().time > max_sample_span) samples_.pop_front();
}

std::optional<std::chrono::seconds> DiskForecast::get_time_until_full() const {
  const std::lock_guard lock(mutex_);
  if (samples_.empty()) return std::nullopt;
  const Sample& oldest = samples_.front();
  const Sample& newest = samples_.back();
  if (newest.time - oldest.time < min_sample_span || newest.available_bytes >= oldest.available_bytes)
    return std::nullopt;
  const double bytes_per_second = static_cast<double>(oldest.available_bytes - newest.available_bytes) /
                                  static_cast<double>((newest.time - oldest.time) / 1s);
  return std::chrono::seconds(std::llround(std::min(static_cast<double>(newest.available_bytes) / bytes_per_second,
                                                    static_cast<double>(max_forecast / 1s))));
}

std::string DiskForecast::format_metrics() const {
  const uint64_t remaining_seconds = get_time_until_full().value_or(max_forecast) / 1s;
  const std::lock_guard lock(mutex_);
  if (samples_.empty()) return {};
  return format_metric("disk_available_bytes", "Free space on the disk of the data directory",
                       samples_.back().available_bytes) +
         format_metric("disk_full_seconds", "Time until that disk is full at the recent rate, up to ten years",
                       remaining_seconds);
}

}  // namespace tuvalo::api
