// Decides how far a lane may send, so that the excess waits at the ingress, where it can still be refused, and not in
// the network, the disks or the core threads, where it would delay votes. A pure state machine.
//
// One window counts orders until either of two leaders promises them, and one until they are final, so no single peer
// can close either. See journal/congestion-control.md.
#pragma once

#include "node/congestion_window.hpp"

namespace tuvalo::node {

struct ChainPace {
  protocol::Height finalized_height;
  Duration block_interval{};
  Duration batch_interval{};
  Duration quorum_round_trip{};  // zero while unknown
};

class CongestionControl {
 public:
  void on_batch_sent(Instant now, ingress::BatchToken token);
  // Both acknowledge every batch up to `token`. Only a peer's promise counts.
  void on_promised(Instant now, ingress::BatchToken token);
  void on_finalized(Instant now, ingress::BatchToken token);
  // Returns the token that the lane may reach. Call it every few milliseconds.
  ingress::BatchToken advance_window(Instant now, const ChainPace& pace);

  bool is_congested(Instant now) const {
    return promise_window_.is_congested(now) || finality_window_.is_congested(now);
  }

 private:
  // Returns the round trip without queues.
  Duration update_base_round_trip(Instant now, Duration round_trip);
  // Returns how much a promise may take beyond that.
  Duration update_queue_target(Instant now, const ChainPace& pace);

  CongestionWindow promise_window_;
  CongestionWindow finality_window_;
  Instant promise_time_;
  // False while batches become final without one, as on a chain of one validator.
  bool has_promises_ = true;

  // The lowest of the current period and of the one before.
  std::array<Duration, 2> min_round_trips_{Duration::max(), Duration::max()};
  Instant period_end_time_;

  Duration block_lag_{};
  protocol::Height finalized_height_;
  std::optional<Instant> update_time_;
};

}  // namespace tuvalo::node
