#include "protocol/block.hpp"

#include <boost/container/flat_map.hpp>

namespace tuvalo::protocol {
namespace {

// The position of each batch in execution order, as a key to sort by.
class ExecutionOrder {
 public:
  ExecutionOrder(const std::vector<VerifiedBatch>& batches, Height height) {
    for (const auto& [batch, verdict] : batches) {
      Lane& lane = lanes_[batch->header.lane];
      lane.first_sequence = std::min(lane.first_sequence, batch->header.sequence);
      ++lane.batch_count;
    }
    uint64_t rank = height.value;
    for (auto& [index, lane] : lanes_) lane.rank = rank++ % lanes_.size();
  }

  std::pair<uint64_t, uint64_t> operator()(const VerifiedBatch& entry) const {
    const Lane& lane = lanes_.at(entry.batch->header.lane);
    const uint64_t offset = entry.batch->header.sequence - lane.first_sequence;
    return {((2 * offset + 1) << 32) / lane.batch_count, lane.rank};
  }

 private:
  struct Lane {
    uint64_t first_sequence = UINT64_MAX;
    uint64_t batch_count = 0;
    uint64_t rank = 0;
  };
  boost::container::flat_map<ValidatorIndex, Lane> lanes_;
};

}  // namespace

void Block::encode_to(Encoder& encoder) const {
  const auto flags = static_cast<uint8_t>((version - 1) << 1 | (is_epoch_tail ? 1 : 0));
  encoder.write(epoch, round, height, flags, proposer, time_ms, parent, payload.lane_tips, payload.result_certificate,
                payload.next_epoch);
  payload.arrival_ranks.inherited.write_runs(encoder, version);
  payload.arrival_ranks.carried.write_runs(encoder, version);
}

void Block::decode_from(Decoder& decoder) {
  uint8_t flags = 0;
  decoder.read(epoch, round, height, flags, proposer, time_ms, parent, payload.lane_tips, payload.result_certificate,
               payload.next_epoch);
  is_epoch_tail = (flags & 1) == 1;
  version = static_cast<ProtocolVersion>((flags >> 1) + 1);
  payload.arrival_ranks.inherited.read_runs(decoder, version);
  payload.arrival_ranks.carried.read_runs(decoder, version);
}

std::optional<EpochProof> Block::get_epoch_proof() const {
  if (!payload.next_epoch || !payload.result_certificate) return std::nullopt;
  return EpochProof{*payload.result_certificate, *payload.next_epoch};
}

BlockPtr make_genesis_block(const ChainId& chain_id) {
  Block block{.version = first_protocol_version};
  block.parent.statement.block_hash = chain_id;
  return std::make_shared<Hashed<Block>>(std::move(block));
}

Hash FullBlock::compute_verdict_hash() const {
  Bytes verdicts;
  Encoder encoder(verdicts);
  for (const VerifiedBatch& entry : batches) encoder.write(entry.verdict);
  return crypto::compute_tagged_hash("tuvalo/verdicts", verdicts);
}

void sort_for_execution(std::vector<VerifiedBatch>& batches, Height height) {
  const ExecutionOrder order(batches, height);
  std::ranges::sort(batches, {}, std::cref(order));
}

Result<> check_batches(const FullBlock& block, const LaneTips& parent_tips) {
  const Height height = block.block->height;
  LaneTips tips = parent_tips;
  for (const auto& [batch, verdict] : block.batches) {
    if (batch->get_previous_tip() != get_lane_tip(tips, batch->header.lane)) {
      return make_error("block {} has a gap in lane {}", height, batch->header.lane);
    }
    set_lane_tip(tips, batch->get_tip());
  }
  if (tips != block.block->payload.lane_tips)
    return make_error("the batches of block {} do not reach its tips", height);
  const ExecutionOrder order(block.batches, height);
  if (!std::ranges::is_sorted(block.batches, {}, std::cref(order))) {
    return make_error("the batches of block {} are not in execution order", height);
  }
  return {};
}

}  // namespace tuvalo::protocol
