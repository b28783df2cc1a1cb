#include "gateway/funding_backfill.hpp"

namespace tuvalo::gateway {
namespace {

using protocol::Height;

struct SearchResult {
  std::optional<api::PublishedResult> first_result;
  bool has_earlier_block = false;
};

// A binary search for the node's first block at or after `time_ms`.
Result<SearchResult> find_first_result(api::ApiClient& node, uint64_t time_ms) {
  TUVALO_TRY(node.fetch_body("/v1/status"));
  SearchResult search;
  for (uint64_t low = 1, high = node.get_tip().finalized_height.value + 1; low < high;) {
    const uint64_t middle = low + (high - low) / 2;
    auto reply = node.get_results(Height(middle), 1, /*has_outputs=*/false);
    std::vector<api::PublishedResult> results;
    if (!node.is_height_pruned()) results = TUVALO_TRY(std::move(reply));
    if (results.empty() || results.front().certificate.header.time_ms < time_ms) {
      search.has_earlier_block = search.has_earlier_block || !results.empty();
      low = middle + 1;
    } else {
      search.first_result = std::move(results.front());
      high = middle;
    }
  }
  return search;
}

}  // namespace

uint64_t FundingBackfill::get_first_known_time_ms() const {
  uint64_t time_ms = min_time_ms_;
  for (const std::set<uint64_t>* times_ms : {&missing_times_ms_, &unavailable_times_ms_}) {
    if (!times_ms->empty()) time_ms = std::max(time_ms, *times_ms->rbegin() + 1);
  }
  return time_ms;
}

Result<std::vector<FundingRate>> FundingBackfill::read_next_hour(api::ApiClient& node) {
  const uint64_t time_ms = *missing_times_ms_.rbegin();
  const SearchResult search = TUVALO_TRY(find_first_result(node, time_ms));
  const bool is_chain_start = search.first_result && search.first_result->certificate.header.height == Height(1);
  if (!search.has_earlier_block && !is_chain_start)
    unavailable_times_ms_.insert(missing_times_ms_.begin(), missing_times_ms_.end());
  if (!search.first_result) unavailable_times_ms_.insert(time_ms);
  if (is_chain_start) min_time_ms_ = 0;
  missing_times_ms_.erase(time_ms);
  if (!search.has_earlier_block) missing_times_ms_.clear();
  std::vector<FundingRate> rates;
  if (!search.first_result) return rates;
  const uint64_t block_time_ms = search.first_result->certificate.header.time_ms;
  for (const auto& [market, rate_ppb] : search.first_result->public_result.funding_rates) {
    rates.push_back({block_time_ms - block_time_ms % protocol::funding_interval_ms, market, rate_ppb});
  }
  return rates;
}

}  // namespace tuvalo::gateway
