// A served chain of several groups, and archives of it in memory.
#pragma once

#include "api/chain_testing.hpp"
#include "segments/archiver.hpp"

namespace tuvalo::segments {

using storage::require_value;

// Every 700th block ends its epoch, and every 100th has a fill of `account`.
inline void extend_chain(api::ServedChain& chain, uint64_t last_height, api::TestAccount* account = nullptr) {
  for (uint64_t height = chain.get_height().value + 1; height <= last_height; ++height) {
    api::TestBlockContents contents{.dummy_count = 2, .ends_epoch = height % 700 == 0};
    if (account != nullptr && height % 100 == 0) contents.filled_accounts = {account};
    chain.add_block(contents);
  }
}

inline protocol::CommitteePtr get_genesis_committee(const api::ServedChain& chain) {
  return require_value(protocol::create_genesis_committee(chain.genesis));
}

// Runs until a step makes no progress.
inline ArchiverProgress run_archiver(Archiver& archiver, protocol::Height tip,
                                     protocol::Height first_held_height = {}) {
  while (archiver.run_step(tip, first_held_height)) continue;
  return archiver.get_progress();
}

// Archives `chain` in `directory`, and prunes all but its last `retention_blocks` heights.
inline void archive_and_prune(api::ServedChain& chain, storage::FileSystem& file_system, const storage::Path& directory,
                              uint64_t retention_blocks) {
  require_value(file_system.create_directory(directory));
  Archiver archiver(get_genesis_committee(chain), *chain.results, {{file_system, {directory}}}, retention_blocks);
  require_value(chain.results->prune_results(run_archiver(archiver, chain.get_height()).first_kept_height));
}

}  // namespace tuvalo::segments
