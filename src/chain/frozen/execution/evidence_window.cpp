#include "frozen/execution/evidence_window.hpp"

namespace tuvalo::frozen {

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

// A signer that has since left the set or changed its key is ignored, so evidence can outlast an epoch change.
Result<> check_absence_signatures(const Committee& committee, const BrokenPromise& evidence) {
  const SignatureSet& signatures = evidence.signatures;
  if (std::ranges::adjacent_find(signatures, std::greater_equal(), &ValidatorSignature::signer) != signatures.end()) {
    return make_error("the signers of the absence are not in ascending order");
  }
  const Hash digest = compute_signing_hash(committee.get_chain_id(), evidence.statement);
  std::vector<crypto::SignedDigest> inputs;
  std::vector<Stake> stakes;
  for (const auto& [signer, signature] : signatures) {
    const ValidatorInfo* validator = committee.find_validator(signer);
    if (validator == nullptr) continue;
    inputs.push_back({validator->consensus_key, digest, signature});
    stakes.push_back(validator->stake);
  }
  const std::vector<bool> verdicts = crypto::verify_signatures(inputs);
  Stake stake;
  for (size_t i = 0; i < stakes.size(); ++i) stake += verdicts[i] ? stakes[i] : Stake();
  if (committee.is_reached(Threshold::one_honest, stake)) return {};
  return make_error("the absence is not signed by more than a third of the stake of epoch {}", committee.get_epoch());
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
Result<ValidatorIndex> EvidenceWindow::verify_offence(const Committee& committee,
                                                      const Equivocation<Statement>& evidence) const {
  if (!is_conflict(evidence.first, evidence.second)) return make_error("the two statements do not conflict");
  TUVALO_TRY(check_signature(committee.get_chain_id(), evidence.validator, evidence.first, evidence.first_signature));
  TUVALO_TRY(check_signature(committee.get_chain_id(), evidence.validator, evidence.second, evidence.second_signature));
  return evidence.validator;
}

Result<ValidatorIndex> EvidenceWindow::verify_offence(const Committee& committee,
                                                      const BrokenBatchPromise& evidence) const {
  const Block& block = evidence.block;
  const BatchPromise& promise = evidence.promise.promise;
  if (block.epoch != promise.epoch || block.round != promise.round) {
    return make_error("the block is not of the promise's epoch {} and round {}", promise.epoch, promise.round);
  }
  const uint64_t age = TUVALO_TRY(get_age(block.height));
  if (block_hashes_[block_hashes_.size() - 1 - age] != crypto::truncate_bytes<hash_prefix_size>(compute_hash(block))) {
    return make_error("the block is not the finalized block of height {}", block.height);
  }
  TUVALO_TRY(check_omitted_batches(evidence));
  TUVALO_TRY(check_signature(committee.get_chain_id(), block.proposer, promise, evidence.promise.signature));
  return block.proposer;
}

Result<ValidatorIndex> EvidenceWindow::verify_offence(const Committee& committee, const BrokenPromise& evidence) const {
  const PromisedLeaves& promised = evidence.promised;
  const AbsenceStatement& statement = evidence.statement;
  const Promise& promise = promised.promise.promise;
  if (statement.epoch != promise.epoch || statement.round != promise.round) {
    return make_error("the statement is not of the promise's epoch {} and round {}", promise.epoch, promise.round);
  }
  if (promised.leaves.size() != 1 || promised.leaves.front() != statement.leaf || !promised.is_under_root()) {
    return make_error("the promise does not cover the statement's leaf");
  }
  TUVALO_TRY(get_age(statement.height));
  TUVALO_TRY(check_signature(committee.get_chain_id(), statement.leader, promise, promised.promise.signature));
  TUVALO_TRY(check_absence_signatures(committee, evidence));
  return statement.leader;
}

Result<uint64_t> EvidenceWindow::get_age(Height height) const {
  if (height > height_) return make_error("height {} is not executed yet", height);
  const uint64_t age = (height_ - height).value;
  if (age >= block_hashes_.size()) return make_error("the evidence is from height {}, which has expired", height);
  return age;
}

Result<ValidatorIndex> EvidenceWindow::verify_evidence(const Committee& committee, const Evidence& evidence) const {
  return std::visit([&](const auto& offence) { return verify_offence(committee, offence); }, evidence);
}

}  // namespace tuvalo::frozen
