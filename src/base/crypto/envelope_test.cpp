#include "crypto/envelope.hpp"

#include <gtest/gtest.h>

#include "crypto/session_cache.hpp"

namespace tuvalo::crypto {
namespace {

constexpr uint32_t key_epoch = 7;
constexpr uint32_t iteration_count = 10;
constexpr size_t proof_offset = envelope_size - proof_size;

struct EnvelopeTest : testing::Test {
  EnvelopeSealer make_sealer() {
    return EnvelopeSealer::create(chain_id, key_epoch, secret.derive_public_keys(), iteration_count, random).value();
  }
  SignedAction make_action() { return sign_action(chain_id, key, {1, 2, 3}, random.generate_bytes<16>()); }
  static Result<SignedAction, EnvelopeError> open_action(EnvelopeOpener& with, const Envelope& envelope) {
    return with.open(envelope).map([](const PlainOrder& order) { return order.signed_action; });
  }

  SeededRandom random{1};
  Hash chain_id{9};
  EpochSecret secret = EpochSecret::generate(random);
  SigningKey key = SigningKey::from_seed({3});
  EnvelopeOpener opener{chain_id, key_epoch, secret};
};

TEST_F(EnvelopeTest, ResealedActionKeepsItsCommitmentAndVerifies) {
  const SignedAction action = make_action();
  for (int session = 0; session < 2; ++session) {
    const Envelope envelope = make_sealer().seal(action);
    EXPECT_EQ(get_key_epoch(envelope), key_epoch);
    EXPECT_EQ(get_commitment(envelope), compute_commitment(chain_id, action));
    EXPECT_EQ(open_action(opener, envelope), action);
    const VerificationItem item = make_verification_item(opener.open(envelope).value());
    EXPECT_EQ(encode(item).size() + sizeof(Hash), VerificationItem::max_encoded_size);
    EXPECT_TRUE(verify_item(item, iteration_count));
    EXPECT_FALSE(verify_item(item, iteration_count + 1));
    EXPECT_TRUE(verify_proof({get_commitment(envelope)}, get_proof(envelope), iteration_count));
  }
}

TEST_F(EnvelopeTest, RejectsChangeOfAnyByte) {
  const SignedAction action = make_action();
  const Envelope original = make_sealer().seal(action);
  for (size_t offset = 0; offset < envelope_size; ++offset) {
    Envelope envelope = original;
    envelope[offset] ^= 1;
    const auto opened = opener.open(envelope);
    if (offset >= proof_offset) {
      EXPECT_FALSE(verify_item(make_verification_item(opened.value()), iteration_count)) << offset;
      continue;
    }
    const EnvelopeError expected = offset < 4 ? EnvelopeError::wrong_key_epoch : EnvelopeError::decryption_failed;
    EXPECT_EQ(opened, tl::unexpected(expected)) << offset;
  }
  EXPECT_EQ(open_action(opener, original), action);
}

TEST_F(EnvelopeTest, RejectsForgedSignature) {
  SignedAction action = make_action();
  action.signer = SigningKey::from_seed({4}).get_public_key();
  const Envelope envelope = make_sealer().seal(action);
  EXPECT_FALSE(verify_item(make_verification_item(opener.open(envelope).value()), iteration_count));
}

TEST_F(EnvelopeTest, ChecksSignatureAndProofOfEachItemInBatch) {
  const SignedAction action = make_action();
  std::vector items(11, make_verification_item(opener.open(make_sealer().seal(action)).value()));
  std::vector expected(items.size(), true);
  items[2].signature[40] ^= 1;
  items[9].proof[0] ^= 1;
  expected[2] = expected[9] = false;
  EXPECT_EQ(verify_items(items, iteration_count), expected);
}

TEST_F(EnvelopeTest, RejectsOtherChainOtherSecretAndMissingMask) {
  const Envelope envelope = make_sealer().seal(make_action());
  EXPECT_EQ(opener.open(MaskedEnvelope{key_epoch}), tl::unexpected(EnvelopeError::invalid_mask));
  EXPECT_EQ(EnvelopeOpener({8}, key_epoch, secret).open(envelope), tl::unexpected(EnvelopeError::decryption_failed));
  EXPECT_EQ(EnvelopeOpener(chain_id, key_epoch, EpochSecret::generate(random)).open(envelope),
            tl::unexpected(EnvelopeError::decryption_failed));
}

TEST_F(EnvelopeTest, RejectsKeysOfSmallOrder) {
  EXPECT_FALSE(EnvelopeSealer::create(chain_id, key_epoch, {}, iteration_count, random).has_value());
  EXPECT_EQ(opener.open(Envelope{key_epoch}), tl::unexpected(EnvelopeError::invalid_encapsulated_key));
}

TEST_F(EnvelopeTest, CacheKeepsActiveSessionAndEvictsIdleOnes) {
  opener = EnvelopeOpener(chain_id, key_epoch, secret, std::make_shared<SessionCache>(8));
  const SignedAction action = make_action();
  EnvelopeSealer active = make_sealer();
  const Envelope idle = make_sealer().seal(action);
  EXPECT_EQ(open_action(opener, idle), action);
  for (int session = 0; session < 30; ++session) {
    EXPECT_EQ(open_action(opener, active.seal(action)), action);
    EXPECT_EQ(open_action(opener, make_sealer().seal(action)), action);
  }
  EXPECT_EQ(opener.get_key_exchange_count(), 32);
  EXPECT_EQ(open_action(opener, idle), action);
  EXPECT_EQ(opener.get_key_exchange_count(), 33);
}

TEST_F(EnvelopeTest, OpenersThatShareACacheNeedOneKeyExchangePerSession) {
  const auto sessions = std::make_shared<SessionCache>();
  EnvelopeOpener first(chain_id, key_epoch, secret, sessions);
  EnvelopeOpener second(chain_id, key_epoch, secret, sessions);
  const SignedAction action = make_action();
  EnvelopeSealer sealer = make_sealer();
  EXPECT_EQ(open_action(first, sealer.seal(action)), action);
  EXPECT_EQ(open_action(second, sealer.seal(action)), action);
  EXPECT_EQ(first.get_key_exchange_count(), 1);
  EXPECT_EQ(second.get_key_exchange_count(), 0);
}

}  // namespace
}  // namespace tuvalo::crypto
