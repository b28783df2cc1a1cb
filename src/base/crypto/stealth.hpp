// Stealth outputs. An account and the validators share one secret per epoch, from which the account's k-th settlement
// gets a one-time address, a lookup tag and a note key. Without that secret, outputs cannot be linked to each other or
// to an account, or told from dummies. Every function is thread-safe.
#pragma once

#include "crypto/epoch_key.hpp"
#include "crypto/keys.hpp"

namespace tuvalo::crypto {

inline constexpr size_t note_size = 96;
using NoteBytes = FixedBytes<note_size>;
using SealedNote = FixedBytes<note_size + 16>;
using NoteKey = Hash;
using StealthTag = FixedBytes<16>;
using StealthAddress = PublicKey;

struct StealthOutput {
  static constexpr size_t encoded_size = 160;

  StealthTag tag{};
  StealthAddress address{};
  SealedNote sealed_note{};

  TUVALO_FIELDS(tag, address, sealed_note)
  auto operator<=>(const StealthOutput&) const = default;
};

struct StealthRecipient {
  AccountId account_id{};
  StealthPublicKeys keys;
};

// The outputs of one account in one epoch. Deriving it costs a key exchange (about 50 µs), so keep it for the epoch.
class StealthChannel {
 public:
  // The validators' side. Returns nothing if a key of `keys` is not a curve point.
  [[nodiscard]] static std::optional<StealthChannel> derive_for_validator(const Hash& chain_id, uint32_t epoch,
                                                                          const EpochSecret& secret,
                                                                          const AccountId& account_id,
                                                                          const StealthPublicKeys& keys);
  // The same for many accounts. With AVX-512 IFMA, 32 or more take a tenth of the time each.
  static std::vector<std::optional<StealthChannel>> derive_for_validator(const Hash& chain_id, uint32_t epoch,
                                                                         const EpochSecret& secret,
                                                                         std::span<const StealthRecipient> recipients);
  // The viewer's side. Returns nothing if a key is invalid.
  [[nodiscard]] static std::optional<StealthChannel> derive_for_viewer(const Hash& chain_id, uint32_t epoch,
                                                                       const EpochPublicKeys& epoch_keys,
                                                                       const ViewerKey& viewer_key);

  // One hash each.
  StealthTag derive_tag(uint64_t index) const;
  NoteKey derive_note_key(uint64_t index) const;
  // One scalar multiplication each. An `index` must never be used for two different notes.
  StealthAddress derive_address(uint64_t index) const;
  StealthOutput create_output(uint64_t index, const NoteBytes& note) const;

  struct OutputRequest {
    const StealthChannel* channel = nullptr;
    uint64_t index = 0;
    NoteBytes note{};
  };
  // create_output() for each request. With AVX-512 IFMA, 64 or more take a tenth of the time each.
  static std::vector<StealthOutput> create_outputs(std::span<const OutputRequest> requests);

  // The key whose public key is derive_address(index), given the account's `spend_key`.
  SigningKey derive_one_time_key(uint64_t index, const SigningKey& spend_key) const;

 private:
  StealthChannel() = default;
  // Agrees on a secret between `own_secret` and the `viewer_key` of each recipient.
  static std::vector<std::optional<StealthChannel>> derive_channels(const Hash& chain_id, uint32_t epoch,
                                                                    const SecretKey& own_secret,
                                                                    std::span<const StealthRecipient> recipients);
  static std::vector<StealthAddress> derive_addresses(std::span<const OutputRequest> requests);

  SecretKey secret_;
  FixedBytes<64> spend_point_{};  // B, parsed.
};

// Returns nothing unless `key` sealed this note for this tag and address.
[[nodiscard]] std::optional<NoteBytes> open_note(const NoteKey& key, const StealthOutput& output);

// Padding: the same on every validator, with an address on the curve like a real one.
StealthOutput create_dummy_output(const EpochSecret& secret, uint64_t height, uint64_t index);

// Shows validators that whoever registers `account_id` holds the viewer secret, so copying another's V gains nothing.
using PossessionProof = FixedBytes<16>;

// Returns nothing if a key is invalid.
[[nodiscard]] std::optional<PossessionProof> prove_viewer_possession(const Hash& chain_id,
                                                                     const EpochPublicKeys& epoch_keys,
                                                                     const ViewerKey& viewer_key);
// Also checks that both of `keys` are curve points. `secret` belongs to the `epoch_keys` that the prover used.
[[nodiscard]] bool verify_viewer_possession(const Hash& chain_id, const EpochSecret& secret,
                                            const AccountId& account_id, const StealthPublicKeys& keys,
                                            const PossessionProof& proof);

}  // namespace tuvalo::crypto
