// Which validator a node is. It holds several consensus keys while it rotates one.
#pragma once

#include <ranges>

#include "protocol/committee.hpp"

namespace tuvalo::protocol {

struct OwnMember {
  ValidatorIndex index = 0;
  const crypto::SigningKey* key = nullptr;  // an element of `keys`
};

// `keys` are ordered from the oldest to the newest. The newest wins, so nobody gains by naming a retired one.
inline std::optional<OwnMember> find_own_member(std::span<const ValidatorInfo> validators,
                                                std::span<const crypto::SigningKey> keys) {
  for (const crypto::SigningKey& key : std::views::reverse(keys)) {
    const auto found = std::ranges::find(validators, key.get_public_key(), &ValidatorInfo::consensus_key);
    if (found != validators.end()) return OwnMember{found->index, &key};
  }
  return std::nullopt;
}

}  // namespace tuvalo::protocol
