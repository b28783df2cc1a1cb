#include "check/certified_chain.hpp"

#include "check/violation.hpp"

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

}  // namespace

CertifiedChain::CertifiedChain(protocol::CommitteePtr genesis_committee) : committee_(std::move(genesis_committee)) {
  const protocol::ChainId& chain_id = committee_->get_chain_id();
  entries_.push_back({protocol::make_genesis_block(chain_id)->hash, chain_id});
}

Result<> CertifiedChain::verify_signatures(const api::PublishedResult& next) {
  TUVALO_TRY(checker_.check(*committee_, next.certificate.get_statement(), next.certificate.signatures,
                            protocol::Threshold::one_honest));
  // The first block of an epoch builds on the boundary block, which the epoch proof has vouched for.
  const protocol::QuorumCertificate& parent = next.block->parent;
  if (parent.statement.round.value > 0) {
    TUVALO_TRY(checker_.check(*committee_, parent.statement, parent.signatures, protocol::Threshold::quorum));
  }
  if (const auto proof = next.block->get_epoch_proof()) {
    committee_ = TUVALO_TRY(protocol::verify_epoch_proof(*committee_, *proof, checker_));
  }
  return {};
}

Result<> CertifiedChain::append_block(const api::PublishedResult& next, std::string_view node_name) {
  const protocol::Height height = get_height() + 1;
  const auto& header = next.certificate.header;
  TUVALO_TRY(check_hashes(height, next, node_name));
  if (const auto verified = verify_signatures(next); !verified) {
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
  entries_.push_back({header.block_hash, header.hash, next.block->time_ms});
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
