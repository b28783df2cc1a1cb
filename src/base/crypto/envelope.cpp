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

struct EnvelopeFields {
  uint32_t key_epoch;
  AesSiv::Sealed session_header;
  Hash commitment;
  FixedBytes<sizeof(Plaintext) + aes_tag_size> ciphertext;
  Proof proof;
};

EnvelopeFields split_fields(const Envelope& envelope) { return std::bit_cast<EnvelopeFields>(envelope); }

Hash make_session_info(const Hash& chain_id, uint32_t key_epoch) {
  return hash_encoded("tuvalo/envelope-session", chain_id, key_epoch);
}

// The session header is left out because the ingress masks it after the client has made the proof.
ProofStatement make_statement(const EnvelopeFields& fields) {
  return {.ciphertext_digest = hash_encoded("tuvalo/ciphertext", fields.key_epoch, fields.ciphertext),
          .commitment = fields.commitment};
}

}  // namespace

Hash compute_commitment(const Hash& chain_id, const Salt& salt, const PublicKey& signer, const ActionBytes& action) {
  return Hasher("tuvalo/commitment").update(chain_id).update(salt).update(signer).update(action).finish();
}

Hash compute_commitment(const Hash& chain_id, const SignedAction& signed_action) {
  return compute_commitment(chain_id, signed_action.salt, signed_action.signer, signed_action.action);
}

SignedAction sign_action(const Hash& chain_id, const SigningKey& key, const ActionBytes& action, const Salt& salt) {
  SignedAction signed_action{.action = action, .signer = key.get_public_key(), .salt = salt};
  signed_action.signature = key.sign(compute_commitment(chain_id, signed_action));
  return signed_action;
}

uint32_t get_key_epoch(const Envelope& envelope) { return split_fields(envelope).key_epoch; }

Hash get_commitment(const Envelope& envelope) { return split_fields(envelope).commitment; }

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
                        .session_header = {.ciphertext = std::bit_cast<AesSiv::Message>(state_->next_header)},
                        .commitment = compute_commitment(state_->chain_id, signed_action)};
  const GcmNonce nonce = state_->context.compute_nonce(state_->next_header.sequence++);
  state_->cipher.seal(state_->context.key, nonce, fields.commitment, std::bit_cast<Plaintext>(signed_action),
                      fields.ciphertext);
  fields.proof = state_->prover.prove(make_statement(fields));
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

void EnvelopeOpener::mask(Envelope& envelope) {
  EnvelopeFields fields = split_fields(envelope);
  fields.session_header = state_->mask_cipher.seal(fields.session_header.ciphertext);
  envelope = std::bit_cast<Envelope>(fields);
}

Result<SignedAction, EnvelopeError> EnvelopeOpener::open(const Envelope& envelope) {
  const EnvelopeFields fields = split_fields(envelope);
  if (fields.key_epoch != state_->key_epoch) return tl::unexpected(EnvelopeError::wrong_key_epoch);
  const auto unmasked = state_->mask_cipher.open(fields.session_header);
  if (!unmasked) return tl::unexpected(EnvelopeError::invalid_mask);

  const auto header = std::bit_cast<SessionHeader>(*unmasked);
  const std::optional<HpkeContext> context = state_->find_or_set_up_session(header.encapsulated_key);
  if (!context) return tl::unexpected(EnvelopeError::invalid_encapsulated_key);

  Plaintext plaintext;
  const GcmNonce nonce = context->compute_nonce(header.sequence);
  if (!state_->cipher.open(context->key, nonce, fields.commitment, fields.ciphertext, plaintext)) {
    return tl::unexpected(EnvelopeError::decryption_failed);
  }
  const auto signed_action = std::bit_cast<SignedAction>(plaintext);
  if (compute_commitment(state_->chain_id, signed_action) != fields.commitment) {
    return tl::unexpected(EnvelopeError::commitment_mismatch);
  }
  return signed_action;
}

VerificationItem make_verification_item(const Envelope& envelope, const SignedAction& opened) {
  static_assert(sizeof(VerificationItem) == VerificationItem::encoded_size);
  const EnvelopeFields fields = split_fields(envelope);
  return {.ciphertext_digest = make_statement(fields).ciphertext_digest,
          .commitment = fields.commitment,
          .proof = fields.proof,
          .signer = opened.signer,
          .signature = opened.signature};
}

bool verify_item(const VerificationItem& item, uint32_t proof_iteration_count) {
  return verify_items({&item, 1}, proof_iteration_count).front();
}

std::vector<bool> verify_items(std::span<const VerificationItem> items, uint32_t proof_iteration_count) {
  std::vector<SignedDigest> signed_digests;
  signed_digests.reserve(items.size());
  for (const VerificationItem& item : items) signed_digests.push_back({item.signer, item.commitment, item.signature});
  std::vector<bool> verdicts = verify_signatures(signed_digests);
  for (size_t i = 0; i < items.size(); ++i) {
    const VerificationItem& item = items[i];
    verdicts[i] =
        verdicts[i] && verify_proof({item.ciphertext_digest, item.commitment}, item.proof, proof_iteration_count);
  }
  return verdicts;
}

bool verify_envelope_proof(const Envelope& envelope, uint32_t proof_iteration_count) {
  const EnvelopeFields fields = split_fields(envelope);
  return verify_proof(make_statement(fields), fields.proof, proof_iteration_count);
}

}  // namespace tuvalo::crypto
