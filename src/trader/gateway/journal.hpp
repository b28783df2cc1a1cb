// A state's journal, with its syncs and compactions on other threads. A flushed record survives the death of the
// process, and a synced one a power loss. With a key, the records of each flush are encrypted together, and so is each
// checkpoint.
#pragma once

#include "crypto/random.hpp"
#include "crypto/secret.hpp"
#include "storage/record_journal.hpp"
#include "util/codec.hpp"
#include "util/task_runner.hpp"

namespace tuvalo::gateway {

// `State` has a type Record, apply(), encode_checkpoint() and a static decode_checkpoint().
template <class State>
storage::JournalReader make_journal_reader(State& state) {
  const auto on_checkpoint = [&state](ByteView bytes) -> Result<> {
    state = TUVALO_TRY(State::decode_checkpoint(bytes));
    return {};
  };
  const auto on_record = [&state](ByteView bytes) -> Result<> {
    state.apply(TUVALO_TRY(decode_trusted<typename State::Record>(bytes)));
    return {};
  };
  return {on_checkpoint, on_record};
}

// Decrypts what is encrypted, and passes the rest on unchanged. No encoding of a State may start with the byte 0xff.
storage::JournalReader make_decrypting_reader(const storage::JournalReader& reader, const crypto::SecretKey& key);

Error make_damaged_journal_error(std::string_view cause, const storage::Path& directory);

inline constexpr uint64_t default_max_journal_file_bytes = 64 << 20;
// With many accounts, whose journals are read several at a time.
inline constexpr uint64_t hosted_max_journal_file_bytes = 4 << 20;

struct JournalEnvironment {
  storage::FileSystem& file_system;
  TaskRunner& sync_runner;
  TaskRunner& compaction_runner;  // A compaction takes seconds, so it must not share a thread with the syncs.
  crypto::RandomSource& random = crypto::get_system_random();
  uint64_t max_file_bytes = default_max_journal_file_bytes;  // A compaction or a start reads a whole file into memory.
};

// What a journal does about damaged records and missing files.
enum class LossPolicy : uint8_t { fail, skip };

// Use it on `loop` only, which also runs the handlers.
class Journal {
 public:
  Journal(JournalEnvironment environment, TaskRunner& loop, std::function<void(const Error&)> on_failure,
          LossPolicy loss_policy = LossPolicy::fail)
      : environment_(environment), loop_(loop), on_failure_(std::move(on_failure)), loss_policy_(loss_policy) {}

  // Restores `state` from `directory`. With `key`, the next compaction removes any unencrypted files.
  template <class State>
  [[nodiscard]] Result<> open(const storage::Path& directory, State& state,
                              const std::optional<crypto::SecretKey>& key = std::nullopt) {
    key_ = key;
    start_compaction_ = [this](storage::RecordJournal& files) {
      const auto copy = std::make_shared<State>();
      return files.start_compaction(add_decryption(make_journal_reader(*copy)),
                                    [this, copy] { return encrypt_checkpoint(copy->encode_checkpoint()); });
    };
    return open_files(directory, add_decryption(make_journal_reader(state)));
  }

  void append(ByteView record);
  void flush();
  // Calls `on_synced` once everything appended so far is durable. Does nothing while a sync runs, or if nothing was
  // appended since the last.
  void start_sync(Task on_synced);
  void compact();
  // Makes everything durable, and only then `last_record`. Call it once all threads have stopped.
  [[nodiscard]] storage::StorageResult<> close(ByteView last_record);
  // As close(), or without `last_record` only flushes, after the running syncs and compactions. Nothing is written
  // after this call. `on_closed` runs on the loop.
  void start_close(std::optional<Bytes> last_record, Task on_closed);

  // Leaves no file descriptor open while the journal is idle. See storage::RecordJournal.
  // Returns false, and does nothing, unless every record is synced.
  bool close_idle_file();

 private:
  storage::JournalReader add_decryption(const storage::JournalReader& reader) const;
  Bytes encrypt_checkpoint(Bytes checkpoint) const;
  storage::StorageResult<> write_records();
  void append_record(ByteView record);
  void write_sync_marker();
  void fail(const std::string& message);
  Result<> open_files(const storage::Path& directory, const storage::JournalReader& reader);
  void run_in_background(TaskRunner& runner, storage::RecordJournal::BackgroundTask task, Task on_success);

  JournalEnvironment environment_;
  TaskRunner& loop_;
  std::function<void(const Error&)> on_failure_;
  LossPolicy loss_policy_;
  std::function<storage::StorageResult<storage::RecordJournal::BackgroundTask>(storage::RecordJournal&)>
      start_compaction_;
  std::optional<storage::RecordJournal> files_;
  std::optional<crypto::SecretKey> key_;
  Bytes unencrypted_records_;  // each after its size
  uint64_t synced_byte_count_ = 0;
  bool is_syncing_ = false;
  bool is_closed_ = false;
  bool has_failed_ = false;  // A later sync could succeed without the records that a failure lost.
};

}  // namespace tuvalo::gateway
