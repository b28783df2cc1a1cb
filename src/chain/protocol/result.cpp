#include "protocol/result.hpp"

#include "protocol/signature_checker.hpp"

namespace tuvalo::protocol {

Result<CommitteePtr> verify_epoch_proof(const Committee& committee, const EpochProof& proof,
                                        SignatureChecker& checker) {
  const ResultCertificate& certificate = proof.certificate;
  if (proof.info.epoch != committee.get_epoch() + 1 || certificate.header.next_epoch_hash != compute_hash(proof.info)) {
    return make_error("the certificate does not announce the epoch after {}", committee.get_epoch());
  }
  TUVALO_TRY(checker.check(committee, certificate.get_statement(), certificate.signatures, Threshold::quorum));
  return Committee::create(committee.get_chain_id(), proof.info);
}

}  // namespace tuvalo::protocol
