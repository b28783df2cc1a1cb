// Recent blocks by hash, and the fetching of missing ones from peers. A fetched block is accepted only if its hash was
// requested or is the parent hash of an accepted block, so a peer cannot insert blocks of its own.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>

#include "consensus/messages.hpp"
#include "util/time.hpp"

namespace tuvalo::consensus {

class BlockTree {
 public:
  struct Fetch {
    Hash block_hash{};
    size_t attempt = 0;
    bool needs_ancestors = true;
  };

  void insert(BlockPtr block);
  // Null if the block is not held.
  BlockPtr find(const Hash& block_hash) const;
  // Like find(), but a missing block is fetched for as long as the caller keeps asking for it.
  BlockPtr find_or_fetch(const Hash& block_hash, Instant now);

  // The requests to send now.
  std::vector<Fetch> take_due_fetches(Instant now, Duration retry_interval);
  BlockResponse answer(const BlockRequest& request) const;
  // Returns the blocks that it accepted.
  std::span<const BlockPtr> accept(const BlockResponse& response);

  // Drops blocks that are far behind `block`.
  void prune_behind(const BlockPtr& block);
  // Drops the blocks of the rounds after `qc` that are far behind `current_round`.
  void prune_uncertified(const BlockRef& qc, Round current_round);

 private:
  struct MissingBlock {
    Instant last_needed;
    Instant next_request;
    size_t attempt_count = 0;
  };

  boost::unordered_flat_map<Hash, BlockPtr, FixedBytesHash> blocks_;
  std::map<Hash, MissingBlock> missing_;
  std::deque<BlockPtr> recently_finalized_;
  Hash gap_hash_{};  // the parent of the oldest block that was last accepted
};

}  // namespace tuvalo::consensus
