#include "consensus/auditor_testing.hpp"

#include "consensus/safety_rules.hpp"

namespace tuvalo::consensus {

void Auditor::add_block(const BlockPtr& block) { blocks_.try_emplace(block->hash, block); }

BlockPtr Auditor::find_block(const Hash& hash) const {
  const auto found = blocks_.find(hash);
  return found != blocks_.end() ? found->second : nullptr;
}

void Auditor::report(std::string violation) {
  if (violation_.empty()) violation_ = std::move(violation);
}

void Auditor::on_message(ValidatorIndex sender, bool is_honest, const Message& message) {
  if (const auto* proposal = std::get_if<Proposal>(&message)) {
    add_block(proposal->block);
    if (is_honest && proposal->block->proposer == sender) {
      check_single_signature("proposals", sender, get_block_ref(*proposal->block));
    }
  } else if (const auto* vote = std::get_if<Vote>(&message)) {
    if (is_honest) check_single_signature("votes", sender, vote->statement);
    on_vote(sender, *vote);
  } else if (const auto* commit_vote = std::get_if<CommitVote>(&message)) {
    const BlockRef& block = commit_vote->statement;
    if (add_signature(commit_votes_[block.block_hash], block.epoch, sender, commit_vote->signature)) {
      on_finalized(find_block(block.block_hash));
    }
  }
}

void Auditor::on_vote(ValidatorIndex sender, const Vote& vote) {
  Tally& tally = votes_[vote.statement.block_hash];
  if (!add_signature(tally, vote.statement.epoch, sender, vote.signature)) return;
  QuorumCertificate& qc = quorum_certificates_.emplace_back(vote.statement);
  for (const auto& [signer, signature] : tally.signatures) qc.signatures.push_back({signer, signature});
  BlockPtr block = find_block(vote.statement.block_hash);
  if (!block) return;
  const std::optional<size_t> depth = get_finalized_depth(*block);
  if (depth) on_finalized(*depth == 0 ? block : find_block(block->get_parent_hash()));
}

bool Auditor::add_signature(Tally& tally, Epoch epoch, ValidatorIndex signer, const Signature& signature) const {
  const Committee& committee = *committees_.at(epoch);
  const bool had_quorum = committee.is_reached(Threshold::quorum, tally.stake);
  if (tally.signatures.emplace(signer, signature).second) tally.stake += committee.get_stake(signer);
  return !had_quorum && committee.is_reached(Threshold::quorum, tally.stake);
}

void Auditor::check_single_signature(std::string_view type, ValidatorIndex signer, const BlockRef& block) {
  const auto entry = signed_hashes_.try_emplace({type, signer, block.epoch, block.round}, block.block_hash).first;
  if (entry->second != block.block_hash) {
    report(fmt::format("validator {} signed two {} in epoch {}, round {}", signer, type, block.epoch, block.round));
  }
}

void Auditor::limit_height(Epoch epoch, Round round, Height max_height) {
  Height& lowest = max_heights_.try_emplace({epoch, round}, max_height).first->second;
  lowest = std::min(lowest, max_height);
}

void Auditor::on_finalized(const BlockPtr& newest) {
  for (BlockPtr block = newest; block; block = find_block(block->get_parent_hash())) {
    if (block->is_epoch_tail) continue;
    const auto max_height = max_heights_.find({block->epoch, block->round});
    if (max_height != max_heights_.end() && block->height > max_height->second)
      report(
          fmt::format("block {} is above the height {} that its leader expected", block->height, max_height->second));
    const auto [entry, is_new] = finalized_.try_emplace(block->height, block);
    if (entry->second->hash != block->hash) report(fmt::format("fork at height {}", block->height));
    if (!is_new) return;
  }
}

}  // namespace tuvalo::consensus
