#include "check/block_reader.hpp"

#include "check/violation.hpp"

namespace tuvalo::check {
namespace {

using protocol::Height;

// A pruned block costs a round trip to every node, so there are more threads than cores.
constexpr size_t pending_range_count = 24;
// A range is about one reply of the API.
constexpr uint64_t max_range_order_count = api::max_range_bytes / crypto::envelope_size / 2;
constexpr uint64_t max_range_block_count = 64;

Result<> check_bodies(const Served<protocol::FullBlock>& served, const api::PublishedResult& result,
                      const protocol::LaneTips& parent_tips) {
  const protocol::FullBlock& bodies = served.item;
  if (bodies.block->hash == result.block->hash && protocol::check_batches(bodies, parent_tips) &&
      bodies.compute_verdict_hash() == result.certificate.header.verdict_hash) {
    return {};
  }
  return make_violation(Promise::finality, "{} serves orders or verdicts that are not those of block {}",
                        served.node_name, result.block->height);
}

Result<api::PublishedResult> read_result(const CertifiedChain& chain, NodeGroup& nodes, Height height,
                                         Height last_height) {
  auto served = nodes.read_result(height, last_height);
  if (!served) return make_error("the nodes that held height {} stopped answering during the check", height);
  TUVALO_TRY(chain.compare_result(height, served->item, served->node_name));
  return std::move(served->item);
}

Result<> read_blocks(const CertifiedChain& chain, NodeGroup& nodes, Height first_height, Height last_height,
                     std::deque<Result<CheckedBlock>>& blocks) {
  protocol::LaneTips parent_tips;
  if (first_height.value > 1) {
    const api::PublishedResult parent = TUVALO_TRY(read_result(chain, nodes, first_height - 1, last_height));
    parent_tips = parent.block->payload.lane_tips;
  }
  for (Height height = first_height; height <= last_height; ++height) {
    CheckedBlock block{TUVALO_TRY(read_result(chain, nodes, height, last_height))};
    if (block.result.certificate.header.order_count == 0) {
      block.bodies = {.block = block.result.block};
    } else if (auto served = nodes.read_full_block(height, last_height)) {
      TUVALO_TRY(check_bodies(*served, block.result, parent_tips));
      block.bodies = std::move(served->item);
    }
    parent_tips = block.result.block->payload.lane_tips;
    blocks.emplace_back(std::move(block));
  }
  return {};
}

}  // namespace

BlockReader::BlockReader(const CertifiedChain& chain, std::span<const Node> nodes, Height last_height)
    : chain_(chain), last_height_(last_height) {
  for (size_t index = 0; index < pending_range_count; ++index) groups_.emplace_back(nodes, index);
  for (size_t index = 0; index < pending_range_count; ++index) start_next_range();
}

void BlockReader::start_next_range() {
  if (next_range_height_ > last_height_) return;
  const Height first_height = next_range_height_;
  for (uint64_t order_count = 0; next_range_height_ <= last_height_ && order_count < max_range_order_count &&
                                 next_range_height_ < first_height + max_range_block_count;
       ++next_range_height_) {
    order_count += chain_.get_entry(next_range_height_).order_count;
  }
  NodeGroup& nodes = groups_[started_range_count_++ % groups_.size()];
  pending_ranges_.push_back(
      std::async(std::launch::async, [this, &nodes, first_height, last_height = next_range_height_ - 1] {
        Range blocks;
        if (const Result<> read = read_blocks(chain_, nodes, first_height, last_height, blocks); !read) {
          blocks.emplace_back(tl::unexpected(read.error()));
        }
        return blocks;
      }));
}

Result<CheckedBlock> BlockReader::read_next_block() {
  if (current_range_.empty()) {
    current_range_ = pending_ranges_.front().get();
    pending_ranges_.pop_front();
    start_next_range();
  }
  Result<CheckedBlock> block = std::move(current_range_.front());
  current_range_.pop_front();
  return block;
}

void BlockReader::copy_failures(std::span<Node> nodes) const {
  for (const NodeGroup& group : groups_) group.copy_failures(nodes);
}

}  // namespace tuvalo::check
