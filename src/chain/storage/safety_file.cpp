// The file is two slots of 512-byte sectors, and writes alternate between the slots. A disk writes a sector atomically,
// and each sector has its own checksum and names its write. So an interrupted write leaves valid sectors of different
// writes, and the other slot is current; an invalid sector is damage. See journal/decisions/safety-file.md.
#include "storage/safety_file.hpp"

#include "storage/format.hpp"

namespace tuvalo::storage {
namespace {

constexpr size_t sector_size = 512;

struct WriteId {
  uint64_t sequence = 0;
  uint32_t record_size = 0;
  uint64_t record_checksum = 0;  // separates an interrupted write from its retry, which has the same sequence
  TUVALO_FIELDS(sequence, record_size, record_checksum)
  bool operator==(const WriteId&) const = default;
};

constexpr size_t sector_data_size = sector_size - frame_overhead_size - 20;

struct Sector {
  WriteId write_id;
  FixedBytes<sector_data_size> data{};
  TUVALO_FIELDS(write_id, data)
};

constexpr size_t count_sectors(size_t record_size) { return record_size / sector_data_size + 1; }

// A multiple of the page size, so that a write never rewrites a page of the other slot.
size_t choose_slot_size(size_t record_size) {
  return std::max<size_t>(16 << 10, std::bit_ceil(2 * count_sectors(record_size) * sector_size));
}

StorageResult<Bytes> encode_sectors(uint64_t sequence, ByteView record) {
  if (record.size() > SafetyFile::max_record_bytes) {
    return make_storage_error(ErrorKind::fatal, "the safety record has {} bytes, above the limit of {}", record.size(),
                              SafetyFile::max_record_bytes);
  }
  const WriteId write_id{sequence, static_cast<uint32_t>(record.size()), compute_checksum(record)};
  Bytes sectors;
  for (size_t offset = 0; offset <= record.size(); offset += sector_data_size) {
    Sector sector{write_id};
    std::copy_n(record.begin() + offset, std::min(sector_data_size, record.size() - offset), sector.data.begin());
    Encoder(sectors).write_bytes(make_frame(FrameType::safety_sector, encode(sector)));
  }
  return sectors;
}

StorageResult<Sector> read_sector(ByteView slot, size_t index, const Path& path) {
  if ((index + 1) * sector_size > slot.size()) {
    return make_storage_error(ErrorKind::damaged, "{} is damaged: a record exceeds its slot", path.string());
  }
  return decode_stored<Sector>(
      TUVALO_TRY(open_frame(FrameType::safety_sector, slot.subspan(index * sector_size, sector_size), path)), path);
}

// Returns nothing if the write was interrupted.
StorageResult<std::optional<Bytes>> read_record(ByteView slot, const WriteId& write_id, const Path& path) {
  Bytes record;
  for (size_t index = 0; index < count_sectors(write_id.record_size); ++index) {
    const Sector sector = TUVALO_TRY(read_sector(slot, index, path));
    if (sector.write_id != write_id) return std::nullopt;
    Encoder(record).write(sector.data);
  }
  record.resize(write_id.record_size);
  if (compute_checksum(record) != write_id.record_checksum) {
    return make_storage_error(ErrorKind::damaged, "{} is damaged: record checksum mismatch", path.string());
  }
  return record;
}

}  // namespace

SafetyFile::SafetyFile(FileSystem& file_system, Path path, FilePtr file, size_t slot_size, uint64_t sequence,
                       Bytes record)
    : file_system_(&file_system),
      path_(std::move(path)),
      file_(std::move(file)),
      slot_size_(slot_size),
      sequence_(sequence),
      record_(std::move(record)) {}

StorageResult<SafetyFile> SafetyFile::create(FileSystem& file_system, const Path& path, ByteView record) {
  const Bytes unused_sector = TUVALO_TRY(encode_sectors(0, {}));
  const size_t slot_size = choose_slot_size(record.size());
  Bytes contents;
  while (contents.size() < 2 * slot_size) Encoder(contents).write_bytes(unused_sector);
  for (const uint64_t sequence : {2, 3}) {
    const Bytes sectors = TUVALO_TRY(encode_sectors(sequence, record));
    std::ranges::copy(sectors, contents.begin() + sequence % 2 * slot_size);
  }
  TUVALO_TRY(file_system.create_directory(path.parent_path()));
  TUVALO_TRY(file_system.replace_file(path, contents));
  return open(file_system, path);
}

StorageResult<SafetyFile> SafetyFile::open(FileSystem& file_system, const Path& path) {
  FilePtr file = TUVALO_TRY(file_system.open_file(path, OpenMode::existing));
  Bytes contents(TUVALO_TRY(file->get_size()));
  const size_t slot_size = contents.size() / 2;
  if (!std::has_single_bit(contents.size())) {
    return make_storage_error(ErrorKind::damaged, "{} is damaged: it is truncated", path.string());
  }
  TUVALO_TRY(file->read(0, contents));
  const std::array slots{ByteView(contents).first(slot_size), ByteView(contents).last(slot_size)};
  const WriteId even_id = TUVALO_TRY(read_sector(slots[0], 0, path)).write_id;
  const WriteId odd_id = TUVALO_TRY(read_sector(slots[1], 0, path)).write_id;
  const auto [older, newer] = std::ranges::minmax(even_id, odd_id, {}, &WriteId::sequence);
  if (even_id.sequence % 2 != 0 || older.sequence + 1 != newer.sequence) {
    return make_storage_error(ErrorKind::damaged, "{} is damaged: its slots are not consecutive", path.string());
  }
  // A killed process may have left its last write, or its replacement of the file, in the page cache only. After a
  // failed sync those pages count as clean, so they are written again.
  TUVALO_TRY(file->write(0, contents));
  TUVALO_TRY(file->sync());
  TUVALO_TRY(file_system.sync_directory(path.parent_path()));
  for (const WriteId& write_id : {newer, older}) {
    std::optional<Bytes> record = TUVALO_TRY(read_record(slots[write_id.sequence % 2], write_id, path));
    if (record) return SafetyFile(file_system, path, std::move(file), slot_size, write_id.sequence, std::move(*record));
  }
  return make_storage_error(ErrorKind::damaged, "{} is damaged: neither slot is complete", path.string());
}

StorageResult<> SafetyFile::write(ByteView record) {
  const uint64_t sequence = sequence_ + 1;
  const Bytes sectors = TUVALO_TRY(encode_sectors(sequence, record));
  if (sectors.size() > slot_size_ || !file_->is_intact(2 * slot_size_)) {
    *this = TUVALO_TRY(create(*file_system_, path_, record));
    return {};
  }
  TUVALO_TRY(file_->write(sequence % 2 * slot_size_, sectors));
  TUVALO_TRY(file_->sync());
  sequence_ = sequence;
  record_ = Bytes(record.begin(), record.end());
  return {};
}

}  // namespace tuvalo::storage
