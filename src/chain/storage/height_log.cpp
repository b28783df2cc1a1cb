#include "storage/height_log.hpp"

#include "storage/format.hpp"

namespace tuvalo::storage {
namespace {

constexpr std::string_view file_suffix = ".heights";
constexpr size_t entry_size = 32;
// The header has the size of an entry, so that no entry crosses a sector boundary.
constexpr size_t header_size = entry_size;
constexpr size_t min_writeback_bytes = 64 << 10;
constexpr size_t probed_file_count = 16;

struct FileHeader {
  uint64_t first_height = 0;
  uint64_t height_count = 0;
  TUVALO_FIELDS(first_height, height_count)
};

StorageResult<FileHeader> read_header(File& file, const Path& path) {
  FixedBytes<header_size> frame{};
  TUVALO_TRY(file.read(0, frame));
  return decode_stored<FileHeader>(TUVALO_TRY(open_frame(FrameType::height_file_header, frame, path)), path);
}

}  // namespace

HeightLog::HeightLog(FileSystem& file_system, Path directory, uint32_t heights_per_file, RangeSet heights)
    : file_system_(file_system),
      directory_(std::move(directory)),
      heights_per_file_(heights_per_file),
      heights_(heights),
      promised_heights_(std::move(heights)) {}

Path HeightLog::get_path(uint64_t height) const {
  return directory_ / format_numbered_name(height - height % heights_per_file_, file_suffix);
}

uint64_t HeightLog::get_entry_offset(uint64_t height) const {
  return header_size + height % heights_per_file_ * entry_size;
}

StorageResult<std::optional<uint32_t>> HeightLog::read_heights_per_file(FileSystem& file_system,
                                                                        const Path& directory) {
  const std::vector<uint64_t> first_heights = TUVALO_TRY(list_numbered_files(file_system, directory, file_suffix));
  for (const uint64_t first_height : first_heights) {
    const Path path = directory / format_numbered_name(first_height, file_suffix);
    const FilePtr file = TUVALO_TRY(file_system.open_file(path, OpenMode::existing));
    StorageResult<FileHeader> header = read_header(*file, path);
    if (has_error(header, ErrorKind::damaged)) continue;
    if (const uint64_t count = TUVALO_TRY(header).height_count; is_valid_height_count(count)) return count;
  }
  return std::nullopt;
}

StorageResult<RangeSet> HeightLog::scan_heights() const {
  const std::vector<uint64_t> first_heights = TUVALO_TRY(list_numbered_files(file_system_, directory_, file_suffix));
  RangeSet heights;
  for (const uint64_t first_height : first_heights) {
    const FilePtr file = TUVALO_TRY(file_system_.open_file(get_path(first_height), OpenMode::existing));
    TUVALO_TRY(file->sync());
    for (uint64_t height = first_height; height < first_height + heights_per_file_; ++height) {
      if (read_entry(*file, height)) heights.insert(height);
    }
  }
  return heights;
}

StorageResult<HeightLog::WritableFile*> HeightLog::open_writable(uint64_t height) {
  const uint64_t file_number = height / heights_per_file_;
  if (const auto found = dirty_files_.find(file_number); found != dirty_files_.end()) return &found->second;
  const Path path = get_path(height);
  FilePtr file = TUVALO_TRY(file_system_.open_file(path, OpenMode::create));
  const uint64_t size = TUVALO_TRY(file->get_size());
  StorageResult<FileHeader> header = read_header(*file, path);
  if (has_error(header, ErrorKind::damaged)) {
    header = FileHeader{file_number * heights_per_file_, heights_per_file_};
    TUVALO_TRY(file->write(0, make_frame(FrameType::height_file_header, encode(*header))));
    is_directory_dirty_ = true;
    close_readable_files();
  }
  TUVALO_TRY(header);
  const uint64_t index_end = header_size + heights_per_file_ * entry_size;
  return &(dirty_files_[file_number] = {std::move(file), std::max(size, index_end)});
}

StorageResult<> HeightLog::write_entry(File& file, uint64_t height, const IndexEntry& entry) const {
  return file.write(get_entry_offset(height), encode(entry, compute_checksum(encode(entry), height)));
}

StorageResult<HeightLog::IndexEntry> HeightLog::read_entry(File& file, uint64_t height) const {
  FixedBytes<entry_size> bytes{};
  TUVALO_TRY(file.read(get_entry_offset(height), bytes));
  Decoder decoder(bytes);
  const auto entry = decoder.read<IndexEntry>();
  if (decoder.read<uint64_t>() != compute_checksum(ByteView(bytes).first(entry_size - 8), height)) {
    return make_storage_error(ErrorKind::damaged, "{} is damaged: invalid index entry for height {}",
                              get_path(height).string(), height);
  }
  return entry;
}

StorageResult<> HeightLog::put_record(uint64_t height, ByteView record) {
  const uint64_t checksum = compute_checksum(record, height);
  const std::lock_guard write_lock(write_mutex_);
  WritableFile& writable = *TUVALO_TRY(open_writable(height));
  const IndexEntry entry{writable.size, record.size(), checksum};
  TUVALO_TRY(writable.file->write(entry.offset, record));
  writable.size += record.size();
  if (record.size() >= min_writeback_bytes) writable.file->start_writeback(entry.offset, record.size());

  const std::lock_guard lock(mutex_);
  if (promised_heights_.contains(height) || replacements_.contains(height)) {
    replacements_[height] = entry;
  } else {
    TUVALO_TRY(write_entry(*writable.file, height, entry));
  }
  heights_.insert(height);
  return {};
}

// An open file would keep the space of a removed one, and hide a new one of the same name.
void HeightLog::close_readable_files() {
  const std::lock_guard lock(cache_mutex_);
  readable_files_ = {};
}

StorageResult<FilePtr> HeightLog::open_readable(uint64_t height) {
  const uint64_t file_number = height / heights_per_file_;
  const std::lock_guard lock(cache_mutex_);
  auto& [cached_number, cached_file] = readable_files_[file_number % readable_files_.size()];
  if (cached_file && cached_number == file_number) return cached_file;
  StorageResult<FilePtr> file = file_system_.open_file(get_path(height), OpenMode::existing);
  if (has_error(file, ErrorKind::missing)) file.error().kind = ErrorKind::damaged;
  cached_file = TUVALO_TRY(file);
  cached_number = file_number;
  return cached_file;
}

StorageResult<HeightLog::Extent> HeightLog::read_extent(uint64_t height) {
  // Held while reading the entry, because a read that overlaps a write may see half of it.
  const std::shared_lock lock(mutex_);
  if (!heights_.contains(height)) {
    return make_storage_error(ErrorKind::missing, "{} has no record of height {}", directory_.string(), height);
  }
  const FilePtr opened = TUVALO_TRY(open_readable(height));
  const auto replacement = replacements_.find(height);
  const IndexEntry entry =
      replacement != replacements_.end() ? replacement->second : TUVALO_TRY(read_entry(*opened, height));
  const uint64_t size = TUVALO_TRY(opened->get_size());
  // An empty record does not extend the file to its offset.
  if (entry.size > 0 && (entry.size > size || entry.offset > size - entry.size)) {
    return make_storage_error(ErrorKind::damaged, "{} is damaged: the record of height {} ends after the file",
                              get_path(height).string(), height);
  }
  return Extent{opened, entry.offset, static_cast<uint32_t>(entry.size), entry.record_checksum};
}

StorageResult<HeightLog::Extent> HeightLog::find_extent(uint64_t height) {
  StorageResult<Extent> extent = forget_if_damaged(height, read_extent(height));
  if (!has_error(extent, ErrorKind::damaged)) return extent;
  const uint64_t first_height = height - height % heights_per_file_;
  for (uint64_t other = first_height; other < first_height + heights_per_file_; ++other) {
    // Otherwise a repair between the lookup and its outcome would be forgotten.
    const std::lock_guard write_lock(write_mutex_);
    std::ignore = forget_if_damaged(other, read_extent(other));
  }
  return extent;
}

StorageResult<> HeightLog::probe_files() {
  const RangeSet heights = get_heights();
  const std::map<uint64_t, uint64_t>& ranges = heights.get_ranges();
  if (probe_height_ > heights.get_last()) probe_height_ = 0;
  for (size_t count = 0; count < probed_file_count && probe_height_ <= heights.get_last(); ++count) {
    const auto range = std::prev(ranges.upper_bound(probe_height_), heights.contains(probe_height_) ? 1 : 0);
    const uint64_t first = std::max(probe_height_, range->first);
    const uint64_t last = std::min(range->second, first - first % heights_per_file_ + heights_per_file_ - 1);
    for (const uint64_t height : {first, last}) {
      if (const auto extent = find_extent(height); has_error(extent, ErrorKind::fatal))
        return tl::unexpected(extent.error());
    }
    probe_height_ = last + 1;
  }
  return {};
}

StorageResult<Bytes> HeightLog::get_record(uint64_t height) {
  const Extent extent = TUVALO_TRY(find_extent(height));
  Bytes record(extent.size);
  if (!record.empty()) TUVALO_TRY(forget_if_damaged(height, extent.file->read(extent.offset, record)));
  if (compute_checksum(record, height) == extent.checksum) return record;
  forget_heights(height, height);
  return make_storage_error(ErrorKind::damaged, "{} is damaged: checksum mismatch at height {}",
                            get_path(height).string(), height);
}

std::optional<Bytes> HeightLog::find_unlisted_record(uint64_t height) {
  RangeSet heights;
  heights.insert(height);
  StorageResult<Bytes> record = HeightLog(file_system_, directory_, heights_per_file_, heights).get_record(height);
  return record ? std::optional(std::move(*record)) : std::nullopt;
}

RangeSet HeightLog::get_heights() const {
  const std::shared_lock lock(mutex_);
  return heights_;
}

void HeightLog::forget_heights(uint64_t first, uint64_t last) {
  const std::lock_guard lock(mutex_);
  heights_.erase(first, last);
}

StorageResult<> HeightLog::apply_replacements(const std::map<uint64_t, IndexEntry>& replacements) {
  std::map<Path, FilePtr> files;
  for (const auto& [height, entry] : replacements) {
    const std::lock_guard lock(mutex_);
    if (heights_.contains(height)) {
      FilePtr& file = files[get_path(height)];
      if (!file) file = TUVALO_TRY(file_system_.open_file(get_path(height), OpenMode::create));
      TUVALO_TRY(write_entry(*file, height, entry));
    }
    if (replacements_.at(height) == entry) replacements_.erase(height);
  }
  for (const auto& [path, file] : files) TUVALO_TRY(file->sync());
  return {};
}

StorageResult<RangeSet> HeightLog::sync() {
  std::unique_lock write_lock(write_mutex_);
  const auto files = std::exchange(dirty_files_, {});
  const bool is_directory_dirty = std::exchange(is_directory_dirty_, false);
  std::unique_lock lock(mutex_);
  RangeSet heights = promised_heights_ = heights_;
  const auto replacements = replacements_;
  lock.unlock();
  write_lock.unlock();
  // Otherwise the open files would grow with history until the cache is full, since all of it is scrubbed.
  close_readable_files();

  for (const auto& [number, writable] : files) TUVALO_TRY(writable.file->sync());
  if (is_directory_dirty) TUVALO_TRY(file_system_.sync_directory(directory_));
  TUVALO_TRY(apply_replacements(replacements));
  return heights;
}

StorageResult<> HeightLog::prune(uint64_t first_kept_height) {
  const uint64_t first_kept_file_height = first_kept_height - first_kept_height % heights_per_file_;
  if (first_kept_file_height == 0) return {};
  {
    const std::lock_guard write_lock(write_mutex_);
    dirty_files_.erase(dirty_files_.begin(), dirty_files_.lower_bound(first_kept_height / heights_per_file_));
    forget_heights(0, first_kept_file_height - 1);
    close_readable_files();
  }
  const std::vector<uint64_t> first_heights = TUVALO_TRY(list_numbered_files(file_system_, directory_, file_suffix));
  for (const uint64_t first_height : first_heights) {
    if (first_height < first_kept_file_height) TUVALO_TRY(file_system_.remove_file(get_path(first_height)));
  }
  return {};
}

}  // namespace tuvalo::storage
