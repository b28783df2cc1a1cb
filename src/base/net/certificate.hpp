// What one end of a TLS connection shows to the other, and how the other decides about it. No certificate authority
// takes part.
#pragma once

#include <functional>

#include "util/bytes.hpp"
#include "util/result.hpp"

namespace tuvalo::net {

// An Ed25519 public key.
using TlsPublicKey = FixedBytes<32>;

// The handshake proves that its sender holds `public_key`, and nothing about `endorsement`.
struct TlsCertificate {
  TlsPublicKey public_key{};
  Bytes endorsement{};  // empty, or as in endorsement.hpp
  auto operator<=>(const TlsCertificate&) const = default;
};

struct TlsIdentity {
  FixedBytes<32> seed{};
  TlsCertificate certificate{};
};
TlsIdentity make_tls_identity(const FixedBytes<32>& seed);

// Returns the identity for the next handshake.
using IdentitySource = std::function<TlsIdentity()>;
inline IdentitySource make_constant_source(TlsIdentity identity) {
  return [identity = std::move(identity)] { return identity; };
}

// An error refuses the connection.
using CertificateCheck = std::function<Result<>(const TlsCertificate&)>;

inline CertificateCheck make_pinned_key_check(const TlsPublicKey& key) {
  return [key](const TlsCertificate& certificate) -> Result<> {
    if (certificate.public_key == key) return {};
    return make_error("the server's TLS key is not the pinned key {}", to_hex(key));
  };
}

// Only for a caller that verifies the certificate, or all that it receives, by other means.
inline Result<> accept_any_certificate(const TlsCertificate& /*certificate*/) { return {}; }

}  // namespace tuvalo::net
