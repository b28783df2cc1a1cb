#include "storage/record_journal.hpp"

#include "storage/format.hpp"

namespace tuvalo::storage {
namespace {

// Checkpoint N covers the record files up to N. A record is a u32 size and a frame.
constexpr std::string_view checkpoint_suffix = ".checkpoint";
constexpr std::string_view unfinished_checkpoint_suffix = ".checkpoint.tmp";
constexpr std::string_view records_suffix = ".records";

StorageResult<> name_path(const Result<>& result, const Path& path) {
  if (result) return {};
  return make_storage_error(ErrorKind::damaged, "{} is damaged: {}", path.string(), result.error().message);
}

// Returns the number of bytes skipped.
StorageResult<uint64_t> read_records(FileSystem& file_system, const Path& path, const JournalReader& reader) {
  // A killed process may have left records in the page cache only, and later synced ones build on them.
  TUVALO_TRY(TUVALO_TRY(file_system.open_file(path, OpenMode::existing))->sync());
  const Bytes contents = TUVALO_TRY(file_system.read_file(path));
  ByteView rest = contents;
  while (rest.size() >= sizeof(uint32_t)) {
    const size_t size = Decoder(rest).read<uint32_t>();
    if (size > rest.size() - sizeof(uint32_t)) break;
    const auto record = open_frame(FrameType::journal_record, rest.subspan(sizeof(uint32_t), size), path);
    if (!record && record.error().kind == ErrorKind::damaged) break;
    if (!record) return tl::unexpected(record.error());
    TUVALO_TRY(name_path(reader.on_record(*record), path));
    rest = rest.subspan(sizeof(uint32_t) + size);
  }
  return rest.size();
}

struct ReadSummary {
  uint64_t last_number = 0;
  uint64_t skipped_byte_count = 0;
};

StorageResult<ReadSummary> read_files(FileSystem& file_system, const Path& directory, uint64_t max_number,
                                      const JournalReader& reader) {
  ReadSummary summary;
  const std::vector<uint64_t> checkpoints = TUVALO_TRY(list_numbered_files(file_system, directory, checkpoint_suffix));
  if (!checkpoints.empty()) {
    summary.last_number = checkpoints.back();
    const Path path = directory / format_numbered_name(summary.last_number, checkpoint_suffix);
    const Bytes checkpoint = TUVALO_TRY(read_framed_file(file_system, FrameType::journal_checkpoint, path));
    TUVALO_TRY(name_path(reader.on_checkpoint(checkpoint), path));
  }
  for (const uint64_t number : TUVALO_TRY(list_numbered_files(file_system, directory, records_suffix))) {
    if (number <= summary.last_number || number > max_number) continue;
    summary.last_number = number;
    summary.skipped_byte_count +=
        TUVALO_TRY(read_records(file_system, directory / format_numbered_name(number, records_suffix), reader));
  }
  return summary;
}

StorageResult<> remove_files_below(FileSystem& file_system, const Path& directory, std::string_view suffix,
                                   uint64_t end_number) {
  for (const uint64_t number : TUVALO_TRY(list_numbered_files(file_system, directory, suffix))) {
    if (number < end_number) TUVALO_TRY(file_system.remove_file(directory / format_numbered_name(number, suffix)));
  }
  return {};
}

}  // namespace

StorageResult<RecordJournal> RecordJournal::open(FileSystem& file_system, const Path& directory,
                                                 const JournalReader& reader) {
  RecordJournal journal(file_system, directory);
  journal.lock_ = TUVALO_TRY(file_system.lock_directory(directory));
  const ReadSummary summary = TUVALO_TRY(read_files(file_system, directory, UINT64_MAX, reader));
  journal.file_number_ = summary.last_number;
  journal.skipped_byte_count_ = summary.skipped_byte_count;
  TUVALO_TRY(journal.start_next_file());
  return journal;
}

StorageResult<> RecordJournal::start_next_file() {
  const Path path = directory_ / format_numbered_name(++file_number_, records_suffix);
  file_ = TUVALO_TRY(file_system_->open_file(path, OpenMode::truncate));
  offset_ = 0;
  return file_system_->sync_directory(directory_);
}

void RecordJournal::append(ByteView record) { Encoder(buffer_).write(make_frame(FrameType::journal_record, record)); }

StorageResult<> RecordJournal::flush() {
  if (buffer_.empty()) return {};
  TUVALO_TRY(file_->write(offset_, buffer_));
  offset_ += buffer_.size();
  buffer_.clear();
  return {};
}

RecordJournal::BackgroundTask RecordJournal::make_sync_task() const {
  return [file = file_] { return file->sync(); };
}

StorageResult<RecordJournal::BackgroundTask> RecordJournal::start_compaction(JournalReader reader,
                                                                             std::function<Bytes()> make_checkpoint) {
  TUVALO_TRY(flush());
  // Otherwise a power loss could keep records of the next file and lose earlier ones.
  TUVALO_TRY(file_->sync());
  const uint64_t last_number = file_number_;
  TUVALO_TRY(start_next_file());
  return [&file_system = *file_system_, directory = directory_, last_number, reader = std::move(reader),
          make_checkpoint = std::move(make_checkpoint)]() -> StorageResult<> {
    TUVALO_TRY(read_files(file_system, directory, last_number, reader));
    TUVALO_TRY(file_system.replace_file(directory / format_numbered_name(last_number, checkpoint_suffix),
                                        make_frame(FrameType::journal_checkpoint, make_checkpoint())));
    TUVALO_TRY(remove_files_below(file_system, directory, checkpoint_suffix, last_number));
    TUVALO_TRY(remove_files_below(file_system, directory, unfinished_checkpoint_suffix, last_number));
    return remove_files_below(file_system, directory, records_suffix, last_number + 1);
  };
}

}  // namespace tuvalo::storage
