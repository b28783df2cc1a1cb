#include <gmock/gmock.h>

#include "exchange/exchange_testing.hpp"

namespace tuvalo::exchange {
namespace {

using namespace protocol;

class Transfers : public testing::Test, protected TestVenue {
 protected:
  Transfers() { add_market(make_test_market(), 100); }

  std::string_view send(AccountIndex from, std::optional<AccountIndex> to, Money amount) {
    const TradingResult result = exchange.transfer(from, to, amount);
    return result ? "ok" : get_name(result.error());
  }

  AccountIndex sender = add_account(to_usd(1'000));
  AccountIndex recipient = add_account(to_usd(10));
};

TEST_F(Transfers, MoveCashAndKeepTheDeposits) {
  exchange.clear_events();
  ASSERT_TRUE(exchange.transfer(sender, recipient, to_usd(300), to_usd(1)));
  EXPECT_THAT(exchange.get_events(),
              testing::ElementsAre(AccountEvent{sender, TransferEvent{to_usd(-300)}},
                                   AccountEvent{recipient, TransferEvent{to_usd(299), to_usd(1)}}));
  EXPECT_EQ(exchange.compute_totals(),
            (Totals{.equity = to_usd(1'009).value, .fees = to_usd(1).value, .net_deposits = to_usd(1'010).value}));
}

TEST_F(Transfers, LeaveTheMarginThatAWithdrawalLeaves) {
  trade(sender, add_account(to_usd(1'000)), 40, 100);
  ASSERT_EQ(exchange.get_account_summary(sender).withdrawable, to_usd(600));
  EXPECT_EQ(send(sender, recipient, to_usd(600) + 1), "insufficient_margin");
  EXPECT_EQ(send(sender, recipient, Money(-1)), "invalid_amount");
  advance_block(20'000);
  EXPECT_EQ(send(sender, recipient, to_usd(1)), "stale_oracle");
  set_price(100);
  EXPECT_EQ(send(sender, recipient, to_usd(600)), "ok");
}

TEST_F(Transfers, OnlyASenderWhoCouldPayLearnsThatTheRecipientIsUnknown) {
  EXPECT_EQ(send(sender, std::nullopt, to_usd(1'001)), send(sender, recipient, to_usd(1'001)));
  EXPECT_EQ(send(sender, std::nullopt, to_usd(1'000)), "unknown_recipient");
  EXPECT_EQ(exchange.get_balance(sender), to_usd(1'000));
}

TEST_F(Transfers, ReceivedMoneyMovesOnOnlyAfterItsHold) {
  ASSERT_EQ(send(sender, recipient, to_usd(500)), "ok");
  // A stranger's transfer cannot block the account's own money.
  EXPECT_EQ(send(recipient, sender, to_usd(10) + 1), "transfer_on_hold");
  EXPECT_EQ(send(recipient, sender, to_usd(10)), "ok");
  for (uint64_t count = 1; count < transfer_hold_blocks; ++count) advance_block();
  exchange.end_block();
  exchange = decode<Exchange>(encode(exchange)).value();
  exchange.begin_block(height, time_ms);
  EXPECT_EQ(send(recipient, sender, to_usd(1)), "transfer_on_hold");
  EXPECT_TRUE(exchange.withdraw(recipient, to_usd(100)));
  advance_block();
  EXPECT_EQ(send(recipient, sender, to_usd(400)), "ok");
}

}  // namespace
}  // namespace tuvalo::exchange
