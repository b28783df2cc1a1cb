// The orders of protocol versions 1 to 3, each with its own signature. They are read only to replay and finish old
// blocks.
#pragma once

#include "crypto/order.hpp"

namespace tuvalo::crypto {

using ActionBytes = FixedBytes<100>;

// The plaintext of a MaskedEnvelope.
struct SignedAction {
  ActionBytes action{};
  PublicKey signer{};
  Signature signature{};  // Over the commitment.
  Salt salt{};

  TUVALO_FIELDS(action, signer, signature, salt)
  bool operator==(const SignedAction&) const = default;
};

// The plaintext of a SealedEntry in versions 2 and 3.
struct OrderEntry {
  ActionBytes action{};
  PublicKey signer{};
  Salt salt{};
  WitnessDigest witness_digest{};
};

inline Hash compute_commitment(const Hash& chain_id, const Salt& salt, const PublicKey& signer,
                               const ActionBytes& action) {
  return Hasher("tuvalo/commitment").update(chain_id).update(salt).update(signer).update(action).finish();
}

}  // namespace tuvalo::crypto
