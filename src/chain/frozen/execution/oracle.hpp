// Validators' latest price reports. A market's price is the stake-weighted median of fresh reports from a quorum.
// Faulty validators hold less than half of any quorum, so the median always lies within the honest reports' range.
#pragma once

#include <map>

#include "protocol/public_result.hpp"

namespace tuvalo::frozen {

struct Freshness {
  uint64_t block_time_ms = 0;
  uint64_t max_age_ms = 0;

  // Reporters' clocks may be ahead as well as behind.
  bool is_fresh(uint64_t time_ms) const {
    return std::max(time_ms, block_time_ms) - std::min(time_ms, block_time_ms) <= max_age_ms;
  }
};

class Oracle {
 public:
  // Returns false, and changes nothing, unless `report` is fresh and newer than the validator's last.
  bool add_report(protocol::ValidatorIndex validator, const protocol::OracleReport& report, Freshness freshness);
  // One entry for each of the first `market_count` markets that a quorum reports on.
  std::vector<protocol::OraclePrice> compute_prices(const protocol::Committee& committee, size_t market_count,
                                                    Freshness freshness) const;
  void remove_non_members(const protocol::Committee& committee);

  TUVALO_FIELDS(reports_)

 private:
  std::map<protocol::ValidatorIndex, protocol::OracleReport> reports_;
};

}  // namespace tuvalo::frozen
