// A long-term signing key vouches for a short-lived TLS key, so a node needs no second identity. docs/protocol.md has
// the format.
#pragma once

#include <mutex>

#include "crypto/random.hpp"
#include "crypto/signature.hpp"
#include "net/certificate.hpp"
#include "util/time.hpp"

namespace tuvalo::net {

// An endorsement is valid only within one scope, such as a chain id.
using EndorsementScope = FixedBytes<32>;

struct Endorsement {
  static constexpr size_t max_signer_count = 8;

  struct Signer {
    crypto::PublicKey key{};
    crypto::Signature signature{};
    TUVALO_FIELDS(key, signature)
  };

  uint64_t expiry_ms = 0;
  std::vector<Signer> signers;  // the newest key first
  TUVALO_FIELDS(expiry_ms, signers)
};

// `keys` are ordered from the oldest to the newest.
Endorsement sign_endorsement(const TlsPublicKey& tls_key, const EndorsementScope& scope,
                             std::span<const crypto::SigningKey> keys, uint64_t expiry_ms);
// The result has at least one signer. No signature is verified.
[[nodiscard]] Result<Endorsement> read_endorsement(const TlsCertificate& certificate);

// Fails unless `key` has endorsed the certificate in `scope`, until `time_ms` or later.
[[nodiscard]] Result<> verify_endorsement(const TlsCertificate& certificate, const EndorsementScope& scope,
                                          const crypto::PublicKey& key, uint64_t time_ms);
CertificateCheck make_endorsement_check(const EndorsementScope& scope, const crypto::PublicKey& key, uint64_t time_ms);

// Verifies the signature of the first signer for which `is_allowed` is true, and returns its key.
[[nodiscard]] Result<crypto::PublicKey> authenticate_signer(
    const TlsCertificate& certificate, const EndorsementScope& scope, uint64_t time_ms,
    const std::function<bool(const crypto::PublicKey&)>& is_allowed);

// The time with which an expiry is compared. `epoch_time_ms` is the block time in the newest known epoch proof. An
// endorsement expires only once both have passed it, so a wall clock that is ahead refuses nobody.
inline uint64_t compute_check_time_ms(const Clock& clock, uint64_t epoch_time_ms) {
  return std::min(clock.get_wall_time_ms(), epoch_time_ms);
}

// A node's TLS identity, which is replaced long before it expires. Open connections are not affected. Thread-safe.
class IdentityIssuer {
 public:
  static constexpr uint64_t lifetime_ms = std::chrono::days(7) / 1ms;
  static constexpr uint64_t renewal_interval_ms = 1h / 1ms;

  // `keys` are ordered from the oldest to the newest. `random` is not used after the constructor.
  IdentityIssuer(const Clock& clock, crypto::RandomSource& random, const EndorsementScope& scope,
                 std::vector<crypto::SigningKey> keys);

  const EndorsementScope& get_scope() const { return scope_; }
  const crypto::PublicKey& get_newest_key() const { return keys_.back().get_public_key(); }
  bool has_key(const crypto::PublicKey& key) const;

  // Its lifetime counts from the later of the wall clock and the epoch time. So every node that knows no later epoch
  // accepts it, whatever the clocks of the two show.
  TlsIdentity get_identity();
  void set_epoch_time_ms(uint64_t epoch_time_ms);
  uint64_t get_check_time_ms() const;
  // Whether the node that issued `endorsement` may consider this node's identity expired.
  bool is_behind(const Endorsement& endorsement) const;

 private:
  // Requires the lock.
  uint64_t get_issue_time_ms() const { return std::max(clock_.get_wall_time_ms(), epoch_time_ms_); }

  const Clock& clock_;
  EndorsementScope scope_;
  std::vector<crypto::SigningKey> keys_;

  mutable std::mutex mutex_;
  crypto::SecretKey next_seed_;  // one-way, so it reveals no earlier TLS key and no TLS key reveals it
  uint64_t epoch_time_ms_ = 0;
  std::optional<TlsIdentity> identity_;
  uint64_t issue_time_ms_ = 0;  // of `identity_`
};

}  // namespace tuvalo::net
