// Dates an observer's blocks on its monotonic clock, from the ages that its upstreams report. Thread-safe.
#pragma once

#include <map>
#include <mutex>

#include "api/messages.hpp"
#include "util/time.hpp"

namespace tuvalo::observer {

class UpstreamAges {
 public:
  // `tip` answered a request that left at `request_time` or later, when the observer had `stored_height`.
  void add_report(const api::ChainTip& tip, Instant request_time, protocol::Height stored_height);
  // An instant at which `height` was not yet final, unless every upstream that reported its age understated it.
  std::optional<Instant> find_time_before_finality(protocol::Height height) const;

 private:
  mutable std::mutex mutex_;
  std::map<protocol::Height, Instant> times_;
};

}  // namespace tuvalo::observer
