#include <gtest/gtest.h>

#include "execution/chain_testing.hpp"

namespace tuvalo::execution {
namespace {

PlaceOrder make_order(ClientOrderId id) { return {id, 0, Side::buy, test_price, Size(1)}; }

Genesis make_short_epoch_genesis() {
  Genesis genesis = make_test_genesis();
  genesis.parameters.epoch_blocks = 100;
  genesis.parameters.max_unfunded_account_count = 2;
  return genesis;
}

class OrdersTest : public testing::Test {
 protected:
  crypto::SignedBundle sign_order(const crypto::SigningKey& key, ClientOrderId id, Expiry expiry) {
    return chain.sign(key, {expiry, AccountAction{alice.get_account_id(), make_order(id)}});
  }
  OrderId submit_as(const crypto::SigningKey& key, const AccountOperation& operation) {
    return chain.submit(chain.sign(key, {chain.get_expiry(), AccountAction{alice.get_account_id(), operation}}));
  }

  ExecutedChain chain{make_short_epoch_genesis()};
  crypto::TraderKeys alice = chain.add_trader(0);
  crypto::SigningKey trade_key = make_role_key("test/trade-key", 0);
};

TEST_F(OrdersTest, AnOrderExecutesOnceHoweverOftenItIsIncluded) {
  const auto order = sign_order(alice.account_key, 1, {chain.state.get_height() + 1 + max_expiry_blocks, UINT64_MAX});
  OrderId id = chain.submit(order);
  for (int block = 0; block < 90; ++block) {
    id = chain.submit(order);
    chain.run_block();
  }
  EXPECT_EQ(chain.get_outcomes(id), "ok");
}

TEST_F(OrdersTest, ResultAndStateReportWorkAndCollateralAlsoBeforeRegistration) {
  const AccountId newcomer{7};
  chain.deposit(newcomer, to_usd(5));
  chain.submit(alice, CancelOrder{1});
  chain.submit_registration(alice);
  const std::vector<AccountActivity> activities{{newcomer, to_usd(5)},
                                                {alice.get_account_id(), to_usd(100'000), 2, 2 + 64}};
  EXPECT_EQ(chain.run_block().activities, activities);
  const std::vector<AccountActivity> funded{{alice.get_account_id(), to_usd(100'000)}, {newcomer, to_usd(5)}};
  EXPECT_EQ(chain.state.list_funded_accounts(), funded);
}

TEST_F(OrdersTest, AnOrderOutsideTheExpiryWindowHasNoOutcome) {
  const Height next = chain.state.get_height() + 1;
  const OrderId past = chain.submit(sign_order(alice.account_key, 1, {next - 1, UINT64_MAX}));
  const OrderId last = chain.submit(sign_order(alice.account_key, 2, {next, UINT64_MAX}));
  const OrderId far = chain.submit(sign_order(alice.account_key, 3, {next + max_expiry_blocks + 1, UINT64_MAX}));
  chain.run_block();
  EXPECT_EQ(chain.get_outcomes(past), "");
  EXPECT_EQ(chain.get_outcomes(last), "ok");
  EXPECT_EQ(chain.get_outcomes(far), "");
}

TEST_F(OrdersTest, AnOrderPastItsExpiryTimeIsRefusedOnce) {
  const auto order = sign_order(alice.account_key, 1, {chain.get_expiry().height, chain.time_ms});
  chain.submit(order);
  EXPECT_EQ(chain.run_order(chain.submit(order)), "expired");
}

TEST_F(OrdersTest, ACorruptedOrRejectedCopyDoesNotUseUpTheOrderId) {
  const auto order = sign_order(alice.account_key, 1, chain.get_expiry());
  crypto::SignedBundle corrupted = order;
  corrupted.slots[0][4] ^= 1;
  chain.submit(corrupted);
  chain.verdict.invalid_indexes = {0, 1};
  EXPECT_EQ(chain.run_order(chain.submit(order)), "");
  EXPECT_EQ(chain.run_order(chain.submit(order)), "ok");
}

TEST_F(OrdersTest, AMalformedActionIsRefused) {
  crypto::SignedBundle bundle = sign_order(alice.account_key, 1, chain.get_expiry());
  bundle.slots.back().back() = 1;
  EXPECT_EQ(chain.run_order(chain.submit(bundle)), "malformed_action");
}

TEST_F(OrdersTest, AnUnauthorizedKeyNeverReachesTheAccountAndUsesUpItsOrderId) {
  const Height update_height = chain.state.get_latest_update_height(alice.get_account_id());
  const auto order = sign_order(trade_key, 1, chain.get_expiry());
  EXPECT_EQ(chain.run_order(chain.submit(order)), "unauthorized_key");
  EXPECT_EQ(chain.find_update(alice.get_account_id()), nullptr);
  EXPECT_EQ(chain.state.get_latest_update_height(alice.get_account_id()), update_height);
  const AccountUpdate* update = chain.find_update(crypto::derive_account_id(trade_key.get_public_key()));
  ASSERT_NE(update, nullptr);
  EXPECT_FALSE(update->is_registered);
  EXPECT_EQ(update->balance, Money());

  chain.submit(alice, AuthorizeKey{trade_key.get_public_key(), UINT64_MAX});
  EXPECT_EQ(chain.run_order(chain.submit(order)), "unauthorized_key");
}

TEST_F(OrdersTest, AStrangerCannotTellWhetherAnAccountExists) {
  const Action action{chain.get_expiry(), AccountAction{make_trader(9).get_account_id(), make_order(1)}};
  EXPECT_EQ(chain.run_order(chain.submit(chain.sign(trade_key, action))), "unauthorized_key");
}

TEST_F(OrdersTest, AnUnregisteredSignerIsRefusedWithoutGrowingState) {
  chain.run_blocks(10);
  State untouched = chain.state;
  const Height height = chain.state.get_height() + 1;
  const auto stranger = make_trader(1);
  const Action action{{height, UINT64_MAX}, AccountAction{stranger.get_account_id(), make_order(1)}};
  EXPECT_EQ(chain.run_order(chain.submit(chain.sign(stranger.account_key, action))), "not_registered");

  FullBlock without_order = chain.blocks.back();
  without_order.batches.front().verdict.invalid_indexes = {0};
  untouched.apply(open_block(without_order, untouched.get_cursor(), chain.keys, chain.pool).value());
  EXPECT_EQ(encode(chain.state), encode(untouched));
}

TEST_F(OrdersTest, ARefusalBeforeRegistrationInTheSameBlockSharesItsUpdate) {
  const auto bob = make_trader(1);
  const OrderId early = chain.submit(bob, CancelAll{});
  chain.submit_registration(bob);
  EXPECT_EQ(chain.run_order(chain.submit(bob, CancelAll{})), "ok");
  EXPECT_EQ(chain.get_outcomes(early), "not_registered");
  ASSERT_EQ(chain.results.back()->updates.get_updates().size(), 1);
  EXPECT_TRUE(chain.find_update(bob.get_account_id())->is_registered);
}

TEST_F(OrdersTest, RegistrationNeedsTheViewerSecretAndHappensOnce) {
  EXPECT_EQ(chain.run_order(chain.submit_registration(alice)), "already_registered");
  const auto copy = chain.sign(make_trader(1).account_key, {chain.get_expiry(), chain.make_registration(alice)});
  EXPECT_EQ(chain.run_order(chain.submit(copy)), "invalid_possession_proof");
}

TEST_F(OrdersTest, PastTheLimitOfUnfundedAccountsRegistrationNeedsADeposit) {
  EXPECT_EQ(chain.run_order(chain.submit_registration(make_trader(1))), "ok");
  EXPECT_EQ(chain.run_order(chain.submit_registration(make_trader(2))), "ok");
  EXPECT_EQ(chain.run_order(chain.submit_registration(make_trader(3))), "deposit_required");
  chain.deposit(make_trader(3).get_account_id(), to_usd(1));
  EXPECT_EQ(chain.run_order(chain.submit_registration(make_trader(3))), "ok");
  chain.deposit(make_trader(1).get_account_id(), to_usd(1));
  EXPECT_EQ(chain.run_order(chain.submit_registration(make_trader(4))), "ok");
}

TEST_F(OrdersTest, ATradeKeyOnlyTradesAndOnlyUntilItExpires) {
  const PublicKey key = trade_key.get_public_key();
  EXPECT_EQ(chain.run_order(chain.submit(alice, AuthorizeKey{key, chain.time_ms})), "invalid_key_expiry");
  EXPECT_EQ(chain.run_order(chain.submit(alice, AuthorizeKey{key, chain.time_ms + 1'000})), "ok");
  EXPECT_TRUE(chain.state.is_key_authorized(alice.get_account_id(), key));
  EXPECT_EQ(chain.run_order(submit_as(trade_key, make_order(1))), "ok");
  EXPECT_EQ(chain.run_order(submit_as(trade_key, Withdraw{to_usd(5)})), "trade_only_key");
  EXPECT_EQ(chain.run_order(submit_as(trade_key, AuthorizeKey{key, UINT64_MAX})), "trade_only_key");
  chain.run_blocks(20);
  EXPECT_FALSE(chain.state.is_key_authorized(alice.get_account_id(), key));
  EXPECT_EQ(chain.run_order(submit_as(trade_key, make_order(2))), "unauthorized_key");
}

TEST_F(OrdersTest, RevocationTakesEffectAtItsPositionInTheBlock) {
  const PublicKey key = trade_key.get_public_key();
  chain.submit(alice, AuthorizeKey{key, UINT64_MAX});
  const OrderId before = submit_as(trade_key, make_order(1));
  chain.submit(alice, RevokeKey{key});
  EXPECT_EQ(chain.run_order(submit_as(trade_key, make_order(2))), "unauthorized_key");
  EXPECT_EQ(chain.get_outcomes(before), "ok");
  EXPECT_EQ(chain.results.back()->revoked_keys, (std::vector<RevokedKey>{{alice.get_account_id(), key}}));
  EXPECT_EQ(chain.run_order(chain.submit(alice, RevokeKey{key})), "unknown_key");
}

TEST_F(OrdersTest, TradeKeysAreLimited) {
  for (uint8_t i = 0; i < max_trade_key_count; ++i) chain.submit(alice, AuthorizeKey{{i}, UINT64_MAX});
  EXPECT_EQ(chain.run_order(chain.submit(alice, AuthorizeKey{{255}, UINT64_MAX})), "too_many_keys");
  EXPECT_EQ(chain.state.get_account_summary(alice.get_account_id())->keys.size(), max_trade_key_count);
}

TEST_F(OrdersTest, ThePreviousKeyWorksUntilTheSnapshotThatFollowsAnEpochChange) {
  const Register registration = chain.make_registration(make_trader(1));
  chain.run_to_next_epoch();
  const auto resealed = chain.sign(make_trader(1).account_key, {chain.get_expiry(), registration});
  EXPECT_EQ(chain.run_order(chain.submit(resealed)), "ok");
  chain.run_blocks(previous_key_blocks - 3);
  const auto run_under_old_key = [&](ClientOrderId id) {
    chain.key_epoch = Epoch(1);
    return chain.run_order(chain.submit(sign_order(alice.account_key, id, chain.get_expiry())));
  };
  EXPECT_EQ(run_under_old_key(1), "ok");
  EXPECT_TRUE(chain.results.back()->is_snapshot_height);

  State newcomer = decode<State>(encode(chain.state)).value();
  Settler settler = decode<Settler>(encode(chain.settler)).value();
  EXPECT_EQ(run_under_old_key(2), "");
  const KeyRing new_key_only = chain.keys.without_epochs_before(Epoch(2));
  const auto opened = open_block(chain.blocks.back(), newcomer.get_cursor(), new_key_only, chain.pool);
  EXPECT_EQ(settler.settle(newcomer.apply(opened.value()), chain.pool)->header.hash, chain.results.back()->header.hash);
}

TEST_F(OrdersTest, AChangeOfAnyByteOfAnEntryOrItsWitnessButPaddingMakesTheOrderInvalid) {
  chain.submit(alice, make_order(1));
  const Batch original = *chain.make_block().batches[0].batch;
  const auto is_checkable = [&](Batch batch) {
    batch.header = Hashed(BatchHeader{.epoch = batch.header.epoch, .body = batch.body.compute_digest()});
    return make_verification_items(batch, batch.body.orders.witnesses, chain.keys).value()[0].has_value();
  };
  EXPECT_TRUE(is_checkable(original));
  constexpr size_t entry_size = sizeof(crypto::SealedEntry);
  for (size_t offset = 0; offset < entry_size + sizeof(crypto::SealedWitness); ++offset) {
    Batch batch = original;
    crypto::SealedOrders& orders = batch.body.orders;
    (offset < entry_size ? orders.entries.entries[0][offset] : orders.witnesses[0][offset - entry_size]) ^= 1;
    const bool is_padding = offset >= sizeof(crypto::BundleEntry) && offset < entry_size - sizeof(crypto::ActionSlot);
    EXPECT_EQ(is_checkable(batch), is_padding) << offset;
    EXPECT_NE(batch.body.compute_digest(), original.body.compute_digest()) << offset;
  }
}

TEST_F(OrdersTest, WitnessesMatchOnlyIfTheHeaderAndEveryEntryNameThem) {
  chain.submit(alice, make_order(1));
  const Batch original = *chain.make_block().batches[0].batch;
  const auto match = [&](Batch batch, const KeyRing& keys) {
    batch.header = Hashed(BatchHeader{.epoch = batch.header.epoch, .body = batch.body.compute_digest()});
    const Bytes sent =
        encode(Witnesses(batch.body.orders.witnesses).strip_commitments(batch.body.orders.entries.layout));
    EXPECT_EQ(sent.size(), 26 + 192);
    return match_witnesses(batch, decode<Witnesses>(sent).value(), keys);
  };
  EXPECT_EQ(match(original, chain.keys).value()->items, original.body.orders.witnesses);
  EXPECT_EQ(match(original, KeyRing(chain.chain_id)).error().epoch, Epoch(1));
  for (size_t offset = 0; offset < sizeof(crypto::SealedWitness); ++offset) {
    Batch batch = original;
    batch.body.orders.witnesses[0][offset] ^= 1;
    EXPECT_EQ(match(batch, chain.keys).value(), nullptr) << offset;
  }
}

TEST_F(OrdersTest, AMissingKeyIsReportedAndNeverMakesAnEnvelopeInvalid) {
  chain.submit(alice, make_order(1));
  FullBlock block = chain.make_block();
  Batch batch = *block.batches[0].batch;
  EXPECT_EQ(make_verification_items(batch, batch.body.orders.witnesses, KeyRing(chain.chain_id)).error().epoch,
            Epoch(1));
  EXPECT_EQ(open_block(block, chain.state.get_cursor(), KeyRing(chain.chain_id), chain.pool).error().epoch, Epoch(1));
  for (const uint32_t epoch : {0, 1, 2, 3}) {
    batch.header.epoch = Epoch(epoch);
    EXPECT_EQ(make_verification_items(batch, batch.body.orders.witnesses, chain.keys).value()[0].has_value(),
              epoch == 1 || epoch == 2)
        << epoch;
  }
}

TEST(Registrations, EachProofOfABlockIsCheckedByItself) {
  ExecutedChain chain;
  for (uint64_t index = 0; index < 40; ++index) {
    const crypto::TraderKeys trader = make_trader(index);
    Register registration = chain.make_registration(trader);
    if (index % 4 == 1) registration.possession_proof[0] ^= 1;
    if (index % 4 == 2) registration.keys.viewer_key.fill(0xff);
    if (index % 4 == 3) registration.keys.spend_key.fill(0xff);
    chain.submit(chain.sign(trader.account_key, {chain.get_expiry(), registration}));
  }
  chain.run_block();
  for (uint64_t index = 0; index < 40; ++index) {
    EXPECT_EQ(chain.state.get_account_summary(make_trader(index).get_account_id()).has_value(), index % 4 == 0)
        << index;
  }
}

}  // namespace
}  // namespace tuvalo::execution
