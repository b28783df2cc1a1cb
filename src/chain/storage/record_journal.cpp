#include "storage/record_journal.hpp"

#include "storage/format.hpp"

namespace tuvalo::storage {
namespace {

// Checkpoint N covers the record files up to N. A record is a u32 size and a frame.
constexpr std::string_view checkpoint_suffix = ".checkpoint";
constexpr std::string_view unfinished_checkpoint_suffix = ".checkpoint.tmp";
constexpr std::string_view records_suffix = ".records";

// Between the records are sync markers: this tag in place of a size, the u64 number of the file's bytes that were
// synced, and a checksum. A file starts with one, except in releases up to 0.4.0, which wrote none.
constexpr uint32_t sync_marker_tag = 0xf5'4e'59'53;
constexpr size_t sync_marker_size = sizeof(uint32_t) + 2 * sizeof(uint64_t);

Bytes make_sync_marker(uint64_t byte_count) {
  return encode(sync_marker_tag, byte_count, compute_checksum(encode(byte_count)));
}

// Returns the synced byte count of the marker at the start of `bytes`.
std::optional<uint64_t> parse_sync_marker(ByteView bytes) {
  Decoder decoder(bytes);
  if (bytes.size() < sync_marker_size || decoder.read<uint32_t>() != sync_marker_tag) return std::nullopt;
  const auto byte_count = decoder.read<uint64_t>();
  if (!std::ranges::equal(bytes.first(sync_marker_size), make_sync_marker(byte_count))) return std::nullopt;
  return byte_count;
}

// Returns the payload of the record at the start of `bytes`.
StorageResult<ByteView> parse_record(ByteView bytes, const Path& path) {
  Decoder decoder(bytes);
  const size_t size = decoder.read<uint32_t>();
  if (!decoder.is_valid() || size > decoder.get_remaining().size()) {
    return make_storage_error(ErrorKind::damaged, "{} is damaged: a record is truncated", path.string());
  }
  return open_frame(FrameType::journal_record, decoder.get_remaining().first(size), path);
}

// A power loss can keep later pages of an unsynced tail and lose earlier ones, so only a marker proves a sync. In a
// file without markers, any later record may have been synced.
bool may_have_been_synced(ByteView contents, size_t damage_offset, const Path& path) {
  const bool has_markers = parse_sync_marker(contents).has_value();
  const Bytes frame_header = make_frame(FrameType::journal_record, {});
  const ByteView frame_start = ByteView(frame_header).first(sizeof(uint32_t));
  for (ByteView rest = contents.subspan(damage_offset); rest.size() >= sync_marker_size; rest = rest.subspan(1)) {
    if (parse_sync_marker(rest).value_or(0) > damage_offset) return true;
    const bool starts_frame = std::ranges::equal(rest.subspan(sizeof(uint32_t), frame_start.size()), frame_start);
    if (!has_markers && starts_frame && parse_record(rest, path)) return true;
  }
  return false;
}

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
  while (!rest.empty()) {
    if (parse_sync_marker(rest)) {
      rest = rest.subspan(sync_marker_size);
      continue;
    }
    const auto record = parse_record(rest, path);
    if (has_error(record, ErrorKind::damaged)) break;
    if (!record) return tl::unexpected(record.error());
    TUVALO_TRY(name_path(reader.on_record(*record), path));
    rest = rest.subspan(sizeof(uint32_t) + frame_overhead_size + record->size());
  }
  const size_t offset = contents.size() - rest.size();
  if (!reader.tolerates_loss && may_have_been_synced(contents, offset, path)) {
    return make_storage_error(ErrorKind::damaged, "{} is damaged at byte {}, among its synced records", path.string(),
                              offset);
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
  const std::vector<uint64_t> numbers = TUVALO_TRY(list_numbered_files(file_system, directory, records_suffix));
  const auto make_missing_error = [&] {
    return make_storage_error(ErrorKind::damaged, "{} is missing, and no checkpoint covers it",
                              (directory / format_numbered_name(summary.last_number + 1, records_suffix)).string());
  };
  // The file after a checkpoint is created before the checkpoint.
  const bool lacks_last_file = !checkpoints.empty() && (numbers.empty() || numbers.back() <= summary.last_number);
  if (lacks_last_file && !reader.tolerates_loss) return make_missing_error();
  for (const uint64_t number : numbers) {
    if (number <= summary.last_number || number > max_number) continue;
    if (number != summary.last_number + 1 && !reader.tolerates_loss) return make_missing_error();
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
  TUVALO_TRY(write_sync_marker(0));
  TUVALO_TRY(file_->sync());
  return file_system_->sync_directory(directory_);
}

void RecordJournal::close_file() {
  file_.reset();
  lock_.reset();
}

StorageResult<> RecordJournal::reopen_file() {
  if (file_) return {};
  const Path path = directory_ / format_numbered_name(file_number_, records_suffix);
  FilePtr file = TUVALO_TRY(file_system_->open_file(path, OpenMode::existing));
  if (const uint64_t size = TUVALO_TRY(file->get_size()); size != offset_)
    return make_storage_error(ErrorKind::damaged, "{} has {} bytes, expected {}", path.string(), size, offset_);
  lock_ = TUVALO_TRY(file_system_->lock_directory(directory_));
  file_ = std::move(file);
  return {};
}

void RecordJournal::append(ByteView record) { Encoder(buffer_).write(make_frame(FrameType::journal_record, record)); }

StorageResult<> RecordJournal::flush() {
  if (buffer_.empty()) return {};
  TUVALO_TRY(reopen_file());
  TUVALO_TRY(file_->write(offset_, buffer_));
  offset_ += buffer_.size();
  buffer_ = Bytes();  // A process can have thousands of journals, so none keeps the capacity of its largest write.
  return {};
}

RecordJournal::BackgroundTask RecordJournal::make_sync_task() const {
  return [file = file_] { return file ? file->sync() : StorageResult<>(); };
}

StorageResult<> RecordJournal::write_sync_marker(uint64_t byte_count) {
  Encoder(buffer_).write_bytes(make_sync_marker(byte_count));
  return flush();
}

StorageResult<RecordJournal::BackgroundTask> RecordJournal::start_compaction(JournalReader reader,
                                                                             std::function<Bytes()> make_checkpoint) {
  TUVALO_TRY(reopen_file());
  TUVALO_TRY(flush());
  // Otherwise a power loss could keep records of the next file and lose earlier ones.
  TUVALO_TRY(file_->sync());
  TUVALO_TRY(write_sync_marker(offset_));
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
