// Values for tests of the stores and of code above them.
#pragma once

#include <cstdlib>

#include "storage/memory_file_system.hpp"
#include "storage/result_store.hpp"

namespace tuvalo::storage {

// The value of a result. A failure throws, which a test reports with the error's message.
template <class T, class E>
T require_value(Result<T, E> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return take_value(result);
}

// Its envelopes are seeded random bytes, and it is unsigned.
inline protocol::BatchPtr make_test_batch(protocol::ValidatorIndex lane, uint64_t sequence, size_t envelope_count = 2) {
  crypto::SeededRandom random(sequence << 16 | lane);
  protocol::Batch batch;
  batch.body.envelopes.resize(envelope_count);
  for (crypto::MaskedEnvelope& envelope : batch.body.envelopes) random.fill(envelope);
  batch.header =
      protocol::Hashed(protocol::BatchHeader{protocol::Epoch(1), lane, sequence, {}, batch.body.compute_digest()});
  return std::make_shared<const protocol::Batch>(std::move(batch));
}

// A block whose round equals its height, and which takes lane 0 up to the sequence `height`.
inline protocol::BlockPtr make_test_block(uint64_t height) {
  protocol::Block block{protocol::Epoch(1), protocol::Round(height), protocol::Height(height)};
  block.version = 1;  // as in the committed samples
  if (height > 0) block.payload.lane_tips = {{0, height}};
  return std::make_shared<const protocol::Hashed<protocol::Block>>(std::move(block));
}

inline StorageKey make_test_key(uint8_t key_byte = 1) {
  return {crypto::SecretKey(FixedBytes<32>{key_byte}), crypto::get_system_random()};
}

inline std::vector<StoredUpdate> make_test_updates(uint64_t seed, size_t update_count, size_t max_update_size = 300) {
  crypto::SeededRandom random(seed);
  std::vector<StoredUpdate> updates(update_count);
  for (StoredUpdate& update : updates) {
    update = {random.generate_bytes<16>(), random.generate_bytes<32>(), Bytes(random.generate_u64() % max_update_size)};
    random.fill(update.update);
  }
  return updates;
}

// A directory that is removed with this object.
class TemporaryDirectory {
 public:
  // Concurrent runs of a test have equal random streams, so mkdtemp chooses the name.
  TemporaryDirectory() {
    std::string path = std::filesystem::temp_directory_path() / "tuvalo-test-XXXXXX";
    if (mkdtemp(path.data()) == nullptr) throw std::system_error(errno, std::generic_category(), path);
    path_ = path;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() {
    std::error_code error;
    std::filesystem::remove_all(path_, error);
  }

  const Path& get_path() const { return path_; }

 private:
  Path path_;
};

inline void flip_bit(FileSystem& file_system, const Path& path, uint64_t offset) {
  const FilePtr file = require_value(file_system.open_file(path, OpenMode::existing));
  FixedBytes<1> byte{};
  require_value(file->read(offset, byte));
  byte[0] ^= 1;
  require_value(file->write(offset, byte));
}

inline StorageResult<LogLocation> append_batch(BatchLog& log, const protocol::BatchPtr& batch) {
  return TUVALO_TRY(log.append_batches({&batch, 1})).front();
}

}  // namespace tuvalo::storage
