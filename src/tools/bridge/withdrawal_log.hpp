// Every authorization of the chain's withdrawal tree, in one append-only file, with the tree's nodes in memory. The
// file has no checksum: its user compares the root with the chain's.
//
// If no process has the first authorizations, the log can skip them. It then stores their accumulator, and the later
// ones in a second file. That suffices for the paths of those.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "bridge/contract_calls.hpp"
#include "storage/file_system.hpp"

namespace tuvalo::bridge {

// Not thread-safe.
class WithdrawalLog {
 public:
  // Locks `directory`, and creates it if needed. Ignores a partly written last record. Takes the skipped authorizations
  // from a file that has been restored.
  [[nodiscard]] static Result<WithdrawalLog> open(const storage::Path& directory);

  // Returns once they are synced. It first writes the file again if that has been removed or truncated.
  [[nodiscard]] Result<> append(std::span<const protocol::WithdrawalAuthorization> authorizations);
  // Renames the file to withdrawals.damaged, and starts an empty one.
  [[nodiscard]] Result<> discard();

  // Continues after the leaves of `skipped`, which are more than get_count(). The file of the first ones stays.
  [[nodiscard]] Result<> skip_leaves(const crypto::MerkleAccumulator& skipped);
  // Fails unless `authorizations` are those of get_skipped_tree().
  [[nodiscard]] Result<> fill_skipped_leaves(std::vector<protocol::WithdrawalAuthorization> authorizations);

  const crypto::MerkleAccumulator& get_skipped_tree() const { return skipped_; }
  // No function takes a lower leaf index or leaf count.
  uint64_t get_first_index() const { return skipped_.get_leaf_count(); }
  uint64_t get_count() const { return tree_.get_leaf_count(); }
  const protocol::WithdrawalAuthorization& get_authorization(uint64_t index) const {
    return authorizations_.at(index - get_first_index());
  }
  // From get_first_index().
  std::span<const protocol::WithdrawalAuthorization> get_authorizations() const { return authorizations_; }
  const crypto::MerkleAccumulator& get_tree() const { return tree_; }
  const Hash& get_leaf(uint64_t index) const { return get_node(0, index); }
  std::optional<uint64_t> find_index(const protocol::WithdrawalId& id) const;

  // These are of the tree of the first `leaf_count` leaves, which must not exceed get_count().
  Hash compute_root(uint64_t leaf_count) const;
  ProvenWithdrawal prove_withdrawal(uint64_t index, uint64_t leaf_count) const;
  // False also if the log cannot compute the root of `leaf_count` leaves.
  bool has_root(uint64_t leaf_count, const Hash& root) const;

 private:
  storage::Path get_file_path() const;
  const Hash& get_node(uint8_t level, uint64_t index) const;
  Result<> load_file();
  // Stores `skipped`, and loads the file that belongs to it.
  Result<> set_skipped_tree(const crypto::MerkleAccumulator& skipped);
  Result<> restore_file();
  void add_leaves(std::span<const protocol::WithdrawalAuthorization> authorizations);

  storage::Path directory_;
  crypto::MerkleAccumulator skipped_;
  std::unique_ptr<storage::DirectoryLock> lock_;
  storage::FilePtr file_;
  std::vector<protocol::WithdrawalAuthorization> authorizations_;
  crypto::MerkleAccumulator tree_;
  std::vector<std::vector<Hash>> levels_;  // Each starts with the peak of `skipped_` at that level, if any.
  boost::unordered_flat_map<protocol::WithdrawalId, uint64_t, FixedBytesHash> indexes_;
};

}  // namespace tuvalo::bridge
