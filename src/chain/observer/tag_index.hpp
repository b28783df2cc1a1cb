// The observer's indexes, each a RocksDB database. TagIndex finds outputs by tag prefix, and the heights that change
// markets. It also holds the observer's progress, so that one synced write commits both. Every function is thread-safe.
#pragma once

#include "api/messages.hpp"

namespace tuvalo::observer {

using storage::StorageResult;

class IndexDatabase;

struct OutputPosition {
  protocol::Height height;
  uint32_t index = 0;
  auto operator<=>(const OutputPosition&) const = default;
};

using OutputCounts = std::map<protocol::Epoch, uint64_t>;

class TagIndex {
 public:
  [[nodiscard]] static StorageResult<std::unique_ptr<TagIndex>> open(const storage::Path& directory);
  ~TagIndex();

  // Adding a height again is harmless.
  [[nodiscard]] StorageResult<> add_outputs(const protocol::ResultHeader& header,
                                            std::span<const crypto::StealthOutput> outputs);
  // Returns the positions of the buckets' outputs, and stops once it has more than `max_count`.
  [[nodiscard]] StorageResult<std::vector<OutputPosition>> find_outputs(std::span<const api::EpochBucket> buckets,
                                                                        size_t max_count) const;

  // Adds the height if it changes markets. Adding it again is harmless.
  [[nodiscard]] StorageResult<> add_market_height(const api::PublishedResult& result);
  // The first `max_count` heights above `after` that change markets.
  [[nodiscard]] StorageResult<std::vector<protocol::Height>> find_market_heights(protocol::Height after,
                                                                                 size_t max_count) const;
  // The highest height that was not yet given to add_market_height(). Nothing if it was never written.
  [[nodiscard]] StorageResult<std::optional<protocol::Height>> read_backfill_height() const;
  [[nodiscard]] StorageResult<> write_backfill_height(protocol::Height height);

  // Makes the arguments and every added output durable. `early_history` covers the heights from 1 on that were added
  // below the checkpoint.
  [[nodiscard]] StorageResult<> commit(ByteView progress, const OutputCounts& changed_counts,
                                       const crypto::MerkleAccumulator& early_history = {});
  [[nodiscard]] StorageResult<crypto::MerkleAccumulator> read_early_history() const;
  // Empty before the first commit.
  [[nodiscard]] StorageResult<Bytes> read_progress() const;
  [[nodiscard]] StorageResult<OutputCounts> read_output_counts() const;
  // The arguments are those of the last commit. It counts every output of an index whose writes are not numbered.
  [[nodiscard]] StorageResult<bool> has_all_outputs(protocol::Height last_height, const OutputCounts& counts) const;
  // For a damaged index, before any other thread uses it.
  [[nodiscard]] StorageResult<> erase_all();
  bool has_all_files() const;

 private:
  explicit TagIndex(std::unique_ptr<IndexDatabase> database);

  std::unique_ptr<IndexDatabase> database_;
};

// Finds outputs by address. It is a database of its own, so that its writes never delay the follower's.
class AddressIndex {
 public:
  [[nodiscard]] static StorageResult<std::unique_ptr<AddressIndex>> open(const storage::Path& directory);
  ~AddressIndex();

  // Heights are added in ascending order. A crash may lose the newest.
  [[nodiscard]] StorageResult<> add_outputs(const protocol::ResultHeader& header,
                                            std::span<const crypto::StealthOutput> outputs);
  // Zero before the first height is added.
  [[nodiscard]] StorageResult<protocol::Height> read_last_height() const;
  // Durably sets the last height to zero, so that every height is added again.
  [[nodiscard]] StorageResult<> rewind();
  // The heights of `epoch` that may hold `address`, of which only a prefix is stored.
  [[nodiscard]] StorageResult<std::vector<protocol::Height>> find_heights(protocol::Epoch epoch,
                                                                          const crypto::StealthAddress& address) const;
  bool has_all_files() const;

 private:
  explicit AddressIndex(std::unique_ptr<IndexDatabase> database);

  std::unique_ptr<IndexDatabase> database_;
};

}  // namespace tuvalo::observer
