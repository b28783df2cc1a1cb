#include "gateway/journal.hpp"

#include <spdlog/spdlog.h>

namespace tuvalo::gateway {

constexpr uint64_t max_file_bytes = 64 << 20;

Result<> Journal::open_files(const storage::Path& directory, const storage::JournalReader& reader) {
  auto files = storage::RecordJournal::open(environment_.file_system, directory, reader);
  if (!files) return make_error("{}", files.error().message);
  files_ = std::move(*files);
  if (const uint64_t byte_count = files_->get_skipped_byte_count(); byte_count > 0) {
    spdlog::warn("skipped {} damaged bytes in {}", byte_count, directory.string());
  }
  return {};
}

void Journal::flush() {
  if (const auto flushed = files_->flush(); !flushed) on_failure_({flushed.error().message});
}

void Journal::start_sync(Task on_synced) {
  if (is_syncing_) return;
  flush();
  const uint64_t byte_count = files_->get_flushed_byte_count();
  if (std::exchange(synced_byte_count_, byte_count) == byte_count) return;
  is_syncing_ = true;
  run_in_background(environment_.sync_runner, files_->make_sync_task(), [this, on_synced = std::move(on_synced)] {
    is_syncing_ = false;
    // A compaction starts with a sync on this thread, which is shortest now.
    if (files_->get_flushed_byte_count() > max_file_bytes) compact();
    on_synced();
  });
}

void Journal::compact() {
  auto task = start_compaction_(*files_);
  if (!task) return on_failure_({task.error().message});
  synced_byte_count_ = UINT64_MAX;  // The new file counts from zero, and the next start_sync() must not be skipped.
  run_in_background(environment_.compaction_runner, std::move(*task), [] {});
}

storage::StorageResult<> Journal::close(ByteView last_record) {
  TUVALO_TRY(files_->flush().and_then(files_->make_sync_task()));
  append(last_record);
  return files_->flush().and_then(files_->make_sync_task());
}

void Journal::run_in_background(TaskRunner& runner, storage::RecordJournal::BackgroundTask task, Task on_success) {
  runner.post([this, task = std::move(task), on_success = std::move(on_success)] {
    const storage::StorageResult<> done = task();
    if (done) return loop_.post(on_success);
    loop_.post([this, message = done.error().message] { on_failure_({message}); });
  });
}

}  // namespace tuvalo::gateway
