// Finds the validator that signed a record.
#pragma once

#include <algorithm>

#include "protocol/committee.hpp"

namespace tuvalo::frozen {

inline std::optional<protocol::ValidatorIndex> find_member(const protocol::Committee& committee,
                                                           const protocol::PublicKey& consensus_key) {
  const auto& members = committee.get_validators();
  const auto found = std::ranges::find(members, consensus_key, &protocol::ValidatorInfo::consensus_key);
  return found != members.end() ? std::optional(found->index) : std::nullopt;
}

}  // namespace tuvalo::frozen
