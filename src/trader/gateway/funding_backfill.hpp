// Finds the funding rates of the hours in which the gateway did not run. The first block of each hour publishes them.
// Like the markets that the gateway reads, they are one node's word.
#pragma once

#include <set>

#include "api/api_client.hpp"
#include "gateway/market_history.hpp"

namespace tuvalo::gateway {

// Blocks on the network. Not thread-safe.
class FundingBackfill {
 public:
  // `missing_times_ms` are the starts of the hours to search. Hours before `min_time_ms` are not searched.
  explicit FundingBackfill(std::set<uint64_t> missing_times_ms, uint64_t min_time_ms = 0)
      : missing_times_ms_(std::move(missing_times_ms)), min_time_ms_(min_time_ms) {}

  bool is_done() const { return missing_times_ms_.empty(); }
  // The time from which no hour is left to search. Zero if that holds back to the chain's first block.
  uint64_t get_first_known_time_ms() const;
  // Searches the latest missing hour. After a failure, that hour is still missing.
  [[nodiscard]] Result<std::vector<FundingRate>> read_next_hour(api::ApiClient& node);
  // Makes the hours outside the last node's blocks missing again, for another node.
  void restore_unavailable_hours() { missing_times_ms_.merge(unavailable_times_ms_); }

 private:
  std::set<uint64_t> missing_times_ms_;
  uint64_t min_time_ms_;
  std::set<uint64_t> unavailable_times_ms_;
};

}  // namespace tuvalo::gateway
