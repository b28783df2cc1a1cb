#include "storage/format.hpp"

#include <xxhash.h>

#include <charconv>

namespace tuvalo::storage {
namespace {

constexpr FixedBytes<4> frame_magic{'T', 'V', 'L', 'O'};
constexpr size_t name_digit_count = 12;

}  // namespace

uint64_t compute_checksum(ByteView bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

Bytes make_frame(FrameType type, ByteView payload) {
  Bytes frame;
  frame.reserve(payload.size() + frame_overhead_size);
  Encoder encoder(frame);
  encoder.write(frame_magic, type, format_version);
  encoder.write_bytes(payload);
  encoder.write(compute_checksum(frame));
  return frame;
}

StorageResult<ByteView> open_frame(FrameType type, ByteView frame, const Path& path) {
  if (frame.size() < frame_overhead_size ||
      Decoder(frame.last(8)).read<uint64_t>() != compute_checksum(frame.first(frame.size() - 8))) {
    return make_storage_error(ErrorKind::damaged, "{} is damaged: checksum mismatch", path.string());
  }
  Decoder decoder(frame.first(frame.size() - 8));
  if (decoder.read<FixedBytes<4>>() != frame_magic || decoder.read<uint16_t>() != static_cast<uint16_t>(type)) {
    return make_storage_error(ErrorKind::damaged, "{} is damaged: it holds another type of data", path.string());
  }
  if (const auto version = decoder.read<uint16_t>(); version != format_version) {
    return make_storage_error(ErrorKind::fatal, "{} has format version {}, but this release reads version {}",
                              path.string(), version, format_version);
  }
  return decoder.get_remaining();
}

StorageResult<Bytes> read_framed_file(FileSystem& file_system, FrameType type, const Path& path) {
  const Bytes frame = TUVALO_TRY(file_system.read_file(path));
  const ByteView payload = TUVALO_TRY(open_frame(type, frame, path));
  return Bytes(payload.begin(), payload.end());
}

std::string format_numbered_name(uint64_t number, std::string_view suffix) {
  return fmt::format("{:0{}}{}", number, name_digit_count, suffix);
}

std::optional<uint64_t> parse_numbered_name(std::string_view name, std::string_view suffix) {
  uint64_t number = 0;
  std::from_chars(name.begin(), name.end(), number);
  if (name != format_numbered_name(number, suffix)) return std::nullopt;
  return number;
}

StorageResult<std::vector<uint64_t>> list_numbered_files(FileSystem& file_system, const Path& directory,
                                                         std::string_view suffix) {
  const std::vector<std::string> names = TUVALO_TRY(file_system.list_directory(directory));
  std::vector<uint64_t> numbers;
  for (const std::string& name : names) {
    if (const auto number = parse_numbered_name(name, suffix)) numbers.push_back(*number);
  }
  std::ranges::sort(numbers);
  return numbers;
}

}  // namespace tuvalo::storage
