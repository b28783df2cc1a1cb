#include "node/metrics_cache.hpp"

namespace tuvalo::node {

constexpr Duration text_lifetime = 10ms;
constexpr size_t max_waiting_reader_count = 256;

bool MetricsCache::try_read(Reader reader) {
  const std::lock_guard lock(mutex_);
  if (std::chrono::steady_clock::now() < expires_at_) {
    reader(text_);
    return true;
  }
  if (waiting_readers_.size() == max_waiting_reader_count) return false;
  waiting_readers_.push_back(std::move(reader));
  if (waiting_readers_.size() == 1)
    validator_.format_metrics(audience_, std::bind_front(&MetricsCache::on_collected, this));
  return true;
}

void MetricsCache::on_collected(std::string text) {
  const std::lock_guard lock(mutex_);
  text_ = std::move(text);
  expires_at_ = std::chrono::steady_clock::now() + text_lifetime;
  for (const Reader& reader : std::exchange(waiting_readers_, {})) reader(text_);
}

}  // namespace tuvalo::node
