#include "consensus/certificates.hpp"

#include "consensus/safety_rules.hpp"

namespace tuvalo::consensus {

Round TimeoutCertificate::get_highest_qc_round() const {
  Round highest;
  for (const Entry& entry : entries) highest = std::max(highest, entry.qc_round);
  return highest;
}

QuorumCertificate make_epoch_start_qc(Epoch epoch, const Hash& block_hash) { return {{{epoch, Round(), block_hash}}}; }

Epoch get_next_block_epoch(const Block& block) { return block.payload.next_epoch ? block.epoch + 1 : block.epoch; }

Result<> check_timeout_certificate(const Committee& committee, const TimeoutCertificate& certificate,
                                   SignatureChecker& checker) {
  const auto& [epoch, round, entries] = certificate;
  if (epoch != committee.get_epoch()) {
    return make_error("the timeout certificate names epoch {}, expected {}", epoch, committee.get_epoch());
  }
  Stake stake;
  for (size_t i = 0; i < entries.size(); ++i) {
    const ValidatorIndex signer = entries[i].signature.signer;
    if (i > 0 && signer <= entries[i - 1].signature.signer) {
      return make_error("timeout signer {} is not in ascending order", signer);
    }
    stake += committee.get_stake(signer);
  }
  if (!committee.is_reached(Threshold::quorum, stake)) return make_error("timeout stake {} is not a quorum", stake);
  for (const auto& [signature, qc_round] : entries) {
    if (!checker.is_valid(committee, TimeoutStatement{epoch, round, qc_round}, signature)) {
      return make_error("the timeout signature of validator {} is invalid", signature.signer);
    }
  }
  return {};
}

Result<> check_finality(const Committee& committee, const ProvenBlock& proven, SignatureChecker& checker) {
  if (proven.block->is_epoch_tail) return make_error("the proven block is an epoch tail");
  const protocol::Hashed<Block>* certified = proven.block.get();
  for (const BlockPtr& child : proven.proof.descendants) {
    if (child->get_parent_hash() != certified->hash || child->epoch != certified->epoch) {
      return make_error("the descendant of round {} does not extend its predecessor", child->round);
    }
    certified = child.get();
  }
  if (std::holds_alternative<QuorumCertificate>(proven.proof.certificate)) {
    const std::optional<size_t> depth = get_finalized_depth(*certified);
    if (!depth || *depth > proven.proof.descendants.size()) {
      return make_error("a quorum certificate of round {} does not finalize the block", certified->round);
    }
  }
  return std::visit(
      [&](const auto& certificate) -> Result<> {
        if (static_cast<const BlockRef&>(certificate.statement) != get_block_ref(*certified)) {
          return make_error("the certificate does not name the block of round {}", certified->round);
        }
        return checker.check(committee, certificate.statement, certificate.signatures, Threshold::quorum);
      },
      proven.proof.certificate);
}

}  // namespace tuvalo::consensus
