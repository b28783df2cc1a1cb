// Each market's recent oracle prices, for GET /tuvalo/v1/prices. They are kept in memory only.
#pragma once

#include <deque>

#include "gateway/markets.hpp"

namespace tuvalo::gateway {

class PriceHistory {
 public:
  static constexpr uint64_t sample_interval_ms = 1'000;
  static constexpr size_t max_sample_count = 3'600;

  // Keeps the last price of each interval. A market whose price was not set again gets no sample.
  void add_prices(const Markets& markets);
  // Pairs of a block time and a price, ascending, from `start_time_ms` on.
  json::array describe_prices(const Market& market, uint64_t start_time_ms) const;

 private:
  struct Sample {
    uint64_t time_ms = 0;
    protocol::Price price;
  };

  std::map<protocol::MarketId, std::deque<Sample>> samples_;
};

}  // namespace tuvalo::gateway
