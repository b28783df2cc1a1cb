#include "execution/evidence_window.hpp"

namespace tuvalo::execution {

using namespace protocol;

namespace {

bool is_conflict(const BlockRef& first, const BlockRef& second) {
  return first.epoch == second.epoch && first.round == second.round && first.block_hash != second.block_hash;
}

bool is_conflict(const ResultStatement& first, const ResultStatement& second) {
  return first.epoch == second.epoch && first.height == second.height && first.result_root != second.result_root;
}

// Whether `headers` lead from the block's own tip in a lane to a promised batch of that lane.
Result<> check_omitted_batches(const BrokenBatchPromise& evidence) {
  if (evidence.headers.empty()) return make_error("the evidence names no omitted batch");
  LaneTip tip = get_lane_tip(evidence.block.payload.lane_tips, evidence.headers.front().lane);
  for (const BatchHeader& header : evidence.headers) {
    if (LaneTip{header.lane, header.sequence - 1, header.previous_digest} != tip) {
      return make_error("batch {} of lane {} does not extend the block's tip", header.sequence, header.lane);
    }
    tip = {header.lane, header.sequence, compute_hash(header)};
  }
  if (std::ranges::count(evidence.promise.promise.batches, tip) == 0) {
    return make_error("batch {} of lane {} is not in the promise", tip.sequence, tip.lane);
  }
  return {};
}

}  // namespace

void EvidenceWindow::add_block(const Committee& committee, const Hashed<Block>& block, uint64_t window_blocks) {
  height_ = block.height;
  const auto [entry, is_new] = epochs_.try_emplace(block.epoch);
  entry->second.last_height = height_;
  if (is_new) {
    for (const ValidatorInfo& validator : committee.get_validators()) {
      entry->second.consensus_keys[validator.index] = validator.consensus_key;
    }
  }
  block_hashes_.push_back(crypto::truncate_bytes<hash_prefix_size>(block.hash));
  while (block_hashes_.size() > window_blocks + 1) block_hashes_.pop_front();
  while (epochs_.begin()->second.last_height + window_blocks < height_) epochs_.erase(epochs_.begin());
}

template <class Statement>
Result<> EvidenceWindow::check_signature(const ChainId& chain_id, ValidatorIndex signer, const Statement& statement,
                                         const Signature& signature) const {
  const auto epoch = epochs_.find(statement.epoch);
  if (epoch == epochs_.end()) {
    const bool is_past = !epochs_.empty() && statement.epoch < epochs_.begin()->first;
    return make_error("the evidence is from epoch {}, which has {}", statement.epoch,
                      is_past ? "expired" : "not begun");
  }
  const auto key = epoch->second.consensus_keys.find(signer);
  if (key == epoch->second.consensus_keys.end()) {
    return make_error("validator {} is not a member of epoch {}", signer, statement.epoch);
  }
  if (!crypto::verify_signature(key->second, compute_signing_hash(chain_id, statement), signature)) {
    return make_error("a signature in the evidence is not from validator {}", signer);
  }
  return {};
}

template <class Statement>
Result<ValidatorIndex> EvidenceWindow::verify_offence(const ChainId& chain_id,
                                                      const Equivocation<Statement>& evidence) const {
  if (!is_conflict(evidence.first, evidence.second)) return make_error("the two statements do not conflict");
  TUVALO_TRY(check_signature(chain_id, evidence.validator, evidence.first, evidence.first_signature));
  TUVALO_TRY(check_signature(chain_id, evidence.validator, evidence.second, evidence.second_signature));
  return evidence.validator;
}

Result<ValidatorIndex> EvidenceWindow::verify_offence(const ChainId& chain_id,
                                                      const BrokenBatchPromise& evidence) const {
  const Block& block = evidence.block;
  const BatchPromise& promise = evidence.promise.promise;
  if (block.epoch != promise.epoch || block.round != promise.round) {
    return make_error("the block is not of the promise's epoch {} and round {}", promise.epoch, promise.round);
  }
  if (block.height > height_) return make_error("height {} is not executed yet", block.height);
  const uint64_t age = (height_ - block.height).value;
  if (age >= block_hashes_.size()) return make_error("the evidence is from height {}, which has expired", block.height);
  if (block_hashes_[block_hashes_.size() - 1 - age] != crypto::truncate_bytes<hash_prefix_size>(compute_hash(block))) {
    return make_error("the block is not the finalized block of height {}", block.height);
  }
  TUVALO_TRY(check_omitted_batches(evidence));
  TUVALO_TRY(check_signature(chain_id, block.proposer, promise, evidence.promise.signature));
  return block.proposer;
}

Result<ValidatorIndex> EvidenceWindow::verify_evidence(const ChainId& chain_id, const Evidence& evidence) const {
  return std::visit([&](const auto& offence) { return verify_offence(chain_id, offence); }, evidence);
}

}  // namespace tuvalo::execution
