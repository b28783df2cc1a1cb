// The committees of all epochs from the genesis on. Each is added only with a proof from its predecessor.
#pragma once

#include "protocol/result.hpp"
#include "protocol/signature_checker.hpp"

namespace tuvalo::catch_up {

class CommitteeChain {
 public:
  explicit CommitteeChain(protocol::CommitteePtr genesis_committee) : committees_{std::move(genesis_committee)} {}

  // Fails unless `proof` is valid and describes the epoch after the newest one.
  [[nodiscard]] Result<> extend(const protocol::EpochProof& proof, protocol::SignatureChecker& checker) {
    committees_.push_back(TUVALO_TRY(verify_epoch_proof(*committees_.back(), proof, checker)));
    return {};
  }

  // For a proof that this validator verified before it stored it, so that start-up does not verify every epoch again.
  [[nodiscard]] Result<> extend_with_stored(const protocol::EpochProof& proof) {
    if (proof.info.epoch != get_newest().get_epoch() + 1)
      return make_error("epoch {} is out of order", proof.info.epoch);
    committees_.push_back(TUVALO_TRY(protocol::Committee::create(get_newest().get_chain_id(), proof.info)));
    return {};
  }

  // Fails unless more than a third of the stake of the certificate's epoch signed it.
  [[nodiscard]] Result<> check_certificate(const protocol::ResultCertificate& certificate,
                                           protocol::SignatureChecker& checker) const {
    const protocol::CommitteePtr committee = find_committee(certificate.header.epoch);
    if (committee == nullptr) return make_error("epoch {} is unknown", certificate.header.epoch);
    return checker.check(*committee, certificate.get_statement(), certificate.signatures,
                         protocol::Threshold::one_honest);
  }

  // Null for an epoch after the newest one.
  protocol::CommitteePtr find_committee(protocol::Epoch epoch) const {
    const uint32_t index = (epoch - committees_.front()->get_epoch()).value;
    return index < committees_.size() ? committees_[index] : nullptr;
  }
  const protocol::Committee& get_newest() const { return *committees_.back(); }
  const std::vector<protocol::CommitteePtr>& get_committees() const { return committees_; }

 private:
  std::vector<protocol::CommitteePtr> committees_;
};

}  // namespace tuvalo::catch_up
