// What names an order, and what a verifier needs to check it, in every protocol version.
#pragma once

#include "crypto/hash_batch.hpp"
#include "crypto/proof.hpp"
#include "crypto/signature.hpp"

namespace tuvalo::crypto {

using Salt = FixedBytes<16>;

// It only has to resist a second preimage for the few blocks in which its bundle can execute.
using WitnessDigest = FixedBytes<12>;
WitnessDigest compute_witness_digest(const Hash& commitment, const Signature& signature, std::span<const Proof> proofs);
// Adds the same input to `batch`. The digest is a prefix of its hash.
void add_witness_digest(HashBatch& batch, const Hash& commitment, const Signature& signature,
                        std::span<const Proof> proofs);

// Names a bundle together with its signature and proofs. Two bundles with one fingerprint get the same verdict.
struct OrderFingerprint {
  Hash commitment{};  // of the bundle's first slot
  WitnessDigest witness_digest{};

  TUVALO_FIELDS(commitment, witness_digest)
  bool operator==(const OrderFingerprint&) const = default;
  ByteView get_bytes() const { return {reinterpret_cast<const uint8_t*>(this), sizeof *this}; }
};
static_assert(std::has_unique_object_representations_v<OrderFingerprint>);

// A signature over the commitment of a VerificationItem.
struct Authorization {
  PublicKey signer{};
  Signature signature{};

  TUVALO_FIELDS(signer, signature)
  bool operator==(const Authorization&) const = default;
};

// What a verifier needs to check one order. It holds no order contents.
struct VerificationItem {
  static constexpr size_t max_encoded_size = 290;

  ProofStatement statement;
  Proof proof{};
  std::optional<Authorization> authorization{};  // Only the first slot of a bundle has one.

  TUVALO_FIELDS(statement, proof, authorization)
  bool operator==(const VerificationItem&) const = default;
};

// Checks the signature and the proof. Several items at once are faster: see signature_batch_size.
[[nodiscard]] bool verify_item(const VerificationItem& item, uint32_t proof_iteration_count);
[[nodiscard]] std::vector<bool> verify_items(std::span<const VerificationItem> items, uint32_t proof_iteration_count);

}  // namespace tuvalo::crypto
