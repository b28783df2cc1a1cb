// A checkpoint and the records appended after it, for a state that one thread keeps in memory.
//
// A flushed record survives the death of the process, and a synced one a power loss. Compaction rebuilds the state from
// the files on another thread, so the appending thread pauses only to start the next file.
#pragma once

#include <functional>

#include "storage/file_system.hpp"

namespace tuvalo::storage {

struct JournalReader {
  // Called first, if there is a checkpoint.
  std::function<Result<>(ByteView checkpoint)> on_checkpoint;
  std::function<Result<>(ByteView record)> on_record;
  // For data that its owner can do without: damaged records and missing files are skipped instead of being errors.
  bool tolerates_loss = false;
};

// Not thread-safe, but the tasks that it returns may run on other threads, compactions in the order returned.
class RecordJournal {
 public:
  using BackgroundTask = std::function<StorageResult<>()>;

  // Locks `directory` and passes its contents to `reader`. A file's unsynced tail is skipped from its first
  // damaged record on. Damage to a synced record, or a missing file, is ErrorKind::damaged.
  [[nodiscard]] static StorageResult<RecordJournal> open(FileSystem& file_system, const Path& directory,
                                                         const JournalReader& reader);

  uint64_t get_skipped_byte_count() const { return skipped_byte_count_; }
  // Since open() or the last start_compaction().
  uint64_t get_flushed_byte_count() const { return offset_; }

  // Closes the file and releases the lock until the next write, which fails if another process has opened the journal
  // meanwhile. Call it only when every flushed record is synced.
  void close_file();

  void append(ByteView record);
  [[nodiscard]] StorageResult<> flush();
  BackgroundTask make_sync_task() const;
  // Records that a sync has covered the first `byte_count` flushed bytes, so that open() can tell damage to them from a
  // power loss.
  [[nodiscard]] StorageResult<> write_sync_marker(uint64_t byte_count);

  // Syncs, and starts a new file. The task passes everything before it to `reader`, stores what `make_checkpoint` then
  // returns, and removes the files that it has read.
  [[nodiscard]] StorageResult<BackgroundTask> start_compaction(JournalReader reader,
                                                               std::function<Bytes()> make_checkpoint);

 private:
  RecordJournal(FileSystem& file_system, Path directory)
      : file_system_(&file_system), directory_(std::move(directory)) {}
  StorageResult<> start_next_file();
  StorageResult<> reopen_file();

  FileSystem* file_system_;
  Path directory_;
  std::unique_ptr<DirectoryLock> lock_;
  uint64_t skipped_byte_count_ = 0;
  uint64_t file_number_ = 0;
  FilePtr file_;  // Null after close_file().
  uint64_t offset_ = 0;
  Bytes buffer_;
};

}  // namespace tuvalo::storage
