// Bounds the bytes that one peer can fetch over the live mesh: a full lane of one block per 100 ms, and no large
// reply twice before the peer can have seen the first arriving.
#pragma once

#include <algorithm>
#include <map>

#include "protocol/limits.hpp"
#include "protocol/types.hpp"
#include "util/time.hpp"

namespace tuvalo::catch_up {

class ServeQuota {
 public:
  size_t get_remaining_bytes(Instant now, protocol::ValidatorIndex peer) {
    if (now >= window_end_) {
      served_byte_counts_.clear();
      std::erase_if(repeat_times_, [now](const auto& entry) { return entry.second <= now; });
      window_end_ = now + window;
    }
    return protocol::max_lane_bytes - std::min(protocol::max_lane_bytes, served_byte_counts_[peer]);
  }
  // Returns false, and charges nothing, if the reply for `digest` must not be sent. Each of its items counts with
  // `item_overhead_bytes`.
  bool try_charge_reply(Instant now, protocol::ValidatorIndex peer, const protocol::Hash& digest, size_t byte_count) {
    if (byte_count >= large_reply_bytes) {
      Instant& repeat_time = repeat_times_[{peer, digest}];
      if (now < repeat_time) return false;
      repeat_time = now + min_repeat_interval;
    }
    served_byte_counts_[peer] += byte_count;
    return true;
  }

  static constexpr size_t item_overhead_bytes = 256;

 private:
  static constexpr Duration window = 100ms;
  static constexpr size_t large_reply_bytes = 64 << 10;
  static constexpr Duration min_repeat_interval = 1s;

  std::map<protocol::ValidatorIndex, size_t> served_byte_counts_;
  Instant window_end_;
  std::map<std::pair<protocol::ValidatorIndex, protocol::Hash>, Instant> repeat_times_;
};

}  // namespace tuvalo::catch_up
