#include "frozen/execution/oracle.hpp"

namespace tuvalo::frozen {

using namespace protocol;

bool Oracle::add_report(ValidatorIndex validator, const OracleReport& report, Freshness freshness) {
  if (!freshness.is_fresh(report.time_ms)) return false;
  const auto [entry, is_first] = reports_.try_emplace(validator);
  if (!is_first && report.time_ms <= entry->second.time_ms) return false;
  entry->second = report;
  return true;
}

std::vector<OraclePrice> Oracle::compute_prices(const Committee& committee, size_t market_count,
                                                Freshness freshness) const {
  std::vector<std::pair<const OracleReport*, Stake>> fresh_reports;
  for (const auto& [validator, report] : reports_) {
    if (freshness.is_fresh(report.time_ms)) fresh_reports.emplace_back(&report, committee.get_stake(validator));
  }
  std::vector<OraclePrice> prices;
  std::vector<std::pair<Price, Stake>> samples;
  for (size_t market = 0; market < market_count; ++market) {
    samples.clear();
    Stake reporting_stake;
    for (const auto& [report, stake] : fresh_reports) {
      if (market >= report->prices.size() || report->prices[market].value == 0) continue;
      samples.emplace_back(report->prices[market], stake);
      reporting_stake += stake;
    }
    if (!committee.is_reached(Threshold::quorum, reporting_stake)) continue;
    std::ranges::sort(samples);
    auto median = samples.begin();
    for (Stake stake = median->second; 2 * stake.value < reporting_stake.value; stake += median->second) ++median;
    prices.push_back({static_cast<MarketId>(market), median->first});
  }
  return prices;
}

void Oracle::remove_non_members(const Committee& committee) {
  std::erase_if(reports_, [&](const auto& entry) { return committee.find_validator(entry.first) == nullptr; });
}

}  // namespace tuvalo::frozen
