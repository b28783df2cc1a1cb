// The encrypted form in which a trader sends a bundle to its ingress. It is never published.
//
//   offset 0    key epoch, u32
//          4    session header: encapsulated key 32, sequence u64
//          44   ciphertext of header 52, signer 32, signature 64, salt 16 and the slots; then the AES-GCM tag 16
//               one proof for each slot
#pragma once

#include "crypto/bundle.hpp"
#include "crypto/epoch_key.hpp"
#include "crypto/single_orders.hpp"

namespace tuvalo::crypto {

using Envelope = Bytes;
constexpr size_t compute_envelope_size(size_t slot_count) {
  return 224 + slot_count * (sizeof(ActionSlot) + sizeof(Proof));
}
// Zero if no bundle has an envelope of this size.
size_t count_slots(const Envelope& envelope);
// Zero if the envelope is too short.
uint32_t get_key_epoch(const Envelope& envelope);

// What blocks of protocol version 1 hold: one order, with a session header that is encrypted with AES-SIV, and a proof
// that also binds its ciphertext.
using MaskedEnvelope = FixedBytes<448>;
uint32_t get_key_epoch(const MaskedEnvelope& envelope);
Proof get_proof(const MaskedEnvelope& envelope);
ProofStatement make_proof_statement(const MaskedEnvelope& envelope);

// A client's session: one HPKE context to one epoch key. Not thread-safe.
class EnvelopeSealer {
 public:
  // Costs one key exchange. Fails if the envelope key of `epoch_keys` is a point of small order.
  [[nodiscard]] static Result<EnvelopeSealer> create(const Hash& chain_id, uint32_t key_epoch,
                                                     const EpochPublicKeys& epoch_keys, RandomSource& random);
  EnvelopeSealer(EnvelopeSealer&&) noexcept;
  EnvelopeSealer& operator=(EnvelopeSealer&&) noexcept;
  ~EnvelopeSealer();

  uint32_t get_key_epoch() const;
  // Requires proven.has_valid_counts(). A bundle may be sealed any number of times, by any session.
  Envelope seal(const ProvenBundle& proven);

 private:
  struct State;
  explicit EnvelopeSealer(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

enum class EnvelopeError : uint8_t {
  invalid_size,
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

  // Both decrypt, and check neither the signature nor a proof.
  [[nodiscard]] Result<PlainBundlePtr, EnvelopeError> open(const Envelope& envelope);
  [[nodiscard]] Result<SignedAction, EnvelopeError> open(const MaskedEnvelope& envelope);

  // The number of cache misses so far, each about 50 times the cost of a hit.
  uint64_t get_key_exchange_count() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tuvalo::crypto
