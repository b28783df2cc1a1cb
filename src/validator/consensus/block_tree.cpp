#include "consensus/block_tree.hpp"

namespace tuvalo::consensus {
namespace {

constexpr size_t retained_finalized_count = 128;
constexpr uint64_t retained_uncertified_rounds = 1024;
constexpr size_t max_response_block_count = 32;
// A block that a certificate names is usually already in transit.
constexpr Duration first_request_delay = 2ms;
constexpr Duration fetch_lifetime = 100ms;
// With a longer interval the links are slow or long. A missing block is then usually queued behind its proposer's other
// frames, and its ancestors are held, so asking for those would fill the links with copies.
constexpr Duration max_short_retry_interval = 50ms;

}  // namespace

void BlockTree::insert(BlockPtr block) {
  missing_.erase(block->hash);
  const Hash hash = block->hash;
  blocks_.emplace(hash, std::move(block));
}

BlockPtr BlockTree::find(const Hash& block_hash) const {
  const auto found = blocks_.find(block_hash);
  return found != blocks_.end() ? found->second : nullptr;
}

BlockPtr BlockTree::find_or_fetch(const Hash& block_hash, Instant now) {
  BlockPtr block = find(block_hash);
  if (!block) missing_.try_emplace(block_hash, now, now + first_request_delay).first->second.last_needed = now;
  return block;
}

std::vector<BlockTree::Fetch> BlockTree::take_due_fetches(Instant now, Duration retry_interval) {
  std::erase_if(missing_, [&](const auto& entry) { return now - entry.second.last_needed > fetch_lifetime; });
  std::vector<Fetch> fetches;
  for (auto& [hash, missing] : missing_) {
    // The interval follows the round trip, and one that was measured across a pause is as long as that pause.
    missing.next_request = std::min(missing.next_request, now + retry_interval);
    if (now < missing.next_request) continue;
    missing.next_request = now + retry_interval;
    fetches.push_back({hash, missing.attempt_count++, retry_interval <= max_short_retry_interval || hash == gap_hash_});
  }
  return fetches;
}

BlockResponse BlockTree::answer(const BlockRequest& request) const {
  BlockResponse response;
  for (BlockPtr block = find(request.block_hash); block; block = find(block->get_parent_hash())) {
    const bool is_known_to_requester = !response.blocks.empty() && block->height <= request.known_height;
    if (is_known_to_requester || response.blocks.size() == max_response_block_count) break;
    response.blocks.push_back(block);
  }
  return response;
}

std::span<const BlockPtr> BlockTree::accept(const BlockResponse& response) {
  const std::vector<BlockPtr>& blocks = response.blocks;
  if (blocks.empty() || !missing_.contains(blocks.front()->hash)) return {};
  size_t count = 0;
  do {
    insert(blocks[count++]);
  } while (count < blocks.size() && blocks[count]->hash == blocks[count - 1]->get_parent_hash());
  gap_hash_ = blocks[count - 1]->get_parent_hash();
  return std::span(blocks).first(count);
}

void BlockTree::prune_behind(const BlockPtr& block) {
  recently_finalized_.push_back(block);
  if (recently_finalized_.size() < retained_finalized_count + 16) return;
  recently_finalized_.erase(recently_finalized_.begin(), recently_finalized_.end() - retained_finalized_count);
  const Block& oldest = *recently_finalized_.front();
  boost::unordered::erase_if(blocks_, [&](const auto& entry) {
    return std::tie(entry.second->epoch, entry.second->round) < std::tie(oldest.epoch, oldest.round);
  });
}

void BlockTree::prune_uncertified(const BlockRef& qc, Round current_round) {
  if (current_round <= qc.round + retained_uncertified_rounds) return;
  boost::unordered::erase_if(blocks_, [&](const auto& entry) {
    const Block& block = *entry.second;
    return block.epoch == qc.epoch && block.round > qc.round &&
           block.round + retained_uncertified_rounds < current_round;
  });
}

}  // namespace tuvalo::consensus
