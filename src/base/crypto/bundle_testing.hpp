// Bundles for tests that check neither signatures nor proofs.
#pragma once

#include "crypto/sealed_orders.hpp"

namespace tuvalo::crypto {

// Each slot gets `proof`.
inline PlainBundlePtr attach_proofs(const Hash& chain_id, const SignedBundle& bundle, const Proof& proof = {}) {
  return make_plain_bundle(chain_id, {bundle, std::vector(bundle.slots.size(), proof)});
}

inline PlainBundlePtr make_test_bundle(uint8_t number = 0, size_t slot_count = 1, const Proof& proof = {},
                                       const Hash& chain_id = {}) {
  return attach_proofs(chain_id, {.salt = {number}, .slots = std::vector<ActionSlot>(slot_count)}, proof);
}

// `bundle_count` copies of one bundle of one slot.
inline SealedOrders seal_test_bundles(size_t bundle_count, uint8_t number = 0) {
  return seal_bundles({}, 1, std::vector(bundle_count, make_test_bundle(number)));
}

}  // namespace tuvalo::crypto
