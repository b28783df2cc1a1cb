#include "crypto/envelope.hpp"

#include "crypto/session_cache.hpp"
#include "util/assert.hpp"

namespace tuvalo::crypto {
namespace {

// The structs below have no padding, and integers are little-endian, so their memory is their encoding.
struct SessionHeader {
  X25519PublicKey encapsulated_key;
  uint64_t sequence;
};

using SessionHeaderBytes = FixedBytes<sizeof(SessionHeader)>;

struct EnvelopePrefix {
  uint32_t key_epoch;
  SessionHeaderBytes session_header;
};

// The plaintext before the slots.
struct BundleFields {
  BundleHeaderBytes header;
  PublicKey signer;
  Signature signature;
  Salt salt;
};
static_assert(sizeof(EnvelopePrefix) + sizeof(BundleFields) + aes_tag_size == compute_envelope_size(0));

struct BundlePlaintext {
  BundleFields fields;
  std::array<ActionSlot, max_bundle_slot_count> slots;

  MutableByteView get_bytes(size_t slot_count) {
    return {reinterpret_cast<uint8_t*>(this), sizeof fields + slot_count * sizeof(ActionSlot)};
  }
};

EnvelopePrefix read_prefix(const Envelope& envelope) {
  EnvelopePrefix prefix{};
  if (envelope.size() >= sizeof prefix) std::memcpy(&prefix, envelope.data(), sizeof prefix);
  return prefix;
}

struct MaskedEnvelopeFields {
  uint32_t key_epoch;
  AesSiv::Sealed session_header;
  Hash commitment;
  FixedBytes<sizeof(SignedAction) + aes_tag_size> ciphertext;
  Proof proof;
};

auto split_fields(const MaskedEnvelope& envelope) { return std::bit_cast<MaskedEnvelopeFields>(envelope); }

Hash make_session_info(const Hash& chain_id, uint32_t key_epoch) {
  return hash_encoded("tuvalo/envelope-session", chain_id, key_epoch);
}

}  // namespace

size_t count_slots(const Envelope& envelope) {
  const size_t slot_count = (envelope.size() - compute_envelope_size(0)) / (sizeof(ActionSlot) + sizeof(Proof));
  return is_valid_slot_count(slot_count) && envelope.size() == compute_envelope_size(slot_count) ? slot_count : 0;
}

uint32_t get_key_epoch(const Envelope& envelope) { return read_prefix(envelope).key_epoch; }
uint32_t get_key_epoch(const MaskedEnvelope& envelope) { return split_fields(envelope).key_epoch; }
Proof get_proof(const MaskedEnvelope& envelope) { return split_fields(envelope).proof; }

ProofStatement make_proof_statement(const MaskedEnvelope& envelope) {
  const auto fields = split_fields(envelope);
  return {fields.commitment, hash_encoded("tuvalo/ciphertext", fields.key_epoch, fields.ciphertext)};
}

struct EnvelopeSealer::State {
  uint32_t key_epoch;
  SessionHeader next_header;
  HpkeContext context;
  AesGcm cipher;
};

EnvelopeSealer::EnvelopeSealer(std::unique_ptr<State> state) : state_(std::move(state)) {}
EnvelopeSealer::EnvelopeSealer(EnvelopeSealer&&) noexcept = default;
EnvelopeSealer& EnvelopeSealer::operator=(EnvelopeSealer&&) noexcept = default;
EnvelopeSealer::~EnvelopeSealer() = default;

Result<EnvelopeSealer> EnvelopeSealer::create(const Hash& chain_id, uint32_t key_epoch,
                                              const EpochPublicKeys& epoch_keys, RandomSource& random) {
  const auto ephemeral = X25519KeyPair::from_secret(SecretKey(random.generate_bytes<32>()));
  const auto context = set_up_hpke_sender(ephemeral, epoch_keys.envelope_key, make_session_info(chain_id, key_epoch));
  if (!context) return make_error("the envelope key of epoch {} is a point of small order", key_epoch);
  return EnvelopeSealer(std::make_unique<State>(State{key_epoch, {ephemeral.public_key, 0}, *context, AesGcm()}));
}

uint32_t EnvelopeSealer::get_key_epoch() const { return state_->key_epoch; }

Envelope EnvelopeSealer::seal(const ProvenBundle& proven) {
  TUVALO_ASSERT(proven.has_valid_counts());
  const auto& [header, signer, signature, salt, slots] = proven.bundle;
  BundlePlaintext plaintext;
  plaintext.fields = {header, signer, signature, salt};
  std::ranges::copy(slots, plaintext.slots.begin());
  const ByteView plaintext_bytes = plaintext.get_bytes(slots.size());

  Envelope envelope(compute_envelope_size(slots.size()));
  const EnvelopePrefix prefix{state_->key_epoch, std::bit_cast<SessionHeaderBytes>(state_->next_header)};
  std::memcpy(envelope.data(), &prefix, sizeof prefix);
  const MutableByteView sealed = std::span(envelope).subspan(sizeof prefix, plaintext_bytes.size() + aes_tag_size);
  const GcmNonce nonce = state_->context.compute_nonce(state_->next_header.sequence++);
  state_->cipher.seal(state_->context.key, nonce, {}, plaintext_bytes, sealed);
  std::memcpy(std::to_address(sealed.end()), proven.proofs.data(), view_bytes(proven.proofs).size());
  return envelope;
}

std::string_view get_name(EnvelopeError error) {
  constexpr std::array<std::string_view, 6> names{"invalid_size",      "wrong_key_epoch",
                                                  "invalid_mask",      "invalid_encapsulated_key",
                                                  "decryption_failed", "commitment_mismatch"};
  return names.at(static_cast<size_t>(error));
}

struct EnvelopeOpener::State {
  std::optional<HpkeContext> find_or_set_up_session(const X25519PublicKey& encapsulated_key) {
    if (auto cached = sessions->find(encapsulated_key)) return cached;
    ++key_exchange_count;
    auto context = set_up_hpke_recipient(recipient, encapsulated_key, make_session_info(chain_id, key_epoch));
    if (context) sessions->insert(encapsulated_key, *context);
    return context;
  }

  Result<void, EnvelopeError> decrypt(const SessionHeaderBytes& header_bytes, ByteView associated_data, ByteView sealed,
                                      MutableByteView plaintext) {
    const auto header = std::bit_cast<SessionHeader>(header_bytes);
    const std::optional<HpkeContext> context = find_or_set_up_session(header.encapsulated_key);
    if (!context) return tl::unexpected(EnvelopeError::invalid_encapsulated_key);
    if (!cipher.open(context->key, context->compute_nonce(header.sequence), associated_data, sealed, plaintext)) {
      return tl::unexpected(EnvelopeError::decryption_failed);
    }
    return {};
  }

  Hash chain_id;
  uint32_t key_epoch;
  X25519KeyPair recipient;
  AesSiv mask_cipher;
  std::shared_ptr<SessionCache> sessions;
  AesGcm cipher;
  uint64_t key_exchange_count = 0;
};

EnvelopeOpener::EnvelopeOpener(const Hash& chain_id, uint32_t key_epoch, const EpochSecret& secret,
                               std::shared_ptr<SessionCache> sessions)
    : state_(
          std::make_unique<State>(State{chain_id, key_epoch, X25519KeyPair::from_secret(secret.derive_envelope_key()),
                                        AesSiv(secret.derive_mask_key()),
                                        sessions ? std::move(sessions) : std::make_shared<SessionCache>(), AesGcm()})) {
}
EnvelopeOpener::EnvelopeOpener(EnvelopeOpener&&) noexcept = default;
EnvelopeOpener& EnvelopeOpener::operator=(EnvelopeOpener&&) noexcept = default;
EnvelopeOpener::~EnvelopeOpener() = default;

uint32_t EnvelopeOpener::get_key_epoch() const { return state_->key_epoch; }

uint64_t EnvelopeOpener::get_key_exchange_count() const { return state_->key_exchange_count; }

Result<PlainBundlePtr, EnvelopeError> EnvelopeOpener::open(const Envelope& envelope) {
  const size_t slot_count = count_slots(envelope);
  if (slot_count == 0) return tl::unexpected(EnvelopeError::invalid_size);
  const EnvelopePrefix prefix = read_prefix(envelope);
  if (prefix.key_epoch != state_->key_epoch) return tl::unexpected(EnvelopeError::wrong_key_epoch);
  BundlePlaintext plaintext;
  const MutableByteView plaintext_bytes = plaintext.get_bytes(slot_count);
  const ByteView sealed = std::span(envelope).subspan(sizeof prefix, plaintext_bytes.size() + aes_tag_size);
  TUVALO_TRY(state_->decrypt(prefix.session_header, {}, sealed, plaintext_bytes));

  const auto& [header, signer, signature, salt] = plaintext.fields;
  ProvenBundle proven{
      {header, signer, signature, salt, {plaintext.slots.begin(), plaintext.slots.begin() + slot_count}},
      std::vector<Proof>(slot_count)};
  std::memcpy(proven.proofs.data(), std::to_address(sealed.end()), slot_count * sizeof(Proof));
  return make_plain_bundle(state_->chain_id, std::move(proven));
}

Result<SignedAction, EnvelopeError> EnvelopeOpener::open(const MaskedEnvelope& envelope) {
  const auto fields = split_fields(envelope);
  if (fields.key_epoch != state_->key_epoch) return tl::unexpected(EnvelopeError::wrong_key_epoch);
  const auto session_header = state_->mask_cipher.open(fields.session_header);
  if (!session_header) return tl::unexpected(EnvelopeError::invalid_mask);
  FixedBytes<sizeof(SignedAction)> plaintext;
  TUVALO_TRY(state_->decrypt(*session_header, fields.commitment, fields.ciphertext, plaintext));
  const auto order = std::bit_cast<SignedAction>(plaintext);
  if (compute_commitment(state_->chain_id, order.salt, order.signer, order.action) != fields.commitment) {
    return tl::unexpected(EnvelopeError::commitment_mismatch);
  }
  return order;
}

}  // namespace tuvalo::crypto
