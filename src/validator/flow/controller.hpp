// Decides how much credit a lane has, with one Window of its undelivered orders and one of its unexecuted orders. It
// exchanges no message, and reads only counts and times, never an order. A pure state machine.
#pragma once

#include "flow/window.hpp"

namespace tuvalo::flow {

// Cumulative counts of this lane's orders. An order that has completed a stage has completed the earlier ones.
struct LaneProgress {
  int64_t admitted_count = 0;
  std::array<int64_t, stage_count> completed_counts{};
  int64_t received_count = 0;  // of all lanes

  int64_t get_completed_count(Stage stage) const { return completed_counts.at(static_cast<size_t>(stage)); }
  void complete_orders(Stage stage, uint64_t end_count);
  // The stage with the most unexecuted orders. Stage::consensus includes the network.
  Stage find_fullest_stage() const;
};

struct Backlog {
  int64_t lane_order_capacity = 0;                  // what one block takes from a lane
  int64_t free_order_count = 0;                     // of that
  std::optional<double> direct_entries_per_second;  // what this lane sends to all peers together without relays
  double verifications_per_second = 0;
  int64_t unverified_order_count = 0;  // in all lanes
  int64_t unexecuted_block_count = 0;
  size_t lane_count = 1;
  Duration quorum_round_trip{};
};

class Controller {
 public:
  Controller();

  // Call it every few milliseconds.
  Grant compute_grant(Instant now, const LaneProgress& lane, const Backlog& backlog);
  // Normally zero. Whatever sends a second copy of late data must allow for it, or it would lengthen the queue.
  Duration estimate_network_delay(Instant now) const { return undelivered_.estimate_queue_delay(now); }

 private:
  AdmissionLimits update_delivery_window(Instant now, Duration elapsed, const LaneProgress& lane,
                                         const Backlog& backlog);
  AdmissionLimits update_execution_window(Instant now, Duration elapsed, const LaneProgress& lane,
                                          const Backlog& backlog);
  Duration compute_batch_interval(Instant now) const;

  Window undelivered_;
  Window unexecuted_;
  Stage slowest_stage_ = Stage::consensus;  // the fullest, when `unexecuted_` last had a queue
  int64_t peer_order_count_ = 0;            // received in other lanes
  Duration path_round_trip_{};              // Backlog::quorum_round_trip without a queue
  bool has_round_trip_ = false;
  std::optional<Instant> grant_time_;
};

}  // namespace tuvalo::flow
