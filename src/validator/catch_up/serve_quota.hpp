// Bounds the bytes that one peer can fetch over the live mesh: a full lane of one block per 100 ms.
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
      window_end_ = now + window;
    }
    return protocol::max_lane_bytes - std::min(protocol::max_lane_bytes, served_byte_counts_[peer]);
  }
  void charge_item(protocol::ValidatorIndex peer, size_t byte_count) {
    served_byte_counts_[peer] += byte_count + item_overhead_bytes;
  }

  static constexpr size_t item_overhead_bytes = 256;

 private:
  static constexpr Duration window = 100ms;

  std::map<protocol::ValidatorIndex, size_t> served_byte_counts_;
  Instant window_end_;
};

}  // namespace tuvalo::catch_up
