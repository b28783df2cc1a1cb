// The validators that have left the set or are jailed. They stay on the sync mesh, because they may hold the only copy
// of some history, and because they need the end of their last epoch.
#pragma once

#include <map>

#include "protocol/committee.hpp"

namespace tuvalo::node {

class FormerMembers {
 public:
  // `committees` only grows between calls. `peers` are the validators on the live mesh.
  void update(std::span<const protocol::CommitteePtr> committees, std::span<const protocol::ValidatorInfo> peers) {
    for (; committee_count_ < committees.size(); ++committee_count_) {
      for (const protocol::ValidatorInfo& validator : committees[committee_count_]->get_validators())
        validators_[validator.index] = validator;
    }
    indexes_.clear();
    for (const auto& [index, validator] : validators_) {
      // A connection is identified by its consensus key, so a member's key names only the member.
      const auto is_same = [&validator](const protocol::ValidatorInfo& peer) {
        return peer.index == validator.index || peer.consensus_key == validator.consensus_key;
      };
      if (std::ranges::none_of(peers, is_same)) indexes_.push_back(index);
    }
  }

  const std::vector<protocol::ValidatorIndex>& get_indexes() const { return indexes_; }
  bool contains(protocol::ValidatorIndex index) const { return std::ranges::binary_search(indexes_, index); }

  // Of any validator that has been in a committee.
  const protocol::ValidatorInfo& get_last_info(protocol::ValidatorIndex index) const { return validators_.at(index); }

  // Unless `are_dialled`, they have no address, so that the mesh only accepts their connections.
  void append_to(std::vector<protocol::ValidatorInfo>& peers, bool are_dialled) const {
    for (const protocol::ValidatorIndex index : indexes_) {
      peers.push_back(validators_.at(index));
      if (!are_dialled) peers.back().addresses = {};
    }
  }

 private:
  std::map<protocol::ValidatorIndex, protocol::ValidatorInfo> validators_;  // of all epochs, as last seen
  size_t committee_count_ = 0;
  std::vector<protocol::ValidatorIndex> indexes_;
};

}  // namespace tuvalo::node
