#include "consensus/finalizer.hpp"

#include <ranges>

#include "consensus/safety_rules.hpp"

namespace tuvalo::consensus {
namespace {

// Validators stop voting long before execution trails by this much, so older blocks have certified results.
constexpr uint64_t max_fetched_gap_blocks = 64;
constexpr Duration gap_fetch_timeout = 200ms;

// Walks up `depth` generations from `block`, and on past any epoch tails.
std::optional<ProvenBlock> prove_ancestor(BlockPtr block, size_t depth, FinalityProof proof, BlockTree& tree,
                                          Instant now) {
  while (block && (proof.descendants.size() < depth || block->is_epoch_tail)) {
    proof.descendants.push_back(block);
    block = tree.find_or_fetch(block->get_parent_hash(), now);
  }
  if (!block) return std::nullopt;
  std::ranges::reverse(proof.descendants);
  return ProvenBlock{std::move(block), std::move(proof)};
}

}  // namespace

std::optional<ProvenBlock> find_finalized_block(const CommitCertificate& certificate, Round finalized_round,
                                                BlockTree& tree, Instant now) {
  if (certificate.statement.round <= finalized_round) return std::nullopt;
  return prove_ancestor(tree.find_or_fetch(certificate.statement.block_hash, now), 0, {{}, certificate}, tree, now);
}

std::optional<ProvenBlock> find_finalized_block(const QuorumCertificate& certificate, Round finalized_round,
                                                BlockTree& tree, Instant now) {
  if (certificate.statement.round <= finalized_round) return std::nullopt;
  const BlockPtr block = tree.find_or_fetch(certificate.statement.block_hash, now);
  if (!block) return std::nullopt;
  const std::optional<size_t> depth = get_finalized_depth(*block);
  if (!depth || (*depth > 0 && block->parent.statement.round <= finalized_round)) return std::nullopt;
  return prove_ancestor(block, *depth, {{}, certificate}, tree, now);
}

bool Finalizer::add(const ProvenBlock& proven, std::vector<Command>& commands) {
  const Height height = proven.block->height;
  if (height == newest_->height && proven.block->hash != newest_->hash) {
    commands.emplace_back(ForkDetected{height, newest_->hash, proven.block});
    return false;
  }
  if (!proven_ || height > proven_->block->height) proven_ = proven;
  if (height <= newest_->height) return false;
  newest_ = proven.block;
  return true;
}

void Finalizer::report(BlockTree& tree, Instant now, Height executed_height, Height certified_height,
                       std::vector<Command>& commands) {
  if (reported_ == newest_) return;
  std::vector<BlockPtr> chain{newest_};
  while (chain.back()->height > reported_->height + 1) {
    BlockPtr parent = tree.find(chain.back()->get_parent_hash());
    if (!parent) break;
    chain.push_back(std::move(parent));
  }
  const Height parent_height = chain.back()->height - 1;
  if (parent_height > std::max(reported_->height, executed_height)) {
    if (!gap_found_at_) gap_found_at_ = now;
    const bool is_far_behind =
        parent_height + max_fetched_gap_blocks <= newest_->height ||
        (parent_height > reported_->height + max_fetched_gap_blocks && parent_height <= certified_height);
    const bool has_timed_out = now - *gap_found_at_ > gap_fetch_timeout && parent_height <= certified_height;
    if (!is_far_behind && !has_timed_out) {
      tree.find_or_fetch(chain.back()->get_parent_hash(), now);
      return;
    }
  }
  gap_found_at_.reset();
  if (parent_height == reported_->height && chain.back()->get_parent_hash() != reported_->hash) {
    commands.emplace_back(ForkDetected{parent_height, reported_->hash, chain.back()});
    reported_ = newest_;
    return;
  }
  for (const BlockPtr& block : chain | std::views::reverse) {
    commands.emplace_back(BlockFinalized{block, block == newest_ ? std::optional(proven_->proof) : std::nullopt});
    tree.prune_behind(block);
  }
  reported_ = newest_;
}

}  // namespace tuvalo::consensus
