// Transfers, and the roles of keys, on executed blocks.
#include <gmock/gmock.h>

#include "execution/chain_testing.hpp"

namespace tuvalo::execution {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

PlaceOrder make_order(ClientOrderId id) { return {id, 0, Side::buy, test_price, Size(1)}; }

Genesis make_genesis() {
  Genesis genesis = make_test_genesis();
  genesis.parameters.max_unfunded_account_count = 1;
  return genesis;
}

class SubAccountsTest : public testing::Test {
 protected:
  SubAccountsTest() { EXPECT_EQ(chain.run_order(chain.submit_registration(sub_account)), "ok"); }

  std::string run_transfer(const crypto::TraderKeys& sender, const crypto::TraderKeys& recipient, Money amount) {
    return chain.run_order(chain.submit(sender, Transfer{amount, recipient.get_account_id()}));
  }
  std::string run_as_delegate(const AccountOperation& operation) {
    return chain.run_order(
        chain.submit(chain.sign(delegate, {chain.get_expiry(), AccountAction{owner.get_account_id(), operation}})));
  }
  AccountView get_view(const crypto::TraderKeys& trader) const {
    return chain.state.get_account_view(trader.get_account_id()).value();
  }

  ExecutedChain chain{make_genesis()};
  crypto::TraderKeys owner = chain.add_trader(0, to_usd(1'000));
  crypto::TraderKeys sub_account = owner.derive_sub_account(1);
  crypto::SigningKey delegate = make_role_key("test/trade-key", 0);
  PublicKey key = delegate.get_public_key();
};

TEST_F(SubAccountsTest, ATransferSettlesToAStealthAddressOfEachSide) {
  ASSERT_EQ(run_transfer(owner, sub_account, to_usd(100)), "ok");
  const AccountUpdate& sent = *chain.find_update(owner.get_account_id());
  const AccountUpdate& received = *chain.find_update(sub_account.get_account_id());
  EXPECT_THAT(sent.events, ElementsAre(TransferEvent{to_usd(-100)}));
  EXPECT_THAT(received.events, ElementsAre(TransferEvent{to_usd(99), activation_fee}));
  EXPECT_THAT(received.outcomes, IsEmpty());
  EXPECT_EQ(sent.balance, to_usd(900));
  EXPECT_EQ(received.balance, to_usd(99));
  for (const AccountUpdate* update : {&sent, &received}) {
    ASSERT_EQ(update->stealth_addresses.size(), 1);
    EXPECT_EQ(std::ranges::count(chain.results.back()->outputs, update->stealth_addresses[0],
                                 &crypto::StealthOutput::address),
              1);
  }
}

TEST_F(SubAccountsTest, EachAccountThatATransferFundsCostsTheActivationFeeOnce) {
  const crypto::TraderKeys second = owner.derive_sub_account(2);
  EXPECT_EQ(chain.run_order(chain.submit_registration(second)), "deposit_required");
  ASSERT_EQ(run_transfer(owner, sub_account, min_transfer), "ok");
  EXPECT_EQ(get_view(sub_account).balance, Money(0));
  EXPECT_EQ(chain.run_order(chain.submit_registration(second)), "ok");
  ASSERT_EQ(run_transfer(owner, sub_account, to_usd(5)), "ok");
  EXPECT_EQ(get_view(sub_account).balance, to_usd(5));
}

TEST_F(SubAccountsTest, ARefusedTransferMovesNothingAndUpdatesOnlyTheSender) {
  const crypto::TraderKeys unregistered = owner.derive_sub_account(2);
  chain.deposit(unregistered.get_account_id(), to_usd(5));
  EXPECT_EQ(run_transfer(owner, unregistered, to_usd(5)), "unknown_recipient");
  EXPECT_EQ(run_transfer(owner, owner, to_usd(5)), "invalid_destination");
  EXPECT_EQ(run_transfer(owner, sub_account, min_transfer - 1), "below_min_transfer");
  EXPECT_EQ(run_transfer(owner, sub_account, to_usd(1'001)), "insufficient_margin");
  EXPECT_EQ(chain.find_update(sub_account.get_account_id()), nullptr);
  EXPECT_EQ(get_view(owner).balance, to_usd(1'000));
}

TEST_F(SubAccountsTest, NoDelegatedKeyMovesMoneyOrReachesASubAccount) {
  chain.submit(owner, AuthorizeKey{key, UINT64_MAX});
  EXPECT_EQ(run_as_delegate(Transfer{to_usd(5), sub_account.get_account_id()}), "trade_only_key");
  EXPECT_EQ(run_as_delegate(AuthorizeReadKey{{1}, UINT64_MAX}), "trade_only_key");
  EXPECT_EQ(run_as_delegate(RevokeKeyAndCancelOrders{key}), "trade_only_key");
  EXPECT_FALSE(chain.state.is_key_authorized(sub_account.get_account_id(), key));
  EXPECT_FALSE(chain.state.is_key_authorized(owner.get_account_id(), sub_account.account_key.get_public_key()));
}

TEST_F(SubAccountsTest, AReadOnlyKeySignsNothingAndCausesNoUpdate) {
  chain.submit(owner, AuthorizeKey{key, UINT64_MAX});
  ASSERT_EQ(run_as_delegate(make_order(1)), "ok");
  ASSERT_EQ(chain.run_order(chain.submit(owner, AuthorizeReadKey{key, UINT64_MAX})), "ok");
  EXPECT_THAT(chain.results.back()->revoked_keys, ElementsAre(RevokedKey{owner.get_account_id(), key}));
  EXPECT_EQ(chain.state.find_authorized_key(owner.get_account_id(), key)->role, KeyRole::read_only);
  for (const TradingAction& action : std::vector<TradingAction>{make_order(2), CancelOrder{1, 0}, CancelAll{}}) {
    EXPECT_EQ(run_as_delegate(action), "unauthorized_key");
    EXPECT_EQ(chain.find_update(owner.get_account_id()), nullptr);
  }
  EXPECT_EQ(get_view(owner).open_orders.size(), 1);
}

TEST_F(SubAccountsTest, TheViewListsTheKeysThatHaveNotExpired) {
  const AuthorizedKey reader{{1}, chain.time_ms + 500, KeyRole::read_only};
  chain.submit(owner, AuthorizeKey{key, UINT64_MAX});
  chain.run_order(chain.submit(owner, AuthorizeReadKey{reader.key, reader.expiry_time_ms}));
  chain.state = decode<State>(encode(chain.state)).value();
  EXPECT_THAT(get_view(owner).keys, ElementsAre(AuthorizedKey{key, UINT64_MAX}, reader));
  chain.run_blocks(10);
  EXPECT_THAT(get_view(owner).keys, ElementsAre(AuthorizedKey{key, UINT64_MAX}));
}

TEST_F(SubAccountsTest, ARevocationCancelsOrdersOnlyOnRequestAndOnlyInItsAccount) {
  ASSERT_EQ(run_transfer(owner, sub_account, to_usd(500)), "ok");
  chain.submit(sub_account, make_order(1));
  chain.submit(owner, AuthorizeKey{key, UINT64_MAX});
  ASSERT_EQ(run_as_delegate(make_order(1)), "ok");
  EXPECT_EQ(chain.run_order(chain.submit(owner, RevokeKey{key})), "ok");
  EXPECT_EQ(chain.run_order(chain.submit(owner, RevokeKeyAndCancelOrders{key})), "unknown_key");
  EXPECT_EQ(get_view(owner).open_orders.size(), 1);

  chain.submit(owner, AuthorizeKey{key, UINT64_MAX});
  const OrderId revocation = chain.submit(owner, RevokeKeyAndCancelOrders{key});
  EXPECT_EQ(run_as_delegate(make_order(2)), "unauthorized_key");
  EXPECT_EQ(chain.get_outcomes(revocation), "ok");
  EXPECT_THAT(get_view(owner).open_orders, IsEmpty());
  EXPECT_EQ(get_view(sub_account).open_orders.size(), 1);
}

TEST(SubAccountsMigrationTest, Version3HasNoneOfTheNewActionsAndItsKeysKeepTrading) {
  ExecutedChain chain(make_test_genesis(), last_frozen_version);
  const crypto::TraderKeys owner = chain.add_trader(0);
  const AccountId recipient = chain.add_trader(1).get_account_id();
  for (const AccountOperation& operation : std::vector<AccountOperation>{
           Transfer{to_usd(5), recipient}, AuthorizeReadKey{{1}, UINT64_MAX}, RevokeKeyAndCancelOrders{{1}}})
    EXPECT_EQ(chain.run_order(chain.submit(owner, operation)), "malformed_action");
  ASSERT_EQ(chain.run_order(chain.submit(owner, AuthorizeKey{{1}, UINT64_MAX})), "ok");
  chain.state.migrate();
  EXPECT_THAT(chain.state.get_account_view(owner.get_account_id())->keys,
              ElementsAre(AuthorizedKey{{1}, UINT64_MAX, KeyRole::trade}));
}

}  // namespace
}  // namespace tuvalo::execution
