// Internal to this library: a map from height to one record, with constant-time lookup and no index in memory.
//
// Each file covers `heights_per_file` heights: a header, one 32-byte index entry per height, then records in the order
// written. The owner persists get_heights() after each sync; an entry outside that set is ignored, so a torn write is
// never visible. Every function is thread-safe.
#pragma once

#include <mutex>
#include <shared_mutex>

#include "storage/file_system.hpp"
#include "util/range_set.hpp"

namespace tuvalo::storage {

class HeightLog {
 public:
  static bool is_valid_height_count(uint64_t heights_per_file) {
    return heights_per_file > 0 && heights_per_file <= 1 << 16;
  }

  HeightLog(FileSystem& file_system, Path directory, uint32_t heights_per_file, RangeSet heights);

  // The heights that have a valid index entry. It reads every index, so it is only for a lost manifest.
  [[nodiscard]] StorageResult<RangeSet> scan_heights() const;
  // What the files in `directory` were written with, if any has a valid header.
  [[nodiscard]] static StorageResult<std::optional<uint32_t>> read_heights_per_file(FileSystem& file_system,
                                                                                    const Path& directory);

  [[nodiscard]] StorageResult<> put_record(uint64_t height, ByteView record);
  [[nodiscard]] StorageResult<Bytes> get_record(uint64_t height);
  // A whole record that a killed process wrote after its last sync, so that get_heights() lacks it.
  std::optional<Bytes> find_unlisted_record(uint64_t height);

  // A record's position, for reading parts of it that carry their own authentication.
  struct Extent {
    FilePtr file;
    uint64_t offset = 0;
    uint32_t size = 0;
    uint64_t checksum = 0;
  };
  // After damage, every height of the same file that cannot be located is forgotten too.
  [[nodiscard]] StorageResult<Extent> find_extent(uint64_t height);

  // Checks the whole index of the next 16 files, in a ring, and forgets the heights that each has lost. Returns the
  // lowest height that each held. It fails only with ErrorKind::fatal. At most one call may be in progress.
  [[nodiscard]] StorageResult<std::vector<uint64_t>> probe_files();

  RangeSet get_heights() const;
  void forget_heights(uint64_t first, uint64_t last);
  // Forgets `height` if `result` reports damage.
  template <class T>
  StorageResult<T> forget_if_damaged(uint64_t height, StorageResult<T> result) {
    if (has_error(result, ErrorKind::damaged)) forget_heights(height, height);
    return result;
  }

  // Returns the heights that are now durable. At most one call may be in progress.
  [[nodiscard]] StorageResult<RangeSet> sync();
  // The lowest first height of a file such that the files from there on take at most `max_bytes`.
  [[nodiscard]] StorageResult<uint64_t> find_first_height_within(uint64_t max_bytes);
  // Removes the files that hold only heights below `first_kept_height`.
  [[nodiscard]] StorageResult<> prune(uint64_t first_kept_height);

  Path get_path(uint64_t height) const;

 private:
  struct IndexEntry {
    uint64_t offset = 0;
    uint64_t size = 0;
    uint64_t record_checksum = 0;
    TUVALO_FIELDS(offset, size, record_checksum)
    bool operator==(const IndexEntry&) const = default;

    // An empty record does not extend the file to its offset.
    bool is_within(uint64_t file_size) const { return size == 0 || (size <= file_size && offset <= file_size - size); }
  };
  struct WritableFile {
    FilePtr file;
    uint64_t size = 0;
  };

  uint64_t get_entry_offset(uint64_t height) const;
  void close_readable_files();
  StorageResult<FilePtr> open_readable(uint64_t height);
  StorageResult<WritableFile*> open_writable(uint64_t height);
  StorageResult<> write_entry(File& file, uint64_t height, const IndexEntry& entry) const;
  StorageResult<IndexEntry> read_entry(File& file, uint64_t height) const;
  StorageResult<IndexEntry> decode_entry(ByteView bytes, uint64_t height) const;
  StorageResult<Extent> read_extent(uint64_t height);
  // These three require write_mutex_, or a repair between a check and its outcome would be forgotten.
  StorageResult<std::vector<uint64_t>> find_lost_heights(uint64_t file_number) const;
  StorageResult<> check_file(uint64_t file_number);
  StorageResult<> load_file_sizes();
  StorageResult<> apply_replacements(const std::map<uint64_t, IndexEntry>& replacements);

  FileSystem& file_system_;
  const Path directory_;
  const uint32_t heights_per_file_;
  uint64_t probe_height_ = 0;

  std::mutex write_mutex_;
  std::map<uint64_t, WritableFile> dirty_files_;  // by file number
  bool is_directory_dirty_ = true;
  std::optional<std::map<uint64_t, uint64_t>> file_sizes_;  // by file number; only a log that is pruned loads them

  std::mutex cache_mutex_;
  std::array<std::pair<uint64_t, FilePtr>, 256> readable_files_;  // file number and file, at that number's remainder

  mutable std::shared_mutex mutex_;
  RangeSet heights_;
  RangeSet promised_heights_;  // returned by the last sync, or by the one in progress
  // New entries of promised heights. They reach the file only after their record is durable.
  std::map<uint64_t, IndexEntry> replacements_;
};

}  // namespace tuvalo::storage
