// What the operator's price feed last reported about its sources. Only the operator's listener exports it, because it
// shows when a feed is easiest to attack. Thread-safe.
#pragma once

#include <fmt/format.h>

#include <atomic>

namespace tuvalo::node {

struct FeedHealth {
  std::atomic<uint32_t> failed_source_count = 0;
  std::atomic<uint32_t> degraded_market_count = 0;

  // In Prometheus's text format.
  std::string format_metrics() const {
    const auto format_gauge = [](std::string_view name, std::string_view help, uint32_t value) {
      return fmt::format("# HELP {0} {1}\n# TYPE {0} gauge\n{0} {2}\n", name, help, value);
    };
    return format_gauge("tuvalo_oracle_failed_sources", "Price sources that give no usable price",
                        failed_source_count) +
           format_gauge("tuvalo_oracle_degraded_markets",
                        "Markets that have no agreed price, or have lost a source and can lose no other",
                        degraded_market_count);
  }
};

}  // namespace tuvalo::node
