#include "crypto/stealth.hpp"

#include <gtest/gtest.h>

#include <set>

namespace tuvalo::crypto {
namespace {

const Hash chain_id{9};
const EpochSecret secret(Hash{2});

StealthChannel make_channel(const TraderKeys& keys, uint32_t epoch = 1) {
  return StealthChannel::derive_for_validator(chain_id, epoch, secret, keys.get_account_id(), keys.stealth_public_keys)
      .value();
}

TEST(Stealth, BatchesEqualSingleDerivations) {
  std::vector<TraderKeys> traders;
  std::vector<StealthRecipient> recipients;
  for (uint8_t trader = 0; trader < 19; ++trader) {
    traders.push_back(TraderKeys::from_seed(Hash{trader}));
    recipients.push_back({traders.back().get_account_id(), traders.back().stealth_public_keys});
  }
  recipients[3].keys.spend_key = {};
  recipients[12].keys.viewer_key = {};
  const auto channels = StealthChannel::derive_for_validator(chain_id, 1, secret, recipients);

  std::vector<StealthChannel::OutputRequest> requests;
  std::vector<StealthOutput> expected;
  for (uint8_t trader = 0; trader < 19; ++trader) {
    ASSERT_EQ(channels[trader].has_value(), trader != 3 && trader != 12);
    if (!channels[trader]) continue;
    requests.push_back({&*channels[trader], trader, {trader}});
    expected.push_back(make_channel(traders[trader]).create_output(trader, {trader}));
  }
  EXPECT_EQ(StealthChannel::create_outputs(requests), expected);
}

// Several traders, so that spend keys of both y parities occur.
TEST(Stealth, ViewerFindsAndReadsOutputAndOwnerSignsForIt) {
  for (uint8_t trader = 0; trader < 16; ++trader) {
    const TraderKeys keys = TraderKeys::from_seed(Hash{trader});
    const StealthOutput output = make_channel(keys).create_output(trader, {1, 2, 3});
    const auto channel =
        StealthChannel::derive_for_viewer(chain_id, 1, secret.derive_public_keys(), keys.viewer_key).value();
    EXPECT_EQ(channel.derive_tag(trader), output.tag);
    EXPECT_EQ(open_note(channel.derive_note_key(trader), output), (NoteBytes{1, 2, 3}));
    EXPECT_EQ(open_note(channel.derive_note_key(trader + 1), output), std::nullopt);
    EXPECT_TRUE(verify_signature(output.address, {7}, channel.derive_one_time_key(trader, keys.spend_key).sign({7})));
    const SigningKey viewer_as_signer = SigningKey::from_seed(keys.viewer_key.secret.bytes);
    EXPECT_NE(channel.derive_one_time_key(trader, viewer_as_signer).get_public_key(), output.address);
  }
}

TEST(Stealth, NoteAuthenticatesEveryByteOfOutput) {
  const StealthChannel channel = make_channel(TraderKeys::from_seed(Hash{1}));
  const Bytes original = encode(channel.create_output(0, {}));
  ASSERT_EQ(original.size(), StealthOutput::encoded_size);
  for (size_t offset = 0; offset < original.size(); ++offset) {
    Bytes altered = original;
    altered[offset] ^= 1;
    EXPECT_EQ(open_note(channel.derive_note_key(0), decode<StealthOutput>(altered).value()), std::nullopt);
  }
}

TEST(Stealth, TagsAndAddressesNeverRepeatEvenWithCopiedKeys) {
  const TraderKeys keys = TraderKeys::from_seed(Hash{1});
  TraderKeys copier = keys;
  copier.viewer_key.account_id[0] ^= 1;
  std::set<StealthTag> tags;
  std::set<StealthAddress> addresses;
  for (const StealthChannel& channel : {make_channel(keys, 1), make_channel(keys, 2), make_channel(copier, 1)}) {
    for (uint64_t index = 0; index < 50; ++index) {
      tags.insert(channel.derive_tag(index));
      addresses.insert(channel.derive_address(index));
    }
  }
  EXPECT_EQ(tags.size(), 150);
  EXPECT_EQ(addresses.size(), 150);
}

TEST(Stealth, DummiesAreDeterministicCurvePointsWithUnbiasedBitsLikeRealOutputs) {
  constexpr int sample_count = 1000;
  const StealthChannel channel = make_channel(TraderKeys::from_seed(Hash{1}));
  EXPECT_EQ(create_dummy_output(secret, 3, 4), create_dummy_output(secret, 3, 4));
  EXPECT_NE(create_dummy_output(secret, 3, 4), create_dummy_output(secret, 4, 3));
  for (const bool is_dummy : {false, true}) {
    std::array<int, StealthOutput::encoded_size * 8> one_counts{};
    for (int index = 0; index < sample_count; ++index) {
      const StealthOutput output = is_dummy ? create_dummy_output(secret, 3, index) : channel.create_output(index, {});
      ASSERT_TRUE(is_valid_public_key(output.address));
      const Bytes bytes = encode(output);
      for (size_t bit = 0; bit < one_counts.size(); ++bit) one_counts[bit] += bytes[bit / 8] >> bit % 8 & 1;
    }
    for (const int count : one_counts) EXPECT_NEAR(count, sample_count * 0.5, 80);  // Five standard deviations.
  }
}

TEST(Stealth, PossessionProofBindsChainAccountAndKeys) {
  const TraderKeys keys = TraderKeys::from_seed(Hash{1});
  const TraderKeys other = TraderKeys::from_seed(Hash{2});
  const auto [spend_key, viewer_key] = keys.stealth_public_keys;
  const AccountId& account = keys.get_account_id();
  const PossessionProof proof = prove_viewer_possession(chain_id, secret.derive_public_keys(), keys.viewer_key).value();
  EXPECT_TRUE(verify_viewer_possession(chain_id, secret, account, {spend_key, viewer_key}, proof));
  EXPECT_FALSE(verify_viewer_possession({8}, secret, account, {spend_key, viewer_key}, proof));
  EXPECT_FALSE(verify_viewer_possession(chain_id, secret, other.get_account_id(), {spend_key, viewer_key}, proof));
  EXPECT_FALSE(verify_viewer_possession(chain_id, secret, account, {other.viewer_key.spend_key, viewer_key}, proof));
  EXPECT_FALSE(
      verify_viewer_possession(chain_id, secret, account, {spend_key, other.stealth_public_keys.viewer_key}, proof));
}

TEST(Stealth, RejectsKeysOffTheCurve) {
  TraderKeys keys = TraderKeys::from_seed(Hash{1});
  const auto [spend_key, viewer_key] = keys.stealth_public_keys;
  EXPECT_FALSE(StealthChannel::derive_for_validator(chain_id, 1, secret, {}, {{}, viewer_key}).has_value());
  EXPECT_FALSE(StealthChannel::derive_for_validator(chain_id, 1, secret, {}, {spend_key, {}}).has_value());
  EXPECT_FALSE(StealthChannel::derive_for_viewer(chain_id, 1, {}, keys.viewer_key).has_value());
  keys.viewer_key.spend_key = {};
  const PossessionProof proof = prove_viewer_possession(chain_id, secret.derive_public_keys(), keys.viewer_key).value();
  EXPECT_FALSE(verify_viewer_possession(chain_id, secret, keys.get_account_id(), {{}, viewer_key}, proof));
}

}  // namespace
}  // namespace tuvalo::crypto
