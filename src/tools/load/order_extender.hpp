// Turns a share of a workload's orders into pegged, expiring, attached and trailing ones, and into maker protection.
// The result depends only on an order and the prices before it, so all shards agree.
#pragma once

#include "trace/trace.hpp"

namespace tuvalo::load {

class OrderExtender {
 public:
  OrderExtender() = default;
  OrderExtender(const trace::TraceHeader& header, uint32_t percent);

  // Call it for every event in order, prices included. An `expiry_time_ms` that it sets counts from the run's start.
  void extend_event(trace::TraceEvent& event);

 private:
  uint32_t percent_ = 0;
  std::vector<protocol::Price> prices_;  // By market.
};

}  // namespace tuvalo::load
