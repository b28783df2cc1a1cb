// How many more orders a lane takes, from the backlog of verification and execution. Every validator sees every lane,
// so all of them start to refuse at about the same backlog without exchanging a message.
#pragma once

#include "ingress/admission.hpp"

namespace tuvalo::node {

struct Backlog {
  double capacity_per_second = 0;      // orders that the committee can verify
  size_t undecided_order_count = 0;    // in all lanes
  size_t own_pending_order_count = 0;  // in this lane, and not yet executed
  size_t free_lane_order_count = 0;
  size_t lane_count = 1;
  uint64_t unexecuted_block_count = 0;
  // How long checks wait on most validators. Zero if this one has verifiers, since its own cores are then not the
  // limit.
  Duration local_check_delay{};
  // Both are zero unless blocks have stopped. The backlog of a suspected validator's lane is then unknown.
  size_t hidden_lane_count = 0;
  size_t own_halted_order_count = 0;  // taken since blocks stopped
};

ingress::Budget compute_budget(const Backlog& backlog, ingress::BatchToken counted_through);

}  // namespace tuvalo::node
