#include "operator_tools/proofs.hpp"

#include <map>

namespace tuvalo::operator_tools {

using namespace protocol;

namespace {

// Omitted batches are looked for in this many blocks after the one that should have carried them.
constexpr uint64_t max_searched_block_count = 200;

Result<std::vector<EpochProof>> fetch_epoch_proofs(api::ApiClient& client, Epoch last_epoch) {
  std::vector<EpochProof> proofs;
  while (proofs.size() < last_epoch.value) {
    const Epoch first(proofs.size() + 1);
    const uint64_t count = std::min<uint64_t>(last_epoch.value - proofs.size(), api::max_range_count);
    const auto page = TUVALO_TRY(client.get_epoch_proofs(first, count));
    if (page.empty()) return make_error("{} lacks the proof of epoch {}", client.get_url(), first);
    proofs.insert(proofs.end(), page.begin(), page.end());
  }
  return proofs;
}

Result<api::PublishedResult> fetch_result(api::ApiClient& client, Height height) {
  auto results = TUVALO_TRY(client.get_results(height, 1, false));
  if (results.empty()) return make_error("{} lacks height {}; try an observer", client.get_url(), height);
  return std::move(results.front());
}

// Epochs and rounds ascend with the height. The search gallops back from the tip, so it needs no old history.
Result<BlockPtr> find_block(api::ApiClient& client, Epoch epoch, Round round) {
  TUVALO_TRY(client.get_genesis());  // Updates the tip.
  const std::pair target(epoch, round);
  Height low(1);
  Height high = client.get_tip().finalized_height;
  Height probe = high;
  for (uint64_t step = 1; low <= high; step = std::min(2 * step, high.value)) {
    const BlockPtr block = TUVALO_TRY(fetch_result(client, probe)).block;
    const std::pair found(block->epoch, block->round);
    if (found == target) return block;
    if (found < target) {
      low = probe + 1;
    } else {
      high = probe - 1;
    }
    if (low <= high) probe = high - std::min(step, (high - low).value / 2);
  }
  return make_error("no block of epoch {} and round {} is final, so the promise binds nobody", epoch, round);
}

// The headers of the batches in `lane` after `tip` and before `sequence`, from the blocks after `height`.
Result<std::vector<BatchHeader>> fetch_headers(api::ApiClient& client, Height height, const LaneTip& tip,
                                               uint64_t sequence) {
  std::vector<BatchHeader> headers;
  for (uint64_t offset = 1; tip.sequence + headers.size() + 1 < sequence; ++offset) {
    const auto blocks = TUVALO_TRY(client.get_full_blocks(height + offset, 1));
    if (blocks.empty() || offset > max_searched_block_count) {
      return make_error("{} lacks batch {} of lane {}, which links the block to the promised batch", client.get_url(),
                        tip.sequence + headers.size() + 1, tip.lane);
    }
    for (const auto& [batch, verdict] : blocks.front().batches) {
      if (batch->header.lane == tip.lane && batch->header.sequence < sequence) headers.push_back(batch->header);
    }
  }
  return headers;
}

}  // namespace

Result<WithdrawalProof> build_withdrawal_proof(ChainSession& session, const WithdrawalAuthorization& authorization,
                                               Height first_height, Height last_height) {
  api::ApiClient& client = session.get_client();
  const CommitteePtr genesis_committee = TUVALO_TRY(create_genesis_committee(session.get_genesis()));
  const Height last_publication = get_withdrawal_publication_height(last_height);
  for (Height height = get_withdrawal_publication_height(first_height); height <= last_publication;
       height = height + withdrawal_batch_blocks) {
    std::vector<api::PublishedResult> results;
    TUVALO_TRY(session.wait_until(fmt::format("height {}", height), [&]() -> Result<bool> {
      results = TUVALO_TRY(client.get_results(height, 1, false));
      return !results.empty();
    }));
    WithdrawalProof proof{authorization, results.front().public_result, results.front().certificate};
    if (std::ranges::count(proof.public_result.withdrawal_hashes, compute_hash(authorization)) == 0) continue;
    proof.epoch_proofs = TUVALO_TRY(fetch_epoch_proofs(client, proof.certificate.header.epoch));
    // A height is served once a third of stake has signed it; the rest of the quorum follows.
    TUVALO_TRY(session.wait_until(fmt::format("a quorum's signatures on height {}", height), [&]() -> Result<bool> {
      proof.certificate = TUVALO_TRY(fetch_result(client, height)).certificate;
      return verify_withdrawal_proof(genesis_committee, proof).has_value();
    }));
    return proof;
  }
  return make_error("no withdrawal with this id, amount and destination is published up to height {}",
                    last_publication);
}

Result<BrokenPromise> build_broken_promise(api::ApiClient& client, const SignedPromise& promise,
                                           const BatchHeader& header) {
  const BlockPtr block = TUVALO_TRY(find_block(client, promise.promise.epoch, promise.promise.round));
  const LaneTip tip = get_lane_tip(block->payload.lane_tips, header.lane);
  if (tip.sequence >= header.sequence) {
    return make_error("the promise is not broken: block {} reaches batch {} of lane {}", block->height, header.sequence,
                      header.lane);
  }
  std::vector<BatchHeader> headers = TUVALO_TRY(fetch_headers(client, block->height, tip, header.sequence));
  if (header.previous_digest != (headers.empty() ? tip.digest : compute_hash(headers.back()))) {
    return make_error("the promise is void: a rival batch of lane {} became final", header.lane);
  }
  headers.push_back(header);
  return BrokenPromise{promise, *block, std::move(headers)};
}

}  // namespace tuvalo::operator_tools
