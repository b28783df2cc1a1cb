#include "storage/file_system.hpp"

namespace tuvalo::storage {

StorageResult<Bytes> FileSystem::read_file(const Path& path) {
  const FilePtr file = TUVALO_TRY(open_file(path, OpenMode::existing));
  Bytes bytes(TUVALO_TRY(file->get_size()));
  TUVALO_TRY(file->read(0, bytes));
  return bytes;
}

StorageResult<> FileSystem::replace_file(const Path& path, ByteView bytes) {
  const Path temporary_path = path.string() + ".tmp";
  const FilePtr file = TUVALO_TRY(open_file(temporary_path, OpenMode::truncate));
  TUVALO_TRY(file->write(0, bytes));
  TUVALO_TRY(file->sync());
  TUVALO_TRY(rename_file(temporary_path, path));
  return sync_directory(path.parent_path());
}

}  // namespace tuvalo::storage
