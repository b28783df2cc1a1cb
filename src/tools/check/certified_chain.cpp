#include "check/certified_chain.hpp"

#include "check/violation.hpp"
#include "protocol/signature_checker.hpp"

namespace tuvalo::check {
namespace {

Result<> check_hashes(protocol::Height height, const api::PublishedResult& result, std::string_view node_name) {
  const protocol::ResultHeader& header = result.certificate.header;
  if (header.height == height && result.block->height == height && header.block_hash == result.block->hash &&
      header.public_hash == protocol::compute_hash(result.public_result)) {
    return {};
  }
  return make_violation(Promise::finality, "{} serves data for height {} that does not match its certificate",
                        node_name, height);
}

Result<> verify_signatures(const protocol::Committee& committee, const api::PublishedResult& result) {
  protocol::SignatureChecker checker;
  TUVALO_TRY(checker.check(committee, result.certificate.get_statement(), result.certificate.signatures,
                           protocol::Threshold::one_honest));
  // The first block of an epoch builds on the boundary block, which the epoch proof has vouched for.
  const protocol::QuorumCertificate& parent = result.block->parent;
  if (parent.statement.round.value == 0) return {};
  return checker.check(committee, parent.statement, parent.signatures, protocol::Threshold::quorum);
}

}  // namespace

CertifiedChain::CertifiedChain(protocol::CommitteePtr genesis_committee) : committee_(std::move(genesis_committee)) {
  const protocol::ChainId& chain_id = committee_->get_chain_id();
  entries_.push_back({protocol::make_genesis_block(chain_id)->hash, chain_id});
}

Result<> CertifiedChain::append_blocks(std::span<const Served<api::PublishedResult>> results, WorkerPool& pool) {
  while (!results.empty()) {
    // The committee changes after a block with an epoch proof.
    const auto boundary = std::ranges::find_if(
        results, [](const auto& served) { return served.item.block->get_epoch_proof().has_value(); });
    std::vector<Result<>> verified(std::min<size_t>(boundary - results.begin() + 1, results.size()));
    pool.run_for_each(verified.size(), 1,
                      [&](size_t i) { verified[i] = verify_signatures(*committee_, results[i].item); });
    for (size_t i = 0; i < verified.size(); ++i) {
      TUVALO_TRY(append_block(results[i].item, results[i].node_name, verified[i]));
    }
    results = results.subspan(verified.size());
  }
  return {};
}

Result<> CertifiedChain::follow_epoch_proof(const protocol::Block& block) {
  if (const auto proof = block.get_epoch_proof()) {
    protocol::SignatureChecker checker;
    committee_ = TUVALO_TRY(protocol::verify_epoch_proof(*committee_, *proof, checker));
  }
  return {};
}

Result<> CertifiedChain::append_block(const api::PublishedResult& next, std::string_view node_name, Result<> verified) {
  const protocol::Height height = get_height() + 1;
  const auto& header = next.certificate.header;
  TUVALO_TRY(check_hashes(height, next, node_name));
  if (verified) verified = follow_epoch_proof(*next.block);
  if (!verified) {
    return make_violation(Promise::finality, "{} serves block {} without a valid certificate: {}", node_name, height,
                          verified.error().message);
  }
  const Entry& parent = entries_.back();
  if (next.block->get_parent_hash() != parent.block_hash) {
    return make_violation(Promise::finality,
                          "fork: the certified block {} on {} does not extend the certified block before it", height,
                          node_name);
  }
  if (header.previous_root != parent.result_root) {
    return make_violation(Promise::determinism,
                          "the certified result {} on {} does not extend the certified result before it", height,
                          node_name);
  }
  entries_.push_back({header.block_hash, header.hash, next.block->time_ms, header.order_count});
  return {};
}

Result<> CertifiedChain::compare_result(protocol::Height height, const api::PublishedResult& result,
                                        std::string_view node_name) const {
  const Entry& entry = get_entry(height);
  if (result.block->hash != entry.block_hash) {
    return make_violation(Promise::finality,
                          "fork at height {}: {} has block {}, but another node has the certified block {}", height,
                          node_name, to_hex(result.block->hash), to_hex(entry.block_hash));
  }
  if (result.certificate.header.hash != entry.result_root) {
    return make_violation(Promise::determinism,
                          "at height {}, {} has result root {}, but another node has the certified root {}", height,
                          node_name, to_hex(result.certificate.header.hash), to_hex(entry.result_root));
  }
  return check_hashes(height, result, node_name);
}

}  // namespace tuvalo::check
