// Decides how much credit a lane has, from the progress of its own orders and from the backlogs that every validator
// sees. It exchanges no message, and reads only counts and times, never an order. A pure state machine.
#pragma once

#include "flow/grant.hpp"
#include "flow/slow_link_limiter.hpp"
#include "flow/stage_queue.hpp"

namespace tuvalo::flow {

// Cumulative counts of this lane's orders. An order that has completed a stage has completed the earlier ones.
struct LaneProgress {
  int64_t admitted_count = 0;
  std::array<int64_t, stage_count> completed_counts{};
  int64_t received_count = 0;  // of all lanes

  int64_t get_completed_count(Stage stage) const { return completed_counts.at(static_cast<size_t>(stage)); }
  int64_t get_undelivered_count() const { return admitted_count - get_completed_count(Stage::network); }
  void complete_orders(Stage stage, uint64_t end_count);
};

struct Backlog {
  int64_t lane_order_capacity = 0;                  // what one block takes from a lane
  int64_t free_order_count = 0;                     // of that
  int64_t unfinalized_order_count = 0;              // in all lanes
  std::optional<double> direct_entries_per_second;  // what this lane sends to all peers together without relays
  double verifications_per_second = 0;
  int64_t unverified_order_count = 0;  // in all lanes
  int64_t unexecuted_block_count = 0;
  Duration finalized_block_age{};
  size_t lane_count = 1;
  size_t suspected_lane_count = 0;
  Duration quorum_round_trip{};
};

class Controller {
 public:
  Controller();

  // Call it every few milliseconds.
  Grant compute_grant(Instant now, const LaneProgress& lane, const Backlog& backlog);
  // Normally zero. Whatever sends a second copy of late data must allow for it, or it would lengthen the queue.
  Duration estimate_network_delay(Instant now) const { return queues_.front().estimate_queue_delay(now); }

 private:
  // How many more orders of `priority` the backlog before each stage has room for.
  std::array<int64_t, stage_count> compute_free_counts(const LaneProgress& lane, const Backlog& backlog,
                                                       size_t priority) const;
  // Returns Grant::admission_limits, and puts each stage whose backlog is full under pressure.
  std::array<int64_t, priority_count> apply_backlog_bounds(Instant now, const LaneProgress& lane,
                                                           const Backlog& backlog);
  double compute_mean_lane_rate(const Backlog& backlog) const;
  double compute_quiet_rate(const Backlog& backlog) const;
  // Also sets `has_link_queue_`.
  std::optional<Pace> update_network_stage(Instant now, Duration elapsed, const LaneProgress& lane,
                                           const Backlog& backlog);
  Duration compute_batch_interval(Instant now) const;

  std::array<StageQueue, stage_count> queues_;
  SlowLinkLimiter slow_link_;
  RateMeter admitted_orders_{600ms};
  RateMeter finalized_orders_{1s};
  RateMeter received_orders_{100ms};
  std::optional<Instant> grant_time_;
  bool has_link_queue_ = false;
  int64_t admitted_count_at_halt_ = 0;
  int64_t admitted_count_when_full_ = 0;  // when every backlog last had room for the lowest priority
};

}  // namespace tuvalo::flow
