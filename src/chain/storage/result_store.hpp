// What a node keeps about each finalized height. Lookups take constant time, and neither memory nor start-up time grows
// with history. Each part of a height is stored on its own, in any order of heights; a second put replaces the first.
//
// A put is readable at once and durable after sync(). A get fails with ErrorKind::missing or ErrorKind::damaged; a
// damaged part also leaves get_heights(), so that whoever fills gaps repairs it. Every function is thread-safe.
#pragma once

#include <functional>
#include <map>

#include "crypto/merkle.hpp"
#include "crypto/stealth.hpp"
#include "storage/batch_log.hpp"
#include "storage/storage_key.hpp"
#include "util/range_set.hpp"

namespace tuvalo::storage {

struct StoredBlock {
  protocol::BlockPtr block;
  // Both in execution order. Both are empty for a backfilled block whose bodies this node never held.
  std::vector<protocol::Verdict> verdicts;
  std::vector<LogLocation> locations;
  // By index in `locations`, for the batches whose witnesses this node holds.
  std::map<uint32_t, LogLocation> witness_locations;

  // The record of a block without witnesses ends after `locations`.
  void encode_to(Encoder& encoder) const;
  void decode_from(Decoder& decoder);
};

// Appends those of the block's `batches` that `log` lacks, with any witnesses in their bodies, and returns the record
// that names them all.
[[nodiscard]] StorageResult<StoredBlock> log_batches(BatchLog& log, const protocol::BlockPtr& block,
                                                     std::span<const protocol::VerifiedBatch> batches);

// Segment numbers are used again after the log's disk is replaced, so a location may hold another block's batch. Given
// a block's lane tips and its batches in reverse execution order, this returns false for such a batch.
bool try_rewind_lane(protocol::LaneTips& tips, const protocol::Hashed<protocol::BatchHeader>& header);
// The encodings of the block's batches, in execution order. Another block's batch is ErrorKind::damaged.
[[nodiscard]] StorageResult<std::vector<Bytes>> read_encoded_batches(const StoredBlock& stored, const BatchLog& log);

struct StoredOutputs {
  Bytes public_result;                         // encoded; its hash is the result header's public_hash
  std::vector<crypto::StealthOutput> outputs;  // sorted by tag
  TUVALO_FIELDS(public_result, outputs)

  bool matches_header(const protocol::ResultHeader& header) const;
};

struct StoredUpdate {
  crypto::AccountId account_id{};
  crypto::Hash leaf{};  // under the result header's update_root
  Bytes update;         // encoded
  TUVALO_FIELDS(account_id, leaf, update)
  bool operator==(const StoredUpdate&) const = default;
};

struct StoredUpdateWithPath {
  Bytes update;
  crypto::MerklePath path;
};

struct OutputWithPath {
  crypto::StealthOutput output;
  crypto::MerklePath path;  // under the result header's output_root
  TUVALO_FIELDS(output, path)
};

// Results are archived and pruned by groups of this many heights. Group 0 starts at height 0, which has no result.
inline constexpr uint64_t group_height_count = 1024;

enum class ResultPart : uint8_t { block, certificate, outputs, updates, epoch_proof, output_paths };

struct ResultStoreOptions {
  Path directory;
  std::optional<StorageKey> key;  // required for account updates; an observer has none
  // Applies to a new store. It is the unit of pruning, and costs 32 sparse bytes per height.
  uint32_t heights_per_file = 4096;
};

struct UpdateRetention {
  uint64_t max_bytes = UINT64_MAX;
  protocol::Height first_useful_height;                // lower heights are pruned even within `max_bytes`
  protocol::Height first_required_height{UINT64_MAX};  // it and higher ones are kept even beyond `max_bytes`
};

class ResultStore {
 public:
  // Returns false if the certificate is not of this chain.
  using CertificateCheck = std::function<bool(const protocol::ResultCertificate&)>;

  [[nodiscard]] static StorageResult<std::unique_ptr<ResultStore>> open(FileSystem& file_system,
                                                                        const ResultStoreOptions& options);
  ~ResultStore();

  [[nodiscard]] StorageResult<> put_block(const StoredBlock& block);
  [[nodiscard]] StorageResult<StoredBlock> get_block(protocol::Height height) const;
  // The block with its batches read from `log`. ErrorKind::missing if they were pruned. The caller applies
  // protocol::check_batches(), because a backfilled block has no batches here and the log may have been replaced.
  [[nodiscard]] StorageResult<protocol::FullBlock> get_full_block(protocol::Height height, const BatchLog& log) const;

  // The store does not check the signatures, so they may be any number.
  [[nodiscard]] StorageResult<> put_certificate(const protocol::ResultCertificate& certificate);
  [[nodiscard]] StorageResult<protocol::ResultCertificate> get_certificate(protocol::Height height) const;
  // The intact certificates that follow the last durable one, which a killed process leaves behind.
  std::vector<protocol::ResultCertificate> find_unsynced_certificates() const;

  // Stores again the whole heights that follow the last durable one, which a killed process leaves behind.
  [[nodiscard]] StorageResult<> restore_unsynced_heights();

  [[nodiscard]] StorageResult<> put_outputs(protocol::Height height, ByteView public_result,
                                            std::span<const crypto::StealthOutput> outputs);
  [[nodiscard]] StorageResult<StoredOutputs> get_outputs(protocol::Height height) const;

  // Optional. Stores the upper levels of the outputs' Merkle tree, which get_output() needs.
  [[nodiscard]] StorageResult<> put_output_paths(protocol::Height height, const crypto::MerkleTree& output_tree);
  // Reads about 3 KB whatever the size of the block, and checks the path. Requires index < header.output_count.
  [[nodiscard]] StorageResult<OutputWithPath> get_output(const protocol::ResultHeader& header, uint32_t index) const;

  // `updates` are in the order of their Merkle leaves. They are encrypted at rest.
  [[nodiscard]] StorageResult<> put_updates(protocol::Height height, std::span<const StoredUpdate> updates);
  [[nodiscard]] StorageResult<std::vector<StoredUpdate>> get_updates(protocol::Height height) const;
  // Empty if the height is stored and did not touch the account. Decrypts only the directory and the account's chunks.
  [[nodiscard]] StorageResult<std::optional<StoredUpdateWithPath>> get_update(
      protocol::Height height, const crypto::AccountId& account_id) const;
  // Removes the oldest files of updates. One thread calls it.
  [[nodiscard]] StorageResult<> prune_updates(const UpdateRetention& retention);
  // Lower updates have been pruned. It never decreases, also across restarts.
  protocol::Height get_first_update_height() const;

  // Removes the blocks, certificates and outputs of the groups below that of `first_kept_height`, or below an earlier
  // call's. Epoch proofs stay. One thread calls it.
  [[nodiscard]] StorageResult<> prune_results(protocol::Height first_kept_height);
  // Lower results have been pruned. It never decreases, unless its file is lost.
  protocol::Height get_first_result_height() const;

  [[nodiscard]] StorageResult<> put_epoch_proof(const protocol::EpochProof& proof);
  // The proof whose `info` describes `epoch`.
  [[nodiscard]] StorageResult<protocol::EpochProof> get_epoch_proof(protocol::Epoch epoch) const;

  // Checks the checksums of the height's permanent parts, so that damaged ones leave get_heights().
  [[nodiscard]] StorageResult<> verify_height(protocol::Height height) const;
  // Checks the next 16 files of each part: every stored height must be in its file, and the first record must belong
  // to this chain. What fails leaves get_heights(). One thread calls it.
  [[nodiscard]] StorageResult<> probe_files(const CertificateCheck& is_authentic) const;

  // The heights at which `part` is stored; for ResultPart::epoch_proof, the epochs.
  RangeSet get_heights(ResultPart part) const;

  // Costs one fdatasync per part with new data, and one atomic file replacement. Puts and gets continue meanwhile.
  [[nodiscard]] StorageResult<> sync();

 private:
  struct State;
  explicit ResultStore(std::unique_ptr<State> state);
  // `key` is the height, or the epoch of an epoch proof.
  StorageResult<bool> is_foreign(ResultPart part, uint64_t key, const CertificateCheck& is_authentic) const;

  std::unique_ptr<State> state_;
};

}  // namespace tuvalo::storage
