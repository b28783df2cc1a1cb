#include "net/endorsement.hpp"

#include <gmock/gmock.h>

namespace tuvalo::net {
namespace {

using testing::HasSubstr;

constexpr uint64_t start_time_ms = 1'800'000'000'000;
constexpr uint64_t lifetime_ms = IdentityIssuer::lifetime_ms;
constexpr uint64_t year_ms = std::chrono::days(365) / 1ms;
constexpr EndorsementScope chain_id{7};

struct ManualClock final : Clock {
  Instant get_now() const override { return {}; }
  uint64_t get_wall_time_ms() const override { return wall_time_ms; }
  uint64_t wall_time_ms = start_time_ms;
};

class EndorsementTest : public testing::Test {
 protected:
  std::string get_error(const TlsCertificate& certificate, const EndorsementScope& scope = chain_id,
                        uint64_t time_ms = start_time_ms) const {
    const Result<> verdict = verify_endorsement(certificate, scope, old_key.get_public_key(), time_ms);
    return verdict ? "" : verdict.error().message;
  }

  ManualClock clock;
  crypto::SeededRandom random{1};
  const crypto::SigningKey old_key = crypto::SigningKey::from_seed({1});
  const crypto::SigningKey new_key = crypto::SigningKey::from_seed({2});
  IdentityIssuer issuer{clock, random, chain_id, {old_key, new_key}};
  const TlsCertificate issued = issuer.get_identity().certificate;
};

TEST_F(EndorsementTest, EachKeyOfTheNodeAuthenticatesIt) {
  EXPECT_EQ(get_error(issued), "");
  EXPECT_TRUE(verify_endorsement(issued, chain_id, new_key.get_public_key(), start_time_ms));
  EXPECT_THAT(verify_endorsement(issued, chain_id, {3}, start_time_ms).error().message, HasSubstr("expected 0300"));
  const auto is_old = [&](const crypto::PublicKey& key) { return key == old_key.get_public_key(); };
  EXPECT_EQ(authenticate_signer(issued, chain_id, 0, is_old).value(), old_key.get_public_key());
  EXPECT_EQ(authenticate_signer(issued, chain_id, 0, [](auto&) { return true; }).value(), new_key.get_public_key());
  EXPECT_FALSE(authenticate_signer(issued, chain_id, 0, [](auto&) { return false; }));
}

TEST_F(EndorsementTest, ASignatureCoversTheScopeTheTlsKeyAndTheExpiry) {
  EXPECT_THAT(get_error(issued, {8}), HasSubstr("another chain"));
  EXPECT_THAT(get_error({make_tls_identity({9}).certificate.public_key, issued.endorsement}), HasSubstr("invalid"));
  Endorsement extended = read_endorsement(issued).value();
  ++extended.expiry_ms;
  EXPECT_THAT(get_error({issued.public_key, encode(extended)}), HasSubstr("invalid"));
}

TEST_F(EndorsementTest, NamingAKeyWithoutItsSignatureProvesNothing) {
  Endorsement forged = sign_endorsement(issued.public_key, chain_id, std::array{new_key}, UINT64_MAX);
  forged.signers.front().key = old_key.get_public_key();
  const TlsCertificate certificate{issued.public_key, encode(forged)};
  EXPECT_THAT(get_error(certificate), HasSubstr("invalid"));
  EXPECT_FALSE(authenticate_signer(certificate, chain_id, 0, [](auto&) { return true; }));
}

TEST_F(EndorsementTest, MalformedEndorsementsAreRefusedWithTheirCause) {
  EXPECT_THAT(get_error({issued.public_key}), HasSubstr("version 3 or earlier"));
  EXPECT_THAT(get_error({issued.public_key, {1}}), HasSubstr("malformed"));
  for (const size_t count : {size_t{0}, Endorsement::max_signer_count + 1}) {
    const Endorsement endorsement{UINT64_MAX, std::vector<Endorsement::Signer>(count)};
    EXPECT_THAT(get_error({issued.public_key, encode(endorsement)}), HasSubstr("signers, expected 1 to 8"));
  }
}

TEST_F(EndorsementTest, ItExpiresOnceBothTheClockAndTheChainHavePassedIt) {
  const auto get_error_at = [&](uint64_t wall_time_ms, uint64_t epoch_time_ms) {
    clock.wall_time_ms = wall_time_ms;
    issuer.set_epoch_time_ms(epoch_time_ms);
    return get_error(issued, chain_id, issuer.get_check_time_ms());
  };
  const uint64_t expiry_ms = start_time_ms + lifetime_ms;
  EXPECT_EQ(get_error_at(expiry_ms + year_ms, expiry_ms), "");
  EXPECT_EQ(get_error_at(expiry_ms, expiry_ms + year_ms), "");
  EXPECT_THAT(get_error_at(expiry_ms + 1, expiry_ms + 1), HasSubstr("expired"));
}

TEST_F(EndorsementTest, TheTlsKeyIsReplacedLongBeforeItExpires) {
  clock.wall_time_ms += IdentityIssuer::renewal_interval_ms - 1;
  EXPECT_EQ(issuer.get_identity().certificate, issued);
  ++clock.wall_time_ms;
  const TlsCertificate renewed = issuer.get_identity().certificate;
  EXPECT_NE(renewed.public_key, issued.public_key);
  EXPECT_EQ(read_endorsement(renewed).value().expiry_ms, clock.wall_time_ms + lifetime_ms);
  clock.wall_time_ms -= year_ms;
  EXPECT_EQ(read_endorsement(issuer.get_identity().certificate).value().expiry_ms, clock.wall_time_ms + lifetime_ms);
}

TEST_F(EndorsementTest, ANodeWhoseClockIsBehindIssuesByTheChainsTime) {
  clock.wall_time_ms = 0;
  EXPECT_THAT(get_error(issuer.get_identity().certificate), HasSubstr("expired"));
  EXPECT_TRUE(issuer.is_behind(read_endorsement(issued).value()));
  issuer.set_epoch_time_ms(start_time_ms);
  EXPECT_EQ(get_error(issuer.get_identity().certificate), "");
  EXPECT_FALSE(issuer.is_behind(read_endorsement(issued).value()));
}

}  // namespace
}  // namespace tuvalo::net
