#include "lanes/lanes.hpp"

#include "util/overloaded.hpp"

namespace tuvalo::lanes {
namespace {

// Peers that trail by fewer blocks than this fetch batches from memory; the others read certified blocks from disk.
constexpr uint64_t retained_block_count = 20;
constexpr size_t max_payload_check_count = 8;

}  // namespace

Lanes::Lanes(const LaneOptions& options, ValidatorIndex own_index, const crypto::SigningKey& key,
             protocol::CommitteePtr committee, const protocol::Block& finalized_block)
    : context_{options, own_index, key, std::move(committee), {}, finalized_block.payload.lane_tips},
      finalized_height_(finalized_block.height) {
  context_.pool.set_finalized_height(finalized_height_);
}

void Lanes::submit_batch(Instant now, BatchToken token, protocol::BatchBody body, const protocol::BodyDigest& digest) {
  context_.now = now;
  writer_.submit(token, std::move(body), digest);
}

void Lanes::on_message(Instant now, ValidatorIndex sender, Message message) {
  context_.now = now;
  std::visit(Overloaded{
                 [&](const BatchMessage& batch) { on_batch(sender, batch); },
                 [&](const PromiseRequest& request) {
                   if (request.tip.lane == sender) keeper_.on_request(request);
                 },
                 [&](protocol::SignedPromise& promise) { on_promise(sender, std::move(promise)); },
                 [&](const BatchRequest& request) { fetcher_.on_request(sender, request); },
                 [&](const BatchReply& reply) { fetcher_.on_reply(sender, reply); },
             },
             message);
}

void Lanes::on_batches_loaded(Instant now, std::optional<ValidatorIndex> peer, BatchReply reply) {
  context_.now = now;
  fetcher_.on_batches_loaded(peer, std::move(reply));
}

// Old batches keep their valid signatures, so a peer could otherwise fill an honest lane's quota with them.
bool Lanes::is_replayed(const protocol::BatchHeader& header) const {
  return header.sequence <= std::min(context_.pool.get_evicted_sequence(header.lane),
                                     get_lane_tip(context_.finalized_tips, header.lane).sequence);
}

void Lanes::on_batch(ValidatorIndex sender, const BatchMessage& message) {
  const BatchPtr& batch = message.batch;
  const protocol::Hash& digest = batch->header.hash;
  const bool is_from_owner = batch->header.lane == sender;
  const bool is_required = fetcher_.is_required_by_block(digest);
  fetcher_.on_batch_pushed(digest);
  if (!is_from_owner && (context_.pool.find(digest) || (!is_required && is_replayed(batch->header)) ||
                         !batch->has_valid_signature(*context_.committee))) {
    return;
  }

  if (is_required) context_.store_batch(batch, Origin::requested);
  const bool is_new = context_.store_batch(batch, is_from_owner ? Origin::owner : Origin::verified);
  fetcher_.on_batch_stored(digest);
  if (is_new && is_from_owner && message.relay_exclusions) {
    std::vector<ValidatorIndex> peers = context_.list_peers(sender);
    std::erase_if(peers, [&](ValidatorIndex peer) { return std::ranges::count(*message.relay_exclusions, peer) > 0; });
    context_.commands.emplace_back(SendMessage{std::move(peers), BatchMessage{batch}, true});
    has_deferred_relay_ = true;
  }
}

void Lanes::on_promise(ValidatorIndex sender, protocol::SignedPromise promise) {
  const protocol::Committee& committee = *context_.committee;
  const protocol::Promise& statement = promise.promise;
  if (statement.epoch != committee.get_epoch() || committee.get_leader(statement.round) != sender) return;
  writer_.acknowledge_batches(statement.batches);
  if (!writer_.is_useful(statement)) return;
  // Unchecked, a faulty leader's promise would displace the other leader's and get this validator blamed by traders.
  if (!crypto::verify_signature(committee.find_validator(sender)->consensus_key,
                                compute_signing_hash(committee.get_chain_id(), statement), promise.signature)) {
    return;
  }
  writer_.on_promise(std::make_shared<const protocol::SignedPromise>(std::move(promise)));
}

void Lanes::on_tick(Instant now) {
  context_.now = now;
  fetcher_.on_tick();
  // Measured as quiet, a paused lane would send its whole backlog to every peer.
  if (!writer_.is_paused()) relay_planner_.on_tick();
  keeper_.check_proposed_tips();
}

void Lanes::set_committee(protocol::CommitteePtr committee, ValidatorIndex own_index, const crypto::SigningKey& key) {
  const bool has_new_identity =
      own_index != context_.own_index || key.get_public_key() != context_.key.get_public_key();
  context_.own_index = own_index;
  context_.key = key;
  context_.committee = std::move(committee);
  context_.view = {};
  if (has_new_identity) writer_.rebuild();
  keeper_.on_epoch_started();
  payload_checks_.clear();
}

void Lanes::set_leader_view(LeaderView view) {
  if (view.promise_round != context_.view.promise_round) keeper_.retry_requests();
  context_.view = std::move(view);
}

void Lanes::on_block_finalized(const protocol::Block& block) {
  if (block.height <= finalized_height_) return;
  finalized_height_ = block.height;
  context_.pool.set_finalized_height(block.height);
  for (const LaneTip& tip : block.payload.lane_tips) {
    context_.pool.retain(context_.pool.find_chain(get_lane_tip(context_.finalized_tips, tip.lane), tip).batches);
  }
  context_.finalized_tips = block.payload.lane_tips;
  writer_.on_tips_finalized();
  keeper_.retry_requests();
  std::erase_if(payload_checks_, [&](const PayloadCheck& check) { return check.block->height <= block.height; });
}

std::vector<protocol::Hash> Lanes::on_block_executed(protocol::Height height) {
  const protocol::Height first_kept(height.value - std::min(height.value, retained_block_count));
  // Any other batch can be read from the log, but a proposal cannot wait for the disk and must keep its promises.
  const auto is_kept = [this](const LaneTip& tip) { return keeper_.is_promised(tip); };
  return context_.pool.evict(first_kept, context_.options.max_pool_bytes, is_kept);
}

LaneTips Lanes::build_tips(Instant now, protocol::Round round, const LaneTips& parent_tips,
                           const AvailabilityTest& is_available) {
  context_.now = now;
  return keeper_.build_tips(round, parent_tips, is_available);
}

Chain Lanes::require_batches(const LaneTips& parent_tips, const protocol::Block& block) {
  Chain all;
  for (const LaneTip& tip : block.payload.lane_tips) {
    const Chain chain =
        fetcher_.require_chain(get_lane_tip(parent_tips, tip.lane), tip, block.proposer, Origin::requested);
    context_.pool.retain(chain.batches);
    all.status = std::max(all.status, chain.status);
    all.batches.insert(all.batches.end(), chain.batches.begin(), chain.batches.end());
  }
  return all;
}

void Lanes::on_proposal_due() {
  flushed_sequence_ = writer_.get_tip().sequence;
  has_deferred_relay_ = false;
  context_.commands.emplace_back(FlushMessages{});
}

void Lanes::check_payload(Instant now, protocol::BlockPtr block, protocol::BlockPtr parent) {
  context_.now = now;
  const auto is_advanced = [&](const LaneTip& tip) { return tip != get_lane_tip(parent->payload.lane_tips, tip.lane); };
  for (const LaneTip& tip : block->payload.lane_tips) {
    if (tip.sequence == 0 || (is_advanced(tip) && context_.committee->find_validator(tip.lane) == nullptr)) return;
  }
  // The other voters are waiting for whatever this validator has deferred since the proposal was due.
  const uint64_t own_sequence = get_lane_tip(block->payload.lane_tips, context_.own_index).sequence;
  if (own_sequence > flushed_sequence_ || has_deferred_relay_) context_.commands.emplace_back(FlushMessages{});
  flushed_sequence_ = 0;
  PayloadCheck check{std::move(block), std::move(parent)};
  if (try_finish(check)) return;
  if (payload_checks_.size() == max_payload_check_count) payload_checks_.pop_front();
  payload_checks_.push_back(std::move(check));
}

bool Lanes::try_finish(const PayloadCheck& check) {
  const protocol::Block& block = *check.block;
  const Chain chain = require_batches(check.parent->payload.lane_tips, block);
  if (chain.status != Chain::Status::complete) return chain.status == Chain::Status::invalid;
  const bool is_valid = std::ranges::all_of(chain.batches, [&](const BatchPtr& batch) {
    // A tip vouches for its predecessors through the hash chain.
    const bool is_tip = batch->get_tip() == get_lane_tip(block.payload.lane_tips, batch->header.lane);
    return batch->is_includable_in(block.epoch) &&
           (!is_tip || context_.pool.check_authenticity(batch->header.hash, *context_.committee));
  });
  if (is_valid) context_.commands.emplace_back(AcceptPayload{check.block, chain.batches});
  return true;
}

bool Lanes::holds_batches(const LaneTips& parent_tips, const protocol::Block& block,
                          const AvailabilityTest& is_available) const {
  return std::ranges::all_of(block.payload.lane_tips, [&](const LaneTip& tip) {
    const Chain chain = context_.pool.find_chain(get_lane_tip(parent_tips, tip.lane), tip);
    return chain.status == Chain::Status::complete &&
           std::ranges::all_of(chain.batches, [&](const BatchPtr& batch) { return is_available(batch->header.hash); });
  });
}

std::optional<std::vector<BatchPtr>> Lanes::collect_batches(Instant now, const LaneTips& parent_tips,
                                                            const protocol::Block& block) {
  context_.now = now;
  Chain chain = require_batches(parent_tips, block);
  if (chain.status != Chain::Status::complete) return std::nullopt;
  return std::move(chain.batches);
}

std::vector<Command> Lanes::take_commands(Instant now) {
  context_.now = now;
  if (const auto own_request = writer_.request_promises()) keeper_.on_request(*own_request);
  if (fetcher_.take_progress()) {
    std::erase_if(payload_checks_, [this](const PayloadCheck& check) { return try_finish(check); });
    keeper_.retry_requests();
    context_.commands.emplace_back(RetryCollection{});
  }
  if (const auto promise = keeper_.make_promise()) writer_.on_promise(promise);
  return std::exchange(context_.commands, {});
}

}  // namespace tuvalo::lanes
