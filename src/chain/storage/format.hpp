// Checksums, file names, and the frame that gives stored bytes a type and a format version.
//
//   frame: "TVLO", u16 type, u16 version, payload, u64 XXH3 of everything before it
//
// The frame is the same in every version, so a file from a newer release is never mistaken for a damaged one.
#pragma once

#include "storage/file_system.hpp"
#include "util/codec.hpp"

namespace tuvalo::storage {

enum class FrameType : uint16_t {
  safety_sector = 1,
  log_checkpoint = 2,
  result_manifest = 3,
  height_file_header = 4,
  epoch_secret = 5,
  snapshot_chunk = 6,
  snapshot_manifest = 7,
  observer_progress = 8,
  saved_statement = 9,
  journal_record = 10,
  journal_checkpoint = 11,
  deposit_queue = 12,
  lost_history = 13,
  snapshot_hashes = 14,
  snapshot_votes = 15,
  retained_keys = 16,
  first_kept_height = 17,
  finality_time = 18,
  history_segment = 19,
};
inline constexpr uint16_t format_version = 1;
inline constexpr size_t frame_header_size = 8;
inline constexpr size_t frame_overhead_size = 16;

uint64_t compute_checksum(ByteView bytes, uint64_t seed = 0);

Bytes make_frame(FrameType type, ByteView payload);
// Returns the payload, which points into `frame`. `path` is for error messages.
[[nodiscard]] StorageResult<ByteView> open_frame(FrameType type, ByteView frame, const Path& path);
[[nodiscard]] StorageResult<Bytes> read_framed_file(FileSystem& file_system, FrameType type, const Path& path);

template <class T>
[[nodiscard]] StorageResult<T> decode_stored(ByteView bytes, const Path& path) {
  Result<T> value = decode_trusted<T>(bytes);
  if (!value) return make_storage_error(ErrorKind::damaged, "{} is damaged: {}", path.string(), value.error().message);
  return std::move(*value);
}

// Zero-padded, so that names sort by number.
std::string format_numbered_name(uint64_t number, std::string_view suffix);
std::optional<uint64_t> parse_numbered_name(std::string_view name, std::string_view suffix);
// The numbers of the files with this suffix, ascending.
[[nodiscard]] StorageResult<std::vector<uint64_t>> list_numbered_files(FileSystem& file_system, const Path& directory,
                                                                       std::string_view suffix);

}  // namespace tuvalo::storage
