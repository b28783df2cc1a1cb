// Writes orders as protocol versions 2 and 3 did, for tests that run a chain of those versions.
#pragma once

#include "crypto/sealed_orders.hpp"
#include "protocol/bundle.hpp"
#include "protocol/single_action.hpp"
#include "util/assert.hpp"

namespace tuvalo::protocol {

inline crypto::ActionBytes encode_action(const Action& action) {
  crypto::ActionBytes padded{};
  std::ranges::copy(encode(action), padded.begin());
  return padded;
}

// `bundle` has one action. Its signature is copied, and is not valid for the result.
inline crypto::SignedAction convert_to_single_order(const crypto::SignedBundle& bundle) {
  std::vector<BundledAction> actions;
  TUVALO_ASSERT(decode_bundle(bundle.get_view(), actions) && actions.size() == 1);
  return {encode_action(actions[0].action), bundle.signer, bundle.signature, bundle.salt};
}

// Every proof is zero.
inline crypto::SealedOrders seal_single_orders(const crypto::Hash& chain_id, const crypto::EpochSecret& secret,
                                               uint32_t key_epoch, std::span<const crypto::SignedAction> orders) {
  crypto::SealedOrders plain{{key_epoch}};
  for (const auto& [action, signer, signature, salt] : orders) {
    const crypto::Witness witness{crypto::compute_commitment(chain_id, salt, signer, action), signature};
    const crypto::OrderEntry entry{action, signer, salt,
                                   crypto::compute_witness_digest(witness.commitment, signature, {&witness.proof, 1})};
    plain.entries.entries.push_back(std::bit_cast<crypto::SealedEntry>(entry));
    plain.witnesses.push_back(std::bit_cast<crypto::SealedWitness>(witness));
  }
  // In counter mode, decryption also encrypts.
  crypto::SealedOrders sealed{{key_epoch}};
  for (const crypto::OrderEntry& entry : crypto::open_single_orders(secret, plain.entries))
    sealed.entries.entries.push_back(std::bit_cast<crypto::SealedEntry>(entry));
  for (const crypto::Witness& witness : crypto::open_witnesses(secret, plain.entries, plain.witnesses))
    sealed.witnesses.push_back(std::bit_cast<crypto::SealedWitness>(witness));
  return sealed;
}

}  // namespace tuvalo::protocol
