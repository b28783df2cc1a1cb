#include "lanes/batch_pool.hpp"

#include "protocol/limits.hpp"

namespace tuvalo::lanes {

using protocol::Hash;

// An honest lane has at most one block's worth outstanding. The slack covers a receiver that lags behind the sender.
constexpr size_t quota_block_count = 3;
// Batches in use outlive the byte limit by this many heights, so a block larger than the limit can be collected.
constexpr uint64_t protected_block_count = 8;

bool BatchPool::insert(const protocol::BatchPtr& batch, Origin origin) {
  if (const auto found = entries_.find(batch->header.hash); found != entries_.end()) {
    found->second.is_from_owner |= origin == Origin::owner;
    return false;
  }
  const size_t byte_count = batch->body.get_byte_count();
  Entry entry{batch, finalized_height_, origin == Origin::owner, origin != Origin::own && origin != Origin::requested};
  if (origin == Origin::own || origin == Origin::verified) entry.is_signature_valid = true;
  Usage& usage = lane_usage_[batch->header.lane];
  if (entry.is_charged) {
    if (usage.batch_count >= quota_block_count * protocol::max_lane_batch_count ||
        usage.byte_count + byte_count > quota_block_count * protocol::max_lane_bytes) {
      return false;
    }
    ++usage.batch_count;
    usage.byte_count += byte_count;
  }
  entries_.emplace(batch->header.hash, std::move(entry));
  use_order_.emplace_back(finalized_height_, batch->header.hash);
  byte_count_ += byte_count;
  usage.inserted_byte_count += byte_count;
  usage.held_sequences.insert(usage.held_sequences.end(), batch->header.sequence);
  return true;
}

protocol::BatchPtr BatchPool::find(const Hash& digest) const {
  const auto found = entries_.find(digest);
  return found != entries_.end() ? found->second.batch : nullptr;
}

Chain BatchPool::find_chain(const protocol::LaneTip& from, const protocol::LaneTip& to) const {
  if (to.sequence < from.sequence || to.sequence - from.sequence > protocol::max_lane_batch_count) {
    return {Chain::Status::invalid};
  }
  Chain chain;
  chain.batches.reserve(to.sequence - from.sequence);
  size_t byte_count = 0;
  protocol::LaneTip tip = to;
  while (tip.sequence > from.sequence) {
    protocol::BatchPtr batch = find(tip.digest);
    if (!batch) {
      chain.status = Chain::Status::incomplete;
      chain.missing = tip;
      return chain;
    }
    byte_count += batch->body.get_byte_count();
    if (batch->get_tip() != tip || byte_count > protocol::max_lane_bytes) return {Chain::Status::invalid};
    tip = batch->get_previous_tip();
    chain.batches.push_back(std::move(batch));
  }
  return tip == from ? chain : Chain{Chain::Status::invalid};
}

uint64_t BatchPool::find_previous_sequence(const protocol::LaneTip& tip) const {
  const auto usage = lane_usage_.find(tip.lane);
  if (usage == lane_usage_.end()) return 0;
  const auto next = usage->second.held_sequences.lower_bound(tip.sequence);
  return next == usage->second.held_sequences.begin() ? 0 : *std::prev(next);
}

uint64_t BatchPool::get_inserted_byte_count(protocol::ValidatorIndex lane) const {
  const auto usage = lane_usage_.find(lane);
  return usage == lane_usage_.end() ? 0 : usage->second.inserted_byte_count;
}

uint64_t BatchPool::get_evicted_sequence(protocol::ValidatorIndex lane) const {
  const auto usage = lane_usage_.find(lane);
  return usage == lane_usage_.end() ? 0 : usage->second.evicted_sequence;
}

void BatchPool::retain(const std::vector<protocol::BatchPtr>& batches) {
  for (const protocol::BatchPtr& batch : batches) {
    Entry& entry = entries_.at(batch->header.hash);
    refund(entry);
    if (entry.last_used_height == finalized_height_) continue;
    entry.last_used_height = finalized_height_;
    use_order_.emplace_back(finalized_height_, batch->header.hash);
  }
}

bool BatchPool::check_signature(const Hash& digest, const protocol::Committee& committee) {
  Entry& entry = entries_.at(digest);
  if (!entry.is_signature_valid) entry.is_signature_valid = entry.batch->has_valid_signature(committee);
  return *entry.is_signature_valid;
}

bool BatchPool::check_authenticity(const Hash& digest, const protocol::Committee& committee) {
  return entries_.at(digest).is_from_owner || check_signature(digest, committee);
}

void BatchPool::refund(Entry& entry) {
  if (!std::exchange(entry.is_charged, false)) return;
  Usage& usage = lane_usage_[entry.batch->header.lane];
  --usage.batch_count;
  usage.byte_count -= entry.batch->body.get_byte_count();
}

std::vector<Hash> BatchPool::evict(protocol::Height height, size_t max_byte_count) {
  std::vector<Hash> digests;
  for (; !use_order_.empty(); use_order_.pop_front()) {
    const auto& [used_height, digest] = use_order_.front();
    const bool is_over_limit = byte_count_ > max_byte_count && used_height + protected_block_count < finalized_height_;
    if (used_height >= height && !is_over_limit) break;
    const auto found = entries_.find(digest);
    if (found == entries_.end() || found->second.last_used_height != used_height) continue;
    refund(found->second);
    byte_count_ -= found->second.batch->body.get_byte_count();
    const protocol::BatchHeader& header = found->second.batch->header;
    Usage& usage = lane_usage_[header.lane];
    usage.held_sequences.erase(usage.held_sequences.find(header.sequence));
    usage.evicted_sequence = std::max(usage.evicted_sequence, header.sequence);
    entries_.erase(found);
    digests.push_back(digest);
  }
  return digests;
}

}  // namespace tuvalo::lanes
