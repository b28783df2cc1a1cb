// Append-only segments of batches, witnesses and proposed blocks. Each body is written once, on arrival, and stays at
// its location until it is pruned. A record is pending until release() names a finalized block at or after it; pending
// records survive a restart, which reads one segment to find them.
//
// Every function is thread-safe. Only sync() and prune() wait for the disk, and neither blocks appends or reads.
#pragma once

#include "protocol/block.hpp"
#include "storage/file_system.hpp"

namespace tuvalo::storage {

struct LogLocation {
  uint64_t segment = 0;
  uint32_t offset = 0;
  uint32_t size = 0;
  TUVALO_FIELDS(segment, offset, size)
  auto operator<=>(const LogLocation&) const = default;
};

struct BatchLogOptions {
  Path directory;
  uint64_t max_bytes = uint64_t{16} << 30;  // prune() removes the oldest segments to keep the log below it
  uint32_t segment_bytes = 64 << 20;        // lowered to an eighth of max_bytes if that is less
};

struct WitnessRecord {
  protocol::LaneTip batch;
  protocol::WitnessesPtr witnesses;
  TUVALO_FIELDS(batch, witnesses)
};

struct RecoveredLog;

class BatchLog {
 public:
  // `finalized` is the newest block that the caller has stored elsewhere, or the genesis block.
  [[nodiscard]] static StorageResult<RecoveredLog> open(FileSystem& file_system, const BatchLogOptions& options,
                                                        const protocol::Block& finalized);
  ~BatchLog();

  // Writes nothing for a batch that is already pending, so this is also how to get a finalized batch's location.
  // One call makes few large writes, which cost the kernel far less per byte than one per batch.
  [[nodiscard]] StorageResult<std::vector<LogLocation>> append_batches(std::span<const protocol::BatchPtr> batches);
  [[nodiscard]] StorageResult<> append_witnesses(std::span<const WitnessRecord> records);
  [[nodiscard]] StorageResult<> append_block(const protocol::Hashed<protocol::Block>& block);
  // Makes every earlier append durable.
  [[nodiscard]] StorageResult<> sync();

  std::optional<LogLocation> find_pending_batch(const protocol::Hash& digest) const;
  // ErrorKind::missing if the batch was pruned.
  [[nodiscard]] StorageResult<protocol::BatchPtr> read_batch(const LogLocation& location) const;
  // For passing a batch on, without the cost of hashing its body.
  [[nodiscard]] StorageResult<Bytes> read_encoded_batch(const LogLocation& location) const;
  // `digest` is the batch's.
  std::optional<LogLocation> find_pending_witnesses(const protocol::Hash& digest) const;
  [[nodiscard]] StorageResult<protocol::WitnessesPtr> read_witnesses(const LogLocation& location) const;
  [[nodiscard]] StorageResult<WitnessRecord> read_witness_record(const LogLocation& location) const;

  // Ends the pending state of all records up to `finalized`, rivals included. Call it only after that block and its
  // batches' locations are durable in the ResultStore. Heights may be skipped.
  void release(const protocol::Block& finalized);
  // Enforces max_bytes, but keeps pending records and the batches of heights above `max_pruned_height`. Call it about
  // once a second from a thread that is off the voting path.
  [[nodiscard]] StorageResult<> prune(protocol::Height max_pruned_height);

  uint64_t get_size_bytes() const;
  // Since open().
  uint64_t get_written_bytes() const;

 private:
  struct State;
  explicit BatchLog(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

struct RecoveredLog {
  std::unique_ptr<BatchLog> log;
  // All durable, and later than the finalized block. Rivals are included, and damage may leave gaps.
  std::vector<protocol::BlockPtr> blocks;  // by epoch, then round
  size_t lost_record_count = 0;            // torn or damaged records that were skipped
};

}  // namespace tuvalo::storage
