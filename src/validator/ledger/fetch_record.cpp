#include "ledger/fetch_record.hpp"

namespace tuvalo::ledger {

// The highest block commits to all earlier ones. The others show a shorter branch sooner.
constexpr size_t max_link_count = 256;

FetchRecord::FetchRecord(Context& context, storage::SafetyFile file, SyncHandler on_synced)
    : context_(context),
      file_(std::move(file)),
      on_synced_(std::move(on_synced)),
      links_(decode<std::vector<BlockLink>>(file_.get_record()).value_or(std::vector<BlockLink>())) {}

void FetchRecord::add_block(ReadyBlock block) {
  const BlockLink link = make_block_link(*block.block.block);
  const auto position = std::ranges::lower_bound(links_, link.height, {}, &BlockLink::height);
  if (position == links_.end() || position->height != link.height) links_.insert(position, link);
  if (links_.size() > max_link_count) links_.erase(links_.begin());
  queued_blocks_.push_back(std::move(block));
  write_links();
}

bool FetchRecord::is_waiting(protocol::Height height) const {
  const auto has_height = [height](const ReadyBlock& ready) { return ready.block.block->height == height; };
  return std::ranges::any_of(syncing_blocks_, has_height) || std::ranges::any_of(queued_blocks_, has_height);
}

void FetchRecord::write_links() {
  if (!syncing_blocks_.empty() || queued_blocks_.empty()) return;
  syncing_blocks_ = std::exchange(queued_blocks_, {});
  context_.run_task(
      context_.runners.archive, [this, record = encode(links_)] { return context_.check_write(file_.write(record)); },
      [this](bool is_written) {
        if (!is_written || context_.has_failed) return;
        for (ReadyBlock& block : std::exchange(syncing_blocks_, {})) on_synced_(std::move(block));
        write_links();
      });
}

}  // namespace tuvalo::ledger
