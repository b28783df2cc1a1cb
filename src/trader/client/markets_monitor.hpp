// Finds that the client's validator withholds pushes of the markets. Every result certifies their hash, so one that
// differs from that of the last push shows that a push is owed. A pure state machine, whose TypeScript twin runs the
// same scenarios.
#pragma once

#include <optional>

#include "protocol/result.hpp"
#include "util/time.hpp"

namespace tuvalo::client {

class MarketsMonitor {
 public:
  // The client has another validator.
  void reset_deadline() { change_.reset(); }
  // `header` has certified a push.
  void on_push(const protocol::ResultHeader& header);
  // `header` is verified. Returns true if a push has been owed for `timeout`, in both block time and real time.
  bool detect_withholding(const protocol::ResultHeader& header, Duration timeout, Instant now);

 private:
  struct Change {
    protocol::Height height;
    uint64_t time_ms = 0;
    Instant arrival_time;
  };

  protocol::Height pushed_height_;
  std::optional<protocol::Hash> pushed_hash_;
  std::optional<Change> change_;  // The first result that no push has covered.
};

}  // namespace tuvalo::client
