// Remembers the hashes of blocks that no safety record covers, such as fetched ones. Their results are synced up to a
// second after they are shown, so a power loss would otherwise leave nothing to compare with a fork.
#pragma once

#include "ledger/block_queue.hpp"
#include "ledger/context.hpp"
#include "storage/safety_file.hpp"

namespace tuvalo::ledger {

class FetchRecord {
 public:
  using SyncHandler = std::function<void(ReadyBlock block)>;

  FetchRecord(Context& context, storage::SafetyFile file, SyncHandler on_synced);

  // Of the highest blocks, also from before a restart, in ascending order.
  const std::vector<BlockLink>& get_links() const { return links_; }
  // Passes `block` to `on_synced` once its link is durable. Blocks that arrive during a write share the next.
  void add_block(ReadyBlock block);
  bool is_waiting(protocol::Height height) const;

 private:
  void write_links();

  Context& context_;
  storage::SafetyFile file_;  // belongs to the archive runner
  SyncHandler on_synced_;
  std::vector<BlockLink> links_;
  std::vector<ReadyBlock> syncing_blocks_;
  std::vector<ReadyBlock> queued_blocks_;
};

}  // namespace tuvalo::ledger
