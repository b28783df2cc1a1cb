// Checks many proofs of a viewer key's possession at once, which is several times faster with the vector backend.
#pragma once

#include "crypto/stealth.hpp"

namespace tuvalo::crypto {

struct PossessionClaim {
  StealthRecipient recipient;
  PossessionProof proof{};
};

// verify_viewer_possession() of each claim.
std::vector<bool> verify_viewer_possessions(const Hash& chain_id, const EpochSecret& secret,
                                            std::span<const PossessionClaim> claims);

}  // namespace tuvalo::crypto
