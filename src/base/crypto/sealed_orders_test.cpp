#include "crypto/sealed_orders.hpp"

#include <gtest/gtest.h>

namespace tuvalo::crypto {
namespace {

struct SealedOrdersTest : testing::Test {
  PlainBundlePtr make_bundle(size_t slot_count) {
    const SignedBundle bundle{.header = {1, 2}, .slots = std::vector(slot_count, ActionSlot{3})};
    return make_plain_bundle(
        chain_id, prove_bundle(chain_id, Prover(10), sign_bundle(chain_id, key, bundle, random.generate_bytes<16>())));
  }

  SeededRandom random{1};
  Hash chain_id{9};
  EpochSecret secret = EpochSecret::generate(random);
  SigningKey key = SigningKey::from_seed({3});
  std::vector<PlainBundlePtr> bundles{make_bundle(1), make_bundle(3), make_bundle(2)};
};

size_t count_shared_windows(ByteView left, ByteView right) {
  size_t count = 0;
  for (size_t offset = 0; offset + 8 <= left.size(); ++offset) {
    count += std::ranges::search(right, left.subspan(offset, 8)).empty() ? 0 : 1;
  }
  return count;
}

TEST_F(SealedOrdersTest, OnlyTheEpochSecretRestoresEntriesAndSignatures) {
  const auto [sealed, sealed_witnesses] = seal_bundles(secret, 7, bundles);
  const OpenedBundles opened = open_bundles(secret, sealed);
  const std::vector<Witness> witnesses = open_witnesses(secret, sealed, sealed_witnesses);
  ASSERT_EQ(opened.bundles.size(), bundles.size());
  for (size_t i = 0; i < bundles.size(); ++i) {
    const auto& [entry, first_index] = opened.bundles[i];
    EXPECT_EQ(entry, make_entry(*bundles[i]));
    EXPECT_TRUE(std::ranges::equal(opened.get_view(opened.bundles[i]).slots, bundles[i]->bundle.slots));
    EXPECT_EQ(witnesses[first_index].signature, bundles[i]->bundle.signature);
    for (size_t slot_index = 0; slot_index < entry.slot_count; ++slot_index) {
      EXPECT_EQ(witnesses[first_index + slot_index].commitment, compute_commitment(bundles[i]->digest, slot_index));
      EXPECT_EQ(witnesses[first_index + slot_index].proof, bundles[i]->proofs[slot_index]);
    }
  }
  const EpochSecret other_secret = EpochSecret::generate(random);
  EXPECT_NE(open_bundles(other_secret, sealed).slots, opened.slots);
  EXPECT_NE(open_witnesses(other_secret, sealed, sealed_witnesses)[0].signature, witnesses[0].signature);
}

TEST_F(SealedOrdersTest, AnyoneCanCheckTheProofOfEachSealedWitness) {
  for (const SealedWitness& sealed : seal_bundles(secret, 7, bundles).witnesses) {
    const auto witness = std::bit_cast<Witness>(sealed);
    EXPECT_TRUE(verify_proof({witness.commitment}, witness.proof, 10));
    EXPECT_NE(witness.signature, bundles[1]->bundle.signature);
  }
}

TEST_F(SealedOrdersTest, OrdersOfOneTraderOrOneBundleShareNoEightBytes) {
  std::vector<Bytes> published;
  for (const auto& part : {std::span(bundles).first(2), std::span(bundles).last(1)}) {
    const auto [sealed, witnesses] = seal_bundles(secret, 7, part);
    for (size_t i = 0; i < witnesses.size(); ++i) published.push_back(encode(sealed.entries[i], witnesses[i]));
  }
  EXPECT_GT(count_shared_windows(encode(bundles[0]->bundle), encode(bundles[1]->bundle)), 0);
  for (size_t i = 0; i < published.size(); ++i) {
    for (size_t j = 0; j < i; ++j) EXPECT_EQ(count_shared_windows(published[i], published[j]), 0) << i << " " << j;
  }
}

TEST_F(SealedOrdersTest, PaddingIsRestoredOnlyToBytesOfTheRightSize) {
  auto [sealed, witnesses] = seal_bundles(secret, 7, bundles);
  const PaddingLayout& layout = *sealed.layout;
  Bytes stripped = strip_padding(layout, sealed.entries);
  EXPECT_EQ(stripped.size(), 3 * 113 + 6 * 32);
  EXPECT_EQ(pad_entries(layout, stripped), sealed.entries);
  stripped.pop_back();
  EXPECT_EQ(pad_entries(layout, stripped), std::nullopt);
  EXPECT_EQ(pad_entries({{}, {0}}, Bytes(113)), std::nullopt);

  stripped = strip_padding(layout, witnesses);
  EXPECT_EQ(stripped.size(), 3 * 64 + 6 * 128);
  for (SealedWitness& witness : witnesses) std::fill_n(witness.begin(), sizeof(Hash), 0);
  EXPECT_EQ(pad_witnesses(layout, stripped), witnesses);
}

TEST_F(SealedOrdersTest, BundlesEndAtAnImpossibleSlotCount) {
  for (const uint8_t slot_count : {0, 6, 129}) {
    SealedEntries sealed = seal_bundles(secret, 7, bundles).entries;
    sealed.entries[1][offsetof(BundleEntry, slot_count)] ^= 3 ^ slot_count;
    EXPECT_EQ(open_bundles(secret, sealed).bundles.size(), 1) << int{slot_count};
  }
}

}  // namespace
}  // namespace tuvalo::crypto
