// Turns certificates into finality proofs, and proofs into BlockFinalized commands in ascending height.
#pragma once

#include "consensus/block_tree.hpp"
#include "consensus/commands.hpp"

namespace tuvalo::consensus {

// Each returns the newest block above round `finalized_round` that the verified `certificate` finalizes, and starts to
// fetch any block that is needed to tell.
std::optional<ProvenBlock> find_finalized_block(const CommitCertificate& certificate, Round finalized_round,
                                                BlockTree& tree, Instant now);
std::optional<ProvenBlock> find_finalized_block(const QuorumCertificate& certificate, Round finalized_round,
                                                BlockTree& tree, Instant now);

class Finalizer {
 public:
  explicit Finalizer(BlockPtr finalized_block) : newest_(finalized_block), reported_(std::move(finalized_block)) {}

  const BlockPtr& get_newest_block() const { return newest_; }
  // The newest block with a proof. It trails get_newest_block() only after a start.
  const std::optional<ProvenBlock>& get_proven_block() const { return proven_; }
  Height get_reported_height() const { return reported_->height; }

  // Returns true if `proven` is above every block known to be final.
  bool add(const ProvenBlock& proven, std::vector<Command>& commands);

  // Reports the blocks that are due. A missing ancestor is skipped at once if it is far behind or is at most
  // `executed_height`, and after a timeout if it is at most `certified_height`, which peers can serve with its result.
  void report(BlockTree& tree, Instant now, Height executed_height, Height certified_height,
              std::vector<Command>& commands);

 private:
  BlockPtr newest_;
  BlockPtr reported_;
  std::optional<ProvenBlock> proven_;
  std::optional<Instant> gap_found_at_;
};

}  // namespace tuvalo::consensus
