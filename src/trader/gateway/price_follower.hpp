// Reads the oracle's prices of every block from the nodes' public API, and verifies them. The client's pushes skip
// blocks, so they cannot give a candle's high and low.
#pragma once

#include "api/api_client.hpp"
#include "gateway/market_history.hpp"

namespace tuvalo::gateway {

std::deque<api::ApiClient> create_clients(const std::vector<std::string>& node_urls);

// Not thread-safe.
class PriceFollower {
 public:
  using CertificateCheck = std::function<Result<>(const protocol::ResultCertificate&)>;

  // How far below the head a follower starts: five minutes of blocks.
  static constexpr uint64_t initial_block_count = 6'144;
  // It starts anew if it is further behind than this: an hour of blocks.
  static constexpr uint64_t max_lag_block_count = 72'000;

  // It prefers the first of `nodes`, which must not be empty.
  PriceFollower(std::deque<api::ApiClient> nodes, CertificateCheck verify_certificate)
      : nodes_(std::move(nodes)), verify_certificate_(std::move(verify_certificate)) {}

  void set_nodes(std::deque<api::ApiClient> nodes);
  // Sends one request for the blocks above `last_height`, which is zero at first. If those are too many, or are pruned,
  // it skips to later ones. `head_height` is verified. Empty if the node has no such block or fails.
  std::optional<BlocksIndexed> read_blocks(protocol::Height last_height, protocol::Height head_height);

 private:
  Result<BlocksIndexed> index_results(const std::vector<api::PublishedResult>& results) const;

  std::deque<api::ApiClient> nodes_;
  CertificateCheck verify_certificate_;
  size_t node_index_ = 0;
  uint64_t read_count_ = 0;
  size_t failure_count_ = 0;  // Consecutive.
  bool is_pruned_ = false;    // One of those failures was for a pruned height.
};

}  // namespace tuvalo::gateway
