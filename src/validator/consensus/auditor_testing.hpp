// Sees every consensus message that is sent, and checks what no single validator can: that no two conflicting blocks
// could be proven final from the signatures that exist, and that no honest validator signs twice in a round.
#pragma once

#include <map>
#include <set>

#include "consensus/commands.hpp"

namespace tuvalo::consensus {

class Auditor {
 public:
  void add_committee(const CommitteePtr& committee) { committees_.try_emplace(committee->get_epoch(), committee); }
  void add_block(const BlockPtr& block);
  void on_message(ValidatorIndex sender, bool is_honest, const Message& message);
  // An honest leader relies on this bound for its promises.
  void limit_height(Epoch epoch, Round round, Height max_height);
  void on_finalized(const BlockPtr& block);
  // Keeps the first violation.
  void report(std::string violation);

  // Empty if there is none.
  const std::string& get_violation() const { return violation_; }
  BlockPtr find_block(const Hash& hash) const;
  const std::vector<QuorumCertificate>& get_quorum_certificates() const { return quorum_certificates_; }

 private:
  struct Tally {
    std::map<ValidatorIndex, Signature> signatures;
    Stake stake;
  };

  // True when this signature completes a quorum.
  bool add_signature(Tally& tally, Epoch epoch, ValidatorIndex signer, const Signature& signature) const;
  void check_single_signature(std::string_view type, ValidatorIndex signer, const BlockRef& block);
  void on_vote(ValidatorIndex sender, const Vote& vote);

  std::map<Epoch, CommitteePtr> committees_;
  std::map<Hash, BlockPtr> blocks_;
  std::map<Hash, Tally> votes_;
  std::map<Hash, Tally> commit_votes_;
  std::map<std::tuple<std::string_view, ValidatorIndex, Epoch, Round>, Hash> signed_hashes_;
  std::vector<QuorumCertificate> quorum_certificates_;
  std::map<Height, BlockPtr> finalized_;
  std::map<std::pair<Epoch, Round>, Height> max_heights_;
  std::string violation_;
};

}  // namespace tuvalo::consensus
