#include "node/leader_service.hpp"

#include <spdlog/spdlog.h>

#include "flow/credit_ledger.hpp"
#include "node/block_timeline.hpp"
#include "promises/carry_wait.hpp"
#include "promises/reply_queue.hpp"

namespace tuvalo::node {
namespace {

using promises::Slot;

// Enough for a client to go on while it replaces a validator that has stopped sending schedules.
constexpr size_t schedule_slot_count = 5;
// A schedule whose times have moved by less is not sent again.
constexpr Duration schedule_tolerance = 8ms;
// A cutoff is final, and may precede the parent's certificate. Past either limit a leader waits for that certificate,
// or its block would lack the orders of a whole slow round.
constexpr Duration max_cutoff_lateness = 35ms;
constexpr Duration max_early_cutoff_round_trip = 80ms;
// The wait for promised orders after the cutoff (journal/decisions/finality.md).
constexpr Duration max_cutoff_wait = 10ms;
constexpr Duration batch_sealing_time = 700us;
// The next leader carries a promised order that has been in no lane for this long, ahead of its cutoff. An ingress
// holds a small batch for up to 30 ms.
constexpr Duration carry_age = 35ms;
constexpr Duration build_retry_interval = 4ms;
constexpr size_t recent_block_count = 8;

// Lanes fill during a halt. If leaders went on promising what they cannot carry, none would ever propose again.
bool can_carry_orders(const lanes::LaneRoom& room) {
  constexpr size_t min_batch_count = 32;
  return room.batch_count >= min_batch_count && room.order_count >= flow::max_held_promise_count / 2;
}

std::vector<protocol::VerifiedBatch> sort_batches(const std::vector<protocol::BatchPtr>& batches,
                                                  protocol::Height height) {
  std::vector<protocol::VerifiedBatch> sorted;
  sorted.reserve(batches.size());
  for (const protocol::BatchPtr& batch : batches) sorted.push_back({batch});
  protocol::sort_for_execution(sorted, height);
  return sorted;
}

}  // namespace

LeaderService::LeaderService(ValidatorContext& context, IngressService& ingress, LaneService& lanes,
                             VerificationService& verification, protocol::Height finalized_height,
                             PayloadHandler on_payload)
    : context_(context),
      ingress_(ingress),
      lanes_(lanes),
      verification_(verification),
      on_payload_(std::move(on_payload)),
      tracker_(finalized_height),
      start_height_(finalized_height),
      finalized_height_(finalized_height) {}

void LeaderService::set_keys(const execution::KeyRing& keys) {
  keys_ = keys;
  tracker_.set_keys(keys);
}

void LeaderService::update_view(const consensus::Consensus& consensus) {
  current_slot_ = {consensus.get_committee()->get_epoch(), consensus.get_current_slot().round};
  if (pending_ && pending_->slot < current_slot_) pending_.reset();
  const std::vector<protocol::BlockPtr> certified_blocks = consensus.list_certified_blocks();
  certified_hash_ = (certified_blocks.empty() ? consensus.get_finalized_block() : certified_blocks.front())->hash;
  // The ingress must forget an abandoned block before a lower height lets it send promises.
  if (recent_blocks_.empty()) add_chain_block(consensus.get_finalized_block());
  for (const protocol::BlockPtr& block : certified_blocks) {
    if (!block->is_epoch_tail) add_chain_block(block);
  }
  if (const protocol::BlockPtr proposal = find_current_proposal()) add_chain_block(proposal);
  std::vector<consensus::LeaderSlot> slots;
  // Without a quorum this validator's promises would be void, and its idea of the next leaders wrong.
  if (context_.peers.get_connectivity(context_.clock.get_now()) != health::Connectivity::cut_off)
    slots = consensus.get_upcoming_leaders(schedule_slot_count);
  update_open_slot(consensus);
  update_reservation(consensus, slots.empty() ? nullptr : &slots.front());
  update_schedule(consensus.get_committee(), slots);
  gap_scanner_.scan_blocks(promises::get_required_height(reserved_max_height_), keys_);
}

void LeaderService::on_cutoff_notice(const consensus::Consensus& consensus, protocol::ValidatorIndex sender,
                                     const transport::CutoffNotice& notice) {
  cutoff_slots_[sender] = {notice.epoch, notice.round};
  update_open_slot(consensus);
}

// A leader that is down or abstains can return, so only its cutoff, its proposal or the end of its round closes a slot.
void LeaderService::update_open_slot(const consensus::Consensus& consensus) {
  const protocol::Committee& committee = *consensus.get_committee();
  Slot slot{committee.get_epoch(), consensus.get_current_slot().round};
  if (last_accepted_ && Slot{last_accepted_->block->epoch, last_accepted_->block->round} == slot) ++slot.round;
  while (cutoff_slots_[committee.get_leader(slot.round)] == slot) ++slot.round;
  if (slot <= open_slot_) return;
  open_slot_ = slot;
  ingress_.post([slot](ingress::Ingress& ingress) { ingress.set_open_slot(slot); });
}

protocol::BlockPtr LeaderService::find_current_proposal() const {
  const protocol::BlockPtr block = last_accepted_ ? last_accepted_->block : nullptr;
  const bool is_current = block && !block->is_epoch_tail && Slot{block->epoch, block->round} == current_slot_;
  return is_current && block->get_parent_hash() == certified_hash_ ? block : nullptr;
}

void LeaderService::add_chain_block(const protocol::BlockPtr& block) {
  recent_blocks_[block->height] = block;
  if (recent_blocks_.size() > recent_block_count) recent_blocks_.erase(recent_blocks_.begin());
  known_height_ = std::max(known_height_, block->height);
  // A limit shows that a promise may have left under an earlier `reserved_max_height_`.
  const bool may_have_promised = max_safe_height_ != protocol::Height(UINT64_MAX) ||
                                 promises::get_required_height(reserved_max_height_) <= known_height_;
  if (!gap_scanner_.add_block(block) && may_have_promised)
    max_safe_height_ = std::min(max_safe_height_, block->height + protocol::max_stream_wait_blocks);
}

void LeaderService::on_executed(protocol::Height height) {
  known_height_ = std::max(known_height_, height);
  gap_scanner_.on_executed(height);
}

void LeaderService::update_reservation(const consensus::Consensus& consensus, const consensus::LeaderSlot* next_slot) {
  std::optional<Slot> slot;
  if (const auto round = consensus.get_promise_round(); round && next_slot != nullptr)
    slot = Slot{current_slot_.epoch, *round};
  if (slot <= closed_slot_) slot.reset();
  if (slot != reserved_slot_ && !can_carry_orders(lanes_.get_lanes().get_room())) slot.reset();
  if (slot && slot->round == next_slot->round && slot->round == consensus.get_open_round() &&
      context_.peers.get_quorum_round_trip() < max_early_cutoff_round_trip) {
    const Instant now = context_.clock.get_now();
    const Instant cutoff_time = next_slot->proposal_time;
    if (now >= cutoff_time && now < cutoff_time + max_cutoff_lateness) return start_cutoff(*slot);
    if (now < cutoff_time && cutoff_time - now <= consensus::max_tick_interval &&
        std::exchange(cutoff_timer_time_, cutoff_time) != cutoff_time) {
      context_.core.post_after(cutoff_time - now, [this, &consensus] { update_view(consensus); });
    }
  }
  if (slot) update_max_height(consensus, *slot);
  if (std::exchange(reserved_slot_, slot) == slot) return;
  std::optional<promises::Reservation> reservation;
  if (slot)
    reservation = {*slot, find_identity(*consensus.get_committee(), context_.config.consensus_keys).key,
                   reserved_max_height_};
  ingress_.post([reservation](ingress::Ingress& ingress) { ingress.set_reservation(reservation); });
}

void LeaderService::update_max_height(const consensus::Consensus& consensus, const Slot& slot) {
  // Counting every skipped round would delay the promises of the next live leader. One may get a block after all.
  const uint64_t skipped_count = std::max<uint64_t>(consensus.count_skipped_rounds(slot.round), 1) - 1;
  // A block that a timeout certificate hides would replace the current proposal.
  const protocol::BlockPtr proposal = find_current_proposal();
  const protocol::Height max_height = (proposal ? proposal->height + (slot.round.value - proposal->round.value)
                                                : consensus.compute_max_height(slot.round)) -
                                      skipped_count;
  if (std::exchange(last_reserved_slot_, slot) != slot) {
    max_safe_height_ = protocol::Height(UINT64_MAX);
  } else if (max_height != reserved_max_height_) {
    if (promises::get_required_height(reserved_max_height_) <= known_height_)
      max_safe_height_ = std::min(max_safe_height_, reserved_max_height_);
    ingress_.post([slot, max_height](ingress::Ingress& ingress) { ingress.limit_slot_height(slot, max_height); });
  }
  reserved_max_height_ = max_height;
}

void LeaderService::update_schedule(const protocol::CommitteePtr& committee,
                                    std::span<const consensus::LeaderSlot> slots) {
  const auto is_unchanged = [](const consensus::LeaderSlot& slot, const ingress::LeaderView::Slot& sent) {
    return slot.leader == sent.leader && std::chrono::abs(slot.proposal_time - sent.cutoff_time) <= schedule_tolerance;
  };
  if (sent_view_ && sent_view_->committee == committee && std::ranges::equal(slots, sent_view_->slots, is_unchanged))
    return;
  const Identity identity = find_identity(*committee, context_.config.consensus_keys);
  sent_view_ = {committee, identity.index, identity.key};
  for (const consensus::LeaderSlot& slot : slots) sent_view_->slots.push_back({slot.leader, slot.proposal_time});
  ingress_.post([view = *sent_view_](ingress::Ingress& ingress) { ingress.set_leader_view(view); });
}

void LeaderService::request_payload(const protocol::CommitteePtr& committee, const consensus::BuildPayload& request) {
  log_block_event(request.parent->height + 1, "payload_requested", context_.clock.get_now());
  current_slot_ = {committee->get_epoch(), request.round};
  pending_ = {current_slot_, request, committee->get_version()};
  start_cutoff(current_slot_);
  build_task_.request();
}

void LeaderService::start_cutoff(const Slot& slot) {
  if (cutoff_ && cutoff_->slot == slot) return;
  cutoff_ = {slot, ++cutoff_count_};
  closed_slot_ = slot;
  reserved_slot_.reset();
  // The reply follows the last promised orders through the core loop's queue.
  ingress_.post([this, number = cutoff_count_](ingress::Ingress& ingress) {
    ingress.set_reservation(std::nullopt);
    context_.core.post([this, number, time = context_.clock.get_now()] { on_cutoff(number, time); });
  });
}

void LeaderService::on_cutoff(uint64_t number, Instant time) {
  if (!cutoff_ || cutoff_->number != number) return;
  cutoff_->time = time;
  cutoff_slots_[lanes_.get_own_lane()] = cutoff_->slot;
  context_.transport.broadcast(transport::CutoffNotice{cutoff_->slot.epoch, cutoff_->slot.round});
  fetch_lacking_witnesses(cutoff_->slot);
  build_task_.request();
}

void LeaderService::on_batch(const protocol::BatchPtr& batch) {
  tracker_.on_batch(context_.clock.get_now(), batch);
  if (pending_) build_task_.request();
}

void LeaderService::on_finalized(const protocol::BlockPtr& block, std::span<const protocol::BatchPtr> batches) {
  const protocol::Height height = block->height;
  add_chain_block(block);
  finalized_height_ = std::max(finalized_height_, height);
  tracker_.on_finalized(context_.clock.get_now(), height, batches);
}

void LeaderService::on_witness_progress() {
  if (pending_) build_task_.request();
}

bool LeaderService::fetch_lacking_witnesses(const Slot& slot) {
  const verification::WitnessPool& witnesses = verification_.get_witnesses();
  bool has_promised_order = false;
  for (const protocol::BatchPtr& batch : lanes_.get_lanes().find_candidate_batches()) {
    if (witnesses.is_proposable(*batch)) continue;
    const protocol::Hash& digest = batch->header.hash;
    const bool is_promised = tracker_.has_promised_order(slot, digest);
    if (is_network_busy_ && !is_promised) continue;
    has_promised_order |= is_promised;
    // edit_witnesses() leads to on_witness_progress(), and so back here.
    if (witnesses.can_start_fetch(digest)) verification_.edit_witnesses().fetch_witnesses(digest);
  }
  return has_promised_order;
}

// It lasts as long as a batch takes to come, and then as long as carrying the missing orders would delay the voters.
Duration LeaderService::compute_cutoff_wait(const Slot& slot) {
  if (fetch_lacking_witnesses(slot)) return max_cutoff_wait;
  const size_t missing_count = tracker_.get_missing_count(slot);
  if (missing_count == 0) return {};
  const Duration batch_delay = lanes_.get_arrival_skew() + context_.peers.get_quorum_round_trip() + batch_sealing_time;
  const auto carry_delay = std::chrono::ceil<Duration>(static_cast<double>(missing_count) /
                                                       context_.config.lanes.get_direct_order_rate() * 1s);
  return std::min(batch_delay + carry_delay, max_cutoff_wait);
}

void LeaderService::request_build_at(Instant time) {
  if (time >= build_timer_time_) return;
  build_timer_time_ = time;
  context_.core.post_after(time - context_.clock.get_now(), [this, time] {
    if (time == build_timer_time_) build_timer_time_ = Instant::max();
    // Timers run first, and queued batches may hold the missing orders.
    context_.core.post([this] { build_task_.request(); });
  });
}

void LeaderService::try_build_payload() {
  if (!pending_ || !cutoff_ || cutoff_->slot != pending_->slot || !cutoff_->time) return;
  const Instant wait_end_time = std::max(*cutoff_->time + compute_cutoff_wait(pending_->slot), cutoff_->retry_time);
  if (context_.clock.get_now() < wait_end_time) return request_build_at(wait_end_time);
  if (!is_carrying_due(pending_->slot)) return;
  // The tracker counts every final batch as carried by an ancestor.
  if (pending_->request.parent->height < finalized_height_) return pending_.reset();
  // A promised order may expire, or be overtaken, in a block that the ingress did not know of.
  if (pending_->slot == last_reserved_slot_ &&
      pending_->request.parent->height >= std::min(max_safe_height_, reserved_max_height_))
    return pending_.reset();
  if (!collect_parent(*pending_)) return;
  const PendingPayload pending = *std::exchange(pending_, std::nullopt);
  // The tracker ranks a batch that it has not seen as the oldest.
  lanes_.run_commands();
  // This charges them to their payers. A miss found below is a lane's fault.
  carry_missing_orders(*cutoff_->time);
  for (const bool may_carry : {true, false}) {
    protocol::Payload payload{select_tips(pending)};
    const lanes::Lanes& lanes = lanes_.get_lanes();
    const auto uncarried_orders =
        tracker_.find_uncarried_orders(pending.slot, pending.request.parent->height + 1,
                                       lanes.find_batches(lanes.get_finalized_tips(), payload.lane_tips));
    const Instant now = context_.clock.get_now();
    if (uncarried_orders.empty()) {
      if (pending.version > protocol::first_protocol_version)
        payload.arrival_ranks = rank_orders(pending, payload.lane_tips);
      const Instant built_time = context_.clock.get_now();
      log_block_event(pending.request.parent->height + 1, "last_promise", *cutoff_->time);
      log_block_event(pending.request.parent->height + 1, "lanes_awaited", now);
      log_block_event(pending.request.parent->height + 1, get_name(Stage::cutoff), built_time);
      context_.metrics.observe(Stage::cutoff, built_time - *cutoff_->time);
      return on_payload_(pending.request, std::move(payload));
    }
    // Their batches are here, and wait only for a predecessor, witnesses or a verdict.
    const Instant carry_time = *cutoff_->time + compute_carry_wait(pending.slot, crypto::count_slots(uncarried_orders));
    if (may_carry && now < carry_time) {
      pending_ = pending;
      cutoff_->retry_time = std::min(carry_time, now + build_retry_interval);
      return request_build_at(cutoff_->retry_time);
    }
    if (may_carry) carry_orders(uncarried_orders);
  }
  spdlog::warn("not proposing in round {}: this lane cannot carry the promised orders", pending.slot.round);
}

protocol::LaneTips LeaderService::select_tips(const PendingPayload& pending) {
  const auto is_timely = [&](const protocol::Batch& batch) {
    return batch.header.lane == lanes_.get_own_lane() || tracker_.is_timely(pending.slot, batch, *cutoff_->time);
  };
  return lanes_.edit_lanes().build_tips(
      context_.clock.get_now(), pending.request.parent->payload.lane_tips,
      std::bind_front(&verification::Scheduler::is_decided, &verification_.get_scheduler()),
      std::bind_front(&verification::WitnessPool::is_proposable, &verification_.get_witnesses()), is_timely);
}

protocol::BlockPtr LeaderService::find_parent(const protocol::Block& block) const {
  const auto found = recent_blocks_.find(block.height - 1);
  return found != recent_blocks_.end() && found->second->hash == block.get_parent_hash() ? found->second : nullptr;
}

bool LeaderService::collect_parent(PendingPayload& pending) {
  const protocol::BlockPtr& parent = pending.request.parent;
  if (pending.full_parent || parent->payload.arrival_ranks.carried.count_orders(protocol::deferred_rank) == 0)
    return true;
  std::optional<std::vector<protocol::BatchPtr>> batches;
  if (last_accepted_ && last_accepted_->block->hash == parent->hash) {
    batches = last_accepted_->batches;
  } else if (const protocol::BlockPtr base = find_parent(*parent)) {
    // A failed round's proposal has been accepted since, or `parent` was certified without this validator.
    batches = lanes_.edit_lanes().collect_batches(context_.clock.get_now(), base->payload.lane_tips, *parent);
  } else if (parent->height <= start_height_) {
    // `parent` is older than this process, so none of its orders has an arrival time.
    return true;
  }
  if (batches) pending.full_parent = {parent, sort_batches(*batches, parent->height)};
  if (awaited_parent_.first != parent->hash) awaited_parent_ = {parent->hash, pending.slot};
  // If no leader could get the batches, waiting again would halt the chain.
  return batches || awaited_parent_.second != pending.slot;
}

protocol::ArrivalRanks LeaderService::rank_orders(const PendingPayload& pending, const protocol::LaneTips& tips) const {
  const protocol::BlockPtr& parent = pending.request.parent;
  return tracker_.rank_orders(
      pending.slot, *cutoff_->time, pending.full_parent ? &*pending.full_parent : nullptr,
      sort_batches(lanes_.get_lanes().find_batches(parent->payload.lane_tips, tips), parent->height + 1),
      pending.version);
}

Duration LeaderService::compute_carry_wait(const Slot& slot, size_t order_count) const {
  return promises::compute_carry_wait(
      order_count, {context_.config.lanes.get_direct_order_rate(), is_network_busy_, slot < current_slot_});
}

bool LeaderService::is_carrying_due(const Slot& slot) {
  const std::optional<Instant> promise_time = tracker_.find_median_missing_time(slot);
  return !promise_time ||
         context_.clock.get_now() >= *promise_time + compute_carry_wait(slot, tracker_.get_missing_count(slot));
}

void LeaderService::carry_missing_orders(Instant promise_time) {
  carry_orders(tracker_.take_missing_orders(current_slot_, promise_time,
                                            std::bind_front(&LeaderService::is_carrying_due, this)));
}

void LeaderService::carry_orders(std::span<const crypto::PlainBundlePtr> orders) {
  const execution::EpochKeyPtr key = orders.empty() ? nullptr : keys_.find_key(current_slot_.epoch);
  if (key && lanes_.carry_orders(*key, orders)) carried_order_count_ += crypto::count_slots(orders);
}

void LeaderService::on_tick(Instant now, bool is_network_busy) {
  is_network_busy_ = is_network_busy;
  if (pending_) build_task_.request();
  carry_missing_orders(now - carry_age);
  std::vector<promises::CreditReturn> credits = tracker_.take_credit_returns();
  if (credits.empty()) return;
  ingress_.post([credits = std::move(credits)](ingress::Ingress& ingress) { ingress.return_credits(credits); });
}

}  // namespace tuvalo::node
