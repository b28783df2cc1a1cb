#include "node/lane_service.hpp"

#include "flow/credit_ledger.hpp"
#include "protocol/limits.hpp"
#include "util/overloaded.hpp"

namespace tuvalo::node {
namespace {

constexpr Duration min_arrival_skew = 300us;
constexpr Duration max_arrival_skew = 2ms;
constexpr size_t reserved_batch_count = 96;
// Carried orders are split over up to this many relays, so a large share costs the leader one copy.
constexpr size_t max_carry_batch_count = 32;
// These two are times at LaneOptions::get_direct_order_rate(). Fewer orders reach the voters sooner without waiting for
// the slowest relay, and more would hold up the proposal behind them (journal/decisions/direct-promises.md).
constexpr double min_relayed_carry_seconds = 0.01;
constexpr double min_carry_batch_seconds = 0.0025;
static_assert(flow::max_held_promise_count <= max_carry_batch_count * protocol::max_batch_order_count);

}  // namespace

LaneService::LaneService(ValidatorContext& context, IngressService& ingress, VerificationService& verification,
                         const protocol::CommitteePtr& committee, const ledger::RecoveredLedger& recovered,
                         Handlers handlers)
    : context_(context),
      ingress_(ingress),
      verification_(verification),
      handlers_(std::move(handlers)),
      identity_(find_identity(*committee, context.config.consensus_keys)),
      lanes_(context.config.lanes, identity_.index, identity_.key, committee, *recovered.finalized_block,
             std::bind_front(&verification::Scheduler::get_checkers, &verification.get_scheduler())),
      finalized_height_(recovered.finalized_block->height) {}

void LaneService::submit_batch(ingress::BatchToken token, protocol::BatchBody body,
                               const protocol::BodyDigest& digest) {
  progress_.admitted_count = static_cast<int64_t>(token.value);
  const Instant now = context_.clock.get_now();
  if (!identity_.is_member()) {
    progress_.complete_orders(flow::Stage::execution, token.value);
    return ingress_.post([token](ingress::Ingress& ingress) { ingress.on_abandoned(token); });
  }
  own_batches_.push_back({token});
  lanes_.submit_batch(now, token, std::move(body), digest);
  drain_.request();
}

bool LaneService::submit_record(Bytes record) {
  if (get_free_order_count() == 0) return false;
  protocol::BatchBody body;
  body.records.push_back(std::move(record));
  const protocol::BodyDigest digest = body.compute_digest();
  lanes_.submit_batch(context_.clock.get_now(), {}, std::move(body), digest);
  drain_.request();
  return true;
}

size_t LaneService::get_free_order_count() const {
  const lanes::LaneRoom room = lanes_.get_room();
  if (!identity_.is_member() || room.batch_count <= reserved_batch_count) return 0;
  return room.order_count;
}

bool LaneService::carry_orders(const execution::EpochKey& key, std::span<const crypto::PlainBundlePtr> bundles) {
  const size_t order_count = crypto::count_slots(bundles);
  const double direct_rate = context_.config.lanes.get_direct_order_rate();
  // A batch ends with the bundle that reaches this count.
  const size_t batch_order_count = std::min(std::max((order_count + max_carry_batch_count - 1) / max_carry_batch_count,
                                                     static_cast<size_t>(direct_rate * min_carry_batch_seconds)),
                                            protocol::max_batch_order_count - crypto::max_bundle_slot_count + 1);
  const lanes::LaneRoom room = lanes_.get_room();
  if (!identity_.is_member() || order_count > std::min(room.order_count, room.batch_count * batch_order_count))
    return false;
  const bool is_relayed = static_cast<double>(order_count) > direct_rate * min_relayed_carry_seconds;
  for (auto end = bundles.begin(); end != bundles.end();) {
    const auto begin = end;
    for (size_t count = 0; count < batch_order_count && end != bundles.end(); ++end) count += (*end)->get_slot_count();
    protocol::BatchBody body = key.seal_batch({begin, end});
    const protocol::BodyDigest digest = body.compute_digest();
    lanes_.submit_batch(context_.clock.get_now(), {}, std::move(body), digest, is_relayed);
  }
  // The caller goes on to build a block, so Handlers::on_batch must have run.
  run_commands();
  return true;
}

void LaneService::on_message(protocol::ValidatorIndex sender, lanes::Message message) {
  lanes_.on_message(context_.clock.get_now(), sender, std::move(message));
  drain_.request();
}

void LaneService::on_tick(Instant now) {
  lanes_.on_tick(now);
  verification_.edit_witnesses().set_reports_urgent(!lanes_.pushes_to_guards());
  drain_.request();
}

const flow::LaneProgress& LaneService::update_progress() {
  const ingress::BatchToken verified_token(progress_.get_completed_count(flow::Stage::verification));
  for (auto batch = std::ranges::upper_bound(own_batches_, verified_token, {}, &OwnBatch::token);
       batch != own_batches_.end() && verification_.get_scheduler().is_decided(batch->digest); ++batch) {
    progress_.complete_orders(flow::Stage::verification, batch->token.value);
  }
  return progress_;
}

void LaneService::on_epoch_started(const protocol::CommitteePtr& committee) {
  identity_ = find_identity(*committee, context_.config.consensus_keys);
  unfinalized_orders_.clear();
  lanes_.set_committee(committee, identity_.index, identity_.key);
  drain_.request();
}

void LaneService::update_leader_view(const consensus::Consensus& consensus) {
  lanes::LeaderView view;
  for (const consensus::LeaderSlot& slot : consensus.get_upcoming_leaders(2))
    view.upcoming_leaders.push_back(slot.leader);
  for (const protocol::ValidatorInfo& validator : consensus.get_committee()->get_validators()) {
    if (validator.index != identity_.index && context_.peers.is_impaired(validator.index))
      view.suspected.push_back(validator.index);
    const health::PeerHealth& health = context_.peers.get_health(validator.index);
    if (health.is_silent) view.silent.push_back(validator.index);
    if (health.is_slow) view.slow.push_back(validator.index);
  }
  lanes_.set_leader_view(std::move(view));
  drain_.request();
  expect_proposal(consensus.get_next_proposal_time());
}

Duration LaneService::get_arrival_skew() const {
  return std::min(min_arrival_skew + context_.peers.get_quorum_round_trip() / 2, max_arrival_skew);
}

void LaneService::expect_proposal(std::optional<Instant> due_time) {
  if (std::exchange(proposal_due_time_, due_time) == due_time) return;
  ingress_.post([time = due_time ? *due_time + get_arrival_skew() : Instant::max()](ingress::Ingress& ingress) {
    ingress.set_cutoff_time(time);
  });
  lanes_.set_proposal_due(false);
  if (!due_time) return;
  context_.core.post_after(*due_time - context_.clock.get_now(), [this, due_time] {
    if (due_time != proposal_due_time_) return;
    lanes_.set_proposal_due(true);
    verification_.edit_witnesses().on_proposal_due();
    drain_.request();
  });
}

std::vector<protocol::BatchPtr> LaneService::on_block_finalized(const protocol::Block& block) {
  finalized_height_ = std::max(finalized_height_, block.height);
  std::vector<protocol::BatchPtr> batches = lanes_.on_block_finalized(block);
  // The pool's byte limit must also hold while execution stands still, as during a snapshot download.
  evict_batches(context_.ledger.get_status().executed_height);
  drain_.request();
  return batches;
}

void LaneService::evict_batches(protocol::Height executed_height) {
  verification_.forget_batches(lanes_.on_block_executed(executed_height), lanes_.get_finalized_tips());
}

void LaneService::load_batches(const lanes::LoadBatches& load) {
  auto on_read = [this, peer = load.peer](const std::vector<protocol::BatchPtr>& batches) {
    lanes_.on_batches_loaded(context_.clock.get_now(), peer, {{batches.begin(), batches.end()}});
    drain_.request();
  };
  context_.ledger.read_pending_batches(load.request.tip.digest, load.request.after_sequence, load.max_byte_count,
                                       std::move(on_read));
}

void LaneService::on_block_executed(protocol::Height height) {
  evict_batches(height);
  // The ingress keeps a batch until here because its verdict can come after finality.
  std::vector<ingress::BatchToken> tokens;
  for (; !own_batches_.empty() && own_batches_.front().finalized_height.value_or(height + 1) <= height;
       own_batches_.pop_front()) {
    tokens.push_back(own_batches_.front().token);
  }
  if (tokens.empty()) return;
  progress_.complete_orders(flow::Stage::execution, tokens.back().value);
  ingress_.post([tokens = std::move(tokens)](ingress::Ingress& ingress) {
    for (const ingress::BatchToken token : tokens) ingress.on_finalized(token);
  });
}

LaneService::OwnBatch* LaneService::find_own_batch(lanes::BatchToken token) {
  const auto found = std::ranges::lower_bound(own_batches_, token, {}, &OwnBatch::token);
  return found != own_batches_.end() && found->token == token ? &*found : nullptr;
}

void LaneService::on_rejection(const verification::RejectEnvelopes& rejection) {
  std::optional<lanes::BatchToken> token = lanes_.find_token(rejection.batch->get_tip());
  const auto finalized = std::ranges::find(own_batches_, rejection.batch->header.hash, &OwnBatch::digest);
  if (finalized != own_batches_.end()) token = finalized->token;
  if (!token) return;
  // A batch that was signed again after its key's last epoch is invalid whatever its senders' proofs and signatures.
  if (!execution::uses_key(*rejection.batch, protocol::Epoch(rejection.batch->body.orders.entries.key_epoch)))
    return ingress_.post([token](ingress::Ingress& ingress) { ingress.on_abandoned(*token); });
  ingress_.post(
      [token, verdict = rejection.verdict](ingress::Ingress& ingress) { ingress.on_verdict(*token, verdict); });
}

void LaneService::run_commands() {
  const Instant now = context_.clock.get_now();
  const Overloaded run_command{
      [&](lanes::SendMessage& send) {
        context_.transport.send(send.recipients, std::move(send.message), send.is_deferrable);
      },
      [&](lanes::FlushMessages& /*flush*/) {
        context_.transport.flush_deferred();
        verification_.edit_witnesses().on_messages_flushed();
      },
      [&](lanes::StoreBatch& store) {
        verification_.on_batch(store.batch);
        const auto order_count = static_cast<int64_t>(store.batch->body.get_order_count());
        progress_.received_count += order_count;
        unfinalized_orders_.add_batch(store.batch->header.lane, store.batch->header.sequence, order_count);
        handlers_.on_batch(store.batch);
        context_.ledger.append_batch(std::move(store.batch));
      },
      [&](lanes::OfferWitnesses& offer) {
        verification_.edit_witnesses().on_witnesses_pushed(offer.digest, offer.witnesses);
      },
      [&](lanes::StoreOwnWitnesses& store) {
        verification_.edit_witnesses().on_witnesses_matched(store.digest, store.witnesses);
      },
      [&](lanes::LoadBatches& load) { load_batches(load); },
      [&](lanes::AcknowledgeToken& ack) { progress_.complete_orders(flow::Stage::network, ack.token.value); },
      [&](lanes::ReleaseToken& release) {
        if (OwnBatch* batch = find_own_batch(release.token)) {
          batch->digest = release.digest;
          batch->finalized_height = finalized_height_;
          progress_.complete_orders(flow::Stage::consensus, batch->token.value);
        }
      },
      [&](lanes::AcceptPayload& accept) { handlers_.on_payload_accepted(accept); },
      [&](lanes::RetryCollection& /*retry*/) { context_.ledger.retry_collection(); },
  };
  for (lanes::Command& command : lanes_.take_commands(now)) std::visit(run_command, command);
}

void LaneService::export_metrics() const {
  Metrics& metrics = context_.metrics;
  metrics.set_value("batch_pool_bytes", "Order bodies held in memory", lanes_.get_pool_byte_count());
  metrics.set_value("batch_fetches_total", "Requests for missing batches", lanes_.get_fetch_count());
  metrics.set_value("lane_free_orders", "Room left in this validator's lane", get_free_order_count());
  metrics.set_value("lane_relayed_ratio", "Share of this lane's bytes that peers relay", lanes_.get_relayed_share());
}

}  // namespace tuvalo::node
