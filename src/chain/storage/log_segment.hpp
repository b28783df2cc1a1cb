// Internal to this library: the records of one batch log segment.
//
//   record: u32 payload size, u8 type, u64 payload checksum, u32 checksum of those 13 bytes, payload
//
// Checksums are seeded with the record's position, so a record is valid only where it was written. The header has a
// checksum of its own, so a scan passes over a damaged payload.
#pragma once

#include "storage/batch_log.hpp"

namespace tuvalo::storage {

enum class RecordType : uint8_t { checkpoint, batch, block, witnesses };
constexpr RecordType get_last_value(RecordType) { return RecordType::witnesses; }

inline constexpr size_t record_header_size = 17;
inline constexpr std::string_view segment_suffix = ".segment";

struct LogRecord {
  LogLocation location;
  RecordType type = RecordType::checkpoint;
  Bytes payload;
};

Path get_segment_path(const Path& directory, uint64_t segment);

// `record` is record_header_size bytes of space, then the payload.
void write_record_header(MutableByteView record, RecordType type, const LogLocation& location);

// Reads the record at `segment` and `offset`; its size comes from its header.
[[nodiscard]] StorageResult<LogRecord> read_log_record(File& file, uint64_t segment, uint32_t offset);
// The size of the record at this position, header included, even if its payload is damaged.
[[nodiscard]] StorageResult<uint32_t> read_record_size(File& file, uint64_t segment, uint32_t offset);

}  // namespace tuvalo::storage
