#include "ledger/ledger_service.hpp"

#include <spdlog/spdlog.h>

#include "util/overloaded.hpp"

namespace tuvalo::ledger {

using namespace catch_up;
using namespace protocol;

// Execution pauses past these backlogs, and consensus then delays its votes.
constexpr size_t max_uncertified_block_count = ResultCertifier::window_blocks / 2;
constexpr size_t max_archive_backlog_block_count = 64;
constexpr size_t max_snapshot_backlog_block_count = 256;
// A rollback waits for the replica, and applies again the blocks that it lacks.
constexpr uint64_t max_speculation_replica_lag_blocks = 2;
constexpr Duration advance_interval = 20ms;
constexpr Duration verdict_poll_interval = 1ms;
constexpr size_t prefetch_task_batch_count = 128;

LedgerService::LedgerService(Context context, storage::SafetyFile signed_results_file,
                             storage::SafetyFile fetched_blocks_file, const RecoveredLedger& recovered)
    : context_(std::move(context)),
      executor_(context_, {[this](const ExecutedBlockPtr& block) { on_executed(block); }, [this] { advance(); },
                           [this](Executor::StateHandler on_copied) { copy_executed_state(std::move(on_copied)); }}),
      archive_(context_, std::move(signed_results_file), recovered.finalized_block->height),
      fetch_record_(context_, std::move(fetched_blocks_file),
                    [this](ReadyBlock block) {
                      add_ready_block(std::move(block));
                      schedule_advance();
                    }),
      queue_(make_genesis_block(context_.committees.get_newest().get_chain_id())),
      snapshot_fetcher_(context_, [this](const SnapshotOffer& offer) { on_snapshot_stored(offer); }),
      executed_block_(queue_.get_tip()),
      recovered_height_(recovered.finalized_block->height) {
  fork_detector_.add_block(*recovered.finalized_block);
  queue_.add_finalized(recovered.finalized_block);
  for (const BlockPtr& block : recovered.blocks) queue_.add_candidate(block);
  for (const EpochProof& proof : recovered.epoch_proofs) history_repairer_.add_epoch_proof(proof);
}

void LedgerService::on_tick(Duration network_delay) {
  network_delay_ = network_delay;
  if (context_.has_failed) return;
  const Instant now = context_.clock.get_now();
  if (!std::exchange(is_started_, true)) load_local_state();
  log_writer_.flush_if_large();
  server_.serve_next();
  if (now - advanced_at_ < advance_interval) return;
  advanced_at_ = now;

  certifier_.on_tick(now);
  handle_certifier_output();
  archive_.maintain(get_snapshot_height(), false);
  exchange_statuses();
  link_held_ancestors();
  fork_detector_.on_tick();
  snapshot_certifier_.on_tick();
  snapshot_fetcher_.on_tick(get_state_height());
  choose_state();
  advance();
  update_caught_up();
  if (is_caught_up_) history_repairer_.on_tick(certified_root_);
}

void LedgerService::on_message(ValidatorIndex sender, Message message) {
  if (context_.has_failed) return;
  const Overloaded handlers{
      [&](const ResultVote& vote) { certifier_.on_vote(sender, vote); },
      [&](const CertificateRequest& request) {
        if (const auto vote = certifier_.find_own_vote(request.height)) context_.host.send_message(sender, *vote);
        server_.on_request(sender, request);
      },
      [&](const CertificateReply& reply) { certifier_.on_certificate(reply.certificate); },
      [&](PeerStatus& status) { on_status(sender, std::move(status)); },
      [&](const EpochProofReply& reply) { on_epoch_proofs(sender, reply); },
      [&](const AncestorRequest& request) {
        const BlockPtr block = queue_.find_block(request.height, request.block_hash);
        if (block != nullptr) return context_.host.send_message(sender, AncestorReply{block});
        for (const ExecutedBlockPtr& executed : uncertified_blocks_) {
          const BlockPtr& uncertified = executed->source.block.block;
          if (uncertified->hash == request.block_hash)
            return context_.host.send_message(sender, AncestorReply{uncertified});
        }
        server_.on_request(sender, request);
      },
      [&](const AncestorReply& reply) {
        if (std::ranges::count(find_missing_ancestors(), reply.block->hash, &AncestorRequest::block_hash) == 0) return;
        ancestor_requested_at_ = {};
        on_block_finalized(reply.block);
      },
      [&](BlockReply& reply) { on_block_reply(sender, std::move(reply)); },
      [&](const ManifestReply& reply) { snapshot_fetcher_.on_manifest(sender, reply); },
      [&](ChunkReply& reply) { snapshot_fetcher_.on_chunk(sender, std::move(reply)); },
      [&](const SnapshotVotes& votes) { snapshot_certifier_.on_votes(sender, votes); },
      [&](const HistoryReply& reply) { history_repairer_.on_reply(sender, reply); },
      [&](const ForkCheckReply& reply) { fork_detector_.on_reply(sender, reply); },
      [&]<class Request>(const Request& request)
        requires std::is_constructible_v<Server::Request, Request>
      { server_.on_request(sender, request); },
      };
  std::visit(handlers, message);
  handle_certifier_output();
}

void LedgerService::on_block_finalized(const BlockPtr& block) {
  if (!fork_detector_.add_block(*block)) return;
  // Without a vote there was no sync, and the archive would write the block's batches a second time.
  log_writer_.flush();
  queue_.add_finalized(block);
  if (std::optional<EpochProof> proof = block->get_epoch_proof()) {
    context_.runners.core.post([this, proof = std::move(*proof)] { add_epoch_proof(proof); });
  }
  schedule_advance();
}

void LedgerService::on_block_proposed(BlockPtr block, const std::vector<BatchPtr>& batches) {
  proposed_block_ = {std::move(block)};
  for (const BatchPtr& batch : batches) proposed_block_->batches.push_back({batch});
  sort_for_execution(proposed_block_->batches, proposed_block_->block->height);
  if (try_speculate() || batches.empty()) return;
  // Decryption, at least, is taken off the path to the result.
  context_.runners.compute.post([&compute = context_.runners.compute, batches, keys = keys_] {
    compute.run_parallel(batches.size(), prefetch_task_batch_count, [&](size_t begin, size_t end) {
      for (size_t i = begin; i < end; ++i) execution::prefetch_orders(*batches[i], keys);
    });
  });
}

void LedgerService::append_block(BlockPtr block) {
  queue_.add_candidate(block);
  log_writer_.append(std::move(block));
}

void LedgerService::set_key_ring(execution::KeyRing keys) {
  keys_ = std::move(keys);
  history_repairer_.set_key_ring(keys_);
  schedule_advance();
}

void LedgerService::schedule_advance() {
  if (std::exchange(is_advance_scheduled_, true)) return;
  context_.runners.core.post([this] {
    is_advance_scheduled_ = false;
    advance();
  });
}

LedgerStatus LedgerService::get_status() const {
  return {executed_block_->height,
          certified_root_.height,
          certified_time_ms_,
          certified_epoch_,
          get_target_height(),
          is_caught_up_ && !context_.has_found_fork,
          history_repairer_.get_status(),
          log_writer_.is_stuck()};
}

void LedgerService::advance() {
  if (context_.has_failed || !executor_.has_state()) return;
  // Each replayed block would also give the fork check a new height to compare.
  const bool awaits_snapshot = is_confirming_snapshot_ || snapshot_fetcher_.is_active();
  if (awaits_snapshot && context_.clock.get_now() < replay_resumes_at_) return;
  acquire_blocks();
  submit_block();
  try_speculate();
}

bool LedgerService::try_speculate() {
  if (!proposed_block_ || !context_.options.executes_speculatively || !executor_.has_state()) return false;
  const Block& block = *proposed_block_->block;
  if (!queue_.is_extended_by(block) || !executor_.can_speculate() || !is_replica_current() ||
      !executor_.has_required_keys(block, keys_) || !try_predict_verdicts())
    return false;
  executor_.speculate(*std::exchange(proposed_block_, std::nullopt), keys_);
  return true;
}

bool LedgerService::is_replica_current() const {
  const uint64_t lag_blocks = uncertified_blocks_.size() + snapshotter_.get_backlog_block_count();
  return lag_blocks <= max_speculation_replica_lag_blocks &&
         executed_snapshot_height_ + lag_blocks <= executed_block_->height;
}

void LedgerService::copy_executed_state(Executor::StateHandler on_copied) {
  std::vector<execution::OpenedBlockPtr> later_blocks;
  later_blocks.reserve(uncertified_blocks_.size());
  for (const ExecutedBlockPtr& block : uncertified_blocks_) later_blocks.push_back(block->opened);
  snapshotter_.copy_state(std::move(later_blocks), std::move(on_copied));
}

bool LedgerService::try_predict_verdicts() {
  for (auto& [batch, verdict] : proposed_block_->batches) {
    const Verdict* decided = context_.host.find_verdict(*batch);
    if (decided != nullptr) verdict = *decided;
    if (decided != nullptr || !suspect_lanes_.contains(batch->header.lane)) continue;
    if (!std::exchange(is_verdict_poll_scheduled_, true)) {
      context_.runners.core.post_after(verdict_poll_interval, [this] {
        is_verdict_poll_scheduled_ = false;
        try_speculate();
      });
    }
    return false;
  }
  return true;
}

void LedgerService::submit_block() {
  const ReadyBlock* next = queue_.peek_next();
  if (next == nullptr) return;
  const Block& block = *next->block.block;
  if (!context_.committees.find_committee(block.epoch) || !executor_.has_required_keys(block, keys_)) return;
  progress_at_ = context_.clock.get_now();
  if (!executor_.can_submit(next->block) || uncertified_blocks_.size() >= max_uncertified_block_count ||
      archive_.get_backlog_block_count() >= max_archive_backlog_block_count ||
      snapshotter_.get_backlog_block_count() >= max_snapshot_backlog_block_count) {
    return;
  }
  const std::optional<ValidatorIndex> peer = next->peer;
  Result<ReadyBlock> ready = queue_.take_next();
  if (!ready) {
    spdlog::warn("discarding a block: {}", ready.error().message);
    if (peer) block_fetcher_.penalize(*peer, progress_at_);
    return;
  }
  context_.counters.replayed_block_count += ready->is_stored;
  suspect_lanes_.on_block_finalized(ready->block);
  executor_.submit(std::move(*ready), keys_);
}

void LedgerService::on_executed(const ExecutedBlockPtr& block) {
  if (context_.has_failed) return;
  const execution::BlockResult& result = *block->result;
  executed_block_ = block->source.block.block;
  uncertified_blocks_.push_back(block);
  if (result.is_snapshot_height) executed_snapshot_height_ = result.header.height;

  const CommitteePtr committee = context_.committees.find_committee(result.header.epoch);
  // A withdrawal is proven with a quorum's signatures on its own height.
  const Threshold threshold =
      result.public_result.withdrawal_hashes.empty() ? Threshold::one_honest : Threshold::quorum;
  certifier_.on_executed(result.header, committee, sign_result(*block, *committee), threshold,
                         context_.clock.get_now());
  if (!is_caught_up_) certifier_.expedite(result.header.height);
  if (block->source.certificate) certifier_.on_certificate(*block->source.certificate);
  for (Message& message : certifier_.take_broadcasts()) context_.host.broadcast_message(std::move(message));
  if (result.header.height > reported_executed_height_) {
    reported_executed_height_ = result.header.height;
    context_.host.on_executed(executed_block_, block->result);
  }
  handle_certifier_output();
}

std::optional<ValidatorSignature> LedgerService::sign_result(const ExecutedBlock& block, const Committee& committee) {
  const Hashed<ResultHeader>& header = block.result->header;
  const std::optional<ResultCertificate>& certificate = block.source.certificate;
  // A height that is already certified needs this signature only toward a quorum, which matters only at the tip.
  if (certificate && (!is_caught_up_ || certificate->header.hash != header.hash)) return std::nullopt;
  const std::optional<Member> member = context_.find_member(committee);
  if (!member || !archive_.try_record_signature(header.height, header.hash)) return std::nullopt;
  const ResultStatement statement = ResultCertificate{header, {}}.get_statement();
  return ValidatorSignature{member->index, context_.checker.sign(committee.get_chain_id(), statement, *member->key)};
}

void LedgerService::handle_certifier_output() {
  CertifierOutput output = certifier_.take_output();
  for (Message& message : output.broadcasts) context_.host.broadcast_message(std::move(message));
  for (const ResultCertificate& certificate : output.certified) on_certified(certificate);
  for (const ResultCertificate& certificate : output.upgraded) archive_.store_certificate(certificate);
  if (output.quorum_certified) context_.host.on_quorum_certified(*output.quorum_certified);
  for (const auto& evidence : output.equivocations) context_.host.on_equivocation(evidence);
  if (output.mismatch && fork_detector_.check_result(*output.mismatch, output.mismatch_signatures))
    on_mismatch(*output.mismatch);
}

void LedgerService::on_certified(const ResultCertificate& certificate) {
  if (context_.has_found_fork || !fork_detector_.add_certified_result(certificate.get_statement())) return;
  const ExecutedBlockPtr block = std::move(uncertified_blocks_.front());
  uncertified_blocks_.pop_front();
  const Height height = certificate.header.height;
  certified_root_ = {height, certificate.header.hash};
  certified_time_ms_ = certificate.header.time_ms;
  certified_epoch_ = certificate.header.epoch;

  // A read of the replica continues on the archive runner, so the block is queued there first.
  archive_.store_block(block, certificate);
  account_reader_.add_certified_result({block->result, certificate});
  snapshotter_.apply(*block, height + context_.genesis.snapshot_blocks <= get_target_height());
  if (height > reported_certified_height_) {
    reported_certified_height_ = height;
    context_.host.on_certified(block->result, block->state_proofs, certificate);
  }
}

void LedgerService::on_mismatch(const ResultStatement& certified) {
  spdlog::critical(
      "RESULT MISMATCH at height {}: more than a third of stake signed root {}, which differs from this validator's. "
      "It stops serving and resynchronizes from peers. Check this host's memory and the binary's version.",
      certified.height, to_hex(certified.result_root));
  ++context_.counters.result_mismatch_count;
  mismatch_height_ = std::max(mismatch_height_, certified.height);
  discard_state();
  queue_.discard_ready_blocks();
  archive_.cancel_replay();
  // The state may have been wrong for a while before a root showed it.
  snapshotter_.remove_snapshots();
  archive_.maintain(Height(0), true);
}

bool LedgerService::add_epoch_proof(const EpochProof& proof) {
  if (context_.has_found_fork || !context_.committees.extend(proof, context_.checker)) return false;
  if (!fork_detector_.check_result(proof.certificate.get_statement(), proof.certificate.signatures)) return false;
  archive_.store_epoch_proof(proof);
  history_repairer_.add_epoch_proof(proof);
  context_.host.on_committee(context_.committees.find_committee(proof.info.epoch), proof);
  return true;
}

Height LedgerService::get_snapshot_height() const {
  return snapshotter_.get_offers().empty() ? Height(0) : snapshotter_.get_offers().front().height;
}

}  // namespace tuvalo::ledger
