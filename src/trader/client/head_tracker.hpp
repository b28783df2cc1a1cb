// The highest verified block, its age, and the estimate of the current height that expiries count from. A pure state
// machine. It uses block time and the monotonic clock alone, so a wrong wall clock on the trader's host does no harm.
#pragma once

#include "protocol/action.hpp"
#include "protocol/client_messages.hpp"
#include "util/time.hpp"

namespace tuvalo::client {

// Status::age_ms, capped so that no arithmetic overflows.
Duration get_age(const protocol::Status& status);

class HeadTracker {
 public:
  // Returns true if `header` is the new highest.
  bool on_result(const protocol::ResultHeader& header, Instant now);
  // A validator says that its newest block is at `height`.
  void on_status(protocol::Height height, Duration age, Instant now);
  // A validator's status shows that the block of `header` became final no earlier than `final_time`.
  void on_age_sample(const protocol::ResultHeader& header, Instant final_time);
  // After on_status() for the head.
  void classify_status(Duration age, Duration stall_timeout, Instant now);
  // Another validator has shown that the chain has gone on since the head arrived. Expiries count from that arrival
  // until the next result.
  void on_lag() {
    is_behind_ = true;
    confirmed_at_ = advanced_at_;
  }
  // The validators have shown that no higher result exists or can be reached.
  void on_halt() { is_halted_ = true; }

  bool is_halted() const { return is_halted_; }
  bool has_advanced_since(Instant time) const { return advanced_at_ > time; }
  bool has_head() const { return height_.value > 0; }
  protocol::Height get_height() const { return height_; }
  uint64_t get_time_ms() const { return time_ms_; }
  // An upper bound. A result's arrival does not date it, so this extrapolates the last age sample by block time.
  Duration get_age(Instant now) const;
  // Excludes the time that the result or status spent in transit.
  Duration get_shown_age(Instant now) const { return has_head() ? now - finalized_at_ : Duration::zero(); }
  // The block time from the last age sample to the head.
  Duration get_extrapolation() const {
    return std::chrono::milliseconds(time_ms_ - std::min(time_ms_, sample_time_ms_));
  }
  // An overloaded chain's results are old but keep coming. Leaving a validator for that would add to the overload.
  bool is_stalled(Instant now, Duration timeout) const {
    const Duration age = get_shown_age(now);
    return is_halted_ || (age > timeout && (now - advanced_at_ > timeout / 2 || age > 4 * timeout));
  }
  // A validator that hears no quorum directly gives high ages for new blocks. True while results keep arriving in step
  // with their block times, for a few seconds after a status with a low age.
  bool is_advancing(Instant now, Duration timeout) const;
  // Whether the latest status showed a stall during such an advance.
  bool is_age_overstated() const { return is_age_overstated_; }
  // Never more than max_expiry_blocks above the verified height, so no block can skip the order as too early.
  protocol::Expiry estimate_expiry(uint64_t expiry_blocks, Duration block_interval, Instant now,
                                   Duration round_trip = {}) const;

 private:
  protocol::Height height_;
  uint64_t time_ms_ = 0;
  Instant finalized_at_;
  Instant advanced_at_;
  Instant confirmed_at_;
  std::optional<Instant> previous_confirmed_at_;  // When a validator last showed a lower result as its newest.
  Instant live_status_time_ = Instant::min();
  Duration lowest_delay_{};
  Duration result_lag_{};
  uint64_t sample_time_ms_ = 0;
  std::optional<Instant> sample_final_time_;
  bool is_halted_ = false;
  bool is_behind_ = false;
  bool is_age_overstated_ = false;
};

}  // namespace tuvalo::client
