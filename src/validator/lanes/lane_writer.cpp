#include "lanes/lane_writer.hpp"

#include "protocol/limits.hpp"

namespace tuvalo::lanes {
namespace {

constexpr Duration announcement_retry_interval = 200ms;
constexpr Duration min_pause_duration = 10ms;
constexpr Duration relay_margin = 8ms;

std::optional<protocol::WitnessesPtr> strip_commitments(const protocol::Batch& batch,
                                                        const protocol::WitnessesPtr& witnesses) {
  if (!witnesses) return std::nullopt;
  return std::make_shared<protocol::Witnesses>(witnesses->strip_commitments(batch.body.orders.entries.layout));
}

}  // namespace

void LaneWriter::submit(BatchToken token, protocol::BatchBody body, const protocol::BodyDigest& digest,
                        bool is_relayed) {
  protocol::WitnessesPtr witnesses;
  if (body.has_entries())
    witnesses = std::make_shared<protocol::Witnesses>(std::exchange(body.orders.witnesses, {}), digest);
  submissions_.push_back({token, std::move(body), std::move(witnesses), digest, is_relayed});
  append_submissions();
}

LaneTip LaneWriter::get_base_tip() const {
  return unfinalized_base_.value_or(protocol::get_lane_tip(context_.finalized_tips, context_.own_index));
}

LaneTip LaneWriter::get_tip() const {
  return outstanding_.empty() ? get_base_tip() : outstanding_.back().batch->get_tip();
}

void LaneWriter::extend_tip(const LaneTip& parent_tip) {
  if (parent_tip == get_base_tip() || find_outstanding(parent_tip)) return;
  unfinalized_base_ = parent_tip;
  rebuild();
}

void LaneWriter::append_submissions() {
  for (; !submissions_.empty(); submissions_.pop_front()) {
    Submission& submission = submissions_.front();
    const size_t byte_count = submission.body.get_byte_count();
    if (outstanding_.size() == protocol::max_lane_batch_count ||
        outstanding_byte_count_ + byte_count > protocol::max_lane_bytes) {
      return;
    }
    const LaneTip previous = get_tip();
    const protocol::BatchHeader header{context_.committee->get_epoch(), context_.own_index, previous.sequence + 1,
                                       previous.digest, submission.digest};
    const auto signature = context_.key.sign(compute_signing_hash(context_.committee->get_chain_id(), header));
    auto batch = std::make_shared<const protocol::Batch>(
        protocol::Batch{protocol::Hashed(header), signature, std::move(submission.body)});
    outstanding_byte_count_ += byte_count;

    disseminate(outstanding_.emplace_back(Outstanding{submission.token, batch, submission.witnesses, context_.now}),
                submission.is_relayed);
    store_batch(outstanding_.back());
  }
}

void LaneWriter::store_batch(const Outstanding& entry) {
  if (context_.store_batch(entry.batch, Origin::own) && entry.witnesses)
    context_.commands.emplace_back(StoreOwnWitnesses{entry.batch->header.hash, entry.witnesses});
}

void LaneWriter::disseminate(Outstanding& entry, bool is_relayed) {
  const size_t byte_count = entry.batch->body.get_byte_count();
  entry.is_carried = is_relayed;
  const std::optional<ValidatorIndex> relay =
      is_relayed ? relay_planner_.assign_burst_relay(byte_count) : relay_planner_.choose_relay(byte_count);
  std::vector<ValidatorIndex> recipients =
      relay ? context_.view.upcoming_leaders : context_.list_peers(context_.own_index);
  const auto witnesses = strip_commitments(*entry.batch, entry.witnesses);
  if (relay) {
    entry.direct_recipients = recipients;
    send_to_relay(entry, *relay, witnesses);
    std::erase(recipients, context_.own_index);
  }
  context_.push_batch(std::move(recipients), entry.batch, witnesses);
}

void LaneWriter::send_to_relay(Outstanding& entry, ValidatorIndex relay,
                               const std::optional<protocol::WitnessesPtr>& witnesses) {
  entry.awaited_relay = relay;
  entry.relay_send_time = context_.now;
  context_.send(relay, BatchMessage{entry.batch, entry.direct_recipients, witnesses});
}

void LaneWriter::on_relayed(ValidatorIndex relay, const LaneTip& tip) {
  relay_planner_.on_relay_answered(relay);
  const std::optional<size_t> index = find_outstanding(tip);
  if (!index || outstanding_[*index].awaited_relay != relay) return;
  Outstanding& entry = outstanding_[*index];
  entry.awaited_relay.reset();
  if (entry.relay_send_time < relayed_send_time_) return;
  relayed_send_time_ = entry.relay_send_time;
  relay_round_trip_ = context_.now - entry.relay_send_time;
}

void LaneWriter::replace_failed_relays() {
  // On full links, a second copy would only lengthen the queues.
  if (relay_planner_.is_paced()) return;
  const Instant late_send_time = std::min(relayed_send_time_, context_.now - 2 * relay_round_trip_ - relay_margin);
  for (Outstanding& entry : outstanding_) {
    if (!entry.awaited_relay) continue;
    const bool is_silent = context_.is_silent(*entry.awaited_relay);
    if (!is_silent && entry.relay_send_time > late_send_time) continue;
    relay_planner_.on_relay_failed(*entry.awaited_relay);
    // A relay that is only late has probably stalled, and will still forward the batch. But a proposal follows a
    // carried batch at once, and every voter would fetch it over this link.
    if (!is_silent && !entry.is_carried) continue;
    const std::optional<ValidatorIndex> relay = relay_planner_.assign_relay(entry.batch->body.get_byte_count());
    if (relay && !relay_planner_.has_failed(*relay))
      send_to_relay(entry, *relay, strip_commitments(*entry.batch, entry.witnesses));
  }
}

// A new leader cannot propose a batch before it has all predecessors, so it gets those that a relay may still hold.
void LaneWriter::send_relayed_batches(ValidatorIndex leader) {
  for (Outstanding& entry : outstanding_) {
    if (!entry.direct_recipients || std::ranges::count(*entry.direct_recipients, leader) > 0 ||
        entry.send_time + context_.options.fetch_delay / 2 < context_.now) {
      continue;
    }
    entry.direct_recipients->push_back(leader);
    context_.commands.emplace_back(SendMessage{{leader}, BatchMessage{entry.batch}, true});
  }
}

void LaneWriter::announce_tip() {
  const auto& leaders = context_.view.upcoming_leaders;
  std::erase_if(leaders_, [&](const auto& entry) { return std::ranges::count(leaders, entry.first) == 0; });
  if (outstanding_.empty()) return;

  const LaneTip tip = get_tip();
  for (const ValidatorIndex leader : leaders) {
    if (leader == context_.own_index) continue;
    LeaderState& state = leaders_[leader];
    if (state.announced_tip == tip && state.announcement_time + announcement_retry_interval > context_.now) continue;
    send_relayed_batches(leader);
    context_.send(leader, TipAnnouncement{tip});
    state = {tip, context_.now};
  }
}

std::optional<size_t> LaneWriter::find_outstanding(const LaneTip& tip) const {
  if (outstanding_.empty() || tip.lane != context_.own_index) return std::nullopt;
  const uint64_t index = tip.sequence - outstanding_.front().batch->header.sequence;
  if (index >= outstanding_.size() || outstanding_[index].batch->header.hash != tip.digest) return std::nullopt;
  return index;
}

std::optional<BatchToken> LaneWriter::find_token(const LaneTip& tip) const {
  const auto index = find_outstanding(tip);
  return index ? std::optional(outstanding_[*index].token) : std::nullopt;
}

void LaneWriter::on_acknowledgement(const LaneTip& tip) {
  const std::optional<size_t> last_index = find_outstanding(tip);
  for (size_t index = 0; last_index && index <= *last_index; ++index) {
    Outstanding& entry = outstanding_[index];
    if (std::exchange(entry.is_acknowledged, true)) continue;
    // An earlier batch may have waited for a failed leader, which is no congestion.
    if (index == *last_index) add_round_trip(context_.now - entry.send_time);
    relay_planner_.on_acknowledged(entry.batch->body.get_byte_count());
    context_.commands.emplace_back(AcknowledgeToken{entry.token});
  }
}

void LaneWriter::add_round_trip(Duration round_trip) {
  context_.batch_round_trip += (round_trip - context_.batch_round_trip) / 4;
}

void LaneWriter::on_tips_finalized() {
  unfinalized_base_.reset();
  // An idle lane forgets past congestion.
  if (outstanding_.empty()) add_round_trip(0us);
  const LaneTip finalized = protocol::get_lane_tip(context_.finalized_tips, context_.own_index);
  if (const auto index = find_outstanding(finalized)) {
    for (size_t count = *index + 1; count > 0; --count, outstanding_.pop_front()) {
      const size_t byte_count = outstanding_.front().batch->body.get_byte_count();
      outstanding_byte_count_ -= byte_count;
      context_.commands.emplace_back(ReleaseToken{outstanding_.front().token, outstanding_.front().batch->header.hash});
    }
  }
  if (!outstanding_.empty() && (outstanding_.front().batch->get_previous_tip() != finalized ||
                                !outstanding_.front().batch->is_includable_in(*context_.committee))) {
    rebuild();
  }
  append_submissions();
}

void LaneWriter::restore_evicted_batches() {
  for (const Outstanding& entry : outstanding_) store_batch(entry);
}

void LaneWriter::rebuild() {
  for (; !outstanding_.empty(); outstanding_.pop_back()) {
    const protocol::Batch& batch = *outstanding_.back().batch;
    submissions_.push_front({outstanding_.back().token, batch.body, outstanding_.back().witnesses, batch.header.body});
  }
  outstanding_byte_count_ = 0;
  leaders_.clear();
  append_submissions();
}

bool LaneWriter::is_paused() const {
  return !outstanding_.empty() && !outstanding_.back().is_acknowledged &&
         outstanding_.back().send_time + min_pause_duration < context_.now;
}

LaneRoom LaneWriter::get_room() const {
  if (!submissions_.empty()) return {};
  return {protocol::max_lane_batch_count - outstanding_.size(),
          (protocol::max_lane_bytes - outstanding_byte_count_) / sizeof(crypto::SealedEntry)};
}

}  // namespace tuvalo::lanes
