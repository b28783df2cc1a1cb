// Which orders each recent block carried, as prefixes of their promise leaves. It outlasts the batches, so that a
// broken promise can be proven for the whole evidence window. Every function is thread-safe.
#pragma once

#include "protocol/leaf_prefix.hpp"
#include "storage/file_system.hpp"

namespace tuvalo::storage {

class HeightLog;

class LeafStore {
 public:
  [[nodiscard]] static StorageResult<std::unique_ptr<LeafStore>> open(FileSystem& file_system, const Path& directory);
  ~LeafStore();

  [[nodiscard]] StorageResult<> put_leaves(protocol::Height height, const std::vector<protocol::LeafPrefix>& leaves);
  [[nodiscard]] StorageResult<std::vector<protocol::LeafPrefix>> get_leaves(protocol::Height height) const;
  [[nodiscard]] StorageResult<> sync();
  // Removes the files that hold only heights below `first_kept_height`.
  [[nodiscard]] StorageResult<> prune(protocol::Height first_kept_height);

  static constexpr uint32_t heights_per_file = 512;

 private:
  explicit LeafStore(std::unique_ptr<HeightLog> log);
  std::unique_ptr<HeightLog> log_;
};

}  // namespace tuvalo::storage
