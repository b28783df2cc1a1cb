#include <gmock/gmock.h>

#include "ingress/raw_trader_testing.hpp"
#include "ingress/recent_revocations.hpp"

namespace tuvalo::ingress {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

constexpr size_t unfunded_index = funded_test_account_count;

// Connections that are all logged in to the account `index`.
std::deque<RawTrader> open_connections(ScriptedChain& chain, size_t index, size_t connection_count) {
  std::deque<RawTrader> traders;
  while (traders.size() < connection_count) {
    traders.emplace_back(chain, index).log_in();
    chain.loop.run_for(2ms);
  }
  return traders;
}

void expect_service(RawTrader& trader) {
  trader.submit(trader.sign());
  trader.send(DropRequest{2, trader.chain.get_epoch(), trader.chain.get_height(), {trader.account}});
  EXPECT_THAT(trader.collect<ProvenUpdates>(200ms), SizeIs(1));
  ASSERT_EQ(trader.get_disconnect_reason(), "none");
  trader.send(AccountRequest{1, trader.account});
  EXPECT_TRUE(std::holds_alternative<ProvenAccount>(trader.collect<AccountReply>().at(0).result));
  EXPECT_THAT(trader.collect<DropReply>().at(0).statement.accounts, SizeIs(1));
}

void expect_service_in_flood(const Options& options) {
  for (const size_t flooder_index : {unfunded_index, size_t{2}}) {
    ScriptedChain chain(1, options);
    RawTrader earlier(chain, 0);
    earlier.log_in();
    const std::deque<RawTrader> flood = open_connections(chain, flooder_index, 30);
    RawTrader later(chain, 1);
    later.log_in();
    expect_service(earlier);
    expect_service(later);
    EXPECT_LE(chain.validators[0].ingress->get_statistics().login_count, 16);
  }
}

TEST(Sessions, AFullLoginPoolStillServesFundedTraders) { expect_service_in_flood({.max_login_count = 16}); }

TEST(Sessions, UnreadRepliesStayNearTheirLimit) {
  constexpr size_t limit = 100'000;
  ScriptedChain chain(1, {.max_total_queued_bytes = limit});
  const std::deque<RawTrader> flood = open_connections(chain, unfunded_index, 20);
  chain.loop.are_replies_unread = true;
  for (int count = 0; count < 200; ++count) {
    for (const RawTrader& trader : flood) trader.send(StatusRequest{});
    chain.loop.run_for(1ms);
  }
  EXPECT_GT(chain.loop.max_unread_byte_count, limit);
  EXPECT_LT(chain.loop.max_unread_byte_count, limit * 5 / 4);
  chain.loop.are_replies_unread = false;  // the queues of the flood stay full
  RawTrader trader(chain, 0);
  trader.log_in();
  expect_service(trader);
}

TEST(Sessions, ABusyValidatorRefusesAnUpdatesRequestAsOverQuota) {
  ScriptedChain chain(1);
  RawTrader trader(chain, 0);
  trader.log_in();
  chain.validators[0].is_busy = true;
  trader.send(UpdatesRequest{trader.account});
  EXPECT_THAT(trader.collect<UpdatesReply>(),
              testing::ElementsAre(testing::Field(&UpdatesReply::failure, ReadFailure::over_quota)));
}

TEST(Sessions, OneKeyCannotMultiplyThePushesOfItsAccount) {
  ScriptedChain chain(1);
  std::deque<RawTrader> flood = open_connections(chain, 2, 300);
  chain.deposits = {flood.front().account};
  chain.make_block();
  chain.loop.run_for(10ms);
  EXPECT_EQ(std::ranges::count_if(flood, [](RawTrader& each) { return !each.collect<ProvenUpdates>(0ms).empty(); }),
            256);
  EXPECT_EQ(flood.back().get_disconnect_reason(), "limit_exceeded");
  RawTrader trader(chain, 0);
  trader.log_in();
  expect_service(trader);
}

TEST(Sessions, AFullConnectionPoolStillServesFundedTraders) { expect_service_in_flood({.max_connection_count = 16}); }

// Connections that are logged in to the account 0 with a delegated key, that of the account `key_index`.
std::deque<RawTrader> open_delegated_connections(ScriptedChain& chain, size_t key_index, size_t connection_count) {
  std::deque<RawTrader> traders;
  while (traders.size() < connection_count) {
    RawTrader& trader = traders.emplace_back(chain, key_index);
    trader.account = get_account_id(make_test_key(0));
    chain.trade_keys[{trader.account, trader.key.get_public_key()}] = UINT64_MAX - 1;
    trader.log_in();
    chain.loop.run_for(2ms);
  }
  return traders;
}

TEST(Sessions, ADelegatedKeyLocksOutNoOtherKeyOfItsAccount) {
  for (const Options& options : {Options{.max_connection_count = 16}, Options{.max_login_count = 16}}) {
    ScriptedChain chain(1, options);
    const std::deque<RawTrader> flood = open_delegated_connections(chain, 1, 30);
    std::deque<RawTrader> bot = open_delegated_connections(chain, 2, 1);
    std::deque<RawTrader> owner = open_connections(chain, 0, 12);
    for (RawTrader& connection : owner) EXPECT_EQ(connection.get_disconnect_reason(), "none");
    expect_service(owner.back());
    EXPECT_EQ(bot.front().get_disconnect_reason(), "none");
  }
}

TEST(Sessions, WaitingReadsOfADelegatedKeyLeaveRoomForTheAccountKey) {
  ScriptedChain chain(1);
  const std::deque<RawTrader> flood = open_delegated_connections(chain, 1, 66);
  chain.validators[0].held_replies.emplace();
  for (const RawTrader& flooder : flood) {
    for (int count = 0; count < 128; ++count) flooder.send(UpdatesRequest{flooder.account});
  }
  chain.loop.run_for(10ms);
  EXPECT_GT(std::exchange(chain.validators[0].held_replies, std::nullopt)->size(), 2'000);
  expect_service(open_connections(chain, 0, 1).front());
}

TEST(Sessions, WaitingReadsOfOneClientLeaveRoomForOthers) {
  for (const size_t flooder_index : {unfunded_index, size_t{2}}) {
    ScriptedChain chain(1);
    std::deque<RawTrader> flood = open_connections(chain, flooder_index, 66);
    chain.validators[0].held_replies.emplace();
    for (const RawTrader& flooder : flood) {
      for (int count = 0; count < 128; ++count) flooder.send(UpdatesRequest{flooder.account});
    }
    chain.loop.run_for(10ms);
    EXPECT_GT(std::exchange(chain.validators[0].held_replies, std::nullopt)->size(), 2'000);
    RawTrader trader(chain, 0);
    trader.log_in();
    expect_service(trader);
  }
}

TEST(Sessions, AnExhaustedSharedAllowanceStillServesFundedTraders) {
  ScriptedChain chain(1);
  RawTrader flooder(chain, unfunded_index);
  flooder.log_in();
  flooder.submit(flooder.sign(), 800);
  ASSERT_THAT(flooder.collect_refusals(), testing::Contains(AdmissionRefusal::account_quota));
  RawTrader trader(chain, 0);
  trader.log_in();
  flooder.submit(flooder.sign(), 100);
  expect_service(trader);
}

TEST(Sessions, WaitingLoginChecksOfOneClientLeaveRoomForOthers) {
  ScriptedChain chain(1, {.max_connection_count = 16});
  chain.validators[0].held_replies.emplace();
  std::deque<RawTrader> flood;
  while (flood.size() < 30) {
    RawTrader& flooder = flood.emplace_back(chain, unfunded_index);
    flooder.account = get_account_id(make_test_key(0));
    flooder.log_in();
    chain.loop.run_for(2ms);
  }
  EXPECT_GT(std::exchange(chain.validators[0].held_replies, std::nullopt)->size(), 16);
  RawTrader trader(chain, 0);
  trader.log_in();
  expect_service(trader);
}

struct RevocationTest : testing::Test {
  RevocationTest() {
    trader.account = get_account_id(make_test_key(1));
    chain.trade_keys[{trader.account, trader.key.get_public_key()}] = UINT64_MAX - 1;
  }
  void revoke_key() {
    chain.trade_keys.clear();
    chain.revoked_keys = {{trader.account, trader.key.get_public_key()}};
    chain.deposits = {trader.account};
    chain.make_block();
  }

  ScriptedChain chain{1};
  RawTrader trader{chain, 0};
};

TEST_F(RevocationTest, ALoginThatWasCheckedBeforeTheRevocationIsRefused) {
  chain.validators[0].held_replies.emplace();
  trader.log_in();
  chain.loop.run_for(10ms);
  const auto replies = *std::exchange(chain.validators[0].held_replies, std::nullopt);
  revoke_key();
  replies.at(0)();
  trader.send(AccountRequest{1, trader.account});
  EXPECT_FALSE(trader.collect<LoginReply>().at(0).results.at(0).is_authorized);
  EXPECT_TRUE(std::holds_alternative<ReadFailure>(trader.collect<AccountReply>().at(0).result));
}

TEST_F(RevocationTest, TheKeyDoesNotGetTheUpdateOfTheRevokingBlock) {
  trader.log_in();
  ASSERT_TRUE(trader.collect<LoginReply>().at(0).results.at(0).is_authorized);
  revoke_key();
  EXPECT_THAT(trader.collect<ProvenUpdates>(), IsEmpty());
}

TEST(RecentRevocations, SkippedAndForgottenBlocksCountAsRevocations) {
  RecentRevocations revocations;
  revocations.add_block(Height(10), std::vector<execution::RevokedKey>(2, {AccountId{1}}));
  EXPECT_TRUE(revocations.may_have_revoked_after({1}, Height(9)));
  EXPECT_FALSE(revocations.may_have_revoked_after({2}, Height(9)));
  EXPECT_TRUE(revocations.may_have_revoked_after({2}, Height(8)));
  for (uint64_t height = 11; height < 100; ++height) revocations.add_block(Height(height), {});
  EXPECT_TRUE(revocations.may_have_revoked_after({1}, Height(9)));
  EXPECT_FALSE(revocations.may_have_revoked_after({1}, Height(10)));
}

}  // namespace
}  // namespace tuvalo::ingress
