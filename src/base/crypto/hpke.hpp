// Internal to this library: the key schedule of RFC 9180 in base mode, for DHKEM(X25519, HKDF-SHA256), HKDF-SHA256
// and AES-128-GCM. OpenSSL 3.0 has no HPKE.
#pragma once

#include "crypto/aes.hpp"

namespace tuvalo::crypto {

using X25519PublicKey = FixedBytes<32>;

struct X25519KeyPair {
  static X25519KeyPair from_secret(const SecretKey& secret);

  SecretKey secret;
  X25519PublicKey public_key{};
};

struct HpkeContext {
  GcmNonce compute_nonce(uint64_t sequence) const;

  AesKey key;
  GcmNonce base_nonce{};
};

// The encapsulated key is `ephemeral.public_key`. Both return nothing if the peer's key has small order.
std::optional<HpkeContext> set_up_hpke_sender(const X25519KeyPair& ephemeral, const X25519PublicKey& recipient_key,
                                              ByteView info);
std::optional<HpkeContext> set_up_hpke_recipient(const X25519KeyPair& recipient,
                                                 const X25519PublicKey& encapsulated_key, ByteView info);

}  // namespace tuvalo::crypto
