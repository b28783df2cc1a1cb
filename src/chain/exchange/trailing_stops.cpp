#include "exchange/trailing_stops.hpp"

#include "exchange/arithmetic.hpp"

namespace tuvalo::exchange {
namespace {

bool has_retreated(int64_t peak, uint16_t rate_bps, int64_t mark) {
  return (peak - mark) * bps_scale >= std::abs(peak) * rate_bps;
}

}  // namespace

void TrailingStops::add(uint16_t rate_bps, uint64_t sequence, const OrderKey& key, int64_t peak) {
  if (peaks_.size() > 2 * orders_.size()) erase_unused_peaks();
  if (peaks_.empty() || peaks_.back().mark > peak) peaks_.push_back({sequence, peak});
  orders_.emplace(std::pair(rate_bps, sequence), key);
}

void TrailingStops::remove(uint16_t rate_bps, uint64_t sequence) { orders_.erase({rate_bps, sequence}); }

void TrailingStops::record_mark(int64_t mark) {
  const auto first = std::ranges::partition_point(peaks_, [&](const Peak& peak) { return peak.mark > mark; });
  if (first == peaks_.end()) return;
  first->mark = mark;
  peaks_.erase(first + 1, peaks_.end());
}

bool TrailingStops::is_due(uint16_t rate_bps, uint64_t sequence, int64_t mark) const {
  return has_retreated(get_peak(sequence), rate_bps, mark);
}

std::optional<OrderKey> TrailingStops::find_due_order(int64_t mark, uint16_t& rate_bps) const {
  for (auto entry = orders_.lower_bound({rate_bps, 0}); entry != orders_.end();
       entry = orders_.upper_bound({rate_bps, UINT64_MAX})) {
    rate_bps = entry->first.first;
    if (!has_retreated(peaks_.front().mark, rate_bps, mark)) break;
    if (is_due(rate_bps, entry->first.second, mark)) return entry->second;
  }
  return std::nullopt;
}

size_t TrailingStops::find_peak_index(uint64_t sequence) const {
  return std::ranges::upper_bound(peaks_, sequence, {}, &Peak::first_sequence) - peaks_.begin() - 1;
}

void TrailingStops::erase_unused_peaks() {
  std::vector<bool> is_used(peaks_.size());
  for (const auto& [rank, key] : orders_) is_used[find_peak_index(rank.second)] = true;
  std::vector<Peak> used_peaks;
  for (size_t index = 0; index < peaks_.size(); ++index) {
    if (is_used[index]) used_peaks.push_back(peaks_[index]);
  }
  peaks_ = std::move(used_peaks);
}

}  // namespace tuvalo::exchange
