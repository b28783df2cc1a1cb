#include "lanes/lane_writer.hpp"

#include "protocol/limits.hpp"

namespace tuvalo::lanes {
namespace {

constexpr Duration request_retry_interval = 200ms;
constexpr Duration min_pause_duration = 10ms;

}  // namespace

void LaneWriter::submit(BatchToken token, protocol::BatchBody body, const protocol::BodyDigest& digest) {
  submissions_.push_back({token, std::move(body), digest});
  append_submissions();
}

LaneTip LaneWriter::get_tip() const {
  return outstanding_.empty() ? protocol::get_lane_tip(context_.finalized_tips, context_.own_index)
                              : outstanding_.back().batch->get_tip();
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

    disseminate(outstanding_.emplace_back(Outstanding{submission.token, batch, context_.now}));
    context_.store_batch(batch, Origin::own);
  }
}

void LaneWriter::disseminate(Outstanding& entry) {
  const std::optional<ValidatorIndex> relay = relay_planner_.choose_relay(entry.batch->body.get_byte_count());
  std::vector<ValidatorIndex> recipients =
      relay ? context_.view.upcoming_leaders : context_.list_peers(context_.own_index);
  if (relay) {
    entry.direct_recipients = recipients;
    context_.send(*relay, BatchMessage{entry.batch, recipients});
    std::erase(recipients, context_.own_index);
  }
  context_.commands.emplace_back(SendMessage{std::move(recipients), BatchMessage{entry.batch}, true});
}

// A new leader cannot promise a batch before it has all predecessors, so it gets those that a relay may still hold.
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

std::optional<PromiseRequest> LaneWriter::request_promises() {
  const auto& leaders = context_.view.upcoming_leaders;
  std::erase_if(leaders_, [&](const auto& entry) { return std::ranges::count(leaders, entry.first) == 0; });
  if (outstanding_.empty()) return std::nullopt;

  std::optional<PromiseRequest> own_request;
  const LaneTip tip = get_tip();
  for (const ValidatorIndex leader : leaders) {
    LeaderState& state = leaders_[leader];
    if (state.requested_tip == tip && state.request_time + request_retry_interval > context_.now) continue;
    const auto first_unpromised = std::ranges::find(outstanding_, false, &Outstanding::is_promised);
    const PromiseRequest request{tip, tip.sequence - (outstanding_.end() - first_unpromised)};
    if (leader == context_.own_index) {
      own_request = request;
    } else {
      send_relayed_batches(leader);
      context_.send(leader, request);
    }
    state = {tip, context_.now};
  }
  return own_request;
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

bool LaneWriter::is_useful(const protocol::Promise& promise) const {
  return std::ranges::any_of(promise.batches, [this](const LaneTip& tip) {
    const auto index = find_outstanding(tip);
    return index && !outstanding_[*index].is_promised;
  });
}

void LaneWriter::on_promise(const std::shared_ptr<const protocol::SignedPromise>& promise) {
  for (const LaneTip& tip : promise->promise.batches) {
    const auto index = find_outstanding(tip);
    if (!index || std::exchange(outstanding_[*index].is_promised, true)) continue;
    const Outstanding& entry = outstanding_[*index];
    context_.commands.emplace_back(DeliverPromise{entry.token, entry.batch->header, promise});
  }
}

void LaneWriter::acknowledge_batches(const std::vector<LaneTip>& tips) {
  for (const LaneTip& tip : tips) {
    const auto index = find_outstanding(tip);
    if (!index || std::exchange(outstanding_[*index].is_acknowledged, true)) continue;
    add_round_trip(context_.now - outstanding_[*index].send_time);
    context_.commands.emplace_back(AcknowledgeToken{outstanding_[*index].token});
  }
}

void LaneWriter::add_round_trip(Duration round_trip) {
  context_.batch_round_trip += (round_trip - context_.batch_round_trip) / 4;
}

void LaneWriter::on_tips_finalized() {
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
                                !outstanding_.front().batch->is_includable_in(context_.committee->get_epoch()))) {
    rebuild();
  }
  append_submissions();
}

void LaneWriter::rebuild() {
  for (; !outstanding_.empty(); outstanding_.pop_back()) {
    const protocol::Batch& batch = *outstanding_.back().batch;
    submissions_.push_front({outstanding_.back().token, batch.body, batch.header.body});
  }
  outstanding_byte_count_ = 0;
  leaders_.clear();
  append_submissions();
}

bool LaneWriter::is_paused() const {
  return !outstanding_.empty() && !outstanding_.back().is_acknowledged &&
         outstanding_.back().send_time + min_pause_duration < context_.now;
}

size_t LaneWriter::get_free_order_count() const {
  if (!submissions_.empty() || outstanding_.size() == protocol::max_lane_batch_count) return 0;
  return (protocol::max_lane_bytes - outstanding_byte_count_) / crypto::envelope_size;
}

}  // namespace tuvalo::lanes
