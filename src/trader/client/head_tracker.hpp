// The highest verified block, its age, and the estimate of the current height that expiries count from. A pure state
// machine. It uses block time and the monotonic clock alone, so a wrong wall clock on the trader's host does no harm.
#pragma once

#include "protocol/action.hpp"
#include "protocol/result.hpp"
#include "util/time.hpp"

namespace tuvalo::client {

class HeadTracker {
 public:
  // Returns true if `header` is the new highest.
  bool on_result(const protocol::ResultHeader& header, Instant now);
  // A validator says that its newest block is at `height`.
  void on_status(protocol::Height height, Duration age, Instant now);

  bool has_head() const { return height_.value > 0; }
  protocol::Height get_height() const { return height_; }
  Duration get_age(Instant now) const { return has_head() ? now - finalized_at_ : Duration::zero(); }
  // An overloaded chain's results are old but keep coming. Leaving a validator for that would add to the overload.
  bool is_stalled(Instant now, Duration timeout) const {
    return get_age(now) > timeout && (now - advanced_at_ > timeout / 2 || get_age(now) > 4 * timeout);
  }
  // Never more than max_expiry_blocks above the verified height, so no block can skip the order as too early.
  protocol::Expiry estimate_expiry(uint64_t expiry_blocks, Duration block_interval, Instant now) const;

 private:
  protocol::Height height_;
  uint64_t time_ms_ = 0;
  Instant finalized_at_;
  Instant advanced_at_;
  Instant confirmed_at_;
  Duration lowest_delay_{};
  Duration result_lag_{};
};

}  // namespace tuvalo::client
