// The client's own validator, number 0, lies about the account or withholds its updates, and so do others with up to a
// third of stake.
#include "client/client_testing.hpp"

namespace tuvalo::client {
namespace {

using protocol::AccountReply;
using protocol::AccountSnapshot;
using protocol::Height;
using protocol::Money;
using protocol::ProvenAccount;
using testing::ElementsAre;
using testing::HasSubstr;

bool forge_balance(AccountReply& reply) {
  if (auto* proven = std::get_if<ProvenAccount>(&reply.result)) proven->view.balance = Money(1000);
  return true;
}

struct FaultyValidatorTest : testing::TestWithParam<size_t> {
  ScriptedChain chain{GetParam()};
  const size_t max_faulty_count = (GetParam() - 1) / 3;
  TestClient trader{chain};
  protocol::AccountId account = trader.add_account({make_test_key(0)});

  FaultyValidatorTest() { chain.loop.run_for(1s); }

  Result<AccountSnapshot> read_account() {
    std::optional<Result<AccountSnapshot>> snapshot;
    trader.client->read_account(account, [&](const auto& result) { snapshot = result; });
    EXPECT_TRUE(chain.loop.run_until([&] { return snapshot.has_value(); }, 10s));
    return snapshot.value();
  }

  Result<protocol::MarketsSnapshot> read_markets() {
    std::optional<Result<protocol::MarketsSnapshot>> snapshot;
    trader.client->read_markets([&](const auto& result) { snapshot = result; });
    EXPECT_TRUE(chain.loop.run_until([&] { return snapshot.has_value(); }, 10s));
    return snapshot.value();
  }

  void silence_last_validators(size_t count) {
    for (size_t index = GetParam() - count; index < GetParam(); ++index)
      chain.loop.silent_ports.insert(ScriptedChain::get_port(index));
  }

  Height make_update() {
    chain.deposits = {account};
    chain.make_block();
    return chain.get_height();
  }
};

INSTANTIATE_TEST_SUITE_P(ValidatorCounts, FaultyValidatorTest, testing::Values(4, 22));

TEST_P(FaultyValidatorTest, AForgedBalanceIsRejectedWhileAnotherThirdIsSilent) {
  intercept_messages<AccountReply>(chain, max_faulty_count, forge_balance);
  silence_last_validators(max_faulty_count);
  EXPECT_EQ(read_account().value().view.balance, Money(7));
}

TEST_P(FaultyValidatorTest, ALightClientLeavesAValidatorThatVoidsSomeOfItsPromises) {
  for (size_t index = 0; index < 40 && trader.errors.empty(); ++index) {
    chain.is_losing_batches = index % 4 == 0;
    trader.submit(account);
    chain.loop.run_for(100ms);
  }
  EXPECT_THAT(trader.dropped, testing::IsSubsetOf(trader.preconfirmed));
  EXPECT_GT(trader.saved.size(), trader.dropped.size());
  EXPECT_THAT(trader.errors, ElementsAre(HasSubstr("keep being dropped")));
  EXPECT_NE(trader.client->get_status().validator.value_or(0), 0);
}

TEST_P(FaultyValidatorTest, RareDropsCauseNoMove) {
  for (size_t index = 0; index < 90; ++index) {
    chain.is_losing_batches = index % 30 == 0;
    trader.submit(account);
    chain.loop.run_for(100ms);
  }
  EXPECT_THAT(trader.dropped, testing::SizeIs(3));
  EXPECT_THAT(trader.errors, testing::IsEmpty());
}

TEST_P(FaultyValidatorTest, AForgedHeightIsRejected) {
  intercept_messages<AccountReply>(chain, max_faulty_count, [](AccountReply& reply) {
    auto& certified = std::get<ProvenAccount>(reply.result).proofs.back().certificate.header;
    protocol::ResultHeader header = certified;
    header.height.value += 30;
    certified = protocol::Hashed(header);
    return true;
  });
  const Height height = read_account().value().height;
  EXPECT_LE(height, chain.get_height());
}

TEST_P(FaultyValidatorTest, OnlyMoreThanAThirdOfStakeCanCallTheAccountUnknown) {
  intercept_messages<AccountReply>(chain, max_faulty_count, [](AccountReply& reply) {
    reply.result = protocol::ReadFailure::unknown_account;
    return true;
  });
  EXPECT_TRUE(read_account());
  chain.are_accounts_registered = false;
  account = trader.add_account({make_test_key(2)});
  EXPECT_THAT(read_account().error().message, HasSubstr("unknown_account"));
}

TEST_P(FaultyValidatorTest, AForgedMarketIsRejected) {
  intercept_messages<protocol::MarketsReply>(chain, max_faulty_count, [](protocol::MarketsReply& reply) {
    reply.markets.value().parameters.at(0).name = "FORGED";
    return true;
  });
  EXPECT_EQ(read_markets().value().markets.at(0).parameters.name, "BTCUSDC");
}

TEST_P(FaultyValidatorTest, AForgedPriceIsRejected) {
  intercept_messages<protocol::MarketsReply>(chain, max_faulty_count, [](protocol::MarketsReply& reply) {
    reply.markets.value().statuses.at(0).oracle_price = protocol::Price(9);
    return true;
  });
  for (const size_t market_count : {120, 1}) {
    chain.markets.resize(market_count);
    make_update();
    chain.loop.run_for(10ms);
    const protocol::MarketsSnapshot snapshot = read_markets().value();
    EXPECT_EQ(snapshot.markets.size(), market_count);
    EXPECT_EQ(snapshot.markets.at(0).status.oracle_price, protocol::Price(0));
  }
}

TEST_P(FaultyValidatorTest, AForgedMarketThatComesLateIsRejected) {
  ASSERT_TRUE(read_account());
  for (size_t index = 1; index < GetParam(); ++index) chain.loop.server_delays[ScriptedChain::get_port(index)] = 60ms;
  const Instant reply_time = chain.loop.get_now() + 970ms;
  intercept_messages<protocol::MarketsReply>(chain, 1, [&](protocol::MarketsReply& reply) {
    reply.markets.value().parameters.at(0).name = "FORGED";
    if (chain.loop.get_now() < reply_time) reply.markets.reset();
    return true;
  });
  chain.loop.post_after(960ms, [&] { chain.loop.server_delays[ScriptedChain::get_port(0)] = 45ms; });
  EXPECT_EQ(read_markets().value().markets.at(0).parameters.name, "BTCUSDC");
}

TEST_P(FaultyValidatorTest, LongMarketsAreTransferredOnce) {
  chain.markets.resize(120);
  chain.make_block();
  size_t copy_count = 0;
  intercept_messages<protocol::MarketsReply>(chain, GetParam(),
                                             [&](const auto& /*reply*/) { return ++copy_count > 0; });
  EXPECT_EQ(read_markets().value().markets.size(), 120);
  chain.loop.run_for(500ms);
  EXPECT_EQ(copy_count, 1);
}

TEST_P(FaultyValidatorTest, ALargeAccountIsTransferredOnce) {
  chain.open_order_count = 9000;
  make_update();
  size_t copy_count = 0;
  intercept_messages<AccountReply>(chain, GetParam(), [&](const auto& /*reply*/) { return ++copy_count > 0; });
  EXPECT_EQ(read_account().value().view.open_orders.size(), 9000);
  chain.loop.run_for(500ms);
  EXPECT_EQ(copy_count, 1);
}

TEST_P(FaultyValidatorTest, ValidatorsThatWithholdTheCopyDelayOnlyOneRead) {
  chain.open_order_count = 1000;
  make_update();
  intercept_messages<AccountReply>(chain, max_faulty_count, [](const auto& /*reply*/) { return false; });
  ASSERT_TRUE(read_account());
  const Instant start_time = chain.loop.get_now();
  ASSERT_TRUE(read_account());
  EXPECT_LT(chain.loop.get_now() - start_time, 100ms);
}

TEST_P(FaultyValidatorTest, OneValidatorAloneCannotGiveAFalseAnswer) {
  silence_last_validators(GetParam() - 1);
  const auto deny_account = [](AccountReply& reply) {
    return (reply.result = protocol::ReadFailure::unknown_account), true;
  };
  for (const bool is_halted : {false, true}) {
    chain.is_halted = is_halted;
    for (const auto& lie : std::array<std::function<bool(AccountReply&)>, 2>{deny_account, forge_balance}) {
      intercept_messages<AccountReply>(chain, 1, lie);
      EXPECT_THAT(read_account().error().message, HasSubstr("the last verified height is"));
    }
  }
}

// C37.
TEST_P(FaultyValidatorTest, AFirstReadOfManyOrdersSucceedsInAHaltWithOneValidatorLeft) {
  chain.open_order_count = 1000;
  chain.loop.run_for(1s);
  for (const size_t order_count : {1200, 700, 900}) {
    chain.open_order_count = order_count;
    make_update();
  }
  silence_last_validators(GetParam() - 1);
  chain.is_halted = true;
  chain.loop.run_for(3s);
  const AccountSnapshot snapshot = read_account().value();
  EXPECT_EQ(snapshot.height, chain.get_height());
  ASSERT_EQ(snapshot.view.open_orders.size(), 900);
  EXPECT_EQ(snapshot.view.open_orders.back().order.client_order_id, 900);
}

TEST_P(FaultyValidatorTest, AnAccountWhoseLastUpdateOnlyOneValidatorHasCertifiedIsReadInAHalt) {
  chain.is_halted = true;
  for (size_t index = 1; index < GetParam(); ++index) chain.validators[index].stuck_height = chain.get_height();
  for (int count = 0; count < 3; ++count) chain.make_block();
  const Height height = make_update();
  chain.loop.run_for(3s);
  EXPECT_EQ(read_account().value().height, height);
}

TEST_P(FaultyValidatorTest, TheClientRelaysTheCertificateOfAValidatorThatHasDiedInAHalt) {
  chain.is_halted = true;
  for (size_t index = 1; index < GetParam(); ++index) chain.validators[index].stuck_height = chain.get_height();
  const Height height = make_update();
  chain.loop.run_for(10ms);
  chain.validators[0].ingress.reset();
  chain.loop.run_for(3s);
  EXPECT_EQ(read_account().value().height, height);
}

TEST_P(FaultyValidatorTest, DistantValidatorsProveReads) {
  chain.loop.one_way_delay = 125ms;
  chain.validators[0].ingress.reset();
  chain.loop.run_for(10s);
  for (int count = 0; count < 10; ++count) ASSERT_TRUE(read_account());
}

TEST_P(FaultyValidatorTest, AHaltWithOneValidatorAheadGivesTheEarlierStateUnlessTheAccountChanged) {
  chain.is_halted = true;
  std::optional<ProvenAccount> earlier;
  intercept_messages<AccountReply>(chain, GetParam(), [&](AccountReply& reply) {
    if (!earlier) earlier = std::get<ProvenAccount>(reply.result);
    reply.result = *earlier;
    return true;
  });
  const Height height = read_account().value().height;
  chain.loop.run_for(1s);
  chain.make_block();
  chain.loop.run_for(3s);
  EXPECT_EQ(read_account().value().height, height);
  make_update();
  chain.loop.run_for(3s);
  EXPECT_FALSE(read_account());
}

TEST_P(FaultyValidatorTest, AWithheldUpdateArrivesWithinFiveSecondsWhileAnotherThirdIsSilent) {
  chain.has_heartbeats = false;
  chain.validators[0].is_denying_updates = true;
  intercept_messages<protocol::ProvenUpdates>(chain, 1, [](const auto& /*updates*/) { return false; });
  silence_last_validators(max_faulty_count);
  const Height height = make_update();
  chain.loop.run_for(5s);
  EXPECT_THAT(trader.update_heights, ElementsAre(height));
}

TEST_P(FaultyValidatorTest, AnUpdateArrivesAlthoughTheValidatorShowsOldResultsAsNew) {
  chain.has_heartbeats = false;
  std::deque<protocol::ResultCertificate> certificates;
  {
    TestClient recorder(chain, 2);
    const protocol::AccountId other = recorder.add_account({make_test_key(1)});
    intercept_messages<protocol::ProvenUpdates>(chain, 1, [&](const protocol::ProvenUpdates& updates) {
      certificates.push_back(updates.certificate);
      return true;
    });
    while (certificates.size() < 40) {
      chain.deposits = {other};
      chain.make_block();
      chain.loop.run_for(2ms);
    }
  }
  chain.validators[0].is_denying_updates = true;
  chain.loop.filter_server_frame = [&](uint16_t port, Bytes& frame) {
    if (port != ScriptedChain::get_port(0)) return true;
    auto message = decode<protocol::ValidatorMessage>(frame).value();
    if (auto* status = std::get_if<protocol::Status>(&message)) {
      *status = {protocol::ChainState::live, status->epoch, certificates.at(0).header.height, 0, certificates.at(0)};
      certificates.pop_front();
    }
    frame = encode(message);
    return !std::holds_alternative<protocol::ProvenUpdates>(message);
  };
  const Height height = make_update();
  chain.loop.run_for(7s);
  EXPECT_THAT(trader.update_heights, ElementsAre(height));
}

}  // namespace
}  // namespace tuvalo::client
