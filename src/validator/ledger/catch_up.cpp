// The part of LedgerService that decides where the state and the next blocks come from.
#include <spdlog/spdlog.h>

#include "ledger/ledger_service.hpp"

namespace tuvalo::ledger {

using namespace catch_up;
using namespace protocol;

constexpr Duration status_interval = 500ms;
constexpr Duration status_poll_interval = 60ms;
// After waiting this long for the next block, it is fetched from a peer that has executed it.
constexpr Duration fetch_delay = 100ms;
// After waiting this long, its body is taken to be pruned or its key to be gone, and a snapshot is downloaded.
constexpr Duration snapshot_delay = 1s;
// Far behind, blocks would only compete with the download. If that is slow, they may still be the faster way.
constexpr Duration replay_pause = 3s;
// The next snapshot often appears while the last is loading. It is worth another download only from this far ahead.
constexpr uint64_t repeat_interval_count = 3;
// A block this far below the target is fetched at once, which also skips its verification.
constexpr uint64_t fetch_lag_blocks = 8;
// Peers have evicted the batches of a block this far below their executed height from memory.
constexpr uint64_t max_collection_lag_blocks = 16;
// The validator is caught up once it is within the first lag of a quorum, and until it exceeds the second.
constexpr uint64_t caught_up_lag_blocks = 4;
constexpr uint64_t max_lag_blocks = 64;
constexpr ValidatorIndex no_validator = UINT16_MAX;

void LedgerService::load_local_state() { load_state(get_snapshot_height()); }

void LedgerService::load_state(Height height) {
  discard_state();
  is_loading_ = true;
  snapshotter_.load(height, [this](const std::shared_ptr<Checkpoint>& checkpoint) {
    is_loading_ = false;
    if (checkpoint == nullptr) return load_local_state();
    on_state_loaded(*checkpoint);
  });
}

void LedgerService::on_state_loaded(Checkpoint& checkpoint) {
  const LoadedState loaded{checkpoint.block, checkpoint.state.get_next_epoch(), checkpoint.state.get_pending_epoch()};
  const Height height = loaded.block->height;
  const ResultStatement result{loaded.block->epoch, height, loaded.block->hash, checkpoint.settler.get_last_root()};
  if (!fork_detector_.add_block(*loaded.block) || !fork_detector_.add_certified_result(result)) return;
  history_repairer_.invalidate_status();
  executed_block_ = loaded.block;
  executed_snapshot_height_ = height;
  certified_root_ = {height, checkpoint.settler.get_last_root()};
  certified_time_ms_ = loaded.block->time_ms;
  certified_epoch_ = loaded.block->epoch;
  progress_at_ = context_.clock.get_now();
  queue_.reset(loaded.block);
  certifier_.reset(height);
  executor_.reset(&checkpoint);
  if (const std::optional<EpochProof> proof = loaded.block->get_epoch_proof()) add_epoch_proof(*proof);
  if (height > reported_executed_height_) {
    reported_executed_height_ = height;
    context_.host.on_state_loaded(loaded);
  }
  advance();
}

void LedgerService::discard_state() {
  is_caught_up_ = false;
  required_height_.reset();
  progress_at_ = context_.clock.get_now();
  executor_.reset(nullptr);
  certifier_.reset(certified_root_.height);
  uncertified_blocks_.clear();
}

void LedgerService::choose_state() {
  const bool was_confirming = std::exchange(is_confirming_snapshot_, false);
  if (is_loading_ || snapshot_fetcher_.is_active()) return;
  const std::vector<SnapshotOffer> offers = context_.peers.get_trusted_snapshots(context_.committees.get_newest());
  const bool is_stalled = get_wait_duration() >= snapshot_delay;
  if (!executor_.has_state()) {
    if (!offers.empty()) return start_download(offers.front());
    if (is_stalled) load_state(Height(0));
    return;
  }
  if (offers.empty()) return;
  const Height height = offers.front().height;
  const Height tip_height = queue_.get_tip()->height;
  const uint64_t min_gain_blocks = std::max(context_.genesis.snapshot_blocks, repeat_gain_blocks_);
  const bool is_far_behind = height >= std::max(tip_height, recovered_height_) + min_gain_blocks;
  // Peers that took a snapshot themselves may hold no certificate for a height that was executed here.
  const bool is_uncertified = uncertified_blocks_.size() >= max_lag_blocks && height > executed_block_->height;
  if (is_far_behind && !was_confirming) replay_resumes_at_ = context_.clock.get_now() + replay_pause;
  if (is_far_behind || is_uncertified || (is_stalled && height > tip_height)) start_download(offers.front());
}

void LedgerService::start_download(const SnapshotOffer& offer) {
  is_confirming_snapshot_ = !context_.peers.is_own_snapshot(offer) && !fork_detector_.try_confirm_snapshot(offer);
  if (!is_confirming_snapshot_) snapshot_fetcher_.start(offer);
}

void LedgerService::on_snapshot_stored(const SnapshotOffer& offer) {
  snapshotter_.add_offer(offer);
  snapshotter_.save_offers();
  // Another download would take as long, and so end as far behind.
  const uint64_t lag_blocks = (std::max(get_target_height(), offer.height) - offer.height).value;
  repeat_gain_blocks_ = std::max(repeat_interval_count * context_.genesis.snapshot_blocks, 2 * lag_blocks);
  if (offer.height > get_state_height()) load_state(offer.height);
}

std::optional<Height> LedgerService::get_state_height() const {
  return executor_.has_state() ? std::optional(executed_block_->height) : std::nullopt;
}

void LedgerService::acquire_blocks() {
  const Instant now = context_.clock.get_now();
  const Duration wait_duration = get_wait_duration();
  std::vector<uint64_t> fetched_heights;
  for (const uint64_t value : queue_.get_missing_heights()) {
    const Height height(value);
    if (fetch_record_.is_waiting(height)) continue;
    if (archive_.is_replayable(height)) {
      archive_.replay_block(height, [this](std::optional<ReadyBlock> block) {
        if (block) add_ready_block(std::move(*block));
        advance();
      });
      continue;
    }
    const BlockPtr parent = queue_.find_finalized(height - 1);
    const BlockPtr block = queue_.find_finalized(height);
    const bool is_known = parent != nullptr && block != nullptr && height > mismatch_height_;
    const bool may_fetch = height + max_collection_lag_blocks > trusted_height_ || wait_duration >= snapshot_delay;
    if (is_known) {
      if (auto full_block = context_.host.collect_block(parent->payload.lane_tips, block, may_fetch)) {
        ReadyBlock ready{std::move(*full_block)};
        height <= unrecorded_height_ ? fetch_record_.add_block(std::move(ready)) : add_ready_block(std::move(ready));
        continue;
      }
    }
    const Height target_height = get_target_height();
    // After a gap between blocks the next is large, and the gap is no sign that this validator is missing any of it.
    if (executed_block_->height >= std::max(target_height, queue_.get_tip()->height)) level_at_ = now;
    const bool is_overdue = std::min(wait_duration, now - level_at_) >= fetch_delay;
    const bool is_needed = is_overdue || height + (is_known ? fetch_lag_blocks : 0) <= target_height;
    // The lanes fetch only the missing batches, and without padding. On busy links the whole block would delay those.
    const bool is_left_to_lanes = is_known && may_fetch && network_delay_ > 0us;
    if ((is_needed && !is_left_to_lanes) || wait_duration >= snapshot_delay) fetched_heights.push_back(value);
  }
  Outbox outbox;
  block_fetcher_.request_blocks(std::move(fetched_heights), queue_.get_next_epoch(),
                                std::bind_front(&ForkDetector::try_confirm_branch, &fork_detector_), now, outbox);
  context_.send_messages(std::move(outbox));

  // After a power loss on many validators, a block can be final and yet certified nowhere.
  if (wait_duration < 2 * fetch_delay || now - ancestor_requested_at_ < 2 * fetch_delay) return;
  for (const AncestorRequest& request : find_missing_ancestors()) {
    ancestor_requested_at_ = now;
    context_.host.broadcast_message(request);
  }
}

std::vector<AncestorRequest> LedgerService::find_missing_ancestors() const {
  std::vector<AncestorRequest> requests;
  for (const auto& request :
       {queue_.find_missing_ancestor(), fork_detector_.find_missing_ancestor(queue_.get_tip()->height)}) {
    if (request && (requests.empty() || requests.front().height != request->height)) requests.push_back(*request);
  }
  return requests;
}

void LedgerService::link_held_ancestors() {
  while (const std::optional<AncestorRequest> missing =
             fork_detector_.find_missing_ancestor(queue_.get_tip()->height)) {
    const BlockPtr block = queue_.find_block(missing->height, missing->block_hash);
    if (block == nullptr || !fork_detector_.add_block(*block)) return;
    queue_.add_finalized(block);
  }
}

void LedgerService::add_ready_block(ReadyBlock block) {
  if (!fork_detector_.add_block(*block.block.block)) return;
  if (const std::optional<EpochProof> proof = block.block.block->get_epoch_proof()) add_epoch_proof(*proof);
  queue_.add_ready(std::move(block));
}

void LedgerService::exchange_statuses() {
  const Instant now = context_.clock.get_now();
  context_.peers.expire_statuses(now);
  trusted_height_ = std::max(trusted_height_, context_.peers.get_trusted_height(context_.committees.get_newest()));
  const Height tip_height = queue_.get_tip()->height;
  const bool is_behind = !is_caught_up_ || tip_height + fetch_lag_blocks <= get_target_height() ||
                         (tip_height < get_target_height() && get_wait_duration() >= fetch_delay);
  if (now - status_sent_at_ < (is_behind ? status_poll_interval : status_interval)) return;
  status_sent_at_ = now;
  context_.host.broadcast_message(make_peer_status(is_behind));
}

void LedgerService::update_caught_up() {
  const bool is_close = executor_.has_state() && executed_block_->height + max_lag_blocks >= get_target_height();
  const bool is_caught_up = is_close && (is_caught_up_ || has_reached_quorum());
  if (is_caught_up == std::exchange(is_caught_up_, is_caught_up)) return;
  required_height_.reset();
  repeat_gain_blocks_ = 0;
  spdlog::info("{} at height {}", is_caught_up ? "caught up" : "catching up", executed_block_->height);
}

bool LedgerService::has_reached_quorum() {
  const Committee& committee = context_.committees.get_newest();
  const ValidatorIndex self = context_.find_member(committee).value_or(Member{no_validator}).index;
  const auto finalized_height = context_.peers.find_quorum_height(committee, self, &PeerStatus::finalized_height);
  const auto executed_height = context_.peers.find_quorum_height(committee, self, &PeerStatus::executed_height);
  if (!finalized_height || !executed_height) return false;
  // Execution always trails finality, so the finalized height is a fixed goal and the executed height a moving one.
  const Height goal = std::max(*finalized_height, queue_.get_finalized_height());
  required_height_ = std::min(required_height_.value_or(goal), goal);
  return certified_root_.height >= std::max(*required_height_, reported_certified_height_) &&
         executed_block_->height + caught_up_lag_blocks >= *executed_height;
}

void LedgerService::on_status(ValidatorIndex peer, PeerStatus status) {
  if (status.is_reply_expected) context_.host.send_message(peer, make_peer_status(false));
  if (status.epoch > context_.committees.get_newest().get_epoch()) request_epoch_proofs(peer);
  context_.peers.on_status(peer, std::move(status), context_.clock.get_now());
}

void LedgerService::request_epoch_proofs(ValidatorIndex peer) {
  context_.runners.core.post([this, peer] {
    const Epoch epoch = context_.committees.get_newest().get_epoch() + 1;
    const auto requests = proof_scheduler_.schedule(
        std::array<uint64_t, 1>{epoch.value}, std::array{peer}, [](ValidatorIndex, uint64_t) { return true; },
        context_.clock.get_now(), context_.peers.get_links());
    if (!requests.empty()) context_.host.send_message(peer, EpochProofRequest{epoch});
  });
}

void LedgerService::on_epoch_proofs(ValidatorIndex peer, const EpochProofReply& reply) {
  if (reply.proofs.empty() || reply.proofs.size() > max_epoch_proof_count) return;
  proof_scheduler_.finish({peer, reply.proofs.front().info.epoch.value}, RequestOutcome::succeeded,
                          context_.clock.get_now());
  bool is_extended = false;
  for (const EpochProof& proof : reply.proofs) {
    if (proof.info.epoch <= context_.committees.get_newest().get_epoch()) {
      fork_detector_.check_known_epoch(proof);
      continue;
    }
    if (!add_epoch_proof(proof)) return;
    is_extended = true;
  }
  if (is_extended && reply.proofs.size() == max_epoch_proof_count) request_epoch_proofs(peer);
}

void LedgerService::on_block_reply(ValidatorIndex peer, BlockReply reply) {
  Outbox outbox;
  std::optional<FetchedBlock> fetched =
      block_fetcher_.on_reply(peer, std::move(reply), context_.clock.get_now(), outbox);
  context_.send_messages(std::move(outbox));
  if (fetched) {
    ++context_.counters.fetched_block_count;
    ReadyBlock ready{std::move(fetched->block), std::move(fetched->certificate), peer};
    // Also below the highest final block, whose hash cannot be compared with a shorter branch.
    if (fork_detector_.add_block(*ready.block.block)) fetch_record_.add_block(std::move(ready));
  }
  schedule_advance();
}

PeerStatus LedgerService::make_peer_status(bool is_reply_expected) const {
  return {context_.committees.get_newest().get_epoch(),
          queue_.get_finalized_height(),
          executed_block_->height,
          archive_.get_stored_height(),
          snapshotter_.get_offers(),
          is_reply_expected};
}

}  // namespace tuvalo::ledger
