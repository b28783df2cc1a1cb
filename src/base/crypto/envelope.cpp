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

using Plaintext = FixedBytes<sizeof(SignedAction)>;

template <class Header>
struct BasicEnvelopeFields {
  uint32_t key_epoch;
  Header session_header;
  Hash commitment;
  FixedBytes<sizeof(Plaintext) + aes_tag_size> ciphertext;
  Proof proof;
};
using EnvelopeFields = BasicEnvelopeFields<FixedBytes<sizeof(SessionHeader)>>;

auto split_fields(const Envelope& envelope) { return std::bit_cast<EnvelopeFields>(envelope); }
auto split_fields(const MaskedEnvelope& envelope) {
  return std::bit_cast<BasicEnvelopeFields<AesSiv::Sealed>>(envelope);
}

Hash make_session_info(const Hash& chain_id, uint32_t key_epoch) {
  return hash_encoded("tuvalo/envelope-session", chain_id, key_epoch);
}

}  // namespace

uint32_t get_key_epoch(const Envelope& envelope) { return split_fields(envelope).key_epoch; }
uint32_t get_key_epoch(const MaskedEnvelope& envelope) { return split_fields(envelope).key_epoch; }
Hash get_commitment(const Envelope& envelope) { return split_fields(envelope).commitment; }
Proof get_proof(const Envelope& envelope) { return split_fields(envelope).proof; }
Proof get_proof(const MaskedEnvelope& envelope) { return split_fields(envelope).proof; }

ProofStatement make_proof_statement(const MaskedEnvelope& envelope) {
  const auto fields = split_fields(envelope);
  return {fields.commitment, hash_encoded("tuvalo/ciphertext", fields.key_epoch, fields.ciphertext)};
}

struct EnvelopeSealer::State {
  Hash chain_id;
  uint32_t key_epoch;
  SessionHeader next_header;
  HpkeContext context;
  Prover prover;
  AesGcm cipher;
};

EnvelopeSealer::EnvelopeSealer(std::unique_ptr<State> state) : state_(std::move(state)) {}
EnvelopeSealer::EnvelopeSealer(EnvelopeSealer&&) noexcept = default;
EnvelopeSealer& EnvelopeSealer::operator=(EnvelopeSealer&&) noexcept = default;
EnvelopeSealer::~EnvelopeSealer() = default;

Result<EnvelopeSealer> EnvelopeSealer::create(const Hash& chain_id, uint32_t key_epoch,
                                              const EpochPublicKeys& epoch_keys, uint32_t proof_iteration_count,
                                              RandomSource& random) {
  const auto ephemeral = X25519KeyPair::from_secret(SecretKey(random.generate_bytes<32>()));
  const auto context = set_up_hpke_sender(ephemeral, epoch_keys.envelope_key, make_session_info(chain_id, key_epoch));
  if (!context) return make_error("the envelope key of epoch {} is a point of small order", key_epoch);
  return EnvelopeSealer(std::make_unique<State>(
      State{chain_id, key_epoch, {ephemeral.public_key, 0}, *context, Prover(proof_iteration_count), AesGcm()}));
}

uint32_t EnvelopeSealer::get_key_epoch() const { return state_->key_epoch; }

Envelope EnvelopeSealer::seal(const SignedAction& signed_action) {
  EnvelopeFields fields{.key_epoch = state_->key_epoch,
                        .session_header = std::bit_cast<FixedBytes<sizeof(SessionHeader)>>(state_->next_header),
                        .commitment = compute_commitment(state_->chain_id, signed_action)};
  const GcmNonce nonce = state_->context.compute_nonce(state_->next_header.sequence++);
  state_->cipher.seal(state_->context.key, nonce, fields.commitment, std::bit_cast<Plaintext>(signed_action),
                      fields.ciphertext);
  fields.proof = state_->prover.prove({fields.commitment});
  return std::bit_cast<Envelope>(fields);
}

std::string_view get_name(EnvelopeError error) {
  constexpr std::array<std::string_view, 5> names{"wrong_key_epoch", "invalid_mask", "invalid_encapsulated_key",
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

  Result<SignedAction, EnvelopeError> decrypt(const EnvelopeFields& fields) {
    if (fields.key_epoch != key_epoch) return tl::unexpected(EnvelopeError::wrong_key_epoch);
    const auto header = std::bit_cast<SessionHeader>(fields.session_header);
    const std::optional<HpkeContext> context = find_or_set_up_session(header.encapsulated_key);
    if (!context) return tl::unexpected(EnvelopeError::invalid_encapsulated_key);

    Plaintext plaintext;
    const GcmNonce nonce = context->compute_nonce(header.sequence);
    if (!cipher.open(context->key, nonce, fields.commitment, fields.ciphertext, plaintext)) {
      return tl::unexpected(EnvelopeError::decryption_failed);
    }
    const auto signed_action = std::bit_cast<SignedAction>(plaintext);
    if (compute_commitment(chain_id, signed_action) != fields.commitment) {
      return tl::unexpected(EnvelopeError::commitment_mismatch);
    }
    return signed_action;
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

Result<PlainOrder, EnvelopeError> EnvelopeOpener::open(const Envelope& envelope) {
  const EnvelopeFields fields = split_fields(envelope);
  const SignedAction signed_action = TUVALO_TRY(state_->decrypt(fields));
  const WitnessDigest witness_digest = compute_witness_digest(fields.commitment, signed_action.signature, fields.proof);
  return PlainOrder{signed_action, fields.proof, {fields.commitment, witness_digest}};
}

Result<SignedAction, EnvelopeError> EnvelopeOpener::open(const MaskedEnvelope& envelope) {
  const auto fields = split_fields(envelope);
  if (fields.key_epoch != state_->key_epoch) return tl::unexpected(EnvelopeError::wrong_key_epoch);
  const auto session_header = state_->mask_cipher.open(fields.session_header);
  if (!session_header) return tl::unexpected(EnvelopeError::invalid_mask);
  return state_->decrypt({fields.key_epoch, *session_header, fields.commitment, fields.ciphertext, fields.proof});
}

}  // namespace tuvalo::crypto
