#include "gateway/journal.hpp"

#include <spdlog/spdlog.h>

#include "crypto/aead.hpp"

namespace tuvalo::gateway {
namespace {

constexpr uint8_t encryption_marker = 0xff;
constexpr std::string_view records_context = "gateway/journal-records-1";
constexpr std::string_view checkpoint_context = "gateway/journal-checkpoint-1";

bool is_encrypted(ByteView bytes) { return !bytes.empty() && bytes.front() == encryption_marker; }

Bytes encrypt_bytes(const crypto::SecretKey& key, std::string_view context, ByteView plaintext,
                    crypto::RandomSource& random) {
  Bytes bytes = crypto::seal_bytes(key, to_bytes(context), plaintext, random);
  bytes.insert(bytes.begin(), encryption_marker);
  return bytes;
}

Result<Bytes> decrypt_bytes(const crypto::SecretKey& key, std::string_view context, ByteView bytes) {
  return crypto::open_bytes(key, to_bytes(context), bytes.subspan(1));
}

}  // namespace

storage::JournalReader make_decrypting_reader(const storage::JournalReader& reader, const crypto::SecretKey& key) {
  const auto on_checkpoint = [=](ByteView bytes) -> Result<> {
    if (!is_encrypted(bytes)) return reader.on_checkpoint(bytes);
    return reader.on_checkpoint(TUVALO_TRY(decrypt_bytes(key, checkpoint_context, bytes)));
  };
  const auto on_record = [=](ByteView bytes) -> Result<> {
    if (!is_encrypted(bytes)) return reader.on_record(bytes);
    const Bytes records = TUVALO_TRY(decrypt_bytes(key, records_context, bytes));
    for (ByteView rest = records; !rest.empty();) {
      const size_t end = sizeof(uint32_t) + Decoder(rest).read<uint32_t>();
      if (end > rest.size()) return make_error("an encrypted record is truncated");
      TUVALO_TRY(reader.on_record(rest.first(end).subspan(sizeof(uint32_t))));
      rest = rest.subspan(end);
    }
    return {};
  };
  return {on_checkpoint, on_record};
}

Error make_damaged_journal_error(std::string_view cause, const storage::Path& directory) {
  return {
      fmt::format("{}; unless the disk is full or unreadable, restore {} from a backup, or move it away to start "
                  "without its history",
                  cause, directory.string())};
}

storage::JournalReader Journal::add_decryption(const storage::JournalReader& reader) const {
  storage::JournalReader result = key_ ? make_decrypting_reader(reader, *key_) : reader;
  result.tolerates_loss = loss_policy_ == LossPolicy::skip;
  return result;
}

Bytes Journal::encrypt_checkpoint(Bytes checkpoint) const {
  return key_ ? encrypt_bytes(*key_, checkpoint_context, checkpoint, environment_.random) : std::move(checkpoint);
}

Result<> Journal::open_files(const storage::Path& directory, const storage::JournalReader& reader) {
  auto files = storage::RecordJournal::open(environment_.file_system, directory, reader);
  if (storage::has_error(files, storage::ErrorKind::damaged)) {
    return tl::unexpected(make_damaged_journal_error(files.error().message, directory));
  }
  if (!files) return make_error("{}", files.error().message);
  files_ = std::move(*files);
  if (const uint64_t byte_count = files_->get_skipped_byte_count(); byte_count > 0) {
    spdlog::warn("skipped {} damaged bytes in {}", byte_count, directory.string());
  }
  return {};
}

void Journal::append(ByteView record) {
  if (!is_closed_) append_record(record);
}

void Journal::append_record(ByteView record) {
  if (!key_) return files_->append(record);
  Encoder encoder(unencrypted_records_);
  encoder.write(static_cast<uint32_t>(record.size()));
  encoder.write_bytes(record);
}

storage::StorageResult<> Journal::write_records() {
  if (!unencrypted_records_.empty())
    files_->append(encrypt_bytes(*key_, records_context, unencrypted_records_, environment_.random));
  unencrypted_records_ = Bytes();
  return files_->flush();
}

void Journal::fail(const std::string& message) {
  has_failed_ = true;
  on_failure_({message});
}

void Journal::flush() {
  if (is_closed_) return;
  if (const auto flushed = write_records(); !flushed) fail(flushed.error().message);
}

void Journal::start_sync(Task on_synced) {
  if (is_syncing_ || is_closed_) return;
  flush();
  if (has_failed_ && loss_policy_ == LossPolicy::fail) return;
  const uint64_t byte_count = files_->get_flushed_byte_count();
  if (std::exchange(synced_byte_count_, byte_count) == byte_count) return;
  is_syncing_ = true;
  run_in_background(environment_.sync_runner, files_->make_sync_task(), [this, on_synced = std::move(on_synced)] {
    is_syncing_ = false;
    if (is_closed_) return;
    write_sync_marker();
    // A compaction starts with a sync on this thread, which is shortest now.
    if (files_->get_flushed_byte_count() > environment_.max_file_bytes) compact();
    on_synced();
  });
}

void Journal::write_sync_marker() {
  if (synced_byte_count_ == UINT64_MAX) return;  // A compaction has replaced the file.
  const bool is_fully_synced = synced_byte_count_ == files_->get_flushed_byte_count();
  if (const auto written = files_->write_sync_marker(synced_byte_count_); !written) fail(written.error().message);
  // The marker alone is no reason for another sync.
  if (is_fully_synced) synced_byte_count_ = files_->get_flushed_byte_count();
}

void Journal::compact() {
  auto task = start_compaction_(*files_);
  if (!task) return fail(task.error().message);
  synced_byte_count_ = UINT64_MAX;  // The new file counts from zero, and the next start_sync() must not be skipped.
  run_in_background(environment_.compaction_runner, std::move(*task), [] {});
}

storage::StorageResult<> Journal::close(ByteView last_record) {
  TUVALO_TRY(write_records().and_then(files_->make_sync_task()));
  append_record(last_record);
  TUVALO_TRY(write_records().and_then(files_->make_sync_task()));
  return files_->write_sync_marker(files_->get_flushed_byte_count()).and_then(files_->make_sync_task());
}

void Journal::start_close(std::optional<Bytes> last_record, Task on_closed) {
  if (files_) flush();
  is_closed_ = true;
  const auto close_files = [this, last_record = has_failed_ ? std::nullopt : std::move(last_record),
                            on_closed = std::move(on_closed)] {
    if (const auto closed = last_record ? close(*last_record) : storage::StorageResult<>(); !closed)
      spdlog::warn("{}", closed.error().message);
    files_.reset();
    loop_.post(on_closed);
  };
  environment_.compaction_runner.post([this, close_files] { environment_.sync_runner.post(close_files); });
}

bool Journal::close_idle_file() {
  if (is_syncing_ || !unencrypted_records_.empty() || synced_byte_count_ != files_->get_flushed_byte_count())
    return false;
  files_->close_file();
  return true;
}

void Journal::run_in_background(TaskRunner& runner, storage::RecordJournal::BackgroundTask task, Task on_success) {
  runner.post([this, task = std::move(task), on_success = std::move(on_success)] {
    const storage::StorageResult<> done = task();
    if (done) return loop_.post(on_success);
    loop_.post([this, message = done.error().message] { fail(message); });
  });
}

}  // namespace tuvalo::gateway
