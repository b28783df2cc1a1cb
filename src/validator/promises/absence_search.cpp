#include "promises/absence_search.hpp"

#include <boost/unordered/unordered_flat_set.hpp>

#include "protocol/limits.hpp"

namespace tuvalo::promises {
namespace {

using namespace protocol;
using LeafSet = boost::unordered_flat_set<LeafPrefix, FixedBytesHash>;

Result<bool> is_key_in_use(const FinalHistory& history, const Block& block, const Batch& batch) {
  const Epoch key_epoch(batch.body.orders.entries.key_epoch);
  if (key_epoch == Epoch(0) || key_epoch > batch.header.epoch || key_epoch + 1 < block.epoch) return false;
  if (key_epoch == block.epoch || block.height.value <= previous_key_blocks) return true;
  return TUVALO_TRY(history.read_block(block.height - previous_key_blocks))->epoch < block.epoch;
}

// EpochKey::open_batch() is not used, because these batches would evict the live ones from its cache.
Result<> erase_carried_leaves(const FinalHistory& history, Height height, LeafSet& leaves) {
  if (const auto stored_leaves = history.read_leaves(height)) {
    for (const LeafPrefix& leaf : *stored_leaves) leaves.erase(leaf);
    return {};
  }
  const FullBlock block = TUVALO_TRY(history.read_full_block(height));
  LaneTips parent_tips;
  if (height > Height(1)) parent_tips = TUVALO_TRY(history.read_block(height - 1))->payload.lane_tips;
  TUVALO_TRY(check_batches(block, parent_tips));
  for (const VerifiedBatch& verified : block.batches) {
    const crypto::SealedEntries& sealed = verified.batch->body.orders.entries;
    if (sealed.entries.empty() || !TUVALO_TRY(is_key_in_use(history, *block.block, *verified.batch))) continue;
    const execution::EpochKeyPtr key = history.keys.find_key(Epoch(sealed.key_epoch));
    if (!key) return make_error("the key of epoch {} is missing", sealed.key_epoch);
    for (const crypto::OrderFingerprint& fingerprint : key->decrypt_batch(verified.batch->body).list_fingerprints())
      leaves.erase(get_leaf_prefix(compute_promise_leaf(fingerprint)));
  }
  return {};
}

Result<AbsenceReply> search_blocks(const FinalHistory& history, const PromisedLeaves& request) {
  const Promise& promise = request.promise.promise;
  const BlockPtr newest = TUVALO_TRY(history.read_block(history.tip));
  if (std::pair(newest->epoch, newest->round) < std::pair(promise.epoch, promise.round)) {
    return AbsenceReply{AbsenceFinding::pending};
  }
  const BlockPtr block = TUVALO_TRY(find_block_of_round(promise.epoch, promise.round, history.tip, history.read_block));
  if (!block) return AbsenceReply{AbsenceFinding::voided};

  LeafSet absent;
  for (const Hash& leaf : request.leaves) absent.insert(get_leaf_prefix(leaf));
  for (uint64_t depth = 0; depth <= max_promise_ancestor_count && depth < block->height.value; ++depth) {
    TUVALO_TRY(erase_carried_leaves(history, block->height - depth, absent));
    if (absent.empty()) return AbsenceReply{AbsenceFinding::kept};
  }
  const auto first =
      std::ranges::find_if(request.leaves, [&](const Hash& leaf) { return absent.contains(get_leaf_prefix(leaf)); });
  return AbsenceReply{AbsenceFinding::broken, {block->epoch, block->round, block->height, block->proposer, *first}};
}

}  // namespace

AbsenceReply search_for_leaves(const Committee& committee, const FinalHistory& history, const PromisedLeaves& request) {
  if (committee.get_version() == first_protocol_version || request.leaves.size() > max_absence_leaf_count ||
      !request.is_under_root() || !request.promise.has_valid_signature(committee)) {
    return {AbsenceFinding::invalid};
  }
  return search_blocks(history, request).value_or(AbsenceReply{AbsenceFinding::unavailable});
}

}  // namespace tuvalo::promises
