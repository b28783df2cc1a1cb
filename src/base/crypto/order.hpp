// An order in plaintext: a signed action with its proof. Executing it needs only its entry. Its witness, the signature
// and the proof, matters only to the validators that check it.
#pragma once

#include "crypto/proof.hpp"
#include "crypto/signature.hpp"

namespace tuvalo::crypto {

inline constexpr size_t action_size = 100;
using ActionBytes = FixedBytes<action_size>;
using Salt = FixedBytes<16>;

struct SignedAction {
  ActionBytes action{};
  PublicKey signer{};
  Signature signature{};  // Over the commitment.
  Salt salt{};

  TUVALO_FIELDS(action, signer, signature, salt)
  bool operator==(const SignedAction&) const = default;
};

Hash compute_commitment(const Hash& chain_id, const Salt& salt, const PublicKey& signer, const ActionBytes& action);
Hash compute_commitment(const Hash& chain_id, const SignedAction& signed_action);

// `salt` must be fresh and secret: it alone keeps the commitment from being opened by guessing.
SignedAction sign_action(const Hash& chain_id, const SigningKey& key, const ActionBytes& action, const Salt& salt);

// It only has to resist a second preimage for the few blocks in which its order can execute.
using WitnessDigest = FixedBytes<12>;
WitnessDigest compute_witness_digest(const Hash& commitment, const Signature& signature, const Proof& proof);

// Names an order together with its witness. Two orders with one fingerprint get the same verdict.
struct OrderFingerprint {
  Hash commitment{};
  WitnessDigest witness_digest{};

  TUVALO_FIELDS(commitment, witness_digest)
  bool operator==(const OrderFingerprint&) const = default;
  ByteView get_bytes() const { return {reinterpret_cast<const uint8_t*>(this), sizeof *this}; }
};
static_assert(std::has_unique_object_representations_v<OrderFingerprint>);

struct PlainOrder {
  SignedAction signed_action;
  Proof proof{};
  OrderFingerprint fingerprint;

  bool operator==(const PlainOrder&) const = default;
};

PlainOrder make_plain_order(const Hash& chain_id, const SignedAction& signed_action, const Proof& proof);

// What a verifier needs to check one order. It holds no order contents.
struct VerificationItem {
  static constexpr size_t max_encoded_size = 289;

  ProofStatement statement;
  Proof proof{};
  PublicKey signer{};
  Signature signature{};

  TUVALO_FIELDS(statement, proof, signer, signature)
  bool operator==(const VerificationItem&) const = default;
};

VerificationItem make_verification_item(const PlainOrder& order);
// Checks the signature and the proof. Several items at once are faster: see signature_batch_size.
[[nodiscard]] bool verify_item(const VerificationItem& item, uint32_t proof_iteration_count);
[[nodiscard]] std::vector<bool> verify_items(std::span<const VerificationItem> items, uint32_t proof_iteration_count);

}  // namespace tuvalo::crypto
