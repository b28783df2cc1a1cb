#include "crypto/stealth.hpp"

#include "crypto/curve_backend.hpp"
#include "crypto/possession.hpp"
#include "crypto/sodium.hpp"

namespace tuvalo::crypto {
namespace {

static_assert(sizeof(StealthOutput) == StealthOutput::encoded_size);

// A note key seals one note, so the nonce can be constant.
constexpr FixedBytes<crypto_aead_chacha20poly1305_IETF_NPUBBYTES> note_nonce{};

FixedBytes<48> make_note_context(const StealthOutput& output) {
  FixedBytes<48> context;
  std::ranges::copy(output.address, std::ranges::copy(output.tag, context.begin()).out);
  return context;
}

// ChaCha20-Poly1305 as in RFC 8439, section 2.8. libsodium's own function takes twice as long on a note, because it
// computes the three blocks of key stream one after another.
void seal_note(const SecretKey& key, const NoteBytes& note, StealthOutput& output) {
  constexpr size_t block_size = 64;
  SecretBytes<4 * block_size> stream;  // the least for which libsodium uses vector lanes
  crypto_stream_chacha20_ietf(stream.bytes.data(), stream.bytes.size(), note_nonce.data(), key.bytes.data());
  struct {
    FixedBytes<48> context;
    NoteBytes ciphertext{};
    uint64_t context_size = sizeof context;
    uint64_t ciphertext_size = note_size;
  } message{make_note_context(output)};
  static_assert(sizeof message.context % 16 == 0 && note_size % 16 == 0, "RFC 8439 pads both to 16 bytes");
  for (size_t i = 0; i < note_size; ++i) message.ciphertext[i] = note[i] ^ stream.bytes[block_size + i];
  std::ranges::copy(message.ciphertext, output.sealed_note.begin());
  crypto_onetimeauth_poly1305(&output.sealed_note[note_size], reinterpret_cast<const uint8_t*>(&message),
                              sizeof message, stream.bytes.data());
}

SecretKey derive_tweak(const SecretKey& channel_secret, uint64_t index) {
  return derive_scalar(compute_prf(channel_secret.bytes, "key", index));
}

PossessionProof compute_possession_proof(const SecretKey& shared_point, const Hash& chain_id,
                                         const AccountId& account_id, const PublicKey& spend_key) {
  Hasher hasher("tuvalo/viewer-possession");
  return truncate_bytes<sizeof(PossessionProof)>(
      hasher.update(shared_point.bytes).update(chain_id).update(account_id).update(spend_key).finish());
}

// Returns the shared points and the spend points. One of an invalid key is absent.
auto compute_points(const SecretKey& own_secret, std::span<const StealthRecipient> recipients) {
  std::vector<PublicKey> viewer_keys, spend_keys;
  for (const StealthRecipient& recipient : recipients) {
    viewer_keys.push_back(recipient.keys.viewer_key);
    spend_keys.push_back(recipient.keys.spend_key);
  }
  const CurveBackend& backend = choose_backend(recipients.size());
  return std::pair(backend.compute_shared_points(own_secret, viewer_keys), backend.parse_points(spend_keys));
}

}  // namespace

std::vector<std::optional<StealthChannel>> StealthChannel::derive_channels(
    const Hash& chain_id, uint32_t epoch, const SecretKey& own_secret, std::span<const StealthRecipient> recipients) {
  const auto [shared_points, spend_points] = compute_points(own_secret, recipients);
  std::vector<std::optional<StealthChannel>> channels(recipients.size());
  for (size_t i = 0; i < recipients.size(); ++i) {
    if (!shared_points[i] || !spend_points[i]) continue;
    Hasher hasher("tuvalo/stealth-channel");
    hasher.update(shared_points[i]->bytes).update(chain_id).update(std::bit_cast<FixedBytes<4>>(epoch));
    StealthChannel channel;
    channel.secret_.bytes = hasher.update(recipients[i].account_id).update(recipients[i].keys.spend_key).finish();
    channel.spend_point_ = std::bit_cast<FixedBytes<64>>(*spend_points[i]);
    channels[i] = channel;
  }
  return channels;
}

std::vector<std::optional<StealthChannel>> StealthChannel::derive_for_validator(
    const Hash& chain_id, uint32_t epoch, const EpochSecret& secret, std::span<const StealthRecipient> recipients) {
  return derive_channels(chain_id, epoch, secret.derive_stealth_key(), recipients);
}

std::optional<StealthChannel> StealthChannel::derive_for_validator(const Hash& chain_id, uint32_t epoch,
                                                                   const EpochSecret& secret,
                                                                   const AccountId& account_id,
                                                                   const StealthPublicKeys& keys) {
  return derive_for_validator(chain_id, epoch, secret, std::array{StealthRecipient{account_id, keys}}).front();
}

std::optional<StealthChannel> StealthChannel::derive_for_viewer(const Hash& chain_id, uint32_t epoch,
                                                                const EpochPublicKeys& epoch_keys,
                                                                const ViewerKey& viewer_key) {
  // The key exchange is symmetric, so the epoch's key replaces the viewer's.
  const StealthRecipient recipient{viewer_key.account_id,
                                   {.spend_key = viewer_key.spend_key, .viewer_key = epoch_keys.stealth_key}};
  return derive_channels(chain_id, epoch, viewer_key.secret, {&recipient, 1}).front();
}

StealthTag StealthChannel::derive_tag(uint64_t index) const {
  return truncate_bytes<sizeof(StealthTag)>(compute_prf(secret_.bytes, "tag", index));
}

NoteKey StealthChannel::derive_note_key(uint64_t index) const { return compute_prf(secret_.bytes, "note", index); }

std::vector<StealthAddress> StealthChannel::derive_addresses(std::span<const OutputRequest> requests) {
  std::vector<secp256k1_pubkey> spend_points(requests.size());
  std::vector<SecretKey> tweaks(requests.size());
  for (size_t i = 0; i < requests.size(); ++i) {
    spend_points[i] = std::bit_cast<secp256k1_pubkey>(requests[i].channel->spend_point_);
    tweaks[i] = derive_tweak(requests[i].channel->secret_, requests[i].index);
  }
  // A sum is infinity only if the tweak is -b, and the tweak is a hash of B.
  return choose_backend(requests.size()).add_generator_multiples(spend_points, tweaks);
}

StealthAddress StealthChannel::derive_address(uint64_t index) const {
  return derive_addresses(std::array{OutputRequest{this, index}}).front();
}

std::vector<StealthOutput> StealthChannel::create_outputs(std::span<const OutputRequest> requests) {
  initialize_sodium();
  const std::vector<StealthAddress> addresses = derive_addresses(requests);
  std::vector<StealthOutput> outputs(requests.size());
  for (size_t i = 0; i < requests.size(); ++i) {
    const auto& [channel, index, note] = requests[i];
    outputs[i] = {.tag = channel->derive_tag(index), .address = addresses[i]};
    seal_note(SecretKey(channel->derive_note_key(index)), note, outputs[i]);
  }
  return outputs;
}

StealthOutput StealthChannel::create_output(uint64_t index, const NoteBytes& note) const {
  return create_outputs(std::array{OutputRequest{this, index, note}}).front();
}

SigningKey StealthChannel::derive_one_time_key(uint64_t index, const SigningKey& spend_key) const {
  const secp256k1_context* context = get_curve_context();
  SecretBytes<sizeof(secp256k1_keypair)> storage;
  auto* keypair = reinterpret_cast<secp256k1_keypair*>(storage.bytes.data());
  SecretKey secret = spend_key.get_secret();
  TUVALO_ASSERT(secp256k1_keypair_create(context, keypair, secret.bytes.data()) == 1);
  // This negates b first if bG has odd y, because B is the point with even y.
  TUVALO_ASSERT(secp256k1_keypair_xonly_tweak_add(context, keypair, derive_tweak(secret_, index).bytes.data()) == 1);
  TUVALO_ASSERT(secp256k1_keypair_sec(context, secret.bytes.data(), keypair) == 1);
  return SigningKey::from_seed(secret.bytes);
}

std::optional<NoteBytes> open_note(const NoteKey& key, const StealthOutput& output) {
  initialize_sodium();
  const auto context = make_note_context(output);
  NoteBytes note;
  if (crypto_aead_chacha20poly1305_ietf_decrypt(note.data(), nullptr, nullptr, output.sealed_note.data(),
                                                output.sealed_note.size(), context.data(), context.size(),
                                                note_nonce.data(), key.data()) != 0) {
    return {};
  }
  return note;
}

StealthOutput create_dummy_output(const EpochSecret& secret, uint64_t height, uint64_t index) {
  SeededRandom random(secret.compute_prf("dummy-output", height, index));
  auto output = std::bit_cast<StealthOutput>(random.generate_bytes<StealthOutput::encoded_size>());
  // Half of all 32-byte values are x coordinates, and rejection sampling is uniform over them, as real addresses are.
  while (!is_valid_public_key(output.address)) random.fill(output.address);
  return output;
}

std::optional<PossessionProof> prove_viewer_possession(const Hash& chain_id, const EpochPublicKeys& epoch_keys,
                                                       const ViewerKey& viewer_key) {
  const auto shared_point = compute_shared_point(viewer_key.secret, epoch_keys.stealth_key);
  if (!shared_point) return {};
  return compute_possession_proof(*shared_point, chain_id, viewer_key.account_id, viewer_key.spend_key);
}

bool verify_viewer_possession(const Hash& chain_id, const EpochSecret& secret, const AccountId& account_id,
                              const StealthPublicKeys& keys, const PossessionProof& proof) {
  return verify_viewer_possessions(chain_id, secret, std::array{PossessionClaim{{account_id, keys}, proof}}).front();
}

std::vector<bool> verify_viewer_possessions(const Hash& chain_id, const EpochSecret& secret,
                                            std::span<const PossessionClaim> claims) {
  std::vector<StealthRecipient> recipients(claims.size());
  std::ranges::transform(claims, recipients.begin(), &PossessionClaim::recipient);
  const auto [shared_points, spend_points] = compute_points(secret.derive_stealth_key(), recipients);
  std::vector<bool> verdicts(claims.size());
  for (size_t i = 0; i < claims.size(); ++i) {
    if (!shared_points[i] || !spend_points[i]) continue;
    const auto& [account_id, keys] = recipients[i];
    verdicts[i] = is_equal_in_constant_time(
        compute_possession_proof(*shared_points[i], chain_id, account_id, keys.spend_key), claims[i].proof);
  }
  return verdicts;
}

}  // namespace tuvalo::crypto
