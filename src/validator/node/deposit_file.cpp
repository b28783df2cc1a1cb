#include "node/deposit_file.hpp"

#include <spdlog/spdlog.h>

#include "storage/format.hpp"

namespace tuvalo::node {

using execution::DepositRequest;
using storage::ErrorKind;
using storage::FrameType;
using storage::StorageResult;

constexpr std::string_view encryption_context = "deposits";

namespace {

struct StoredQueue {
  DepositRequest queue;
  uint64_t write_count = 0;  // absent from the files of release 0.4.0

  void encode_to(Encoder& encoder) const { encoder.write(queue, write_count); }
  void decode_from(Decoder& decoder) {
    decoder.read(queue);
    if (!decoder.get_remaining().empty()) decoder.read(write_count);
  }
};

StorageResult<StoredQueue> read_copy(storage::FileSystem& file_system, const storage::Path& path,
                                     const storage::StorageKey& key) {
  const Bytes sealed = TUVALO_TRY(storage::read_framed_file(file_system, FrameType::deposit_queue, path));
  return storage::decode_stored<StoredQueue>(TUVALO_TRY(key.open(encryption_context, sealed)), path);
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
  const StoredQueue& newest = *std::ranges::max_element(copies, {}, &StoredQueue::write_count);
  write_count_ = newest.write_count;
  if (std::ranges::count(copies, write_count_, &StoredQueue::write_count) < std::ssize(paths_))
    TUVALO_TRY(write_queue(newest.queue));
  return newest.queue;
}

StorageResult<> DepositFile::write_queue(const DepositRequest& queue) {
  const Bytes sealed = key_.seal(encryption_context, encode(StoredQueue{queue, ++write_count_}));
  const Bytes frame = make_frame(FrameType::deposit_queue, sealed);
  for (const storage::Path& path : paths_) TUVALO_TRY(file_system_.replace_file(path, frame));
  return {};
}

bool DepositFile::is_lost() const {
  return !has_error(file_system_.open_file(damaged_path_, storage::OpenMode::existing), ErrorKind::missing);
}

}  // namespace tuvalo::node
