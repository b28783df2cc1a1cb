#include "storage/result_store.hpp"

#include <spdlog/spdlog.h>

#include <atomic>

#include "protocol/note.hpp"
#include "protocol/public_result.hpp"
#include "storage/format.hpp"
#include "storage/height_log.hpp"
#include "storage/output_paths.hpp"
#include "storage/update_record.hpp"
#include "util/assert.hpp"

namespace tuvalo::storage {
namespace {

using protocol::Height;

// Indexed by ResultPart.
constexpr std::array part_names{"blocks", "certificates", "outputs", "updates", "epochs", "output-paths"};

constexpr std::string_view first_update_file_name = "first-update-height";
constexpr std::string_view first_result_file_name = "first-result-height";
constexpr std::array result_parts{ResultPart::block, ResultPart::certificate, ResultPart::outputs,
                                  ResultPart::output_paths};

// The heights that are durable. It is replaced after the records, so it never names an incomplete one.
struct Manifest {
  uint32_t heights_per_file = 0;
  std::array<RangeSet, part_names.size()> heights;
  TUVALO_FIELDS(heights_per_file, heights)
  bool operator==(const Manifest&) const = default;
};

StorageResult<Manifest> read_manifest(FileSystem& file_system, const Path& path) {
  const Bytes payload = TUVALO_TRY(read_framed_file(file_system, FrameType::result_manifest, path));
  Manifest manifest = TUVALO_TRY(decode_stored<Manifest>(payload, path));
  if (HeightLog::is_valid_height_count(manifest.heights_per_file)) return manifest;
  return make_storage_error(ErrorKind::damaged, "{} is damaged: heights_per_file is {}", path.string(),
                            manifest.heights_per_file);
}

StorageResult<Manifest> rebuild_manifest(FileSystem& file_system, const ResultStoreOptions& options) {
  Manifest manifest{options.heights_per_file};
  for (const char* name : part_names) {
    const auto stored_count = TUVALO_TRY(HeightLog::read_heights_per_file(file_system, options.directory / name));
    manifest.heights_per_file = stored_count.value_or(manifest.heights_per_file);
  }
  for (size_t part = 0; part < part_names.size(); ++part) {
    manifest.heights[part] = TUVALO_TRY(
        HeightLog(file_system, options.directory / part_names[part], manifest.heights_per_file, {}).scan_heights());
  }
  TUVALO_TRY(file_system.replace_file(options.directory / "manifest",
                                      make_frame(FrameType::result_manifest, encode(manifest))));
  return manifest;
}

}  // namespace

void StoredBlock::encode_to(Encoder& encoder) const {
  encoder.write(block, verdicts, locations);
  if (!witness_locations.empty()) encoder.write(witness_locations);
}

void StoredBlock::decode_from(Decoder& decoder) {
  decoder.read(block, verdicts, locations);
  if (!decoder.get_remaining().empty()) decoder.read(witness_locations);
}

bool StoredOutputs::matches_header(const protocol::ResultHeader& header) const {
  return crypto::compute_tagged_hash(protocol::PublicResult::tag, public_result) == header.public_hash &&
         protocol::compute_output_root(outputs) == header.output_root;
}

StorageResult<StoredBlock> log_batches(BatchLog& log, const protocol::BlockPtr& block,
                                       std::span<const protocol::VerifiedBatch> batches) {
  StoredBlock stored{block};
  std::vector<protocol::BatchPtr> bodies;
  std::vector<WitnessRecord> witnesses;
  for (const auto& [batch, verdict] : batches) {
    if (!batch->body.orders.witnesses.empty()) {
      witnesses.push_back(
          {batch->get_tip(), std::make_shared<protocol::Witnesses>(batch->body.orders.witnesses, batch->header.body)});
    }
    bodies.push_back(batch);
    stored.verdicts.push_back(verdict);
  }
  stored.locations = TUVALO_TRY(log.append_batches(bodies));
  TUVALO_TRY(log.append_witnesses(witnesses));
  for (uint32_t index = 0; index < bodies.size(); ++index) {
    if (const auto location = log.find_pending_witnesses(bodies[index]->header.hash))
      stored.witness_locations.emplace(index, *location);
  }
  return stored;
}

bool try_rewind_lane(protocol::LaneTips& tips, const protocol::Hashed<protocol::BatchHeader>& header) {
  const protocol::Batch batch{header};
  if (batch.get_tip() != protocol::get_lane_tip(tips, header.lane)) return false;
  protocol::set_lane_tip(tips, batch.get_previous_tip());
  return true;
}

StorageResult<std::vector<Bytes>> read_encoded_batches(const StoredBlock& stored, const BatchLog& log) {
  std::vector<Bytes> batches(stored.locations.size());
  protocol::LaneTips tips = stored.block->payload.lane_tips;
  for (size_t index = batches.size(); index-- > 0;) {
    const LogLocation& location = stored.locations[index];
    batches[index] = TUVALO_TRY(log.read_encoded_batch(location));
    if (!try_rewind_lane(tips, protocol::Hashed(Decoder(batches[index]).read<protocol::BatchHeader>()))) {
      return make_storage_error(ErrorKind::damaged, "batch log segment {} has no batch of height {} at offset {}",
                                location.segment, stored.block->height, location.offset);
    }
  }
  return batches;
}

struct ResultStore::State {
  FileSystem& file_system;
  const ResultStoreOptions options;
  Manifest manifest;
  const uint32_t heights_per_file = manifest.heights_per_file;
  std::mutex sync_mutex;
  StorageResult<> sync_result;
  std::vector<std::unique_ptr<HeightLog>> logs;
  UpdateIndexCache update_indexes;
  std::atomic<uint64_t> first_update_height = 1;
  std::atomic<uint64_t> first_result_height = 1;

  HeightLog& get_log(ResultPart part) { return *logs[static_cast<size_t>(part)]; }

  const StorageKey& get_key() const {
    TUVALO_ASSERT(options.key.has_value());
    return *options.key;
  }

  template <class T>
  StorageResult<T> get_value(ResultPart part, uint64_t height) {
    HeightLog& log = get_log(part);
    const Bytes record = TUVALO_TRY(log.get_record(height));
    if (Result<T> value = decode_trusted<T>(record)) return std::move(*value);
    return log.forget_if_damaged(height, decode_stored<T>(record, log.get_path(height)));
  }

  StorageResult<> save_first_height(std::string_view name, std::atomic<uint64_t>& first_height, uint64_t height) {
    TUVALO_TRY(
        file_system.replace_file(options.directory / name, make_frame(FrameType::first_kept_height, encode(height))));
    first_height = height;
    return {};
  }

  // Returns false if the file is missing or damaged.
  StorageResult<bool> load_first_height(std::string_view name, std::atomic<uint64_t>& first_height) {
    const StorageResult<Bytes> payload =
        read_framed_file(file_system, FrameType::first_kept_height, options.directory / name);
    if (has_error(payload, ErrorKind::fatal)) return tl::unexpected(payload.error());
    const Result<uint64_t> height = decode<uint64_t>(payload.value_or(Bytes()));
    if (height) first_height = *height;
    return height.has_value();
  }

  StorageResult<> load_first_update_height() {
    if (TUVALO_TRY(load_first_height(first_update_file_name, first_update_height))) return {};
    // Pruning removes whole files, and a backfill rarely stops at the start of one.
    const uint64_t first_height = get_log(ResultPart::updates).get_heights().get_first().value_or(1);
    return save_first_height(first_update_file_name, first_update_height,
                             first_height % heights_per_file == 0 ? first_height : 1);
  }

  StorageResult<> sync() {
    Manifest synced{manifest.heights_per_file};
    for (size_t part = 0; part < logs.size(); ++part) synced.heights[part] = TUVALO_TRY(logs[part]->sync());
    if (synced == manifest) return {};
    manifest = std::move(synced);
    return file_system.replace_file(options.directory / "manifest",
                                    make_frame(FrameType::result_manifest, encode(manifest)));
  }
};

ResultStore::ResultStore(std::unique_ptr<State> state) : state_(std::move(state)) {}
ResultStore::~ResultStore() = default;

StorageResult<std::unique_ptr<ResultStore>> ResultStore::open(FileSystem& file_system,
                                                              const ResultStoreOptions& options) {
  TUVALO_ASSERT(HeightLog::is_valid_height_count(options.heights_per_file));
  for (const char* name : part_names) TUVALO_TRY(file_system.create_directory(options.directory / name));
  StorageResult<Manifest> manifest = read_manifest(file_system, options.directory / "manifest");
  if (!manifest && manifest.error().kind != ErrorKind::fatal) manifest = rebuild_manifest(file_system, options);
  TUVALO_TRY(file_system.sync_directory(options.directory));
  Manifest loaded = TUVALO_TRY(manifest);
  std::unique_ptr<State> state(new State{file_system, options, std::move(loaded)});
  for (size_t part = 0; part < part_names.size(); ++part) {
    state->logs.push_back(std::make_unique<HeightLog>(file_system, options.directory / part_names[part],
                                                      state->manifest.heights_per_file, state->manifest.heights[part]));
    // A restart continues from the last height, so a truncation of the last file must be known first.
    HeightLog& log = *state->logs.back();
    if (const std::optional<uint64_t> height = log.get_heights().get_last()) std::ignore = log.find_extent(*height);
  }
  if (options.key) TUVALO_TRY(state->load_first_update_height());
  TUVALO_TRY(state->load_first_height(first_result_file_name, state->first_result_height));
  std::unique_ptr<ResultStore> store(new ResultStore(std::move(state)));
  TUVALO_TRY(store->prune_results(Height(0)));
  return store;
}

StorageResult<> ResultStore::put_block(const StoredBlock& block) {
  TUVALO_ASSERT(block.verdicts.size() == block.locations.size());
  return state_->get_log(ResultPart::block).put_record(block.block->height.value, encode(block));
}

StorageResult<StoredBlock> ResultStore::get_block(Height height) const {
  return state_->get_value<StoredBlock>(ResultPart::block, height.value);
}

StorageResult<protocol::FullBlock> ResultStore::get_full_block(Height height, const BatchLog& log) const {
  StoredBlock stored = TUVALO_TRY(get_block(height));
  protocol::FullBlock block{stored.block};
  for (size_t index = 0; index < std::min(stored.locations.size(), stored.verdicts.size()); ++index) {
    protocol::BatchPtr batch = TUVALO_TRY(log.read_batch(stored.locations[index]));
    block.batches.push_back({std::move(batch), std::move(stored.verdicts[index])});
  }
  return block;
}

StorageResult<> ResultStore::put_certificate(const protocol::ResultCertificate& certificate) {
  return state_->get_log(ResultPart::certificate).put_record(certificate.header.height.value, encode(certificate));
}

StorageResult<protocol::ResultCertificate> ResultStore::get_certificate(Height height) const {
  return state_->get_value<protocol::ResultCertificate>(ResultPart::certificate, height.value);
}

std::vector<protocol::ResultCertificate> ResultStore::find_unsynced_certificates() const {
  HeightLog& log = state_->get_log(ResultPart::certificate);
  std::vector<protocol::ResultCertificate> certificates;
  for (uint64_t height = log.get_heights().get_last().value_or(0) + 1;; ++height) {
    auto certificate = decode<protocol::ResultCertificate>(log.find_unlisted_record(height).value_or(Bytes()));
    if (!certificate) return certificates;
    certificates.push_back(std::move(*certificate));
  }
}

StorageResult<> ResultStore::restore_unsynced_heights() {
  for (uint64_t height = get_heights(ResultPart::certificate).get_last().value_or(0) + 1;; ++height) {
    std::vector<std::pair<HeightLog*, Bytes>> records;
    for (const ResultPart part :
         {ResultPart::block, ResultPart::outputs, ResultPart::updates, ResultPart::certificate}) {
      HeightLog& log = state_->get_log(part);
      std::optional<Bytes> record = log.find_unlisted_record(height);
      if (!record) return {};
      records.emplace_back(&log, std::move(*record));
    }
    // After a failed sync, a record can be readable and yet never reach the disk.
    for (const auto& [log, record] : records) TUVALO_TRY(log->put_record(height, record));
  }
}

StorageResult<> ResultStore::put_outputs(Height height, ByteView public_result,
                                         std::span<const crypto::StealthOutput> outputs) {
  const StoredOutputs stored{{public_result.begin(), public_result.end()}, {outputs.begin(), outputs.end()}};
  return state_->get_log(ResultPart::outputs).put_record(height.value, encode(stored));
}

StorageResult<StoredOutputs> ResultStore::get_outputs(Height height) const {
  return state_->get_value<StoredOutputs>(ResultPart::outputs, height.value);
}

StorageResult<> ResultStore::put_output_paths(Height height, const crypto::MerkleTree& output_tree) {
  return state_->get_log(ResultPart::output_paths).put_record(height.value, encode_output_paths(output_tree));
}

StorageResult<OutputWithPath> ResultStore::get_output(const protocol::ResultHeader& header, uint32_t index) const {
  TUVALO_ASSERT(index < header.output_count);
  HeightLog& output_log = state_->get_log(ResultPart::outputs);
  HeightLog& path_log = state_->get_log(ResultPart::output_paths);
  const HeightLog::Extent outputs = TUVALO_TRY(output_log.find_extent(header.height.value));
  const HeightLog::Extent paths = TUVALO_TRY(path_log.find_extent(header.height.value));
  StorageResult<OutputWithPath> output = read_output(header, index, outputs, paths);
  if (has_error(output, ErrorKind::damaged)) {
    // The whole records have checksums, so reading them marks the damaged one.
    TUVALO_TRY(output_log.get_record(header.height.value));
    TUVALO_TRY(path_log.get_record(header.height.value));
  }
  return output;
}

StorageResult<> ResultStore::put_updates(Height height, std::span<const StoredUpdate> updates) {
  return state_->get_log(ResultPart::updates)
      .put_record(height.value, seal_updates(state_->get_key(), height, updates));
}

StorageResult<std::vector<StoredUpdate>> ResultStore::get_updates(Height height) const {
  HeightLog& log = state_->get_log(ResultPart::updates);
  const HeightLog::Extent extent = TUVALO_TRY(log.find_extent(height.value));
  return log.forget_if_damaged(height.value, read_updates(state_->get_key(), height, extent));
}

StorageResult<std::optional<StoredUpdateWithPath>> ResultStore::get_update(Height height,
                                                                           const crypto::AccountId& account_id) const {
  HeightLog& log = state_->get_log(ResultPart::updates);
  const HeightLog::Extent extent = TUVALO_TRY(log.find_extent(height.value));
  return log.forget_if_damaged(height.value,
                               state_->update_indexes.read_update(state_->get_key(), height, extent, account_id));
}

StorageResult<> ResultStore::prune_updates(const UpdateRetention& retention) {
  HeightLog& log = state_->get_log(ResultPart::updates);
  const uint64_t budget_height = TUVALO_TRY(log.find_first_height_within(retention.max_bytes));
  uint64_t height =
      std::min(std::max(budget_height, retention.first_useful_height.value), retention.first_required_height.value);
  height -= height % state_->heights_per_file;
  if (height > state_->first_update_height)
    TUVALO_TRY(state_->save_first_height(first_update_file_name, state_->first_update_height, height));
  return log.prune(state_->first_update_height);
}

Height ResultStore::get_first_update_height() const { return Height(state_->first_update_height); }

StorageResult<> ResultStore::prune_results(Height first_kept_height) {
  const uint64_t height = first_kept_height.value - first_kept_height.value % group_height_count;
  // The height is durable before any removal, so a restart does not take the removed files for damage.
  if (height > state_->first_result_height)
    TUVALO_TRY(state_->save_first_height(first_result_file_name, state_->first_result_height, height));
  if (state_->first_result_height == 1) return {};
  for (const ResultPart part : result_parts) {
    state_->get_log(part).forget_heights(0, state_->first_result_height - 1);
    TUVALO_TRY(state_->get_log(part).prune(state_->first_result_height));
  }
  return {};
}

Height ResultStore::get_first_result_height() const { return Height(state_->first_result_height); }

StorageResult<> ResultStore::put_epoch_proof(const protocol::EpochProof& proof) {
  return state_->get_log(ResultPart::epoch_proof).put_record(proof.info.epoch.value, encode(proof));
}

StorageResult<protocol::EpochProof> ResultStore::get_epoch_proof(protocol::Epoch epoch) const {
  return state_->get_value<protocol::EpochProof>(ResultPart::epoch_proof, epoch.value);
}

StorageResult<> ResultStore::verify_height(Height height) const {
  for (const ResultPart part : result_parts) {
    const StorageResult<Bytes> record = state_->get_log(part).get_record(height.value);
    if (has_error(record, ErrorKind::fatal)) return tl::unexpected(record.error());
  }
  return {};
}

StorageResult<bool> ResultStore::is_foreign(ResultPart part, uint64_t key, const CertificateCheck& is_authentic) const {
  const Height height(key);
  if (part == ResultPart::epoch_proof)
    return !is_authentic(TUVALO_TRY(get_epoch_proof(protocol::Epoch(key))).certificate);
  // Only this node's storage key opens them.
  if (part == ResultPart::updates) return get_update(height, {}).map([](const auto& /*update*/) { return false; });
  const protocol::ResultCertificate certificate = TUVALO_TRY(get_certificate(height));
  const protocol::ResultHeader& header = certificate.header;
  if (part == ResultPart::certificate) return !is_authentic(certificate);
  bool matches = false;
  if (part == ResultPart::block) {
    matches = TUVALO_TRY(get_block(height)).block->hash == header.block_hash;
  } else if (part == ResultPart::outputs) {
    matches = TUVALO_TRY(get_outputs(height)).matches_header(header);
  } else {
    // A path that fails is the fault of the outputs if those do not match either.
    matches =
        header.output_count == 0 || get_output(header, 0) || !TUVALO_TRY(get_outputs(height)).matches_header(header);
  }
  return !matches && is_authentic(certificate);
}

StorageResult<> ResultStore::probe_files(const CertificateCheck& is_authentic) const {
  for (size_t index = 0; index < part_names.size(); ++index) {
    HeightLog& log = *state_->logs[index];
    const auto try_forget = [&](uint64_t height) -> StorageResult<bool> {
      StorageResult<bool> must_forget = is_foreign(static_cast<ResultPart>(index), height, is_authentic);
      if (has_error(must_forget, ErrorKind::fatal)) return must_forget;
      if (must_forget.value_or(false)) log.forget_heights(height, height);
      return must_forget.value_or(has_error(must_forget, ErrorKind::damaged));
    };
    const std::vector<uint64_t> first_heights = TUVALO_TRY(log.probe_files());
    for (const uint64_t first_height : first_heights) {
      if (!TUVALO_TRY(try_forget(first_height))) continue;
      spdlog::warn("{} has a damaged record, or one of another chain", log.get_path(first_height).string());
      for (uint64_t height = first_height + 1; height % state_->heights_per_file != 0; ++height)
        TUVALO_TRY(try_forget(height));
    }
  }
  return {};
}

RangeSet ResultStore::get_heights(ResultPart part) const { return state_->get_log(part).get_heights(); }

StorageResult<> ResultStore::sync() {
  const std::lock_guard lock(state_->sync_mutex);
  if (state_->sync_result) state_->sync_result = state_->sync();
  return state_->sync_result;
}

}  // namespace tuvalo::storage
