// What the operator's price feed last reported about its sources. Only the operator's listener exports it, because it
// shows when a feed is easiest to attack. Thread-safe.
#pragma once

#include <atomic>

#include "api/metric_text.hpp"

namespace tuvalo::node {

struct FeedHealth {
  std::atomic<uint32_t> failed_source_count = 0;
  std::atomic<uint32_t> degraded_market_count = 0;

  // In Prometheus's text format.
  std::string format_metrics() const {
    return api::format_metric("oracle_failed_sources", "Price sources that give no usable price", failed_source_count) +
           api::format_metric("oracle_degraded_markets",
                              "Markets that have no agreed price, or have lost a source and can lose no other",
                              degraded_market_count);
  }
};

}  // namespace tuvalo::node
