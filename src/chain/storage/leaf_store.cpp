#include "storage/leaf_store.hpp"

#include "storage/format.hpp"
#include "storage/height_log.hpp"

namespace tuvalo::storage {

LeafStore::LeafStore(std::unique_ptr<HeightLog> log) : log_(std::move(log)) {}
LeafStore::~LeafStore() = default;

// No manifest lists the durable heights. A torn record fails its checksum when it is read.
StorageResult<std::unique_ptr<LeafStore>> LeafStore::open(FileSystem& file_system, const Path& directory) {
  TUVALO_TRY(file_system.create_directory(directory));
  RangeSet heights = TUVALO_TRY(HeightLog(file_system, directory, heights_per_file, {}).scan_heights());
  return std::unique_ptr<LeafStore>(
      new LeafStore(std::make_unique<HeightLog>(file_system, directory, heights_per_file, std::move(heights))));
}

StorageResult<> LeafStore::put_leaves(protocol::Height height, const std::vector<protocol::LeafPrefix>& leaves) {
  return log_->put_record(height.value, encode(leaves));
}

StorageResult<std::vector<protocol::LeafPrefix>> LeafStore::get_leaves(protocol::Height height) const {
  const Bytes record = TUVALO_TRY(log_->get_record(height.value));
  return decode_stored<std::vector<protocol::LeafPrefix>>(record, log_->get_path(height.value));
}

StorageResult<> LeafStore::sync() {
  TUVALO_TRY(log_->sync());
  return {};
}

StorageResult<> LeafStore::prune(protocol::Height first_kept_height) { return log_->prune(first_kept_height.value); }

}  // namespace tuvalo::storage
