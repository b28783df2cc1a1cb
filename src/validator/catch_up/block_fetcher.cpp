#include "catch_up/block_fetcher.hpp"

namespace tuvalo::catch_up {

using namespace protocol;

namespace {

FullBlock assemble_block(const BlockHead& head, std::span<const BatchPtr> reversed_batches) {
  FullBlock block = head.make_full_block();
  for (size_t index = 0; index < reversed_batches.size(); ++index) {
    block.batches[block.batches.size() - 1 - index].batch = reversed_batches[index];
  }
  return block;
}

}  // namespace

void BlockFetcher::request_blocks(std::vector<uint64_t> heights, Epoch min_epoch,
                                  const std::function<bool(ValidatorIndex, Height)>& may_ask, Instant now,
                                  Outbox& outbox) {
  needed_heights_ = std::move(heights);
  min_epoch_ = min_epoch;
  const auto has_block = [&](ValidatorIndex peer, uint64_t height) {
    return peers_.find_status(peer)->stored_height.value >= height && may_ask(peer, Height(height));
  };
  for (const auto [peer, height] :
       scheduler_.schedule(needed_heights_, peers_.get_peers(), has_block, now, peers_.get_links())) {
    const size_t batch_count = partial_blocks_[{peer, height}].batches.size();
    if (batch_count == 0) partial_blocks_[{peer, height}] = {};
    outbox.push_back({peer, BlockRequest{Height(height), static_cast<uint32_t>(batch_count)}});
  }
  std::erase_if(partial_blocks_,
                [&](const auto& entry) { return !scheduler_.is_awaited({entry.first.first, entry.first.second}); });
}

std::optional<FetchedBlock> BlockFetcher::on_reply(ValidatorIndex peer, BlockReply reply, Instant now, Outbox& outbox) {
  const Height height = reply.request.height;
  const ScheduledRequest request{peer, height.value};
  const auto found = partial_blocks_.find({peer, height.value});
  if (found == partial_blocks_.end()) {
    scheduler_.finish(request, RequestOutcome::succeeded, now);
    return std::nullopt;
  }
  PartialBlock& partial = found->second;
  if (reply.request.received_batch_count != partial.batches.size()) return std::nullopt;

  const bool is_needed = std::ranges::binary_search(needed_heights_, height.value);
  const RequestOutcome outcome = is_needed ? add_reply(partial, std::move(reply)) : RequestOutcome::succeeded;
  std::optional<FetchedBlock> fetched;
  if (is_needed && outcome == RequestOutcome::succeeded) {
    if (partial.batches.size() < partial.head->verdicts.size()) {
      scheduler_.record_progress(request, now);
      outbox.push_back({peer, BlockRequest{height, static_cast<uint32_t>(partial.batches.size())}});
      return std::nullopt;
    }
    fetched = FetchedBlock{assemble_block(*partial.head, partial.batches), std::move(partial.head->certificate), peer};
    std::erase(needed_heights_, height.value);
  }
  scheduler_.finish(request, outcome, now);
  partial_blocks_.erase(found);
  return fetched;
}

RequestOutcome BlockFetcher::add_reply(PartialBlock& partial, BlockReply reply) {
  if (!reply.head && reply.batches.empty()) return RequestOutcome::unavailable;
  if (reply.head.has_value() == partial.head.has_value()) return RequestOutcome::failed;
  if (reply.head) {
    const RequestOutcome outcome = check_head(*reply.head, reply.request.height);
    if (outcome != RequestOutcome::succeeded) return outcome;
    partial.expected_tips = reply.head->block->payload.lane_tips;
    partial.head = std::move(reply.head);
  }
  if (partial.batches.size() + reply.batches.size() > partial.head->verdicts.size()) return RequestOutcome::failed;
  for (BatchPtr& batch : reply.batches) {
    if (batch->get_tip() != get_lane_tip(partial.expected_tips, batch->header.lane)) return RequestOutcome::failed;
    set_lane_tip(partial.expected_tips, batch->get_previous_tip());
    partial.batches.push_back(std::move(batch));
  }
  return RequestOutcome::succeeded;
}

RequestOutcome BlockFetcher::check_head(const BlockHead& head, Height height) {
  const ResultCertificate& certificate = head.certificate;
  const CommitteePtr committee = committees_.find_committee(certificate.header.epoch);
  // The proof of that epoch may still be on its way.
  if (committee == nullptr) return RequestOutcome::unavailable;
  const bool is_valid =
      certificate.header.epoch >= min_epoch_ && certificate.header.height == height && head.block->height == height &&
      head.block->epoch == certificate.header.epoch && certificate.header.block_hash == head.block->hash &&
      head.has_certified_verdicts() &&
      checker_.check(*committee, certificate.get_statement(), certificate.signatures, Threshold::one_honest);
  return is_valid ? RequestOutcome::succeeded : RequestOutcome::failed;
}

}  // namespace tuvalo::catch_up
