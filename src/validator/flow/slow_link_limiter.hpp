// Limits a lane whose links are far slower than configured. The network stage's bounds and its least rate follow from
// the configured rate, so on such links votes would queue behind batches for as long as the load lasts. A pure state
// machine.
#pragma once

#include <optional>

#include "util/time.hpp"

namespace tuvalo::flow {

struct LinkProgress {
  int64_t admitted_count = 0;
  int64_t delivered_count = 0;
  Duration oldest_age{};  // of the undelivered orders
  Duration finalized_block_age{};
  Duration round_trip{};  // to a quorum, through the same queues as the orders
  bool is_quiet = false;  // it has fewer unfinalized orders than the mean lane
};

class SlowLinkLimiter {
 public:
  // Call it every few milliseconds. Returns the highest permitted `admitted_count`, or nothing while there is no limit.
  std::optional<int64_t> update_limit(Duration elapsed, const LinkProgress& link);

 private:
  // A time without blocks in which the oldest undelivered order is late.
  struct Stall {
    Duration duration{};
    int64_t first_delivered_count = 0;
    int64_t delivered_count = 0;
    Duration next_sample_time{};  // as a `duration`
    int delivery_sample_count = 0;
    Duration expiry_time{};  // as a `duration`. Until then, a further stall continues this one.
  };

  // Whether blocks have stopped while many orders are late. More orders would prolong that, whatever its cause.
  bool is_backlogged(const LinkProgress& link) const;
  // Unlike a halt, a slow link keeps delivering. Unlike the end of a pause, it does so gradually.
  bool detect_slow_link(Duration elapsed, const LinkProgress& link);

  std::optional<Stall> stall_;
  Duration path_round_trip_{};  // `round_trip` without a queue
  std::optional<double> orders_per_second_;
  double admission_limit_ = 0;
  bool is_draining_ = false;
  Duration queueless_duration_{};
  Duration unused_duration_{};  // since the limit was last reached
};

}  // namespace tuvalo::flow
