// A height's account updates with their padding, as they are stored and sent to peers.
#pragma once

#include "execution/settler.hpp"
#include "storage/result_store.hpp"

namespace tuvalo::ledger {

std::vector<storage::StoredUpdate> make_stored_updates(const execution::BlockResult& result);

// `key` is that of the block's epoch, or null. In version 1 only the key tells padding from an update, so without it a
// peer can pass one off as the other. Readers follow each account's links, so that makes a read fail, not lie.
[[nodiscard]] Result<> check_updates(std::span<const storage::StoredUpdate> updates,
                                     const protocol::ResultHeader& header, protocol::ProtocolVersion version,
                                     const execution::EpochKeyPtr& key);

}  // namespace tuvalo::ledger
