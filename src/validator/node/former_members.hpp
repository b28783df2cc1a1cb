// The validators that have left the set or are jailed. They stay on the sync mesh, because they may hold the only copy
// of some history, and because they need the end of their last epoch. It also keeps the addresses that validators
// have had, where a node may still listen.
#pragma once

#include <map>

#include "transport/peer_mesh.hpp"

namespace tuvalo::node {

class FormerMembers {
 public:
  // `committees` only grows between calls. `peers` are the validators on the live mesh.
  void update(std::span<const protocol::CommitteePtr> committees, std::span<const protocol::ValidatorInfo> peers) {
    for (; committee_count_ < committees.size(); ++committee_count_) {
      for (const protocol::ValidatorInfo& validator : committees[committee_count_]->get_validators())
        add_validator(validator);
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

  const transport::FormerAddresses& get_former_addresses() const { return former_addresses_; }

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
  static constexpr size_t max_former_address_count = 4;

  void add_validator(const protocol::ValidatorInfo& validator) {
    protocol::ValidatorInfo& last = validators_.try_emplace(validator.index, validator).first->second;
    if (last.addresses != validator.addresses) {
      std::vector<protocol::ValidatorAddresses>& addresses = former_addresses_[validator.index];
      addresses.push_back(last.addresses);
      if (addresses.size() > max_former_address_count) addresses.erase(addresses.begin());
    }
    last = validator;
  }

  transport::FormerAddresses former_addresses_;
  std::map<protocol::ValidatorIndex, protocol::ValidatorInfo> validators_;  // of all epochs, as last seen
  size_t committee_count_ = 0;
  std::vector<protocol::ValidatorIndex> indexes_;
};

}  // namespace tuvalo::node
