#include "protocol/public_result.hpp"

#include "protocol/signature_checker.hpp"

namespace tuvalo::protocol {

Result<> verify_withdrawal_proof(CommitteePtr trusted, const WithdrawalProof& proof) {
  SignatureChecker checker;
  for (const EpochProof& step : proof.epoch_proofs) {
    if (step.info.epoch > trusted->get_epoch()) trusted = TUVALO_TRY(verify_epoch_proof(*trusted, step, checker));
  }
  const ResultCertificate& certificate = proof.certificate;
  TUVALO_TRY(checker.check(*trusted, certificate.get_statement(), certificate.signatures, Threshold::quorum));
  if (compute_hash(proof.public_result) != certificate.header.public_hash) {
    return make_error("the public result does not match the certificate of height {}", certificate.header.height);
  }
  if (std::ranges::count(proof.public_result.withdrawal_hashes, compute_hash(proof.authorization)) == 0) {
    return make_error("height {} does not authorize this withdrawal", certificate.header.height);
  }
  return {};
}

}  // namespace tuvalo::protocol
