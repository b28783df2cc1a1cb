#include "crypto/envelope.hpp"

#include <gtest/gtest.h>

#include <set>

#include "crypto/session_cache.hpp"

namespace tuvalo::crypto {
namespace {

constexpr uint32_t key_epoch = 7;
constexpr uint32_t iteration_count = 10;
constexpr size_t slot_count = 3;

struct EnvelopeTest : testing::Test {
  EnvelopeSealer make_sealer() {
    return EnvelopeSealer::create(chain_id, key_epoch, secret.derive_public_keys(), random).value();
  }
  ProvenBundle make_bundle(size_t count = slot_count) {
    const SignedBundle bundle{.header = {1, 2}, .slots = std::vector(count, ActionSlot{3})};
    return prove_bundle(chain_id, prover, sign_bundle(chain_id, key, bundle, random.generate_bytes<16>()));
  }
  static Result<ProvenBundle, EnvelopeError> open_bundle(EnvelopeOpener& with, const Envelope& envelope) {
    return with.open(envelope).map([](const PlainBundlePtr& plain) { return ProvenBundle(*plain); });
  }
  std::vector<VerificationItem> open_items(const Envelope& envelope) {
    return make_verification_items(*opener.open(envelope).value());
  }

  SeededRandom random{1};
  Hash chain_id{9};
  EpochSecret secret = EpochSecret::generate(random);
  SigningKey key = SigningKey::from_seed({3});
  Prover prover{iteration_count};
  EnvelopeOpener opener{chain_id, key_epoch, secret};
};

TEST_F(EnvelopeTest, ResealedBundleKeepsItsCommitmentsAndVerifies) {
  for (const size_t count : {size_t{1}, slot_count, max_bundle_slot_count}) {
    const ProvenBundle proven = make_bundle(count);
    const std::vector<Hash> commitments = compute_commitments(chain_id, proven.bundle.get_view());
    EXPECT_EQ(std::set(commitments.begin(), commitments.end()).size(), count);
    for (int session = 0; session < 2; ++session) {
      const Envelope envelope = make_sealer().seal(proven);
      EXPECT_EQ(get_key_epoch(envelope), key_epoch);
      EXPECT_EQ(count_slots(envelope), count);
      EXPECT_EQ(open_bundle(opener, envelope), proven);
      const std::vector<VerificationItem> items = open_items(envelope);
      EXPECT_EQ(encode(items[0]).size() + sizeof(Hash), VerificationItem::max_encoded_size);
      EXPECT_EQ(items.back().statement.commitment, commitments.back());
      EXPECT_EQ(verify_items(items, iteration_count), std::vector(count, true));
      EXPECT_EQ(verify_items(items, iteration_count + 1), std::vector(count, false));
    }
  }
}

TEST_F(EnvelopeTest, RejectsChangeOfAnyByte) {
  const ProvenBundle proven = make_bundle();
  const Envelope original = make_sealer().seal(proven);
  const size_t proof_offset = original.size() - slot_count * proof_size;
  for (size_t offset = 0; offset < original.size(); ++offset) {
    Envelope envelope = original;
    envelope[offset] ^= 1;
    if (offset >= proof_offset) {
      EXPECT_FALSE(verify_item(open_items(envelope).at((offset - proof_offset) / proof_size), iteration_count))
          << offset;
      continue;
    }
    const EnvelopeError expected = offset < 4 ? EnvelopeError::wrong_key_epoch : EnvelopeError::decryption_failed;
    EXPECT_EQ(opener.open(envelope), tl::unexpected(expected)) << offset;
  }
  EXPECT_EQ(open_bundle(opener, original), proven);
}

TEST_F(EnvelopeTest, RejectsEveryOtherSize) {
  const Envelope original = make_sealer().seal(make_bundle());
  for (size_t size = 0; size <= compute_envelope_size(max_bundle_slot_count + 1); ++size) {
    Envelope envelope = original;
    envelope.resize(size);
    EXPECT_EQ(opener.open(envelope).has_value(), size == original.size()) << size;
  }
}

TEST_F(EnvelopeTest, TheSignatureCoversTheSignerTheHeaderAndEverySlot) {
  const SignedBundle original = make_bundle().bundle;
  std::vector forgeries(4, original);
  forgeries[0].signer = SigningKey::from_seed({4}).get_public_key();
  forgeries[1].header.back() ^= 1;
  forgeries[2].slots.back().back() ^= 1;
  forgeries[3].slots.pop_back();
  for (const SignedBundle& forged : forgeries)
    EXPECT_FALSE(
        verify_item(open_items(make_sealer().seal(prove_bundle(chain_id, prover, forged)))[0], iteration_count));
}

TEST_F(EnvelopeTest, ChecksSignatureAndProofOfEachItemInBatch) {
  std::vector<VerificationItem> items;
  for (int count = 0; count < 11; ++count)
    std::ranges::copy(open_items(make_sealer().seal(make_bundle())), std::back_inserter(items));
  std::vector expected(items.size(), true);
  items[6].authorization->signature[40] ^= 1;
  items[9].proof[0] ^= 1;
  items[13].proof[0] ^= 1;
  expected[6] = expected[9] = expected[13] = false;
  EXPECT_EQ(verify_items(items, iteration_count), expected);
}

TEST_F(EnvelopeTest, RejectsOtherChainOtherSecretAndMissingMask) {
  const Envelope envelope = make_sealer().seal(make_bundle());
  EXPECT_EQ(opener.open(MaskedEnvelope{key_epoch}), tl::unexpected(EnvelopeError::invalid_mask));
  EXPECT_EQ(EnvelopeOpener({8}, key_epoch, secret).open(envelope), tl::unexpected(EnvelopeError::decryption_failed));
  EXPECT_EQ(EnvelopeOpener(chain_id, key_epoch, EpochSecret::generate(random)).open(envelope),
            tl::unexpected(EnvelopeError::decryption_failed));
}

TEST_F(EnvelopeTest, RejectsKeysOfSmallOrder) {
  EXPECT_FALSE(EnvelopeSealer::create(chain_id, key_epoch, {}, random).has_value());
  Envelope envelope{key_epoch};
  envelope.resize(compute_envelope_size(1));
  EXPECT_EQ(opener.open(envelope), tl::unexpected(EnvelopeError::invalid_encapsulated_key));
}

TEST_F(EnvelopeTest, CacheKeepsActiveSessionAndEvictsIdleOnes) {
  opener = EnvelopeOpener(chain_id, key_epoch, secret, std::make_shared<SessionCache>(8));
  const ProvenBundle proven = make_bundle();
  EnvelopeSealer active = make_sealer();
  const Envelope idle = make_sealer().seal(proven);
  EXPECT_EQ(open_bundle(opener, idle), proven);
  for (int session = 0; session < 30; ++session) {
    EXPECT_EQ(open_bundle(opener, active.seal(proven)), proven);
    EXPECT_EQ(open_bundle(opener, make_sealer().seal(proven)), proven);
  }
  EXPECT_EQ(opener.get_key_exchange_count(), 32);
  EXPECT_EQ(open_bundle(opener, idle), proven);
  EXPECT_EQ(opener.get_key_exchange_count(), 33);
}

TEST_F(EnvelopeTest, OpenersThatShareACacheNeedOneKeyExchangePerSession) {
  const auto sessions = std::make_shared<SessionCache>();
  EnvelopeOpener first(chain_id, key_epoch, secret, sessions);
  EnvelopeOpener second(chain_id, key_epoch, secret, sessions);
  const ProvenBundle proven = make_bundle();
  EnvelopeSealer sealer = make_sealer();
  EXPECT_EQ(open_bundle(first, sealer.seal(proven)), proven);
  EXPECT_EQ(open_bundle(second, sealer.seal(proven)), proven);
  EXPECT_EQ(first.get_key_exchange_count(), 1);
  EXPECT_EQ(second.get_key_exchange_count(), 0);
}

}  // namespace
}  // namespace tuvalo::crypto
