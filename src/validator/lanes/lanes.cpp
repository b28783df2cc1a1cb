#include "lanes/lanes.hpp"

#include "util/overloaded.hpp"

namespace tuvalo::lanes {
namespace {

// Peers that trail by fewer blocks than this fetch batches from memory; the others read certified blocks from disk.
constexpr uint64_t retained_block_count = 20;
constexpr size_t max_payload_check_count = 8;

}  // namespace

Lanes::Lanes(const LaneOptions& options, ValidatorIndex own_index, const crypto::SigningKey& key,
             protocol::CommitteePtr committee, const protocol::Block& finalized_block, CheckerLookup get_checkers)
    : context_{options, std::move(get_checkers),          own_index, key, std::move(committee),
               {},      finalized_block.payload.lane_tips},
      finalized_height_(finalized_block.height) {
  context_.pool.set_finalized_height(finalized_height_);
}

void Lanes::submit_batch(Instant now, BatchToken token, protocol::BatchBody body, const protocol::BodyDigest& digest,
                         bool is_relayed) {
  context_.now = now;
  writer_.submit(token, std::move(body), digest, is_relayed);
}

void Lanes::on_message(Instant now, ValidatorIndex sender, Message message) {
  context_.now = now;
  std::visit(Overloaded{
                 [&](const BatchMessage& batch) { on_batch(sender, batch); },
                 [&](const TipAnnouncement& announcement) {
                   if (announcement.tip.lane == sender) selector_.on_announcement(announcement);
                 },
                 [&](const TipAcknowledgement& acknowledgement) { writer_.on_acknowledgement(acknowledgement.tip); },
                 [&](const RelayAcknowledgement& acknowledgement) { writer_.on_relayed(sender, acknowledgement.tip); },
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
  if (!is_from_owner && !context_.pool.find(digest) &&
      ((!is_required && is_replayed(batch->header)) || !batch->has_valid_signature(*context_.committee))) {
    return;
  }

  if (is_required) context_.store_batch(batch, Origin::requested);
  const bool is_new = context_.store_batch(batch, is_from_owner ? Origin::owner : Origin::verified);
  fetcher_.on_batch_stored(digest);
  if (is_from_owner) selector_.on_batch_pushed(batch->get_tip());
  if (message.witnesses && (!message.relay_exclusions || context_.gets_witnesses(digest, context_.own_index)))
    context_.commands.emplace_back(OfferWitnesses{digest, *message.witnesses});
  if (!is_from_owner || !message.relay_exclusions) return;
  context_.send(sender, RelayAcknowledgement{batch->get_tip()});
  if (is_new) {
    std::vector<ValidatorIndex> peers = context_.list_peers(sender);
    std::erase_if(peers, [&](ValidatorIndex peer) { return std::ranges::count(*message.relay_exclusions, peer) > 0; });
    context_.push_batch(std::move(peers), batch, message.witnesses);
  }
}

void Lanes::on_tick(Instant now) {
  context_.now = now;
  fetcher_.on_tick();
  writer_.replace_failed_relays();
  // Measured as quiet, a paused lane would send its whole backlog to every peer.
  if (!writer_.is_paused()) relay_planner_.on_tick();
  selector_.check_proposed_tips();
}

void Lanes::set_committee(protocol::CommitteePtr committee, ValidatorIndex own_index, const crypto::SigningKey& key) {
  const bool has_new_identity =
      own_index != context_.own_index || key.get_public_key() != context_.key.get_public_key();
  context_.own_index = own_index;
  context_.key = key;
  context_.committee = std::move(committee);
  context_.view = {};
  if (has_new_identity) writer_.rebuild();
  selector_.retry_announcements();
  payload_checks_.clear();
}

std::vector<BatchPtr> Lanes::find_batches(const LaneTips& from, const LaneTips& to) const {
  std::vector<BatchPtr> batches;
  for (const LaneTip& tip : to) {
    std::ranges::move(context_.pool.find_chain(get_lane_tip(from, tip.lane), tip).batches, std::back_inserter(batches));
  }
  return batches;
}

std::optional<protocol::FullBlock> Lanes::find_full_block(const LaneTips& parent_tips,
                                                          const protocol::BlockPtr& block) const {
  protocol::FullBlock full_block{block};
  for (const BatchPtr& batch : find_batches(parent_tips, block->payload.lane_tips))
    full_block.batches.push_back({batch});
  protocol::sort_for_execution(full_block.batches, block->height);
  if (!protocol::check_batches(full_block, parent_tips)) return std::nullopt;
  return full_block;
}

std::vector<BatchPtr> Lanes::on_block_finalized(const protocol::Block& block) {
  if (block.height <= finalized_height_) return {};
  finalized_height_ = block.height;
  context_.pool.set_finalized_height(block.height);
  std::vector<BatchPtr> batches = find_batches(context_.finalized_tips, block.payload.lane_tips);
  context_.pool.retain(batches);
  context_.finalized_tips = block.payload.lane_tips;
  writer_.on_tips_finalized();
  selector_.retry_announcements();
  std::erase_if(payload_checks_, [&](const PayloadCheck& check) { return check.block->height <= block.height; });
  return batches;
}

std::vector<protocol::Hash> Lanes::on_block_executed(protocol::Height height) {
  const protocol::Height first_kept(height.value - std::min(height.value, retained_block_count));
  return context_.pool.evict(first_kept, context_.options.max_pool_bytes);
}

LaneTips Lanes::build_tips(Instant now, const LaneTips& parent_tips, const AvailabilityTest& is_available,
                           const BatchTest& is_proposable, const BatchTest& is_timely) {
  context_.now = now;
  writer_.extend_tip(get_lane_tip(parent_tips, context_.own_index));
  writer_.restore_evicted_batches();
  selector_.on_announcement({writer_.get_tip()});
  return selector_.build_tips(parent_tips, is_available, is_proposable, is_timely);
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

void Lanes::set_proposal_due(bool is_due) {
  context_.is_proposal_due = is_due;
  if (is_due) context_.flush_batches();
}

void Lanes::check_payload(Instant now, protocol::BlockPtr block, protocol::BlockPtr parent) {
  context_.now = now;
  const auto is_advanced = [&](const LaneTip& tip) { return tip != get_lane_tip(parent->payload.lane_tips, tip.lane); };
  for (const LaneTip& tip : block->payload.lane_tips) {
    if (tip.sequence == 0 || (is_advanced(tip) && context_.committee->find_validator(tip.lane) == nullptr)) return;
  }
  // The proposal may have come before it was due.
  context_.flush_batches();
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
    return batch->is_includable_in(*context_.committee) &&
           (!is_tip || context_.pool.check_authenticity(batch->header.hash, *context_.committee));
  });
  size_t order_count = 0;
  for (const BatchPtr& batch : chain.batches) order_count += batch->body.get_order_count();
  if (is_valid && block.payload.arrival_ranks.is_within(check.parent->payload.arrival_ranks, order_count)) {
    context_.commands.emplace_back(AcceptPayload{check.block, chain.batches});
  }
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
  writer_.announce_tip();
  if (fetcher_.take_progress()) {
    std::erase_if(payload_checks_, [this](const PayloadCheck& check) { return try_finish(check); });
    selector_.retry_announcements();
    context_.commands.emplace_back(RetryCollection{});
  }
  selector_.acknowledge_tips();
  return std::exchange(context_.commands, {});
}

}  // namespace tuvalo::lanes
