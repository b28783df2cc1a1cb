#include "storage/log_segment.hpp"

#include "storage/format.hpp"

namespace tuvalo::storage {
namespace {

constexpr uint32_t max_payload_size = 64 << 20;

struct RecordHeader {
  uint32_t payload_size = 0;
  RecordType type = RecordType::checkpoint;
  uint64_t payload_checksum = 0;
  TUVALO_FIELDS(payload_size, type, payload_checksum)
};

uint64_t get_seed(uint64_t segment, uint32_t offset) { return segment << 32 | offset; }

tl::unexpected<StorageError> make_damage_error(uint64_t segment, uint32_t offset) {
  return make_storage_error(ErrorKind::damaged, "batch log segment {} is damaged: checksum mismatch at offset {}",
                            segment, offset);
}

StorageResult<RecordHeader> read_header(File& file, uint64_t segment, uint32_t offset) {
  FixedBytes<record_header_size> bytes{};
  TUVALO_TRY(file.read(offset, bytes));
  Decoder decoder(bytes);
  const auto header = decoder.read<RecordHeader>();
  const auto checksum =
      static_cast<uint32_t>(compute_checksum(ByteView(bytes).first(bytes.size() - 4), get_seed(segment, offset)));
  if (decoder.read<uint32_t>() != checksum || !decoder.is_valid() || header.payload_size > max_payload_size) {
    return make_damage_error(segment, offset);
  }
  return header;
}

}  // namespace

Path get_segment_path(const Path& directory, uint64_t segment) {
  return directory / format_numbered_name(segment, segment_suffix);
}

void write_record_header(MutableByteView record, RecordType type, const LogLocation& location) {
  const uint64_t seed = get_seed(location.segment, location.offset);
  const ByteView payload = record.subspan(record_header_size);
  Bytes header = encode(RecordHeader{static_cast<uint32_t>(payload.size()), type, compute_checksum(payload, seed)});
  Encoder(header).write(static_cast<uint32_t>(compute_checksum(header, seed)));
  std::ranges::copy(header, record.begin());
}

StorageResult<LogRecord> read_log_record(File& file, uint64_t segment, uint32_t offset) {
  const RecordHeader header = TUVALO_TRY(read_header(file, segment, offset));
  LogRecord record{{segment, offset, static_cast<uint32_t>(record_header_size + header.payload_size)},
                   header.type,
                   Bytes(header.payload_size)};
  TUVALO_TRY(file.read(uint64_t{offset} + record_header_size, record.payload));
  if (compute_checksum(record.payload, get_seed(segment, offset)) != header.payload_checksum) {
    return make_damage_error(segment, offset);
  }
  return record;
}

StorageResult<uint32_t> read_record_size(File& file, uint64_t segment, uint32_t offset) {
  return record_header_size + TUVALO_TRY(read_header(file, segment, offset)).payload_size;
}

}  // namespace tuvalo::storage
