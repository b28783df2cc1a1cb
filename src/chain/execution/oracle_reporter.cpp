#include "execution/oracle_reporter.hpp"

namespace tuvalo::execution {

using namespace protocol;

Result<> OracleReporter::set_prices(std::span<const OraclePrice> prices, Instant now) {
  for (const auto& [market, price] : prices) {
    if (market >= max_market_count) return make_error("market {} is outside 0 to {}", market, max_market_count - 1);
    if (price.value <= 0) return make_error("the price of market {} is not positive", market);
  }
  for (const auto& [market, price] : prices) {
    if (market >= observations_.size()) observations_.resize(market + 1);
    Observation& observation = observations_[market];
    has_changed_ |= observation.price != price || now - observation.time > max_price_age;
    observation = {price, now};
  }
  return {};
}

std::optional<Bytes> OracleReporter::poll_report(Instant now, uint64_t chain_time_ms) {
  const Duration interval = has_changed_ ? min_report_interval : max_report_interval;
  if (last_report_time_ && now - *last_report_time_ < interval) return std::nullopt;
  last_report_time_ = now;
  has_changed_ = false;
  OracleReport report{chain_time_ms};
  for (const Observation& observation : observations_) {
    report.prices.push_back(now - observation.time <= max_price_age ? observation.price : Price());
  }
  return sign_record(chain_id_, std::move(report), key_);
}

size_t OracleReporter::count_fresh_prices(Instant now) const {
  return std::ranges::count_if(observations_, [&](const Observation& observation) {
    return observation.price.value > 0 && now - observation.time <= max_price_age;
  });
}

}  // namespace tuvalo::execution
