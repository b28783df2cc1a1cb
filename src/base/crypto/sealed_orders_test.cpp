#include "crypto/sealed_orders.hpp"

#include <gtest/gtest.h>

namespace tuvalo::crypto {
namespace {

struct SealedOrdersTest : testing::Test {
  PlainOrder make_order() {
    const SignedAction action = sign_action(chain_id, key, {1, 2, 3}, random.generate_bytes<16>());
    return make_plain_order(chain_id, action, Prover(10).prove({compute_commitment(chain_id, action)}));
  }

  SeededRandom random{1};
  Hash chain_id{9};
  EpochSecret secret = EpochSecret::generate(random);
  SigningKey key = SigningKey::from_seed({3});
  std::vector<PlainOrder> orders{make_order(), make_order(), make_order()};
};

size_t count_shared_windows(ByteView left, ByteView right) {
  size_t count = 0;
  for (size_t offset = 0; offset + 8 <= left.size(); ++offset) {
    count += std::ranges::search(right, left.subspan(offset, 8)).empty() ? 0 : 1;
  }
  return count;
}

TEST_F(SealedOrdersTest, OnlyTheEpochSecretRestoresEntriesAndSignatures) {
  const auto [sealed, sealed_witnesses] = seal_orders(secret, 7, orders);
  const std::vector<OrderEntry> entries = open_entries(secret, sealed);
  const std::vector<Witness> witnesses = open_witnesses(secret, sealed, sealed_witnesses);
  for (size_t i = 0; i < orders.size(); ++i) {
    const PlainOrder restored{{entries[i].action, entries[i].signer, witnesses[i].signature, entries[i].salt},
                              witnesses[i].proof,
                              {witnesses[i].commitment, entries[i].witness_digest}};
    EXPECT_EQ(restored, orders[i]);
  }
  const EpochSecret other_secret = EpochSecret::generate(random);
  EXPECT_NE(open_entries(other_secret, sealed)[0].signer, key.get_public_key());
  EXPECT_NE(open_witnesses(other_secret, sealed, sealed_witnesses)[0].signature, witnesses[0].signature);
}

TEST_F(SealedOrdersTest, AnyoneCanCheckTheProofOfASealedWitness) {
  const auto witness = std::bit_cast<Witness>(seal_orders(secret, 7, orders).witnesses[1]);
  EXPECT_TRUE(verify_proof({witness.commitment}, witness.proof, 10));
  EXPECT_NE(witness.signature, orders[1].signed_action.signature);
}

TEST_F(SealedOrdersTest, OrdersOfOneTraderShareNoEightBytes) {
  const SealedOrders first = seal_orders(secret, 7, std::span(orders).first(2));
  const SealedOrders second = seal_orders(secret, 7, std::span(orders).last(1));
  const auto get_bytes = [](const SealedOrders& sealed, size_t index) {
    return encode(sealed.entries.entries[index], sealed.witnesses[index]);
  };
  EXPECT_GT(count_shared_windows(encode(orders[0].signed_action), encode(orders[1].signed_action)), 0);
  EXPECT_EQ(count_shared_windows(get_bytes(first, 0), get_bytes(first, 1)), 0);
  EXPECT_EQ(count_shared_windows(get_bytes(first, 0), get_bytes(second, 0)), 0);
}

}  // namespace
}  // namespace tuvalo::crypto
