// Limits and paces the orders that a lane has sent and that are not yet acknowledged. A pure state machine.
//
// By Little's law, a window of the delivery rate times a target delay holds the delay at that target, whatever the
// bottleneck is. The window applies only while the mean delay is near the target, or has recently been.
#pragma once

#include <deque>

#include "ingress/backend.hpp"
#include "util/time.hpp"

namespace tuvalo::node {

class CongestionWindow {
 public:
  void set_target_delay(Duration target_delay) { target_delay_ = target_delay; }
  void on_batch_sent(Instant now, ingress::BatchToken token);
  // Acknowledges every batch up to `token`. Returns false if none of them was in flight.
  bool on_acknowledged(Instant now, ingress::BatchToken token);
  // Returns the token that the lane may reach. An order waits up to `batch_interval` before on_batch_sent().
  ingress::BatchToken advance_end(Instant now, Duration batch_interval);

  bool is_congested(Instant now) const { return now < congestion_end_time_; }

 private:
  struct SentBatch {
    ingress::BatchToken token;
    Instant send_time;
  };

  Duration compute_window_duration(Instant now, Duration batch_interval) const;

  Duration target_delay_ = 1s;
  std::deque<SentBatch> batches_;
  ingress::BatchToken sent_token_;
  ingress::BatchToken acknowledged_token_;
  Instant acknowledgement_time_;
  // Both are exponential averages over the acknowledged orders.
  double orders_per_second_ = 0;
  Duration mean_delay_{};
  Instant congestion_end_time_;
  ingress::BatchToken end_;
  Instant advance_time_;
};

}  // namespace tuvalo::node
