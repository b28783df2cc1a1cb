#include "storage/height_log.hpp"

#include <spdlog/spdlog.h>

#include <ranges>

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
    StorageResult<FileHeader> header =
        file_system.open_file(path, OpenMode::existing).and_then([&](const FilePtr& file) {
          return read_header(*file, path);
        });
    if (has_error(header, ErrorKind::damaged)) continue;
    if (const uint64_t count = TUVALO_TRY(header).height_count; is_valid_height_count(count)) return count;
  }
  return std::nullopt;
}

StorageResult<RangeSet> HeightLog::scan_heights() const {
  const std::vector<uint64_t> first_heights = TUVALO_TRY(list_numbered_files(file_system_, directory_, file_suffix));
  RangeSet heights;
  for (const uint64_t first_height : first_heights) {
    StorageResult<FilePtr> opened = file_system_.open_file(get_path(first_height), OpenMode::existing);
    if (has_error(opened, ErrorKind::damaged)) continue;
    const FilePtr file = TUVALO_TRY(std::move(opened));
    TUVALO_TRY(file->sync());
    for (uint64_t height = first_height; height < first_height + heights_per_file_; ++height) {
      if (read_entry(*file, height)) heights.insert(height);
    }
  }
  return heights;
}

StorageResult<HeightLog::WritableFile*> HeightLog::open_writable(uint64_t height) {
  const uint64_t file_number = height / heights_per_file_;
  const auto found = dirty_files_.find(file_number);
  if (found != dirty_files_.end() && found->second.file->is_intact(found->second.size)) return &found->second;
  // New records would take the offsets of truncated ones, and hide the truncation.
  TUVALO_TRY(check_file(file_number));
  const Path path = get_path(height);
  TUVALO_TRY(file_system_.create_directory(directory_));
  StorageResult<FilePtr> opened = file_system_.open_file(path, OpenMode::create);
  if (!opened && has_error(file_system_.open_file(path, OpenMode::existing), ErrorKind::damaged)) {
    TUVALO_TRY(file_system_.replace_file(path, {}));
    opened = file_system_.open_file(path, OpenMode::create);
  }
  FilePtr file = TUVALO_TRY(std::move(opened));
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
  return decode_entry(bytes, height);
}

StorageResult<HeightLog::IndexEntry> HeightLog::decode_entry(ByteView bytes, uint64_t height) const {
  Decoder decoder(bytes);
  const auto entry = decoder.read<IndexEntry>();
  if (decoder.read<uint64_t>() != compute_checksum(bytes.first(entry_size - 8), height)) {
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
  if (file_sizes_) (*file_sizes_)[height / heights_per_file_] = writable.size;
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
  if (!entry.is_within(size)) {
    return make_storage_error(ErrorKind::damaged, "{} is damaged: the record of height {} ends after the file",
                              get_path(height).string(), height);
  }
  return Extent{opened, entry.offset, static_cast<uint32_t>(entry.size), entry.record_checksum};
}

StorageResult<HeightLog::Extent> HeightLog::find_extent(uint64_t height) {
  StorageResult<Extent> extent = forget_if_damaged(height, read_extent(height));
  if (!has_error(extent, ErrorKind::damaged)) return extent;
  const std::lock_guard write_lock(write_mutex_);
  TUVALO_TRY(check_file(height / heights_per_file_));
  return extent;
}

StorageResult<std::vector<uint64_t>> HeightLog::find_lost_heights(uint64_t file_number) const {
  const std::shared_lock lock(mutex_);
  const uint64_t first_height = file_number * heights_per_file_;
  const uint64_t end_height = first_height + heights_per_file_;
  // By its path, because an open file outlasts its removal.
  const StorageResult<FilePtr> file = file_system_.open_file(get_path(first_height), OpenMode::existing);
  if (has_error(file, ErrorKind::fatal)) return tl::unexpected(file.error());
  const uint64_t file_size = file ? TUVALO_TRY((*file)->get_size()) : 0;
  Bytes index(heights_per_file_ * entry_size);
  const bool has_index = file && (*file)->read(header_size, index);
  const auto find_entry = [&](uint64_t height) -> StorageResult<IndexEntry> {
    if (const auto found = replacements_.find(height); found != replacements_.end()) return found->second;
    if (!has_index) return read_entry(**file, height);
    return decode_entry(ByteView(index).subspan((height - first_height) * entry_size, entry_size), height);
  };
  std::vector<uint64_t> lost_heights;
  for (uint64_t height = first_height; height < end_height; ++height) {
    if (!heights_.contains(height)) continue;
    const StorageResult<IndexEntry> entry = file ? find_entry(height) : tl::unexpected(file.error());
    if (has_error(entry, ErrorKind::fatal)) return tl::unexpected(entry.error());
    if (!entry || !entry->is_within(file_size)) lost_heights.push_back(height);
  }
  return lost_heights;
}

StorageResult<> HeightLog::check_file(uint64_t file_number) {
  const std::vector<uint64_t> lost_heights = TUVALO_TRY(find_lost_heights(file_number));
  if (lost_heights.empty()) return {};
  spdlog::warn("{} is missing or damaged: it lacks {} heights from {} to {}", get_path(lost_heights.front()).string(),
               lost_heights.size(), lost_heights.front(), lost_heights.back());
  for (const uint64_t height : lost_heights) forget_heights(height, height);
  file_sizes_.reset();
  close_readable_files();
  return {};
}

StorageResult<std::vector<uint64_t>> HeightLog::probe_files() {
  const RangeSet heights = get_heights();
  std::vector<uint64_t> probed_heights;
  while (probed_heights.size() < probed_file_count) {
    std::optional<uint64_t> height = heights.find_next_present(probe_height_);
    if (!height) height = heights.get_first();
    if (!height || std::ranges::count(probed_heights, *height) > 0) break;
    const uint64_t file_number = *height / heights_per_file_;
    const std::lock_guard write_lock(write_mutex_);
    TUVALO_TRY(check_file(file_number));
    probed_heights.push_back(*height);
    probe_height_ = (file_number + 1) * heights_per_file_;
  }
  return probed_heights;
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

StorageResult<> HeightLog::load_file_sizes() {
  if (file_sizes_) return {};
  TUVALO_TRY(file_system_.create_directory(directory_));
  std::map<uint64_t, uint64_t> sizes;
  const std::vector<uint64_t> first_heights = TUVALO_TRY(list_numbered_files(file_system_, directory_, file_suffix));
  for (const uint64_t first_height : first_heights) {
    const StorageResult<uint64_t> size =
        file_system_.open_file(get_path(first_height), OpenMode::existing).and_then([](const FilePtr& file) {
          return file->get_size();
        });
    if (has_error(size, ErrorKind::fatal)) return tl::unexpected(size.error());
    if (size) sizes[first_height / heights_per_file_] = *size;
  }
  file_sizes_ = std::move(sizes);
  return {};
}

StorageResult<uint64_t> HeightLog::find_first_height_within(uint64_t max_bytes) {
  const std::lock_guard write_lock(write_mutex_);
  TUVALO_TRY(load_file_sizes());
  uint64_t total_bytes = 0;
  for (const auto& [file_number, size] : std::views::reverse(*file_sizes_)) {
    total_bytes += size;
    if (total_bytes > max_bytes) return (file_number + 1) * heights_per_file_;
  }
  return 0;
}

StorageResult<> HeightLog::prune(uint64_t first_kept_height) {
  const uint64_t first_kept_number = first_kept_height / heights_per_file_;
  if (first_kept_number == 0) return {};
  std::unique_lock write_lock(write_mutex_);
  TUVALO_TRY(load_file_sizes());
  dirty_files_.erase(dirty_files_.begin(), dirty_files_.lower_bound(first_kept_number));
  forget_heights(0, first_kept_number * heights_per_file_ - 1);
  close_readable_files();
  const auto first_kept = file_sizes_->lower_bound(first_kept_number);
  const std::map<uint64_t, uint64_t> removed(file_sizes_->begin(), first_kept);
  file_sizes_->erase(file_sizes_->begin(), first_kept);
  write_lock.unlock();
  for (const auto& [file_number, size] : removed)
    TUVALO_TRY(file_system_.remove_file(get_path(file_number * heights_per_file_)));
  return {};
}

}  // namespace tuvalo::storage
