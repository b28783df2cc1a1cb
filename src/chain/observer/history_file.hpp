// The nodes of the accumulator over result roots, in the order that appends complete them. With them one certificate
// proves every earlier result. The file needs no checksums, because every path is checked against a root. Thread-safe.
#pragma once

#include <atomic>

#include "crypto/merkle.hpp"
#include "storage/file_system.hpp"

namespace tuvalo::observer {

class HistoryFile {
 public:
  explicit HistoryFile(storage::FilePtr file = nullptr) : file_(std::move(file)) {}

  // Replaces the open file, if any, with the one at `path`, which it creates if it is missing.
  [[nodiscard]] storage::StorageResult<> open(const storage::Path& path);
  bool is_at_path() const { return file_.load()->is_at_path(); }

  // Appends `leaf` to `history`, and stores the nodes that this completes.
  [[nodiscard]] storage::StorageResult<> append_leaf(crypto::MerkleAccumulator& history, const crypto::Hash& leaf);
  // Stores what paths of later leaves need from the leaves that `history` already has.
  [[nodiscard]] storage::StorageResult<> put_peaks(const crypto::MerkleAccumulator& history);
  [[nodiscard]] storage::StorageResult<> sync() { return file_.load()->sync(); }

  // Nothing if a node cannot be read.
  std::optional<crypto::Hash> read_node(uint8_t level, uint64_t index) const;
  std::optional<crypto::MerkleAccumulator> read_accumulator(uint64_t leaf_count) const;
  // The leaf at `index`, if its stored path leads to the root of `history`.
  std::optional<crypto::Hash> read_proven_leaf(uint64_t index, const crypto::MerkleAccumulator& history) const;

 private:
  std::atomic<storage::FilePtr> file_;
};

}  // namespace tuvalo::observer
