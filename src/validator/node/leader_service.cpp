#include "node/leader_service.hpp"

#include <spdlog/spdlog.h>

namespace tuvalo::node {
namespace {

using promises::Slot;

// Enough for a client to go on while it replaces a validator that has stopped sending schedules.
constexpr size_t schedule_slot_count = 5;
// A schedule whose times have moved by less is not sent again.
constexpr Duration schedule_tolerance = 8ms;
// The next leader carries a promised order that has been in no lane for this long, ahead of its cutoff.
constexpr Duration carry_age = 25ms;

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
                             protocol::Height finalized_height, PayloadHandler on_payload)
    : context_(context),
      ingress_(ingress),
      lanes_(lanes),
      on_payload_(std::move(on_payload)),
      tracker_(finalized_height),
      finalized_height_(finalized_height) {}

void LeaderService::set_keys(const execution::KeyRing& keys) {
  keys_ = keys;
  tracker_.set_keys(keys);
}

void LeaderService::update_view(const consensus::Consensus& consensus) {
  current_slot_ = {consensus.get_committee()->get_epoch(), consensus.get_current_slot().round};
  if (pending_ && pending_->slot < current_slot_) pending_.reset();
  update_reservation(consensus);
  update_schedule(consensus);
}

void LeaderService::update_reservation(const consensus::Consensus& consensus) {
  std::optional<Slot> slot;
  if (const auto round = consensus.get_promise_round()) slot = Slot{current_slot_.epoch, *round};
  if (slot <= closed_slot_) slot.reset();
  if (std::exchange(reserved_slot_, slot) == slot) return;
  std::optional<promises::Reservation> reservation;
  if (slot) reservation = {*slot, find_identity(*consensus.get_committee(), context_.config.consensus_keys).key};
  ingress_.post([reservation](ingress::Ingress& ingress) { ingress.set_reservation(reservation); });
}

void LeaderService::update_schedule(const consensus::Consensus& consensus) {
  const std::vector<consensus::LeaderSlot> slots = consensus.get_upcoming_leaders(schedule_slot_count);
  const auto is_unchanged = [](const consensus::LeaderSlot& slot, const ingress::LeaderView::Slot& sent) {
    return slot.leader == sent.leader && std::chrono::abs(slot.proposal_time - sent.cutoff_time) <= schedule_tolerance;
  };
  const protocol::CommitteePtr& committee = consensus.get_committee();
  if (sent_view_ && sent_view_->committee == committee && std::ranges::equal(slots, sent_view_->slots, is_unchanged))
    return;
  const Identity identity = find_identity(*committee, context_.config.consensus_keys);
  sent_view_ = {committee, identity.index, identity.key};
  for (const consensus::LeaderSlot& slot : slots) sent_view_->slots.push_back({slot.leader, slot.proposal_time});
  ingress_.post([view = *sent_view_](ingress::Ingress& ingress) { ingress.set_leader_view(view); });
}

void LeaderService::request_payload(const protocol::CommitteePtr& committee, const consensus::BuildPayload& request) {
  closed_slot_ = current_slot_ = {committee->get_epoch(), request.round};
  pending_ = {closed_slot_, request, committee->get_version()};
  reserved_slot_.reset();
  // The reply follows the last promised orders through the core loop's queue.
  ingress_.post([this, slot = closed_slot_](ingress::Ingress& ingress) {
    ingress.set_reservation(std::nullopt);
    context_.core.post([this, slot, time = context_.clock.get_now()] { on_cutoff(slot, time); });
  });
}

void LeaderService::on_cutoff(const Slot& slot, Instant time) {
  if (!pending_ || pending_->slot != slot) return;
  pending_->cutoff_time = time;
  build_task_.request();
  if (tracker_.are_all_in_lanes(slot)) return;
  context_.core.post_after(time + context_.config.max_cutoff_wait - context_.clock.get_now(),
                           [this] { try_build_payload(); });
}

void LeaderService::on_batch(const protocol::BatchPtr& batch) {
  tracker_.on_batch(context_.clock.get_now(), batch);
  if (pending_) build_task_.request();
}

void LeaderService::on_finalized(protocol::Height height, std::span<const protocol::BatchPtr> batches) {
  finalized_height_ = std::max(finalized_height_, height);
  tracker_.on_finalized(height, batches);
}

void LeaderService::try_build_payload() {
  if (!pending_ || !pending_->cutoff_time) return;
  const Duration wait = context_.clock.get_now() - *pending_->cutoff_time;
  if (wait < context_.config.max_cutoff_wait && !tracker_.are_all_in_lanes(pending_->slot)) return;
  const PendingPayload pending = *std::exchange(pending_, std::nullopt);
  // The tracker counts every final batch as carried by an ancestor.
  if (pending.request.parent->height < finalized_height_) return;
  std::optional<protocol::Payload> payload = build_payload(pending);
  if (!payload) {
    return spdlog::warn("not proposing in round {}: this lane cannot carry the promised orders", pending.slot.round);
  }
  context_.metrics.observe(Stage::cutoff, context_.clock.get_now() - *pending.cutoff_time);
  on_payload_(pending.request, std::move(*payload));
}

std::optional<protocol::Payload> LeaderService::build_payload(const PendingPayload& pending) {
  const protocol::Block& parent = *pending.request.parent;
  const protocol::ValidatorIndex own_lane = lanes_.get_own_lane();
  const auto is_timely = [&](const protocol::Batch& batch) {
    return batch.header.lane == own_lane || tracker_.is_timely(pending.slot, batch, *pending.cutoff_time);
  };
  // This charges them to their payers. A miss found below is a lane's fault.
  carry_orders(tracker_.take_missing_orders(pending.slot, *pending.cutoff_time));
  for (const bool may_carry : {true, false}) {
    protocol::Payload payload{lanes_.build_tips(parent, is_timely)};
    const lanes::Lanes& lanes = lanes_.get_lanes();
    const auto uncarried_orders = tracker_.find_uncarried_orders(
        pending.slot, parent.height + 1, lanes.find_batches(lanes.get_finalized_tips(), payload.lane_tips));
    if (uncarried_orders.empty()) {
      if (pending.version > protocol::first_protocol_version)
        payload.arrival_ranks = rank_orders(pending, payload.lane_tips);
      return payload;
    }
    if (may_carry) carry_orders(uncarried_orders);
  }
  return std::nullopt;
}

protocol::ArrivalRanks LeaderService::rank_orders(const PendingPayload& pending, const protocol::LaneTips& tips) const {
  const protocol::BlockPtr& parent = pending.request.parent;
  std::optional<protocol::FullBlock> full_parent;
  if (last_accepted_ && last_accepted_->block->hash == parent->hash &&
      parent->payload.arrival_ranks.carried.count_orders(protocol::deferred_rank) > 0) {
    full_parent = {parent, sort_batches(last_accepted_->batches, parent->height)};
  }
  return tracker_.rank_orders(
      pending.slot, *pending.cutoff_time, full_parent ? &*full_parent : nullptr,
      sort_batches(lanes_.get_lanes().find_batches(parent->payload.lane_tips, tips), parent->height + 1));
}

void LeaderService::carry_orders(std::span<const crypto::PlainOrder> orders) {
  const execution::EpochKeyPtr key = orders.empty() ? nullptr : keys_.find_key(current_slot_.epoch);
  if (key && lanes_.carry_orders(*key, orders)) carried_order_count_ += orders.size();
}

void LeaderService::on_tick(Instant now) {
  carry_orders(tracker_.take_missing_orders(current_slot_, now - carry_age));
  std::vector<promises::CreditReturn> credits = tracker_.take_credit_returns();
  if (credits.empty()) return;
  ingress_.post([credits = std::move(credits)](ingress::Ingress& ingress) { ingress.return_credits(credits); });
}

void LeaderService::export_metrics() const {
  context_.metrics.set_value("carried_orders_total", "Promised orders that no other lane delivered in time",
                             carried_order_count_);
}

}  // namespace tuvalo::node
