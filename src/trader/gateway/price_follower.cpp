#include "gateway/price_follower.hpp"

#include <spdlog/spdlog.h>

namespace tuvalo::gateway {
namespace {

using protocol::Height;

// Every node retains at least 1,024 results.
constexpr uint64_t retained_block_count = 512;
// A node whose newest block is further below the head is replaced.
constexpr uint64_t max_node_lag_block_count = 20;
// After this many reads, the follower tries the first node again.
constexpr uint64_t preference_read_count = 256;
constexpr Duration node_timeout = 2s;

}  // namespace

std::deque<api::ApiClient> create_clients(const std::vector<std::string>& node_urls) {
  std::deque<api::ApiClient> nodes;
  for (const std::string& url : node_urls) nodes.emplace_back(url, node_timeout);
  return nodes;
}

void PriceFollower::set_nodes(std::deque<api::ApiClient> nodes) {
  nodes_ = std::move(nodes);
  node_index_ = failure_count_ = 0;
  is_pruned_ = false;
}

std::optional<BlocksIndexed> PriceFollower::read_blocks(Height last_height, Height head_height) {
  const auto subtract_from_head = [&](uint64_t count) { return head_height - std::min(head_height.value, count); };
  if (last_height == Height(0) || last_height < subtract_from_head(max_lag_block_count))
    last_height = subtract_from_head(initial_block_count);
  if (is_pruned_ && failure_count_ >= nodes_.size())
    last_height = std::max(last_height, subtract_from_head(retained_block_count));
  if (++read_count_ % preference_read_count == 0 && failure_count_ == 0) node_index_ = 0;

  api::ApiClient& node = nodes_[node_index_];
  const Result<BlocksIndexed> blocks = node.get_results(last_height + 1, api::max_range_count, /*has_outputs=*/false)
                                           .and_then([this](const auto& results) { return index_results(results); });
  const bool has_progress = blocks && blocks->last_height > last_height;
  const bool is_behind = has_progress ? node.get_tip().finalized_height < subtract_from_head(max_node_lag_block_count)
                                      : last_height < head_height;
  if (!blocks || is_behind) node_index_ = (node_index_ + 1) % nodes_.size();
  if (has_progress) {
    failure_count_ = 0;
    is_pruned_ = false;
    return *blocks;
  }
  if (!blocks && failure_count_ < nodes_.size())
    spdlog::warn("cannot read the prices above height {} from {}: {}", last_height, node.get_url(),
                 blocks.error().message);
  if (!blocks || is_behind) ++failure_count_;
  is_pruned_ = is_pruned_ || node.is_height_pruned();
  return std::nullopt;
}

// Each header has the hash of the one before it, so the last certificate proves all.
Result<BlocksIndexed> PriceFollower::index_results(const std::vector<api::PublishedResult>& results) const {
  if (results.empty()) return BlocksIndexed{};
  TUVALO_TRY(verify_certificate_(results.back().certificate));
  std::map<protocol::MarketId, std::vector<Candle>> minutes_by_market;
  for (size_t index = 0; index < results.size(); ++index) {
    const auto& header = results[index].certificate.header;
    if (protocol::compute_hash(results[index].public_result) != header.public_hash ||
        (index > 0 && header.previous_root != results[index - 1].certificate.header.hash))
      return make_error("the result of height {} does not match its hashes", header.height);
    for (const auto& [market, price] : api::list_candle_prices(results[index].public_result))
      api::merge_candle(minutes_by_market[market], {header.time_ms, price, price, price, price}, api::minute_ms);
  }
  const protocol::ResultHeader& first = results.front().certificate.header;
  const protocol::ResultHeader& last = results.back().certificate.header;
  BlocksIndexed blocks{first.height, last.height, first.time_ms, last.time_ms};
  for (const auto& [market, minutes] : minutes_by_market) {
    for (const Candle& minute : minutes) blocks.minutes.push_back({market, minute});
  }
  return blocks;
}

}  // namespace tuvalo::gateway
