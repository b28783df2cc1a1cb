// The hashes that a validator holds to be final, from its certified height upwards. They come from consensus, its own
// disk and peers, with gaps, and each is compared with its neighbours.
#pragma once

#include <map>

#include "catch_up/messages.hpp"

namespace tuvalo::ledger {

// Two final block hashes, or two certified result roots, of one height.
struct Conflict {
  protocol::Height height;
  protocol::Hash own_hash{};
  protocol::Hash other_hash{};
};

// What places a block in its chain.
struct BlockLink {
  protocol::Epoch epoch;
  protocol::Height height;
  protocol::Hash hash{};
  protocol::Hash parent_hash{};
  TUVALO_FIELDS(epoch, height, hash, parent_hash)
};

inline BlockLink make_block_link(const protocol::Hashed<protocol::Block>& block) {
  return {block.epoch, block.height, block.hash, block.get_parent_hash()};
}

class FinalChain {
 public:
  // Neither adds a value that conflicts.
  [[nodiscard]] std::optional<Conflict> add_block(const BlockLink& block);
  [[nodiscard]] std::optional<Conflict> add_result(const protocol::ResultStatement& result);
  std::optional<Conflict> find_conflict(const protocol::ResultStatement& result) const;
  std::optional<protocol::Epoch> find_epoch(protocol::Height height) const;
  // Forgets all but the most recent heights below `height`.
  void set_certified_height(protocol::Height height);

  // A chain that agrees with this one at these heights agrees at all heights up to `last_height`. They are the
  // certified height and the end of each run of consecutive blocks above it.
  std::vector<protocol::Height> get_check_heights(protocol::Height last_height) const;
  // The lowest height at or above `height` whose block hash is known.
  std::optional<protocol::Height> find_next_known_height(protocol::Height height) const;
  // The block at the top of the highest gap between `first_height` and `last_height`. If its hash is unknown, the block
  // above it, which names it.
  std::optional<catch_up::AncestorRequest> find_missing_ancestor(protocol::Height first_height,
                                                                 protocol::Height last_height) const;

 private:
  struct Entry {
    protocol::Epoch epoch;
    protocol::Hash block_hash{};
    std::optional<protocol::Hash> parent_hash;
    std::optional<protocol::Hash> result_root;
  };

  std::optional<Conflict> find_block_conflict(protocol::Height height, const protocol::Hash& block_hash) const;
  const protocol::Hash* find_hash_in_child(protocol::Height height) const;

  std::map<protocol::Height, Entry> entries_;
  protocol::Height certified_height_;
};

}  // namespace tuvalo::ledger
