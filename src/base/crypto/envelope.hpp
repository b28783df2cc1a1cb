// The fixed-size encrypted form of one signed action. Without the epoch secret, a masked envelope reveals only its key
// epoch and its salted commitment, and two envelopes of one session cannot be linked.
//
//   offset 0    key epoch, u32
//          4    session header: AES-SIV tag 16, encapsulated key 32, sequence u64 (plain with a zero tag until masked)
//          60   commitment
//          92   ciphertext of action 100, signer 32, signature 64, salt 16; then the AES-GCM tag 16
//          320  proof
#pragma once

#include "crypto/epoch_key.hpp"
#include "crypto/proof.hpp"

namespace tuvalo::crypto {

inline constexpr size_t envelope_size = 448;
inline constexpr size_t action_size = 100;
using Envelope = FixedBytes<envelope_size>;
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

uint32_t get_key_epoch(const Envelope& envelope);
Hash get_commitment(const Envelope& envelope);

// A client's session: one HPKE context to one epoch key. Not thread-safe.
class EnvelopeSealer {
 public:
  // Costs one key exchange. Fails if the envelope key of `epoch_keys` is a point of small order.
  [[nodiscard]] static Result<EnvelopeSealer> create(const Hash& chain_id, uint32_t key_epoch,
                                                     const EpochPublicKeys& epoch_keys, uint32_t proof_iteration_count,
                                                     RandomSource& random);
  EnvelopeSealer(EnvelopeSealer&&) noexcept;
  EnvelopeSealer& operator=(EnvelopeSealer&&) noexcept;
  ~EnvelopeSealer();

  uint32_t get_key_epoch() const;
  // Returns an unmasked envelope, with its proof. An action may be sealed any number of times, by any session.
  Envelope seal(const SignedAction& signed_action);

 private:
  struct State;
  explicit EnvelopeSealer(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

enum class EnvelopeError : uint8_t {
  wrong_key_epoch,
  invalid_mask,
  invalid_encapsulated_key,
  decryption_failed,
  commitment_mismatch,
};
constexpr EnvelopeError get_last_value(EnvelopeError) { return EnvelopeError::commitment_mismatch; }
std::string_view get_name(EnvelopeError error);

class SessionCache;

// A validator's access to the envelopes of one key epoch. Not thread-safe: use one per thread. Results never depend
// on the cache of session keys.
class EnvelopeOpener {
 public:
  // `sessions` may be shared only among openers with equal arguments. If it is null, the opener has its own cache.
  EnvelopeOpener(const Hash& chain_id, uint32_t key_epoch, const EpochSecret& secret,
                 std::shared_ptr<SessionCache> sessions = nullptr);
  EnvelopeOpener(EnvelopeOpener&&) noexcept;
  EnvelopeOpener& operator=(EnvelopeOpener&&) noexcept;
  ~EnvelopeOpener();

  uint32_t get_key_epoch() const;

  // Hides the session header of an envelope as the client sent it. The ingress does this once, before open().
  void mask(Envelope& envelope);
  // Decrypts a masked envelope and checks its commitment, but neither its signature nor its proof.
  [[nodiscard]] Result<SignedAction, EnvelopeError> open(const Envelope& envelope);

  // The number of cache misses so far, each about 50 times the cost of a hit.
  uint64_t get_key_exchange_count() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// What a verifier needs to check one envelope. It holds no order contents.
struct VerificationItem {
  static constexpr size_t encoded_size = 288;

  Hash ciphertext_digest{};
  Hash commitment{};
  Proof proof{};
  PublicKey signer{};
  Signature signature{};

  TUVALO_FIELDS(ciphertext_digest, commitment, proof, signer, signature)
  bool operator==(const VerificationItem&) const = default;
};

// `opened` is what open() returned for `envelope`.
VerificationItem make_verification_item(const Envelope& envelope, const SignedAction& opened);
// Checks the signature and the proof. Several items at once are faster: see signature_batch_size.
[[nodiscard]] bool verify_item(const VerificationItem& item, uint32_t proof_iteration_count);
[[nodiscard]] std::vector<bool> verify_items(std::span<const VerificationItem> items, uint32_t proof_iteration_count);
// Checks the proof alone, which needs no secret.
[[nodiscard]] bool verify_envelope_proof(const Envelope& envelope, uint32_t proof_iteration_count);

}  // namespace tuvalo::crypto
