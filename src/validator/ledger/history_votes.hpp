// Decides on history that no hash can prove. It is trusted, as a snapshot is, once more than a third of the current
// stake has sent the same.
#pragma once

#include <map>

#include "protocol/committee.hpp"

namespace tuvalo::ledger {

class HistoryVotes {
 public:
  // Replaces the votes of `peer`. Each digest covers one height, and commits to that height.
  void set_votes(protocol::ValidatorIndex peer, std::vector<protocol::Hash> digests) {
    digests_[peer] = std::move(digests);
  }

  bool is_confirmed(const protocol::Hash& digest, const protocol::Committee& committee) const {
    protocol::Stake stake;
    for (const auto& [peer, digests] : digests_) {
      if (std::ranges::count(digests, digest) > 0) stake += committee.get_stake(peer);
    }
    return committee.is_reached(protocol::Threshold::one_honest, stake);
  }

 private:
  std::map<protocol::ValidatorIndex, std::vector<protocol::Hash>> digests_;
};

}  // namespace tuvalo::ledger
