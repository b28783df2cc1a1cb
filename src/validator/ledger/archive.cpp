#include "ledger/archive.hpp"

namespace tuvalo::ledger {

using namespace catch_up;
using namespace protocol;
using storage::StorageResult;

namespace {

constexpr Duration maintenance_interval = 1s;
constexpr Duration backfill_pass_interval = 1s;
// Per pass. It is three times the rate at which history grows.
constexpr uint64_t scrub_height_count = 64;

// The first of the last `block_count` heights up to `height`.
Height get_first_of_last(Height height, uint64_t block_count) {
  return height.value > block_count ? height - block_count + 1 : Height(1);
}

}  // namespace

Archive::Archive(Context& context, storage::SafetyFile signed_results_file, Height stored_height)
    : context_(context),
      signed_results_file_(std::move(signed_results_file)),
      signed_results_(decode<SignedResults>(signed_results_file_.get_record()).value_or(SignedResults())),
      stored_height_(stored_height),
      replayable_heights_(context.results->get_heights(storage::ResultPart::block)) {}

void Archive::store_block(const ExecutedBlockPtr& block, const ResultCertificate& certificate, Task on_stored) {
  ++backlog_block_count_;
  context_.run_task(
      context_.runners.archive,
      [this, block, certificate] { return context_.check_write(store_executed_block(context_, *block, certificate)); },
      [this, header = block->source.block.block, on_stored = std::move(on_stored)](bool is_stored) {
        if (!is_stored) return;
        --backlog_block_count_;
        if (header->height > stored_height_) {
          stored_height_ = header->height;
          stored_block_ = header;
        }
        on_stored();
      });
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
      [this, block = stored_block_, snapshot_height, signed_results = std::move(signed_results)] {
        return context_.check_write(sync_and_prune(block, snapshot_height, signed_results));
      },
      [this](bool /*is_written*/) { --maintenance_task_count_; });
}

StorageResult<> Archive::sync_and_prune(const BlockPtr& stored_block, Height snapshot_height,
                                        const std::optional<Bytes>& signed_results) {
  if (signed_results) TUVALO_TRY(signed_results_file_.write(*signed_results));
  TUVALO_TRY(context_.log->sync());
  TUVALO_TRY(context_.results->sync());
  if (stored_block != nullptr) {
    context_.log->release(*stored_block);
    TUVALO_TRY(context_.results->prune_updates(
        get_first_of_last(stored_block->height, context_.options.update_retention_blocks)));
  }
  return context_.log->prune(snapshot_height);
}

void Archive::backfill_history(const TrustedRoot& newest) {
  const Instant now = context_.clock.get_now();
  if (backfill_.is_idle() && now >= backfill_at_) {
    backfill_at_ = Instant::max();
    const LedgerOptions& options = context_.options;
    const Height first_update_height =
        get_first_of_last(newest.height, std::min(options.update_backfill_blocks, options.update_retention_blocks));
    if (scrub_height_ == Height(0)) scrub_height_ = newest.height;
    const HeightRange scrubbed{get_first_of_last(scrub_height_, scrub_height_count), scrub_height_};
    scrub_height_ = scrubbed.first - 1;
    // On the archive runner, so that every block up to `newest` has been stored first.
    context_.run_task(
        context_.runners.archive,
        [=, this] {
          scrub_history(context_, scrubbed);
          return find_history_gaps(*context_.results, newest.height, first_update_height);
        },
        [=, this](std::vector<HeightRange> gaps) {
          backfill_at_ = context_.clock.get_now() + backfill_pass_interval;
          backfill_root_ = newest;
          backfill_.start_pass(std::move(gaps), first_update_height);
        });
  }
  request_history();
}

void Archive::on_history_reply(ValidatorIndex peer, const HistoryReply& reply) {
  Outbox outbox;
  std::optional<FetchedHistory> fetched = backfill_.on_reply(peer, reply, context_.clock.get_now(), outbox);
  context_.send_messages(std::move(outbox));
  if (!fetched) return;
  context_.run_task(
      context_.runners.archive,
      [this, fetched = std::move(*fetched), root = backfill_root_, committees = context_.committees] {
        return store_fetched_history(context_, fetched, root, committees);
      },
      [this, peer](size_t height_count) {
        context_.counters.backfilled_height_count += height_count;
        backfill_.on_history_checked(peer, height_count, context_.clock.get_now());
      });
}

void Archive::request_history() {
  Outbox outbox;
  backfill_.request_missing(context_.clock.get_now(), outbox);
  context_.send_messages(std::move(outbox));
}

}  // namespace tuvalo::ledger
