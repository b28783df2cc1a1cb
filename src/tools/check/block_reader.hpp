// Delivers the certified blocks in order. Other threads download them ahead, from different nodes, and check them
// against the chain.
#pragma once

#include <deque>
#include <future>

#include "check/certified_chain.hpp"
#include "check/node_group.hpp"

namespace tuvalo::check {

struct CheckedBlock {
  api::PublishedResult result;
  std::optional<protocol::FullBlock> bodies;  // Empty if no node holds the block's batches.
};

class BlockReader {
 public:
  // Reads heights 1 to `last_height`. `chain` must hold them, and must outlive the reader unchanged.
  BlockReader(const CertifiedChain& chain, std::span<const Node> nodes, protocol::Height last_height);

  // Call it at most once per height, and not after an error.
  [[nodiscard]] Result<CheckedBlock> read_next_block();
  // Requires that every block has been read. See NodeGroup::copy_failures().
  void copy_failures(std::span<Node> nodes) const;

 private:
  // Consecutive blocks. Only the last can be an error.
  using Range = std::deque<Result<CheckedBlock>>;

  void start_next_range();

  const CertifiedChain& chain_;
  protocol::Height last_height_;
  protocol::Height next_range_height_{1};
  size_t started_range_count_ = 0;
  std::vector<NodeGroup> groups_;  // One per range in progress.
  std::deque<std::future<Range>> pending_ranges_;
  Range current_range_;
};

}  // namespace tuvalo::check
