// Decides how much credit a lane has, with one Window of its undelivered orders and one of its unexecuted orders. It
// exchanges no message, and reads only counts and times, never an order. A pure state machine.
#pragma once

#include "flow/backlog_bounds.hpp"
#include "flow/window.hpp"

namespace tuvalo::flow {

class Controller {
 public:
  Controller();

  // Call it every few milliseconds.
  Grant compute_grant(Instant now, const LaneProgress& lane, const Backlog& backlog);
  // Normally zero. Whatever sends a second copy of late data must allow for it, or it would lengthen the queue.
  Duration estimate_network_delay(Instant now) const { return undelivered_.estimate_queue_delay(now); }

 private:
  Duration get_min_execution_delay() const;
  void update_path_round_trip(Instant now, Duration elapsed, Duration round_trip);
  bool is_finality_late(Instant now, const LaneProgress& lane, const Backlog& backlog) const;
  // Returns `lane`, in which the orders that blocks have left out count as executed.
  LaneProgress skip_excluded_orders(const LaneProgress& lane, const Backlog& backlog);
  AdmissionLimits update_delivery_window(Instant now, Duration elapsed, const LaneProgress& lane,
                                         const Backlog& backlog, int64_t delivered_count);
  AdmissionLimits update_execution_window(Instant now, Duration elapsed, const LaneProgress& lane,
                                          const Backlog& backlog, const BacklogRoom& room);
  Duration compute_batch_interval(Instant now) const;

  BacklogBounds bounds_;
  Window undelivered_;
  Window unexecuted_;
  Stage slowest_stage_ = Stage::consensus;  // the fullest, when `unexecuted_` last had a queue
  int64_t peer_order_count_ = 0;            // received in other lanes
  Duration path_round_trip_{};              // Backlog::quorum_round_trip without a queue
  Duration level_round_trip_{};             // Backlog::quorum_round_trip at `level_start_time_`
  Instant level_start_time_;
  bool has_round_trip_ = false;
  int64_t finalized_count_ = 0;
  uint64_t inclusion_height_ = 0;  // at which the lane last had an order finalized, or none to finalize
  int64_t excluded_count_ = 0;     // LaneProgress::admitted_count when the lane was last excluded from blocks
  std::optional<Instant> grant_time_;
};

}  // namespace tuvalo::flow
