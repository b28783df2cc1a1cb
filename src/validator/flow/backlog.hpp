// The inputs of flow control.
#pragma once

#include "flow/grant.hpp"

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
  int64_t unfinalized_order_count = 0;              // in all lanes
  std::optional<double> direct_entries_per_second;  // what this lane sends to all peers together without relays
  double verifications_per_second = 0;
  int64_t unverified_order_count = 0;  // in all lanes
  int64_t unexecuted_block_count = 0;
  uint64_t finalized_height = 0;
  Duration finalized_block_age{};
  size_t lane_count = 1;
  size_t suspected_lane_count = 0;
  Duration quorum_round_trip{};
};

}  // namespace tuvalo::flow
