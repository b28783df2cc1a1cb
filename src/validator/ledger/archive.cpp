#include "ledger/archive.hpp"

#include "protocol/promise.hpp"

namespace tuvalo::ledger {

using namespace protocol;
using storage::StorageResult;

constexpr Duration maintenance_interval = 1s;

Archive::Archive(Context& context, storage::SafetyFile signed_results_file, Height stored_height)
    : context_(context),
      signed_results_file_(std::move(signed_results_file)),
      signed_results_(decode<SignedResults>(signed_results_file_.get_record()).value_or(SignedResults())),
      stored_height_(stored_height),
      replayable_heights_(context.results->get_heights(storage::ResultPart::block)) {}

void Archive::store_block(const ExecutedBlockPtr& block, const ResultCertificate& certificate) {
  backlog_.emplace_back(block, certificate);
  if (!block->settler_encoding.empty()) {
    const std::lock_guard lock(history_mutex_);
    snapshot_history_ = decode_trusted<execution::Settler>(block->settler_encoding).value().get_history();
  }
  context_.run_task(
      context_.runners.archive,
      [this, block, certificate] { return context_.check_write(write_block(*block, certificate)); },
      [this, header = block->source.block.block](bool is_stored) {
        if (!is_stored) return;
        backlog_.pop_front();
        if (header->height > stored_height_) {
          stored_height_ = header->height;
          stored_block_ = header;
        }
      });
}

StorageResult<> Archive::write_block(const ExecutedBlock& block, const ResultCertificate& certificate) {
  TUVALO_TRY(store_executed_block(context_, block, certificate));
  return store_leaves(block);
}

StorageResult<> Archive::flush() {
  if (context_.has_failed) return {};
  for (const auto& [block, certificate] : std::exchange(backlog_, {})) TUVALO_TRY(write_block(*block, certificate));
  return sync_stores(encode(signed_results_));
}

StorageResult<> Archive::store_leaves(const ExecutedBlock& block) {
  std::vector<crypto::OrderFingerprint> fingerprints;
  for (const execution::DecryptedBatchPtr& batch : block.opened->carried_entries) {
    if (batch) std::ranges::copy(batch->list_fingerprints(), std::back_inserter(fingerprints));
  }
  std::vector<LeafPrefix> leaves(fingerprints.size());
  std::ranges::transform(compute_promise_leaves(fingerprints), leaves.begin(), get_leaf_prefix);
  const Height height = block.opened->block->height;
  first_leaf_height_ = height - std::min(height.value, block.evidence_window_blocks + max_promise_ancestor_count);
  return context_.leaves->put_leaves(height, leaves);
}

void Archive::store_certificate(const ResultCertificate& certificate) {
  context_.runners.archive.post(
      [this, certificate] { context_.check_write(context_.results->put_certificate(certificate)); });
}

void Archive::store_epoch_proof(const EpochProof& proof) {
  context_.runners.archive.post([this, proof] { context_.check_write(context_.results->put_epoch_proof(proof)); });
}

void Archive::replay_block(Height height, std::function<void(std::optional<ReadyBlock>)> on_read) {
  if (std::exchange(is_replaying_, true)) return;
  const auto read_block = [this, height]() -> std::optional<ReadyBlock> {
    auto block = context_.check_read(context_.results->get_full_block(height, *context_.log));
    if (!block) return std::nullopt;
    return ReadyBlock{.block = std::move(*block),
                      .certificate = context_.check_read(context_.results->get_certificate(height)),
                      .is_stored = true};
  };
  context_.run_task(context_.runners.archive, read_block,
                    [this, height, on_read = std::move(on_read)](std::optional<ReadyBlock> block) {
                      is_replaying_ = false;
                      replayable_heights_.erase(height.value, height.value);
                      on_read(std::move(block));
                    });
}

bool Archive::try_record_signature(Height height, const Hash& root) {
  has_unsaved_signatures_ = true;
  return signed_results_.try_record(height, root);
}

void Archive::maintain(Height snapshot_height, bool is_urgent) {
  const Instant now = context_.clock.get_now();
  if (!is_urgent && (now < maintain_at_ || maintenance_task_count_ > 0)) return;
  maintain_at_ = now + maintenance_interval;
  ++maintenance_task_count_;
  std::optional<Bytes> signed_results;
  if (std::exchange(has_unsaved_signatures_, false)) signed_results = encode(signed_results_);
  context_.run_task(
      context_.runners.archive,
      [this, block = stored_block_, snapshot_height, signed_results = std::move(signed_results),
       first_kept_height = context_.archived.first_kept_height] {
        return context_.check_write(sync_and_prune(block, snapshot_height, signed_results, first_kept_height));
      },
      [this](bool /*is_written*/) { --maintenance_task_count_; });
}

Height Archive::find_first_needed_height(Height height) const {
  const std::vector<Height> snapshot_heights = context_.snapshots->get_complete_heights();
  if (snapshot_heights.empty()) return Height(0);
  // find_block_of_round() reads up to twice as far back as the block that it finds.
  const uint64_t evidence_block_count = 2 * (height - std::min(height, first_leaf_height_)).value + 1;
  return std::min(std::ranges::min(snapshot_heights), height - std::min(height.value, evidence_block_count));
}

StorageResult<> Archive::sync_stores(const std::optional<Bytes>& signed_results) {
  if (signed_results) TUVALO_TRY(signed_results_file_.write(*signed_results));
  TUVALO_TRY(context_.log->sync());
  TUVALO_TRY(context_.leaves->sync());
  return context_.results->sync();
}

StorageResult<> Archive::sync_and_prune(const BlockPtr& stored_block, Height snapshot_height,
                                        const std::optional<Bytes>& signed_results, Height first_kept_height) {
  TUVALO_TRY(sync_stores(signed_results));
  TUVALO_TRY(context_.leaves->prune(first_leaf_height_));
  if (stored_block != nullptr) {
    context_.log->release(*stored_block);
    const Height height = stored_block->height;
    TUVALO_TRY(context_.results->prune_results(std::min(first_kept_height, find_first_needed_height(height))));
    TUVALO_TRY(context_.results->prune_updates(
        {.max_bytes = context_.options.max_update_bytes,
         .first_useful_height = context_.get_first_useful_update_height(height),
         .first_required_height = height - std::min(height.value, min_update_retention_blocks) + 1}));
  }
  return context_.log->prune(snapshot_height);
}

}  // namespace tuvalo::ledger
