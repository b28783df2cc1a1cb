#include "node/deposit_file.hpp"

#include <spdlog/spdlog.h>

#include "storage/format.hpp"

namespace tuvalo::node {

using execution::DepositRequest;
using storage::ErrorKind;
using storage::FrameType;
using storage::StorageResult;

constexpr std::string_view encryption_context = "deposits";
constexpr size_t max_checksum_count = 4096;

namespace {

struct StoredQueue {
  DepositRequest queue;
  std::vector<uint64_t> checksums;  // only in the copy
  uint64_t own_checksum = 0;        // of the ciphertext; not encoded

  void encode_to(Encoder& encoder) const { encoder.write(queue, checksums); }
  void decode_from(Decoder& decoder) {
    decoder.read(queue);
    if (!decoder.get_remaining().empty()) decoder.read(checksums);
  }
};

StorageResult<StoredQueue> read_copy(storage::FileSystem& file_system, const storage::Path& path,
                                     const storage::StorageKey& key) {
  const Bytes sealed = TUVALO_TRY(storage::read_framed_file(file_system, FrameType::deposit_queue, path));
  const Bytes plaintext = TUVALO_TRY(key.open(encryption_context, sealed));
  StoredQueue stored = TUVALO_TRY(storage::decode_stored<StoredQueue>(plaintext, path));
  stored.own_checksum = storage::compute_checksum(sealed);
  return stored;
}

}  // namespace

StorageResult<DepositRequest> DepositFile::read_queue() {
  std::vector<StoredQueue> copies;
  std::optional<Bytes> damaged_bytes;
  for (const storage::Path& path : paths_) {
    StorageResult<StoredQueue> copy = read_copy(file_system_, path, key_);
    if (has_error(copy, ErrorKind::damaged)) {
      spdlog::error("cannot read {}: {}", path.string(), copy.error().message);
      damaged_bytes = file_system_.read_file(path).value_or(Bytes());
    } else if (!has_error(copy, ErrorKind::missing)) {
      copies.push_back(TUVALO_TRY(copy));
    }
  }
  if (copies.empty()) {
    if (!damaged_bytes) return DepositRequest{};
    TUVALO_TRY(file_system_.replace_file(damaged_path_, *damaged_bytes));
    copies.emplace_back();
  }
  // `deposits` is written first, so it is the newer one unless the copy lists it.
  checksums_ = copies.back().checksums;
  const uint64_t checksum = copies.front().own_checksum;
  const DepositRequest& queue = (std::ranges::count(checksums_, checksum) > 0 ? copies.back() : copies.front()).queue;
  if (checksums_.empty() || checksums_.back() != checksum) TUVALO_TRY(write_queue(queue));
  return queue;
}

StorageResult<> DepositFile::write_queue(const DepositRequest& queue) {
  const Bytes sealed = key_.seal(encryption_context, encode(queue));
  if (checksums_.size() >= max_checksum_count) checksums_.erase(checksums_.begin());
  checksums_.push_back(storage::compute_checksum(sealed));
  TUVALO_TRY(file_system_.replace_file(paths_[0], make_frame(FrameType::deposit_queue, sealed)));
  const Bytes sealed_copy = key_.seal(encryption_context, encode(StoredQueue{queue, checksums_}));
  return file_system_.replace_file(paths_[1], make_frame(FrameType::deposit_queue, sealed_copy));
}

bool DepositFile::is_lost() const {
  return !has_error(file_system_.open_file(damaged_path_, storage::OpenMode::existing), ErrorKind::missing);
}

}  // namespace tuvalo::node
