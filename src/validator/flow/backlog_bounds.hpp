// The greatest backlogs of all lanes together, of one lane in one block, and of unexecuted blocks. A Window sizes
// itself by its own lane's rate, so it cannot bound these. Nothing overdraws them. A pure state machine.
#pragma once

#include "flow/backlog.hpp"
#include "flow/rate_meter.hpp"

namespace tuvalo::flow {

struct BacklogRoom {
  AdmissionLimits limits{};
  std::optional<Stage> full_stage;  // whose bound on all lanes has no room for Priority::excess_order
};

class BacklogBounds {
 public:
  // `elapsed` is the positive time since the previous call.
  BacklogRoom update_limits(Duration elapsed, const LaneProgress& lane, const Backlog& backlog);

 private:
  // Returns how many more orders of `priority` the tightest bound on all lanes has room for, and that bound's stage.
  std::pair<int64_t, Stage> compute_free_count(const LaneProgress& lane, const Backlog& backlog,
                                               Priority priority) const;

  RateMeter finalized_orders_{1s};
  int64_t admitted_count_at_halt_ = 0;
  int64_t admitted_count_when_full_ = 0;  // when every backlog last had room for Priority::excess_order
};

}  // namespace tuvalo::flow
