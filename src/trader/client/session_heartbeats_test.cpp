// A light client of validator 0, whose account has heartbeats. All times are on the virtual clock.
#include <gtest/gtest-spi.h>

#include "client/client_testing.hpp"

namespace tuvalo::client {
namespace {

using protocol::AccountDetail;
using protocol::AccountReply;
using protocol::AccountSnapshot;
using protocol::Height;
using protocol::Money;
using protocol::ProvenAccount;
using protocol::ProvenHeartbeats;
using protocol::ValidatorMessage;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

template <class Message>
bool is_of(const ValidatorMessage& message) {
  return std::holds_alternative<Message>(message);
}

struct HeartbeatTest : testing::Test {
  ScriptedChain chain{7};
  TestClient trader{chain};
  const protocol::AccountId account = trader.add_account({make_test_key(0)});
  size_t other_frame_count = 0;  // From other validators.

  HeartbeatTest() {
    filter_own_messages([](auto& /*message*/) { return true; });
    chain.loop.run_for(1s);
  }

  // `change` returns false to discard a message of validator 0.
  void filter_own_messages(const std::function<bool(ValidatorMessage&)>& change) {
    chain.loop.filter_server_frame = [this, change](uint16_t port, Bytes& frame) {
      if (port != ScriptedChain::get_port(0)) return ++other_frame_count > 0;
      auto message = decode<ValidatorMessage>(frame).value();
      const bool is_kept = change(message);
      frame = encode(message);
      return is_kept;
    };
  }

  Height make_update() {
    chain.deposits = {account};
    chain.make_block();
    return chain.get_height();
  }

  Result<AccountSnapshot> read_account(TestClient& reader, AccountDetail detail = AccountDetail::with_open_orders) {
    std::optional<Result<AccountSnapshot>> snapshot;
    reader.client->read_account(account, detail, [&](const auto& result) { snapshot = result; });
    EXPECT_TRUE(chain.loop.run_until([&] { return snapshot.has_value(); }, 10s));
    return snapshot.value();
  }

  Result<protocol::MarketsSnapshot> read_markets(TestClient& reader) {
    std::optional<Result<protocol::MarketsSnapshot>> snapshot;
    reader.client->read_markets([&](const auto& result) { snapshot = result; });
    EXPECT_TRUE(chain.loop.run_until([&] { return snapshot.has_value(); }, 10s));
    return snapshot.value();
  }

  void silence_other_validators() {
    for (size_t index = 1; index < chain.validators.size(); ++index)
      chain.loop.silent_ports.insert(ScriptedChain::get_port(index));
  }

  void expect_forged_read_is_rejected(const std::string& cause, const std::function<void(ProvenAccount&)>& forge) {
    intercept_messages<AccountReply>(chain, 2, [&](AccountReply& reply) {
      forge(std::get<ProvenAccount>(reply.result));
      return true;
    });
    const AccountSnapshot snapshot = read_account(trader).value();
    EXPECT_EQ(snapshot.view.balance, Money(7));
    EXPECT_THAT(snapshot.view.open_orders, SizeIs(chain.open_order_count));
    EXPECT_GE(snapshot.height, trader.update_heights.empty() ? Height() : trader.update_heights.back());
    EXPECT_THAT(trader.errors, testing::Contains(HasSubstr(cause)));
  }

  // The true reply to a read of `detail`.
  protocol::ProvenAccount record_proof(TestClient& reader, const protocol::AccountId& subject, AccountDetail detail) {
    std::optional<protocol::ProvenAccount> proven;
    intercept_messages<AccountReply>(
        chain, 1, [&](const AccountReply& reply) { return (proven = std::get<ProvenAccount>(reply.result)), true; });
    reader.client->read_account(subject, detail, [](const auto& /*snapshot*/) {});
    chain.loop.run_for(50ms);
    chain.loop.filter_server_frame = nullptr;
    return proven.value();
  }
};

TEST_F(HeartbeatTest, AnIdleClientKeepsOneConnectionAndItsDeliveredHeightCurrent) {
  const size_t frame_count = chain.loop.frame_count;
  for (int step = 0; step < 100; ++step) {
    chain.loop.run_for(97ms);
    ASSERT_LE(chain.get_height(), *trader.client->get_delivered_height(account) + 19);
    ASSERT_EQ(trader.client->get_status().state, ClientState::live);
    ASSERT_LT(trader.client->get_status().age, 1200ms);
  }
  // Eleven heartbeats, and three requests for the age with their replies.
  EXPECT_LE(chain.loop.frame_count - frame_count, 11 + 2 * 3);
  EXPECT_EQ(other_frame_count, 0);
}

TEST_F(HeartbeatTest, AnIdleClientMovesToTheNewEpochKey) {
  chain.is_epoch_ending = true;
  chain.loop.run_for(2 * protocol::previous_key_blocks * 50ms);
  trader.submit(account);
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(trader.saved, trader.submitted);
  EXPECT_THAT(trader.errors, IsEmpty());
}

TEST_F(HeartbeatTest, AnIdleClientLeavesASilentValidatorAndThenNeedsOnlyTheNext) {
  chain.loop.silent_ports.insert(ScriptedChain::get_port(0));
  chain.loop.run_for(1700ms);
  EXPECT_NE(trader.client->get_status().validator.value_or(0), 0);
  size_t statement_count = 0;
  intercept_messages<protocol::DropReply>(chain, 7, [&](const auto& /*reply*/) { return ++statement_count > 0; });
  chain.loop.run_for(10s);
  EXPECT_EQ(statement_count, 0);
}

TEST_F(HeartbeatTest, OnlyAnOrderWhoseOutcomeIsOverdueCausesAStatusRequest) {
  size_t status_count = 0;
  intercept_messages<protocol::Status>(chain, 1, [&](const auto& /*status*/) { return ++status_count > 0; });
  for (const bool is_overdue : {false, true}) {
    // The order follows a periodic request for the age by 1.5 s, so the next one is not due.
    status_count = 0;
    ASSERT_TRUE(chain.loop.run_until([&] { return status_count > 0; }, 10s));
    chain.loop.run_for(1500ms);
    status_count = 0;
    chain.is_losing_batches = is_overdue;
    trader.submit(account, 1, {.expiry_blocks = 30});
    // The outcome itself causes a request for the age, so the count ends with it.
    EXPECT_NE(chain.loop.run_until([&] { return trader.saved == trader.submitted; }, 200ms), is_overdue);
    EXPECT_EQ(status_count > 0, is_overdue);
  }
}

TEST_F(HeartbeatTest, AnOrderToASilentValidatorIsPreconfirmedWithin100Ms) {
  chain.loop.silent_ports.insert(ScriptedChain::get_port(0));
  trader.submit(account);
  chain.loop.run_for(100ms);
  EXPECT_EQ(trader.preconfirmed, trader.submitted);
}

TEST_F(HeartbeatTest, AnIdleClientReportsAHaltAndAccusesNobodyAfterIt) {
  chain.is_halted = true;
  chain.loop.run_for(2s);
  EXPECT_EQ(trader.client->get_status().state, ClientState::stalled);
  chain.loop.run_for(8s);
  chain.is_halted = false;
  chain.loop.run_for(10s);
  EXPECT_EQ(trader.client->get_status().state, ClientState::live);
  EXPECT_THAT(trader.errors, testing::Each(HasSubstr("no recent block")));
}

TEST_F(HeartbeatTest, AClientWithOrdersMovesOnceInAHaltAndTradesAfterIt) {
  chain.is_halted = chain.is_quorum_lost = chain.is_losing_batches = true;
  chain.loop.run_for(2500ms);
  for (auto& validator : chain.validators) validator.free_counts = {};
  chain.loop.run_for(100ms);
  trader.submit(account);
  const size_t frame_count = chain.loop.frame_count;
  chain.loop.run_for(6s);
  EXPECT_THAT(trader.errors, SizeIs(1));
  // A request and a reply each second, and the order with its refusal.
  EXPECT_LE(chain.loop.frame_count - frame_count, 2 * 7 + 2);
  // The quorum returns before its first block.
  chain.is_quorum_lost = false;
  chain.loop.run_for(1500ms);
  chain.is_halted = chain.is_losing_batches = false;
  for (auto& validator : chain.validators) validator.free_counts.fill(100'000);
  chain.loop.run_for(100ms);
  trader.submit(account);
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_THAT(trader.saved, ElementsAre(trader.submitted.back()));
  EXPECT_THAT(trader.errors, SizeIs(1));
}

// C69.
TEST_F(HeartbeatTest, ALightClientStaysWithASlowValidatorOnlyInTheSecondsAfterAHalt) {
  chain.is_halted = chain.is_quorum_lost = true;
  chain.loop.run_for(6s);
  chain.is_halted = chain.is_quorum_lost = false;
  for (const bool is_recovering : {true, false}) {
    chain.loop.run_for(is_recovering ? 3s : 30s);
    const protocol::ValidatorIndex validator = trader.client->get_status().validator.value();
    chain.loop.server_delays[ScriptedChain::get_port(validator)] = 150ms;
    trader.submit(account);
    ASSERT_TRUE(trader.wait_until_resolved());
    EXPECT_EQ(trader.client->get_status().validator == validator, is_recovering);
    chain.loop.server_delays.clear();
  }
  EXPECT_EQ(trader.saved, trader.submitted);
}

TEST_F(HeartbeatTest, ALightClientKeepsItsConnectionIfEveryValidatorIsAsSlow) {
  for (size_t index = 0; index < chain.validators.size(); ++index)
    chain.loop.server_delays[ScriptedChain::get_port(index)] = 100ms;
  for (int count = 0; count < 3; ++count) {
    trader.submit(account);
    ASSERT_TRUE(trader.wait_until_resolved());
    EXPECT_EQ(trader.client->get_status().validator, 0);
  }
  EXPECT_EQ(trader.saved, trader.submitted);
  // Only the first order starts an attempt to move.
  EXPECT_THAT(trader.errors, ElementsAre(HasSubstr("a status request got no reply")));

  chain.loop.server_delays = {{ScriptedChain::get_port(0), 1h}};
  trader.submit(account);
  chain.loop.run_for(250ms);
  EXPECT_NE(trader.client->get_status().validator.value(), 0);
}

TEST_F(HeartbeatTest, LateRepliesDoNotProlongTheCheckForALag) {
  for (int count = 0; count < 6; ++count) {
    chain.loop.run_for(13s);
    for (size_t index = 0; index < chain.validators.size(); ++index)
      chain.loop.server_delays[ScriptedChain::get_port(index)] = 100ms;
    trader.submit(account);
    ASSERT_TRUE(trader.wait_until_resolved());
    chain.loop.server_delays.clear();
  }
  ASSERT_EQ(trader.client->get_status().validator, 0);
  ASSERT_THAT(trader.errors, SizeIs(6));
  chain.validators[0].is_cut_off = true;
  const Height height = make_update();
  chain.loop.run_for(2s);
  EXPECT_EQ(trader.update_heights.back(), height);
}

TEST_F(HeartbeatTest, AReportOfALostQuorumExcusesNoValidatorThatShowsNewBlocks) {
  chain.is_quorum_lost = true;
  chain.loop.run_for(3s);
  filter_own_messages([](const auto& message) { return !is_of<protocol::Preconfirmation>(message); });
  chain.is_losing_batches = true;
  trader.submit(account);
  chain.loop.run_for(300ms);
  EXPECT_THAT(trader.errors, ElementsAre(HasSubstr("neither pre-confirmation nor refusal")));
}

TEST_F(HeartbeatTest, AValidatorThatFalselyReportsALostQuorumIsLeftWithinTwoSeconds) {
  chain.validators[0].is_cut_off = chain.is_quorum_lost = true;
  const Height height = make_update();
  chain.loop.run_for(2s);
  EXPECT_THAT(trader.update_heights, ElementsAre(height));
}

TEST_F(HeartbeatTest, OneValidatorProvesADrop) {
  chain.is_losing_batches = true;
  trader.submit(account);
  chain.loop.run_for(1500ms);
  EXPECT_EQ(trader.dropped, trader.submitted);
  EXPECT_EQ(other_frame_count, 0);
}

TEST_F(HeartbeatTest, ADropIsProvenInAHaltBeforeTheNextHeartbeat) {
  chain.is_losing_batches = chain.is_halted = true;
  trader.submit(account);
  chain.loop.run_for(10ms);
  for (uint64_t count = 0; count < protocol::max_expiry_blocks; ++count) chain.make_block();
  chain.loop.run_for(2s);
  EXPECT_EQ(trader.dropped, trader.submitted);
}

TEST_F(HeartbeatTest, AWithheldUpdateArrivesWithinTwoSeconds) {
  chain.validators[0].is_denying_updates = true;
  filter_own_messages([](const auto& message) { return !is_of<protocol::ProvenUpdates>(message); });
  const Height height = make_update();
  chain.loop.run_for(2s);
  EXPECT_THAT(trader.update_heights, ElementsAre(height));
}

TEST_F(HeartbeatTest, AValidatorThatWithholdsHeartbeatsTooIsLeftWithinTwoSeconds) {
  chain.validators[0].is_denying_updates = true;
  filter_own_messages([](const auto& message) {
    return !is_of<protocol::ProvenUpdates>(message) && !is_of<ProvenHeartbeats>(message);
  });
  const Height height = make_update();
  chain.loop.run_for(2s);
  EXPECT_THAT(trader.errors, ElementsAre(HasSubstr("withheld a heartbeat")));
  EXPECT_THAT(trader.update_heights, ElementsAre(height));
}

// C61. It also signs that the account has no update, and so is not registered.
TEST_F(HeartbeatTest, AFirstValidatorThatNeverSendsAHeartbeatIsLeftWithinTwoSeconds) {
  make_update();
  chain.validators[0].is_denying_updates = true;
  filter_own_messages([](const auto& message) {
    return !is_of<protocol::ProvenUpdates>(message) && !is_of<ProvenHeartbeats>(message);
  });
  for (const bool has_update : {false, true}) {
    TestClient other(chain, 2);
    other.add_account({make_test_key(0)});
    const std::vector<Height> heights = has_update ? std::vector{make_update()} : std::vector<Height>();
    chain.loop.run_for(2s);
    EXPECT_THAT(other.errors, ElementsAre(HasSubstr("withheld a heartbeat")));
    EXPECT_EQ(other.update_heights, heights);
  }
}

// The pushes of another account keep the client's head recent, and no status shows the validator's newest block.
TEST_F(HeartbeatTest, AValidatorThatWithholdsOneAccountAndUnderstatesItsHeightIsLeftWithinTwoSeconds) {
  const protocol::AccountId busy_account = trader.add_account({make_test_key(1)});
  filter_own_messages([](ValidatorMessage& message) {
    if (auto* status = std::get_if<protocol::Status>(&message)) *status = {status->state, status->epoch, Height(1)};
    return !is_of<ProvenHeartbeats>(message);
  });
  for (int step = 0; step < 40; ++step) {
    chain.deposits = {busy_account};
    chain.loop.run_for(50ms);
  }
  EXPECT_THAT(trader.errors, ElementsAre(HasSubstr("withheld a heartbeat")));
}

TEST_F(HeartbeatTest, AValidatorThatShowsOneOldResultAsNewIsLeftWithinTwoSeconds) {
  const Height shown_height = trader.client->get_status().height;
  filter_own_messages([&](ValidatorMessage& message) {
    auto* status = std::get_if<protocol::Status>(&message);
    if (status != nullptr) *status = {protocol::ChainState::live, status->epoch, shown_height, 0, std::nullopt};
    return status != nullptr;
  });
  const Height height = make_update();
  chain.loop.run_for(2s);
  EXPECT_NE(trader.client->get_status().validator, 0);
  EXPECT_THAT(trader.update_heights, ElementsAre(height));
}

// C63. The validator relays the true chain at half its pace, and its ages are true.
TEST_F(HeartbeatTest, AValidatorThatReplaysTheChainSlowlyIsLeftWhateverItsStatusesSay) {
  const std::array<std::function<bool(protocol::Status&)>, 6> lies{
      [](auto& status) { return --status.height.value, true; },
      [](auto& status) { return ++status.height.value, true; },
      [](auto& status) { return status.age_ms = 501, true; },
      [](auto& status) { return status.certificate.reset(), --status.height.value, true; },
      [](auto& /*status*/) { return false; },
      [](auto& /*status*/) { return true; }};
  for (size_t index = 0; index < lies.size(); ++index) {
    chain.loop.filter_server_frame = nullptr;
    trader.client.reset();
    TestClient victim(chain, index);
    victim.add_account({make_test_key(0)});
    chain.loop.run_for(1s);
    const Instant start_time = chain.loop.get_now();
    const Height start_height = chain.get_height();
    filter_own_messages([&](ValidatorMessage& message) {
      auto* status = std::get_if<protocol::Status>(&message);
      return status == nullptr || lies.at(index)(*status);
    });
    for (int step = 0; step < 140 && victim.client->get_status().validator == 0; ++step) {
      chain.loop.server_delays[ScriptedChain::get_port(0)] = chain.loop.get_now() - start_time;
      chain.deposits = {account};
      chain.loop.run_for(50ms);
      ASSERT_LE(chain.get_height(), std::max(start_height, *victim.client->get_delivered_height(account)) + 40)
          << index;
    }
    EXPECT_NE(victim.client->get_status().validator, 0) << index;
    chain.loop.server_delays.clear();
  }
}

// It answers each request at once with the last result that it has shown, and gives updates ever later.
TEST_F(HeartbeatTest, AValidatorHidesAnUpdateForUnderTwoSecondsWhateverAgeItGives) {
  for (const uint64_t age_ms : {0, 501, 1900, 60000}) {
    chain.loop.filter_server_frame = nullptr;
    trader.client.reset();
    TestClient victim(chain, age_ms);
    victim.add_account({make_test_key(0)});
    chain.loop.run_for(1s);
    std::deque<protocol::ProvenUpdates> backlog;
    std::optional<protocol::ResultCertificate> shown;
    size_t push_count = 0;
    filter_own_messages([&](ValidatorMessage& message) {
      if (auto* updates = std::get_if<protocol::ProvenUpdates>(&message)) {
        backlog.push_back(*updates);
        if (push_count++ % 2 == 1) return false;
        *updates = backlog.front();
        backlog.pop_front();
        shown = updates->certificate;
      }
      if (auto* status = std::get_if<protocol::Status>(&message); status != nullptr && shown)
        *status = {protocol::ChainState::live, status->epoch, shown->header.height, age_ms, shown};
      return !is_of<ProvenHeartbeats>(message);
    });
    for (int step = 0; step < 200 && victim.client->get_status().validator == 0; ++step) {
      chain.deposits = {account};
      chain.loop.run_for(50ms);
      ASSERT_LT(backlog.size(), 40) << age_ms;
    }
    EXPECT_NE(victim.client->get_status().validator, 0) << age_ms;
  }
}

TEST_F(HeartbeatTest, ANewValidatorThatSendsNoHeartbeatIsLeft) {
  intercept_messages<ProvenHeartbeats>(chain, 7, [](const auto& /*proven*/) { return false; });
  chain.validators[0].ingress.reset();
  chain.loop.run_for(2500ms);
  EXPECT_THAT(trader.errors, testing::Contains(HasSubstr("withheld a heartbeat")));
}

TEST_F(HeartbeatTest, AForgedHeartbeatDropsNoSavedOrder) {
  chain.validators[0].is_denying_updates = true;
  filter_own_messages([](ValidatorMessage& message) {
    if (auto* proven = std::get_if<ProvenHeartbeats>(&message)) proven->heartbeats.at(0).update_height = {};
    return !is_of<protocol::ProvenUpdates>(message);
  });
  trader.submit(account);
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(trader.saved, trader.submitted);
  EXPECT_THAT(trader.errors, ElementsAre(HasSubstr("heartbeats are not under the result")));
}

TEST_F(HeartbeatTest, OneValidatorProvesTheAccountAndTheMarkets) {
  chain.open_order_count = protocol::max_short_list_count;
  const Height height = make_update();
  const AccountSnapshot snapshot = read_account(trader).value();
  EXPECT_EQ(snapshot.height, height);
  EXPECT_THAT(snapshot.view.open_orders, SizeIs(chain.open_order_count));
  EXPECT_THAT(read_account(trader, AccountDetail::summary).value().view.open_orders, IsEmpty());
  EXPECT_EQ(read_markets(trader).value().markets.at(0).parameters.name, "BTCUSDC");
  EXPECT_EQ(other_frame_count, 0);
}

TEST_F(HeartbeatTest, AFirstReadWaitsForAHeartbeatFromAfterTheStart) {
  for (uint64_t seed = 2; seed < 6; ++seed) {
    chain.loop.run_for(230ms);
    const Height height = chain.get_height();
    TestClient other(chain, seed);
    other.add_account({make_test_key(0)});
    EXPECT_GE(read_account(other).value().height, height);
  }
  EXPECT_EQ(other_frame_count, 0);
}

TEST_F(HeartbeatTest, AReadIsNoOlderThanAnEarlierReadOfTheMarkets) {
  for (int count = 0; count < 6; ++count) {
    chain.loop.run_for(230ms);
    const Height height = read_markets(trader).value().height;
    EXPECT_GE(read_account(trader).value().height, height);
  }
}

TEST_F(HeartbeatTest, KnownIssueC95AReadCanBeOlderThanAnEarlierReadOfAnotherAccount) {
  const protocol::AccountId other = trader.add_account({make_test_key(1)});
  chain.loop.run_for(2s);
  chain.deposits = {other};
  chain.make_block();
  std::optional<Height> other_height;
  trader.client->read_account(other, [&](const auto& snapshot) { other_height = snapshot.value().height; });
  ASSERT_TRUE(chain.loop.run_until([&] { return other_height.has_value(); }));
  const Height height = read_account(trader).value().height;
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(height, *other_height) << "C95: the later read is older", "C95: ");
}

TEST_F(HeartbeatTest, AResumedClientReadsInAHalt) {
  chain.is_halted = true;
  const Height height = make_update();
  chain.make_block();
  chain.loop.run_for(3s);
  TestClient resumed(chain, 2);
  ASSERT_TRUE(resumed.client->add_account({.key = make_test_key(0), .resume_after = chain.get_height()}));
  EXPECT_EQ(read_account(resumed).value().height, height);
}

// C70.
TEST_F(HeartbeatTest, AReadOfTheLastHeartbeatDoesNotWaitForTheNext) {
  size_t earlier_count = 0;
  for (uint64_t seed = 2; seed < 6; ++seed) {
    chain.loop.run_for(230ms);
    TestClient other(chain, seed);
    other.add_account({make_test_key(0)});
    const Height height = chain.get_height();
    std::optional<Result<AccountSnapshot>> snapshot;
    other.client->read_last_heartbeat(account, [&](const auto& result) { snapshot = result; });
    ASSERT_TRUE(chain.loop.run_until([&] { return snapshot.has_value(); }, 30ms));
    earlier_count += snapshot->value().height < height;
  }
  EXPECT_GT(earlier_count, 0);
}

// C37.
TEST_F(HeartbeatTest, AFirstReadSucceedsInAHaltWithOneValidatorLeft) {
  chain.is_halted = true;
  const Height height = make_update();
  chain.make_block();
  silence_other_validators();
  chain.loop.run_for(3s);
  TestClient other(chain, 2);
  ASSERT_TRUE(other.client->add_account({make_test_key(0)}));
  for (TestClient* reader : {&trader, &other}) {
    EXPECT_GE(read_account(*reader).value().height, height);
    EXPECT_EQ(read_markets(*reader).value().height, chain.get_height());
  }
}

TEST_F(HeartbeatTest, OneValidatorProvesLongListsAfterEveryUpdate) {
  for (size_t step = 0; step < 40; ++step) {
    chain.open_order_count = 500 + 10 * step;
    const Height height = make_update();
    chain.loop.run_for(10ms);
    const AccountSnapshot snapshot = read_account(trader, AccountDetail::with_used_ids).value();
    EXPECT_GE(snapshot.height, height);
    EXPECT_THAT(snapshot.view.open_orders, SizeIs(chain.open_order_count));
    EXPECT_THAT(snapshot.used_id_runs, ElementsAre(protocol::ClientOrderIdRun(1, chain.open_order_count)));
    chain.loop.run_for(40ms);
  }
  EXPECT_THAT(record_proof(trader, account, AccountDetail::summary).pages, IsEmpty());
  EXPECT_EQ(other_frame_count, 0);
}

TEST_F(HeartbeatTest, AForgedOrMissingPageIsRejected) {
  const auto erase_page = [](ProvenAccount& reply, ptrdiff_t index) {
    reply.proofs.erase(reply.proofs.begin() + index);
    reply.pages.erase(reply.pages.begin() + index);
  };
  const std::array<std::pair<std::string, std::function<void(ProvenAccount&)>>, 6> forgeries{
      {{"does not match its heartbeat", [](auto& reply) { reply.pages.at(0).at(20) ^= 1; }},
       {"does not follow", [&](auto& reply) { erase_page(reply, 0); }},
       {"does not follow", [&](auto& reply) { erase_page(reply, 1); }},
       {"does not match the read", [&](auto& reply) { erase_page(reply, std::ssize(reply.pages) - 1); }},
       {"heartbeats and", [](auto& reply) { reply.pages.pop_back(); }},
       {"heartbeats and", [](auto& reply) { reply = {}; }}}};
  chain.open_order_count = 500;
  for (const auto& [cause, forge] : forgeries) {
    chain.loop.filter_server_frame = nullptr;
    chain.loop.run_for(1s);
    TestClient reader(chain, 2);
    reader.add_account({make_test_key(0)});
    // With no time between them, none of these blocks has a scheduled heartbeat.
    chain.make_block();
    for (int count = 0; count < 3; ++count) {
      ++chain.open_order_count;
      make_update();
    }
    chain.loop.run_for(5ms);
    intercept_messages<AccountReply>(chain, 2, [&](AccountReply& reply) {
      auto& proven = std::get<ProvenAccount>(reply.result);
      if (proven.pages.size() > 2) forge(proven);
      return true;
    });
    EXPECT_THAT(read_account(reader).value().view.open_orders, SizeIs(chain.open_order_count));
    EXPECT_THAT(reader.errors, testing::Contains(HasSubstr(cause)));
  }
}

TEST_F(HeartbeatTest, AForgedViewIsRejected) {
  expect_forged_read_is_rejected("does not match its heartbeat",
                                 [](ProvenAccount& reply) { reply.view.balance = Money(1000); });
}

TEST_F(HeartbeatTest, AForgedViewWithItsHashIsRejected) {
  expect_forged_read_is_rejected("not under the result", [](ProvenAccount& reply) {
    reply.view.balance = Money(1000);
    reply.proofs.back().heartbeats.at(0).view_hash = protocol::compute_view_hash(encode(reply.view));
  });
}

TEST_F(HeartbeatTest, AProofOfAnotherAccountIsRejected) {
  TestClient other(chain, 2);
  const protocol::AccountId other_account = other.add_account({make_test_key(1)});
  chain.loop.run_for(1s);
  const protocol::ProvenAccount proven = record_proof(other, other_account, AccountDetail::with_open_orders);
  expect_forged_read_is_rejected("does not match the read", [&](ProvenAccount& reply) { reply = proven; });
}

TEST_F(HeartbeatTest, AProofFromBeforeTheLatestUpdateIsRejected) {
  const protocol::ProvenAccount proven = record_proof(trader, account, AccountDetail::with_open_orders);
  make_update();
  chain.loop.run_for(10ms);
  expect_forged_read_is_rejected("does not match the read", [&](ProvenAccount& reply) { reply = proven; });
}

TEST_F(HeartbeatTest, AProofWithoutTheOrdersDoesNotPassForAnEmptyList) {
  chain.open_order_count = protocol::max_short_list_count + 1;
  chain.is_halted = true;
  make_update();
  const protocol::ProvenAccount proven = record_proof(trader, account, AccountDetail::summary);
  expect_forged_read_is_rejected("does not match the read", [&](ProvenAccount& reply) { reply = proven; });
}

TEST_F(HeartbeatTest, ASupersededProofIsNotReturned) {
  const protocol::ProvenAccount proven = record_proof(trader, account, AccountDetail::with_open_orders);
  chain.loop.run_for(2s);
  intercept_messages<AccountReply>(chain, 2, [&](AccountReply& reply) { return (reply.result = proven), true; });
  EXPECT_GT(read_account(trader).value().height, proven.proofs.back().certificate.header.height);
}

TEST_F(HeartbeatTest, ValidatorsThatWithholdProofsDelayOnlyOneRead) {
  intercept_messages<AccountReply>(chain, 2, [](const auto& /*reply*/) { return false; });
  ASSERT_TRUE(read_account(trader));
  const Instant start_time = chain.loop.get_now();
  ASSERT_TRUE(read_account(trader));
  EXPECT_LT(chain.loop.get_now() - start_time, 100ms);
}

TEST_F(HeartbeatTest, ForgedMarketsAreRejected) {
  const std::array<std::function<void(protocol::ProvenMarkets&)>, 3> forgeries{
      [](auto& markets) { markets.parameters.at(0).name = "FORGED"; },
      [](auto& markets) { markets.statuses.at(0).oracle_price = protocol::Price(9); },
      [](auto& markets) { markets.statuses.clear(); }};
  for (const auto& forge : forgeries) {
    intercept_messages<protocol::MarketsReply>(chain, 2, [&](protocol::MarketsReply& reply) {
      forge(reply.markets.value());
      return true;
    });
    TestClient other(chain, 2);
    EXPECT_EQ(encode(read_markets(other).value().markets), encode(chain.markets));
    EXPECT_THAT(other.errors, testing::Contains(HasSubstr("the markets do not match")));
  }
}

TEST_F(HeartbeatTest, OutdatedMarketsAreNotReturnedInAHaltWithOneValidatorLeft) {
  std::optional<protocol::ProvenMarkets> outdated;
  intercept_messages<protocol::MarketsReply>(chain, 1, [&](protocol::MarketsReply& reply) {
    if (!outdated) outdated = reply.markets;
    reply.markets = outdated;
    return true;
  });
  ASSERT_TRUE(read_markets(trader));
  silence_other_validators();
  chain.is_halted = true;
  chain.markets[0].status.oracle_price = protocol::Price(9);
  for (uint64_t count = 0; count <= protocol::max_expiry_blocks; ++count) make_update();
  chain.loop.run_for(3s);
  EXPECT_FALSE(read_markets(trader));
}

TEST_F(HeartbeatTest, ChangedMarketsArePushedAlsoAfterAMoveAndParametersOnlyWhenTheyChange) {
  size_t parameter_push_count = 0;
  intercept_messages<protocol::ProvenMarkets>(chain, 1, [&](const protocol::ProvenMarkets& markets) {
    parameter_push_count += markets.parameters.empty() ? 0 : 1;
    return true;
  });
  const auto expect_push = [&] {
    chain.loop.run_for(200ms);
    EXPECT_EQ(encode(trader.pushed_markets.at(trader.pushed_markets.size() - 1).markets), encode(chain.markets));
  };
  trader.client->subscribe_to_markets();
  expect_push();
  expect_push();
  EXPECT_THAT(trader.pushed_markets, SizeIs(1));
  for (int step = 1; step <= 20; ++step) {
    chain.markets[0].status.oracle_price = protocol::Price(step);
    chain.loop.run_for(50ms);
  }
  expect_push();
  EXPECT_THAT(trader.pushed_markets, SizeIs(testing::AllOf(testing::Ge(10), testing::Le(12))));
  EXPECT_EQ(parameter_push_count, 1);
  chain.markets.resize(2);
  expect_push();
  chain.validators[0].ingress.reset();
  chain.markets[1].status.oracle_price = protocol::Price(5);
  expect_push();
}

// C60.
TEST_F(HeartbeatTest, AValidatorThatWithholdsTheMarketsIsLeftWithinTwoSeconds) {
  trader.client->subscribe_to_markets();
  chain.loop.run_for(3s);
  filter_own_messages([](const auto& message) { return !is_of<protocol::ProvenMarkets>(message); });
  chain.markets[0].status.oracle_price = protocol::Price(9);
  chain.loop.run_for(2s);
  EXPECT_THAT(trader.errors, ElementsAre(HasSubstr("withheld the markets")));
  EXPECT_EQ(encode(trader.pushed_markets.back().markets), encode(chain.markets));
}

TEST_F(HeartbeatTest, AForgedPushOfTheMarketsIsRejected) {
  intercept_messages<protocol::ProvenMarkets>(chain, 1, [](protocol::ProvenMarkets& markets) {
    markets.statuses.at(0).oracle_price = protocol::Price(9);
    return true;
  });
  trader.client->subscribe_to_markets();
  chain.loop.run_for(200ms);
  EXPECT_THAT(trader.errors, ElementsAre(HasSubstr("the markets do not match")));
  EXPECT_EQ(encode(trader.pushed_markets.at(0).markets), encode(chain.markets));
}

}  // namespace
}  // namespace tuvalo::client
