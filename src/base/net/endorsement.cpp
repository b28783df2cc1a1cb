#include "net/endorsement.hpp"

#include <ranges>

#include "util/assert.hpp"

namespace tuvalo::net {
namespace {

crypto::Hash compute_digest(const EndorsementScope& scope, const TlsPublicKey& tls_key, uint64_t expiry_ms) {
  return crypto::hash_encoded("tuvalo/tls-endorsement", scope, tls_key, expiry_ms);
}

Result<> verify_signer(const TlsPublicKey& tls_key, const EndorsementScope& scope, uint64_t expiry_ms,
                       const Endorsement::Signer& signer, uint64_t time_ms) {
  if (!crypto::verify_signature(signer.key, compute_digest(scope, tls_key, expiry_ms), signer.signature)) {
    return make_error("the TLS certificate's signature of consensus key {} is invalid, or is for another chain",
                      to_hex(signer.key));
  }
  if (expiry_ms >= time_ms) return {};
  return make_error(
      "the TLS certificate of consensus key {} expired at Unix time {} ms, and the time is at least {} ms",
      to_hex(signer.key), expiry_ms, time_ms);
}

}  // namespace

Endorsement sign_endorsement(const TlsPublicKey& tls_key, const EndorsementScope& scope,
                             std::span<const crypto::SigningKey> keys, uint64_t expiry_ms) {
  const crypto::Hash digest = compute_digest(scope, tls_key, expiry_ms);
  Endorsement endorsement{expiry_ms, {}};
  for (const crypto::SigningKey& key : std::views::reverse(keys))
    endorsement.signers.push_back({key.get_public_key(), key.sign(digest)});
  return endorsement;
}

Result<Endorsement> read_endorsement(const TlsCertificate& certificate) {
  if (certificate.endorsement.empty()) {
    return make_error(
        "no consensus key has signed the TLS certificate: the other side may speak protocol version 3 or earlier, and "
        "this program needs version 4 or later");
  }
  auto endorsement = decode<Endorsement>(certificate.endorsement);
  if (!endorsement)
    return make_error("the TLS certificate's endorsement is malformed: {}", endorsement.error().message);
  if (endorsement->signers.empty() || endorsement->signers.size() > Endorsement::max_signer_count) {
    return make_error("the TLS certificate has {} signers, expected 1 to {}", endorsement->signers.size(),
                      Endorsement::max_signer_count);
  }
  return std::move(*endorsement);
}

Result<> verify_endorsement(const TlsCertificate& certificate, const EndorsementScope& scope,
                            const crypto::PublicKey& key, uint64_t time_ms) {
  const Endorsement endorsement = TUVALO_TRY(read_endorsement(certificate));
  const auto signer = std::ranges::find(endorsement.signers, key, &Endorsement::Signer::key);
  if (signer == endorsement.signers.end()) {
    return make_error("the TLS certificate names consensus key {}, expected {}",
                      to_hex(endorsement.signers.front().key), to_hex(key));
  }
  return verify_signer(certificate.public_key, scope, endorsement.expiry_ms, *signer, time_ms);
}

CertificateCheck make_endorsement_check(const EndorsementScope& scope, const crypto::PublicKey& key, uint64_t time_ms) {
  return [=](const TlsCertificate& certificate) { return verify_endorsement(certificate, scope, key, time_ms); };
}

Result<crypto::PublicKey> authenticate_signer(const TlsCertificate& certificate, const EndorsementScope& scope,
                                              uint64_t time_ms,
                                              const std::function<bool(const crypto::PublicKey&)>& is_allowed) {
  const Endorsement endorsement = TUVALO_TRY(read_endorsement(certificate));
  const auto signer = std::ranges::find_if(endorsement.signers, is_allowed, &Endorsement::Signer::key);
  if (signer == endorsement.signers.end())
    return make_error("consensus key {} is not allowed", to_hex(endorsement.signers.front().key));
  TUVALO_TRY(verify_signer(certificate.public_key, scope, endorsement.expiry_ms, *signer, time_ms));
  return signer->key;
}

IdentityIssuer::IdentityIssuer(const Clock& clock, crypto::RandomSource& random, const EndorsementScope& scope,
                               std::vector<crypto::SigningKey> keys)
    : clock_(clock), scope_(scope), keys_(std::move(keys)), next_seed_(random.generate_bytes<32>()) {
  TUVALO_ASSERT(!keys_.empty() && keys_.size() <= Endorsement::max_signer_count);
}

bool IdentityIssuer::has_key(const crypto::PublicKey& key) const {
  return std::ranges::count(keys_, key, &crypto::SigningKey::get_public_key) > 0;
}

TlsIdentity IdentityIssuer::get_identity() {
  const std::lock_guard lock(mutex_);
  const uint64_t time_ms = get_issue_time_ms();
  // After the clock has stepped back, the key with the distant expiry is replaced too.
  if (identity_ && std::max(time_ms, issue_time_ms_) - std::min(time_ms, issue_time_ms_) < renewal_interval_ms)
    return *identity_;
  identity_ = make_tls_identity(crypto::compute_tagged_hash("tuvalo/tls-seed", next_seed_.bytes));
  next_seed_ = crypto::SecretKey(crypto::compute_tagged_hash("tuvalo/next-tls-seed", next_seed_.bytes));
  TlsCertificate& certificate = identity_->certificate;
  certificate.endorsement = encode(sign_endorsement(certificate.public_key, scope_, keys_, time_ms + lifetime_ms));
  issue_time_ms_ = time_ms;
  return *identity_;
}

void IdentityIssuer::set_epoch_time_ms(uint64_t epoch_time_ms) {
  const std::lock_guard lock(mutex_);
  epoch_time_ms_ = epoch_time_ms;
}

uint64_t IdentityIssuer::get_check_time_ms() const {
  const std::lock_guard lock(mutex_);
  return compute_check_time_ms(clock_, epoch_time_ms_);
}

bool IdentityIssuer::is_behind(const Endorsement& endorsement) const {
  const std::lock_guard lock(mutex_);
  // Either identity may be older than its node's time by the renewal interval.
  return endorsement.expiry_ms + 2 * renewal_interval_ms > get_issue_time_ms() + 2 * lifetime_ms;
}

}  // namespace tuvalo::net
