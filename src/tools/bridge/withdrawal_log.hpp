// Every authorization of the chain's withdrawal tree, in one append-only file, with the tree's nodes in memory. The
// file has no checksum: its user compares the root with the chain's.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "bridge/contract_calls.hpp"
#include "storage/file_system.hpp"

namespace tuvalo::bridge {

// Not thread-safe.
class WithdrawalLog {
 public:
  // Locks `directory`, and creates it if needed. Ignores a partly written last record.
  [[nodiscard]] static Result<WithdrawalLog> open(const storage::Path& directory);

  // Returns once they are synced. It first writes the file again if that has been removed or truncated.
  [[nodiscard]] Result<> append(std::span<const protocol::WithdrawalAuthorization> authorizations);
  // Renames the file to withdrawals.damaged, and starts an empty one.
  [[nodiscard]] Result<> discard();

  uint64_t get_count() const { return authorizations_.size(); }
  std::span<const protocol::WithdrawalAuthorization> get_authorizations() const { return authorizations_; }
  const crypto::MerkleAccumulator& get_tree() const { return tree_; }
  const Hash& get_leaf(uint64_t index) const { return levels_[0][index]; }
  std::optional<uint64_t> find_index(const protocol::WithdrawalId& id) const;

  // These are of the tree of the first `leaf_count` leaves, which must not exceed get_count().
  Hash compute_root(uint64_t leaf_count) const;
  ProvenWithdrawal prove_withdrawal(uint64_t index, uint64_t leaf_count) const;

 private:
  Result<> load_file();
  Result<> restore_file();
  void add_leaves(std::span<const protocol::WithdrawalAuthorization> authorizations);

  storage::Path path_;
  std::unique_ptr<storage::DirectoryLock> lock_;
  storage::FilePtr file_;
  std::vector<protocol::WithdrawalAuthorization> authorizations_;
  crypto::MerkleAccumulator tree_;
  std::vector<std::vector<Hash>> levels_;
  boost::unordered_flat_map<protocol::WithdrawalId, uint64_t, FixedBytesHash> indexes_;
};

}  // namespace tuvalo::bridge
