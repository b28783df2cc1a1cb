// The notional that one account has traded in the last protocol::rolling_volume_day_count UTC days.
#pragma once

#include <numeric>

#include "exchange/arithmetic.hpp"
#include "exchange/limits.hpp"

namespace tuvalo::exchange {

class RollingVolume {
 public:
  // The current day first.
  using DailyVolumes = std::array<int64_t, protocol::rolling_volume_day_count>;

  RollingVolume() = default;
  RollingVolume(uint64_t time_ms, const DailyVolumes& volumes)
      : day_(get_day(time_ms)), sum_(std::reduce(volumes.begin(), volumes.end())), volumes_(volumes) {}

  // `time_ms` never decreases in any of these functions.
  DailyVolumes get_daily_volumes(uint64_t time_ms) const {
    const uint64_t elapsed_day_count = std::min<uint64_t>(get_day(time_ms) - day_, volumes_.size());
    DailyVolumes volumes{};
    std::copy(volumes_.begin(), volumes_.end() - elapsed_day_count, volumes.begin() + elapsed_day_count);
    return volumes;
  }

  int64_t get_sum(uint64_t time_ms) const {
    return get_day(time_ms) == day_ ? sum_ : RollingVolume(time_ms, get_daily_volumes(time_ms)).sum_;
  }

  // `block` is State::block_count. The result is constant within a block, so a simulated match has the real one's fees.
  int64_t get_sum_before_block(uint64_t time_ms, uint32_t block) const {
    return block == block_ ? sum_before_block_ : get_sum(time_ms);
  }

  // A day's volume saturates at `max_daily_volume`.
  void add_notional(uint64_t time_ms, uint32_t block, Wide notional) {
    if (get_day(time_ms) != day_) *this = {time_ms, get_daily_volumes(time_ms)};
    if (std::exchange(block_, block) != block) sum_before_block_ = sum_;
    const int64_t added = clamp_to(notional, 0, max_daily_volume - volumes_.front());
    volumes_.front() += added;
    sum_ += added;
  }

 private:
  static uint32_t get_day(uint64_t time_ms) {
    return static_cast<uint32_t>(std::min<uint64_t>(time_ms / volume_day_ms, UINT32_MAX));
  }

  uint32_t day_ = 0;    // Of `volumes_.front()`.
  uint32_t block_ = 0;  // Of the last add_notional(). It is not encoded.
  int64_t sum_ = 0;
  int64_t sum_before_block_ = 0;
  DailyVolumes volumes_{};
};

}  // namespace tuvalo::exchange
