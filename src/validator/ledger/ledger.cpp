#include "ledger/ledger.hpp"

#include <spdlog/spdlog.h>

#include <numeric>

#include "ledger/ledger_service.hpp"

namespace tuvalo::ledger {

using namespace catch_up;
using namespace protocol;
using storage::ErrorKind;

namespace {

// The last block of `epoch` carries the proof of the next one. Returns nothing if the search meets a gap or damage.
std::optional<EpochProof> find_proof_in_blocks(const storage::ResultStore& results, Epoch epoch) {
  std::optional<EpochProof> proof;
  uint64_t end = results.get_heights(storage::ResultPart::block).get_last().value_or(0) + 1;
  for (uint64_t begin = results.get_first_result_height().value; begin < end;) {
    const uint64_t middle = std::midpoint(begin, end);
    const auto stored = results.get_block(Height(middle));
    if (!stored) return std::nullopt;
    if (stored->block->epoch > epoch) {
      end = middle;
    } else {
      begin = middle + 1;
      if (stored->block->epoch == epoch) proof = stored->block->get_epoch_proof();
    }
  }
  return proof;
}

// A proof that no stored block holds either ends the chain. The rest comes from peers again.
Result<> recover_committees(Context& context, RecoveredLedger& recovered) {
  while (true) {
    const Epoch epoch = context.committees.get_newest().get_epoch();
    const auto stored = context.results->get_epoch_proof(epoch + 1);
    if (storage::has_error(stored, ErrorKind::fatal)) return tl::unexpected(stored.error());
    std::optional<EpochProof> proof = stored ? *stored : find_proof_in_blocks(*context.results, epoch);
    if (!proof) return {};
    if (!recovered.epoch_proofs.empty()) {
      if (!context.committees.extend_with_stored(*proof)) return {};
    } else if (!context.committees.extend(*proof, context.checker)) {
      return make_error("data directory {} belongs to a chain with another genesis",
                        context.options.directory.string());
    }
    if (!stored) TUVALO_TRY(context.results->put_epoch_proof(*proof));
    recovered.epoch_proofs.push_back(std::move(*proof));
  }
}

// The end of the run of stored blocks that follows the newest snapshot. A block above a gap does not count, because
// the log must still return the gap's batches.
Result<BlockPtr> recover_finalized_block(Context& context, RecoveredLedger& recovered) {
  constexpr uint64_t max_attempt_count = 64;
  const std::vector<Height> snapshot_heights = context.snapshots->get_complete_heights();
  const uint64_t snapshot_height = snapshot_heights.empty() ? 0 : snapshot_heights.front().value;
  const uint64_t end = context.results->get_heights(storage::ResultPart::block).find_next_absent(snapshot_height + 1);
  for (uint64_t height = end - 1; height > 0 && end - height <= max_attempt_count; --height) {
    const auto stored = context.results->get_block(Height(height));
    if (storage::has_error(stored, ErrorKind::fatal)) return tl::unexpected(stored.error());
    if (!stored) continue;
    const std::optional<EpochProof> proof = stored->block->get_epoch_proof();
    if (proof && context.committees.extend(*proof, context.checker)) {
      TUVALO_TRY(context.results->put_epoch_proof(*proof));
      recovered.epoch_proofs.push_back(*proof);
    }
    if (context.committees.find_committee(stored->block->epoch + (proof ? 1 : 0)) != nullptr) return stored->block;
  }
  return make_genesis_block(context.committees.get_newest().get_chain_id());
}

storage::StorageResult<storage::SafetyFile> open_record_file(Context& context, std::string_view name,
                                                             ByteView empty_record) {
  const storage::Path path = context.options.directory / name;
  auto file = storage::SafetyFile::open(context.file_system, path);
  if (file || file.error().kind == ErrorKind::fatal) return file;
  return storage::SafetyFile::create(context.file_system, path, empty_record);
}

std::vector<BatchPtr> read_pending_chain(Context& context, Hash digest, uint64_t after_sequence,
                                         size_t max_byte_count) {
  std::vector<BatchPtr> batches;
  for (size_t byte_count = 0; byte_count < max_byte_count;) {
    const std::optional<storage::LogLocation> location = context.log->find_pending_batch(digest);
    const std::optional<BatchPtr> batch =
        location ? context.check_read(context.log->read_batch(*location)) : std::nullopt;
    if (!batch || (*batch)->header.sequence <= after_sequence) break;
    byte_count += location->size;
    digest = (*batch)->header.previous_digest;
    batches.push_back(*batch);
  }
  return batches;
}

}  // namespace

Result<RecoveredLedger> Ledger::open(const Genesis& genesis, LedgerOptions options,
                                     const LedgerEnvironment& environment) {
  if (options.max_served_bytes_per_second == 0) return make_error("max_served_bytes_per_second must be positive");
  if (options.update_retention_blocks < min_update_retention_blocks) {
    return make_error("update_retention_blocks is {}, but proving a dropped order takes at least {}",
                      options.update_retention_blocks, min_update_retention_blocks);
  }
  const CommitteePtr genesis_committee = TUVALO_TRY(execution::State::create(genesis)).get_committee();
  storage::FileSystem& file_system = environment.file_system;
  TUVALO_TRY(check_no_fork_evidence(file_system, options.directory));
  auto results = TUVALO_TRY(storage::ResultStore::open(
      file_system, {options.directory / "results", environment.storage_key, options.heights_per_file}));
  TUVALO_TRY(results->restore_unsynced_heights());
  auto snapshots =
      TUVALO_TRY(storage::SnapshotStore::open(file_system, options.directory / "snapshots", environment.storage_key));
  Context context{environment,
                  genesis,
                  std::move(options),
                  nullptr,
                  std::move(results),
                  std::move(snapshots),
                  CommitteeChain(genesis_committee)};

  // Another node on the same bodies would prune them.
  const storage::Path& log_directory = context.options.log.directory;
  if ((log_directory / "").lexically_normal() != (context.options.directory / "").lexically_normal())
    context.log_lock = TUVALO_TRY(file_system.lock_directory(log_directory));

  context.leaves = TUVALO_TRY(storage::LeafStore::open(file_system, context.options.directory / "leaves"));

  RecoveredLedger recovered;
  TUVALO_TRY(recover_committees(context, recovered));
  recovered.finalized_block = TUVALO_TRY(recover_finalized_block(context, recovered));
  recovered.committees = context.committees.get_committees();

  auto log = TUVALO_TRY(storage::BatchLog::open(file_system, context.options.log, *recovered.finalized_block));
  if (log.lost_record_count > 0) spdlog::warn("the batch log has {} torn or damaged records", log.lost_record_count);
  context.log = std::move(log.log);
  recovered.blocks = std::move(log.blocks);

  storage::SafetyFile signed_results_file =
      TUVALO_TRY(open_record_file(context, "signed-results", encode(SignedResults())));
  storage::SafetyFile fetched_blocks_file =
      TUVALO_TRY(open_record_file(context, "fetched-blocks", encode(std::vector<BlockLink>())));
  recovered.ledger.reset(new Ledger(std::make_unique<LedgerService>(std::move(context), std::move(signed_results_file),
                                                                    std::move(fetched_blocks_file), recovered)));
  return recovered;
}

Ledger::Ledger(std::unique_ptr<LedgerService> service) : service_(std::move(service)) {}
Ledger::~Ledger() = default;

void Ledger::on_tick(Duration network_delay) { service_->on_tick(network_delay); }
void Ledger::on_message(ValidatorIndex sender, Message message) { service_->on_message(sender, std::move(message)); }
void Ledger::on_partial_frame(ValidatorIndex sender, Duration frame_age) {
  Context& context = service_->get_context();
  context.peers.edit_links().on_partial_frame(context.clock.get_now(), sender, frame_age);
}
void Ledger::on_block_proposed(BlockPtr block, const std::vector<BatchPtr>& batches) {
  service_->on_block_proposed(std::move(block), batches);
}
void Ledger::on_block_finalized(const BlockPtr& block) { service_->on_block_finalized(block); }
void Ledger::stop_at_fork(Height height, const Hash& own_hash, const Hashed<Block>& other_block) {
  const Hash other_hash = other_block.height == height ? other_block.hash : other_block.get_parent_hash();
  service_->get_context().stop_at_fork({{height, own_hash, other_hash}, "final block", encode(other_block)});
}
void Ledger::remember_final_block(const Hashed<Block>& block) {
  service_->get_fork_detector().add_recovered_block(block);
}
void Ledger::require_record(Height height) { service_->require_record(height); }
bool Ledger::is_peer_cleared(ValidatorIndex peer) { return service_->get_fork_detector().is_peer_cleared(peer); }
void Ledger::add_history(Height last_height, Bytes encoding) {
  service_->get_history_repairer().store_history(
      {{HistoryPart::results, last_height, max_history_height_count}, std::move(encoding)});
}
void Ledger::set_archived_history(const ArchivedHistory& archived) { service_->get_context().archived = archived; }
void Ledger::retry_collection() { service_->schedule_advance(); }
void Ledger::set_key_ring(execution::KeyRing keys) { service_->set_key_ring(std::move(keys)); }
void Ledger::request_epoch_proofs(ValidatorIndex peer) { service_->request_epoch_proofs(peer); }

void Ledger::append_batch(BatchPtr batch) { service_->get_log_writer().append(std::move(batch)); }
void Ledger::append_witnesses(storage::WitnessRecord record) { service_->get_log_writer().append(std::move(record)); }
void Ledger::append_block(BlockPtr block) { service_->append_block(std::move(block)); }
void Ledger::sync_log(Task on_synced) { service_->get_log_writer().sync(std::move(on_synced)); }

void Ledger::read_pending_batches(const Hash& digest, uint64_t after_sequence, size_t max_byte_count,
                                  BatchesHandler on_read) {
  Context& context = service_->get_context();
  // Most missing batches are still in transit, and are not worth waking another thread for.
  if (!context.log->find_pending_batch(digest)) return context.runners.core.post([on_read] { on_read({}); });
  context.run_task(
      context.runners.archive,
      [=, &context] { return read_pending_chain(context, digest, after_sequence, max_byte_count); },
      std::move(on_read));
}

void Ledger::read_pending_witnesses(const Hash& digest, std::function<void(WitnessesPtr)> on_read) {
  Context& context = service_->get_context();
  const auto location = context.log->find_pending_witnesses(digest);
  if (!location) return context.runners.core.post([on_read] { on_read(nullptr); });
  context.run_task(
      context.runners.archive,
      [location, &context] { return context.check_read(context.log->read_witnesses(*location)).value_or(nullptr); },
      std::move(on_read));
}

void Ledger::read_certified_state(std::function<void(const execution::State*)> read) {
  service_->get_account_reader().read_certified_state(std::move(read));
}

void Ledger::read_updates(const AccountId& account, Height after, size_t max_count, UpdatesHandler on_read) {
  service_->get_account_reader().read_updates(account, after, max_count, std::move(on_read));
}

void Ledger::read_update_heights(std::vector<AccountId> accounts, Height height, UpdateHeightsHandler on_read) {
  service_->get_account_reader().read_update_heights(std::move(accounts), height, std::move(on_read));
}

Result<> Ledger::flush_stores() {
  TUVALO_TRY(service_->get_archive().flush());
  return {};
}

LedgerStatus Ledger::get_status() const { return service_->get_status(); }
const LedgerCounters& Ledger::get_counters() const { return service_->get_context().counters; }
std::optional<crypto::MerkleAccumulator> Ledger::get_snapshot_history() const {
  return service_->get_archive().get_snapshot_history();
}
const storage::ResultStore& Ledger::get_result_store() const { return *service_->get_context().results; }
const storage::BatchLog& Ledger::get_batch_log() const { return *service_->get_context().log; }
const storage::LeafStore& Ledger::get_leaf_store() const { return *service_->get_context().leaves; }

}  // namespace tuvalo::ledger
