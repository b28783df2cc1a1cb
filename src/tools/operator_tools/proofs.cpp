#include "operator_tools/proofs.hpp"

#include <map>

#include "protocol/absence.hpp"

namespace tuvalo::operator_tools {

using namespace protocol;

namespace {

// How far to look past a height for the batches that it omitted.
constexpr uint64_t max_searched_block_count = 200;

// Makes `proofs` those of the epochs after `trusted_epoch` up to `last_epoch`.
Result<> resize_epoch_proofs(api::ApiClient& client, std::vector<EpochProof>& proofs, Epoch trusted_epoch,
                             Epoch last_epoch) {
  const size_t proof_count = (std::max(last_epoch, trusted_epoch) - trusted_epoch).value;
  while (proofs.size() < proof_count) {
    const Epoch first(trusted_epoch.value + proofs.size() + 1);
    const uint64_t count = std::min<uint64_t>(proof_count - proofs.size(), api::max_range_count);
    const auto page = TUVALO_TRY(client.get_epoch_proofs(first, count));
    if (page.empty()) return make_error("{} lacks the proof of epoch {}", client.get_url(), first);
    proofs.insert(proofs.end(), page.begin(), page.end());
  }
  proofs.resize(proof_count);
  return {};
}

Result<api::PublishedResult> fetch_result(api::ApiClient& client, Height height) {
  auto results = TUVALO_TRY(client.get_results(height, 1, false));
  if (results.empty()) return make_error("{} lacks height {}; try an observer", client.get_url(), height);
  return std::move(results.front());
}

Result<api::PublishedResult> wait_for_result(ChainSession& session, Height height) {
  std::vector<api::PublishedResult> results;
  TUVALO_TRY(session.wait_until(fmt::format("height {}", height), [&]() -> Result<bool> {
    results = TUVALO_TRY(session.get_client().get_results(height, 1, false));
    return !results.empty();
  }));
  return std::move(results.front());
}

// Reads results from a first height on, until a quorum has signed one of them. A node may hold a height with the
// signatures of only a third of stake, for any number of heights, but later blocks record quorums' certificates.
class QuorumSearch {
 public:
  QuorumSearch(ChainSession& session, Height first_height) : session_(session), first_height_(first_height) {}

  // Sets the headers and the certificate of `proof`, or returns false at the first height that the server lacks.
  Result<bool> extend_proof(WithdrawalProof& proof) {
    while (true) {
      const uint64_t count = std::min<uint64_t>(headers_.size() + 1, api::max_range_count);
      const auto results = TUVALO_TRY(session_.get_client().get_results(first_height_ + headers_.size(), count, false));
      if (results.empty()) return false;
      for (const api::PublishedResult& result : results) {
        for (const auto& certificate : {std::optional(result.certificate), result.block->payload.result_certificate}) {
          if (!certificate || !TUVALO_TRY(is_sufficient(*certificate))) continue;
          proof.certificate = *certificate;
          proof.headers = std::move(headers_);
          proof.headers.resize((certificate->header.height - first_height_).value);
          return true;
        }
        headers_.push_back(result.certificate.header);
      }
    }
  }

 private:
  Result<bool> is_sufficient(const ResultCertificate& certificate) {
    const ResultHeader& header = certificate.header;
    if (header.height < first_height_ || header.height > first_height_ + headers_.size()) return false;
    if (!committee_ || committee_->get_epoch() != header.epoch)
      committee_ = TUVALO_TRY(fetch_committee(session_, header.epoch));
    Stake stake;
    for (const ValidatorSignature& signature : certificate.signatures) stake += committee_->get_stake(signature.signer);
    return committee_->is_reached(Threshold::quorum, stake);
  }

  ChainSession& session_;
  Height first_height_;
  std::vector<ResultHeader> headers_;
  CommitteePtr committee_;  // the last one used
};

Result<WithdrawalProof> certify_withdrawal(ChainSession& session, WithdrawalProof proof, Height publication_height,
                                           Epoch trusted_epoch) {
  QuorumSearch search(session, publication_height);
  TUVALO_TRY(session.wait_until(fmt::format("a quorum's signatures on height {} or a later one", publication_height),
                                [&] { return search.extend_proof(proof); }));
  const CommitteePtr trusted =
      TUVALO_TRY(fetch_committee(session, std::min(trusted_epoch, proof.get_publication_header().epoch)));
  TUVALO_TRY(resize_epoch_proofs(session.get_client(), proof.epoch_proofs, trusted->get_epoch(),
                                 proof.certificate.header.epoch));
  const Result<> verified = verify_withdrawal_proof(trusted, proof);
  if (verified) return proof;
  return make_error("{} has no valid proof of height {}: {}", session.get_client().get_url(), publication_height,
                    verified.error().message);
}

Result<BlockPtr> find_block(api::ApiClient& client, Epoch epoch, Round round) {
  TUVALO_TRY(client.get_genesis());  // Updates the tip.
  const auto read_block = [&](Height height) -> Result<BlockPtr> {
    return TUVALO_TRY(fetch_result(client, height)).block;
  };
  BlockPtr block = TUVALO_TRY(find_block_of_round(epoch, round, client.get_tip().finalized_height, read_block));
  if (!block) return make_void_promise_error(epoch, round);
  return block;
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

Result<CommitteePtr> fetch_committee(ChainSession& session, Epoch epoch) {
  if (epoch == Epoch(0)) return create_genesis_committee(session.get_genesis());
  std::vector<EpochProof> proofs;
  TUVALO_TRY(resize_epoch_proofs(session.get_client(), proofs, epoch - 1, epoch));
  return Committee::create(session.get_chain_id(), proofs.front().info);
}

tl::unexpected<Error> make_void_promise_error(Epoch epoch, Round round) {
  return make_error("no block of epoch {} and round {} is final, so the promise binds nobody", epoch, round);
}

Result<WithdrawalProof> build_withdrawal_proof(ChainSession& session, const WithdrawalAuthorization& authorization,
                                               Height first_height, Height last_height, Epoch trusted_epoch) {
  const Height last_publication = get_withdrawal_publication_height(last_height);
  for (Height height = get_withdrawal_publication_height(first_height); height <= last_publication;
       height = height + withdrawal_batch_blocks) {
    const PublicResult published = TUVALO_TRY(wait_for_result(session, height)).public_result;
    if (std::ranges::count(published.withdrawal_hashes, compute_hash(authorization)) > 0) {
      return certify_withdrawal(session, {authorization, published}, height, trusted_epoch);
    }
  }
  return make_error("no withdrawal with this id, amount and destination is published up to height {}",
                    last_publication);
}

Result<BrokenBatchPromise> build_broken_promise(api::ApiClient& client, const SignedBatchPromise& promise,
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
  return BrokenBatchPromise{promise, *block, std::move(headers)};
}

}  // namespace tuvalo::operator_tools
