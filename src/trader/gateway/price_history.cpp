#include "gateway/price_history.hpp"

#include "gateway/view_format.hpp"

namespace tuvalo::gateway {

void PriceHistory::add_prices(const Markets& markets) {
  for (const Market& market : markets.get_all()) {
    const Sample sample{market.status.oracle_time_ms, market.status.oracle_price};
    std::deque<Sample>& samples = samples_[market.id];
    if (sample.price.value == 0) continue;
    // An earlier time comes from a validator that is behind, or follows one that reported a wrong time.
    while (!samples.empty() && samples.back().time_ms / sample_interval_ms >= sample.time_ms / sample_interval_ms) {
      samples.pop_back();
    }
    samples.push_back(sample);
    if (samples.size() > max_sample_count) samples.pop_front();
  }
}

json::array PriceHistory::describe_prices(const Market& market, uint64_t start_time_ms) const {
  json::array pairs;
  const auto found = samples_.find(market.id);
  if (found == samples_.end()) return pairs;
  for (const auto& [time_ms, price] : found->second) {
    if (time_ms >= start_time_ms) pairs.emplace_back(json::array{time_ms, format_price(price, market)});
  }
  return pairs;
}

}  // namespace tuvalo::gateway
