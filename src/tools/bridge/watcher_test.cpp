#include "bridge/watcher.hpp"

#include <gtest/gtest-spi.h>

#include <thread>

#include "api/public_api.hpp"
#include "bridge/bridge_testing.hpp"
#include "bridge/endpoints.hpp"
#include "bridge/proposal.hpp"
#include "launch/key_files.hpp"

namespace tuvalo::bridge {
namespace {

using execution::BridgeLedger;
using execution::DepositStatus;
using testing::HasSubstr;

// A process's state and its endpoints, without its threads.
struct TestProcess {
  static std::unique_ptr<net::HttpServer> start_server(
      std::function<net::HttpResponse(const net::HttpRequest&)> answer) {
    const auto handler = [answer = std::move(answer)](const auto& request, const auto& responder) {
      responder->reply(answer(request));
    };
    return net::start_http_server({.address = {"127.0.0.1", 0}}, handler).value();
  }

  storage::TemporaryDirectory directory;
  SharedState shared{.config = {.data_directory = directory.get_path()},
                     .consensus_keys = {crypto::SigningKey::from_seed({1})},
                     .observations = {.log = WithdrawalLog::open(directory.get_path()).value()}};
  std::unique_ptr<net::HttpServer> server = start_server(std::bind_front(answer_request, std::ref(shared)));
};

std::string get_url(const net::HttpServer& server) { return "http://" + net::to_string(server.get_address()); }

// The validator is a mock that serves `view`.
class WatcherTest : public testing::Test {
 protected:
  Result<> poll() {
    process.shared.latest_contract = std::make_shared<ContractState>(contract);
    return watcher->poll();
  }

  void restart_without_validator() {
    process.shared.membership = {};
    watcher.emplace(process.shared, create_client());
    validator.reset();
  }

  net::HttpResponse answer_as_validator(const net::HttpRequest& request) {
    if (request.path == "/v1/deposits") {
      attestations.push_back(request.body);
      return {};
    }
    const auto asked = decode<execution::BridgeRequest>(to_bytes(request.body)).value();
    if (asked.report) ++report_count;
    execution::BridgeView reply = view;
    if (asked.first_withdrawal_index != view.evicted_withdrawals.get_leaf_count()) reply.withdrawals.clear();
    for (const protocol::Deposit& deposit : asked.deposits)
      reply.deposit_statuses.push_back(credited_deposits.contains(deposit) ? DepositStatus::credited
                                                                           : statuses[deposit.id]);
    return api::make_binary_response(reply);
  }

  ValidatorClient create_client() {
    const Path key_directory = process.directory.get_path() / "keys";
    EXPECT_TRUE(exists(key_directory) || launch::create_key_directory(key_directory, crypto::get_system_random()));
    return ValidatorClient::create({.operator_url = get_url(*validator), .key_directory = key_directory}).value();
  }

  execution::BridgeView view{
      .is_current = true, .withdrawal_root = crypto::MerkleAccumulator().get_root(), .sets = {{Epoch(1), make_set(1)}}};
  std::map<uint64_t, DepositStatus> statuses;
  std::set<protocol::Deposit> credited_deposits;  // They override `statuses`.
  std::vector<std::string> attestations;
  size_t report_count = 0;
  ContractState contract = make_contract_state();
  TestProcess process;
  const Observations& observations = process.shared.observations;
  std::unique_ptr<net::HttpServer> validator =
      TestProcess::start_server([this](const auto& request) { return answer_as_validator(request); });
  std::optional<Watcher> watcher{std::in_place, process.shared, create_client()};
};

TEST_F(WatcherTest, EvictedWithdrawalsComeFromAPeerThatMatchesTheRoot) {
  auto withdrawals = make_withdrawals(BridgeLedger::eviction_count + 20);
  TestProcess honest;
  EXPECT_TRUE(honest.shared.observations.log.append(withdrawals));
  view.withdrawal_count = withdrawals.size();
  view.withdrawal_root = honest.shared.observations.log.get_tree().get_root();
  view.withdrawals.assign(withdrawals.end() - 10, withdrawals.end());
  for (size_t index = 0; index + 10 < withdrawals.size(); ++index)
    view.evicted_withdrawals.append(protocol::compute_hash(withdrawals[index]));
  TestProcess dishonest;
  withdrawals[7].destination[31] = 9;
  EXPECT_TRUE(dishonest.shared.observations.log.append(withdrawals));

  view.reports[0].url = get_url(*dishonest.server);
  EXPECT_THAT(poll().error().message, HasSubstr("do not extend"));
  EXPECT_EQ(observations.log.get_count(), 0);
  view.reports[1].url = get_url(*honest.server);
  ASSERT_TRUE(poll() && poll());
  EXPECT_EQ(observations.withdrawal_count, withdrawals.size());
  EXPECT_EQ(observations.log.get_tree().get_root(), view.withdrawal_root);
}

TEST_F(WatcherTest, ADamagedFileThatEndsBeforeTheEvictedCountIsReplaced) {
  auto withdrawals = make_withdrawals(20);
  TestProcess peer;
  EXPECT_TRUE(peer.shared.observations.log.append(withdrawals));
  view.evicted_withdrawals = peer.shared.observations.log.get_tree();
  view.withdrawal_count = withdrawals.size();
  view.withdrawal_root = view.evicted_withdrawals.get_root();
  view.reports[0].url = get_url(*peer.server);
  withdrawals[3].destination[31] = 9;
  EXPECT_TRUE(process.shared.observations.log.append(std::span(withdrawals).first(10)));
  ASSERT_TRUE(poll() && poll());
  EXPECT_EQ(observations.log.get_tree().get_root(), view.withdrawal_root);
}

TEST_F(WatcherTest, WithdrawalsThatNoPeerHasStopNoLaterOneAndAreFetchedOnceAPeerHasThem) {
  const auto withdrawals = make_withdrawals(20);
  TestProcess peer;
  WithdrawalLog& peer_log = peer.shared.observations.log;
  ASSERT_TRUE(peer_log.append(std::span(withdrawals).first(13)));
  view.evicted_withdrawals = peer_log.get_tree();
  view.withdrawals.assign(withdrawals.begin() + 13, withdrawals.end());
  ASSERT_TRUE(peer_log.append(view.withdrawals));
  view.withdrawal_count = withdrawals.size();
  view.withdrawal_root = peer_log.get_tree().get_root();
  for (size_t count = 1; count < Watcher::max_fetch_failure_count; ++count) ASSERT_FALSE(poll());
  contract.history.checkpoints = {{5, peer_log.compute_root(5)}, {20, view.withdrawal_root}};
  ASSERT_TRUE(poll() && poll());
  EXPECT_TRUE(process.shared.problems.contains("withdrawals"));
  EXPECT_FALSE(observations.alarm);
  EXPECT_THAT(list_relay_tasks(observations, 0s),
              Contains(testing::Field(&RelayTask::name, HasSubstr("payments from leaf 13"))));

  view.reports[0].url = get_url(*peer.server);
  watcher.emplace(process.shared, create_client());
  for (int count = 0; count < 12'000 && poll() && observations.log.get_first_index() > 0; ++count)
    std::this_thread::sleep_for(10ms);
  EXPECT_TRUE(std::ranges::equal(observations.log.get_authorizations(), withdrawals));
  EXPECT_FALSE(process.shared.problems.contains("withdrawals"));
}

TEST_F(WatcherTest, KnownIssueB57AnEmptyProcessFetchesWhatAPeerHasAfterItsSkippedLeaves) {
  const auto withdrawals = make_withdrawals(20);
  crypto::MerkleAccumulator skipped;
  for (const auto& withdrawal : std::span(withdrawals).first(5)) skipped.append(protocol::compute_hash(withdrawal));
  TestProcess peer;
  WithdrawalLog& peer_log = peer.shared.observations.log;
  ASSERT_TRUE(peer_log.skip_leaves(skipped) && peer_log.append(std::span(withdrawals).subspan(5)));
  view.evicted_withdrawals = peer_log.get_tree();
  view.withdrawal_count = withdrawals.size();
  view.withdrawal_root = peer_log.get_tree().get_root();
  view.reports[0].url = get_url(*peer.server);
  for (size_t count = 1; count < Watcher::max_fetch_failure_count; ++count) std::ignore = poll();
  ASSERT_TRUE(poll() && poll());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(observations.log.has_root(10, peer_log.compute_root(10))), "has_root");

  // The documented workaround.
  process.shared.observations.log = {};
  for (const char* name : {"skipped-withdrawals", "later-withdrawals"}) {
    copy_file(peer.directory.get_path() / name, process.directory.get_path() / name,
              std::filesystem::copy_options::overwrite_existing);
  }
  EXPECT_TRUE(WithdrawalLog::open(process.directory.get_path()).value().has_root(10, peer_log.compute_root(10)));
}

TEST_F(WatcherTest, AConflictThatIsNotFinalIsADeficit) {
  contract.history.deposits = {{.id = 71, .amount = protocol::Money(5)}};
  statuses[71] = DepositStatus::conflicting;
  contract.summary.balance_micro_usd = view.inflow_micro_usd = 5;
  ASSERT_TRUE(poll());
  EXPECT_EQ(observations.deficit_micro_usd, 5);
}

TEST_F(WatcherTest, APageOfUncreditedDepositsHidesNoLaterOne) {
  constexpr uint64_t conflict_id = execution::max_bridge_page_count + 1;
  for (uint64_t id = 0; id <= conflict_id; ++id) contract.history.deposits.push_back({id, {}, {}, protocol::Money(1)});
  contract.final_deposit_count = contract.history.deposits.size();
  statuses[conflict_id] = DepositStatus::conflicting;
  ASSERT_TRUE(poll());
  EXPECT_EQ(observations.conflicting_deposit_id, conflict_id);
  EXPECT_EQ(observations.deficit_micro_usd, conflict_id);
}

TEST_F(WatcherTest, AnotherValidatorsCopyOfItsReportDoesNotSuppressIt) {
  view.sets[Epoch(2)] = {{process.shared.consensus_keys[0].get_public_key()}};
  contract.final_governing_set = *contract.history.sets.begin();
  view.validator_index = 0;
  view.reports[0] = view.reports[1] = {.governing_epoch = Epoch(1), .url = process.shared.config.public_url};
  ASSERT_TRUE(poll() && poll());
  EXPECT_EQ(report_count, 0);
  view.reports.erase(0);
  ASSERT_TRUE(poll() && poll());
  EXPECT_EQ(report_count, 1);
}

TEST_F(WatcherTest, AnOldHeadIsAProblem) {
  ASSERT_TRUE(poll());
  EXPECT_TRUE(process.shared.problems.contains("evm_head"));
  contract.head.time_s = UINT32_MAX;
  ASSERT_TRUE(poll());
  EXPECT_FALSE(process.shared.problems.contains("evm_head"));
}

TEST_F(WatcherTest, AKeyOutsideTheSetIsAProblem) {
  ASSERT_TRUE(poll());
  EXPECT_TRUE(process.shared.problems.contains("consensus_key"));
  view.sets[Epoch(2)] = {{process.shared.consensus_keys[0].get_public_key()}};
  ASSERT_TRUE(poll());
  EXPECT_FALSE(process.shared.problems.contains("consensus_key"));
}

TEST(ClientLimiter, LimitsEachHostByTheSizeOfItsResponses) {
  TestProcess process;
  ASSERT_TRUE(process.shared.observations.log.append(make_withdrawals(execution::max_bridge_page_count)));
  ClientLimiter limiter;
  const auto request_page = [&](std::string host, Duration time) {
    const net::HttpRequest request{
        .method = "GET", .path = "/v1/raw/withdrawals", .query = {{"from", "0"}}, .remote_address = {std::move(host)}};
    return limiter.answer_request(process.shared, request, Instant(time)).status;
  };
  int page_count = 0;
  while (page_count < 1'000 && request_page("a", 0s) == 200) ++page_count;
  EXPECT_EQ(page_count, 71);
  EXPECT_EQ(request_page("a", 0s), 429);
  EXPECT_EQ(request_page("b", 0s), 200);
  EXPECT_EQ(request_page("a", 1s), 200);
}

TEST_F(WatcherTest, OnlyAFinalDepositIsAttestedAndNoUncreditedOneHidesADeficit) {
  contract.history.deposits = {{.id = 71, .amount = protocol::Money(5)}, {.id = 72, .amount = protocol::Money(6)}};
  contract.final_deposit_count = 1;
  contract.summary.balance_micro_usd = 11;
  view.inflow_micro_usd = 3;
  ASSERT_TRUE(poll());
  EXPECT_THAT(attestations, testing::ElementsAre(testing::AllOf(HasSubstr("\"id\":71"), Not(HasSubstr("\"id\":72")))));
  EXPECT_EQ(observations.deficit_micro_usd, 3);
}

TEST_F(WatcherTest, ADepositCreditedWithOtherContentsLocksUntilTheNextRecovery) {
  contract.history.deposits = {{.id = 71, .amount = protocol::Money(5)}};
  statuses[71] = DepositStatus::conflicting;
  ASSERT_TRUE(poll());
  EXPECT_FALSE(observations.alarm);
  contract.final_deposit_count = 1;
  ASSERT_TRUE(poll() && poll());
  EXPECT_THAT(observations.alarm.value(), HasSubstr("deposit 71"));
  contract.history.earlier_generations_deposit_count = 1;
  ASSERT_TRUE(poll());
  EXPECT_FALSE(observations.alarm);
}

TEST_F(WatcherTest, ADepositWhoseIdIsTakenIsOwedAndGetsAnotherIdAfterTheRecovery) {
  constexpr uint64_t second_id = 71 + (uint64_t{1} << 40);
  contract.summary.dispute_blocks = 1;
  contract.history.deposits = {{.id = 71, .amount = protocol::Money(5)}};
  contract.final_deposit_count = 1;
  statuses[71] = DepositStatus::conflicting;
  ASSERT_TRUE(poll());
  EXPECT_EQ(observations.deficit_micro_usd, 5);
  EXPECT_THAT(attestations, testing::IsEmpty());
  contract.history.earlier_generations_deposit_count = 1;
  ASSERT_TRUE(poll());
  EXPECT_THAT(attestations, testing::ElementsAre(HasSubstr(fmt::format("\"id\":{}", second_id))));
  statuses[second_id] = DepositStatus::credited;
  ASSERT_TRUE(poll());
  EXPECT_EQ(observations.deficit_micro_usd, 0);
}

TEST_F(WatcherTest, DepositsThatHaveExchangedTheirIdsAreNotCreditedAgain) {
  contract.summary.dispute_blocks = 1;
  contract.history.deposits = {{.id = 71, .amount = protocol::Money(5)}, {.id = 72, .amount = protocol::Money(6)}};
  credited_deposits = {{.id = 71, .amount = protocol::Money(6)}, {.id = 72, .amount = protocol::Money(5)}};
  contract.final_deposit_count = contract.history.earlier_generations_deposit_count = 2;
  statuses[71] = statuses[72] = DepositStatus::conflicting;
  ASSERT_TRUE(poll());
  EXPECT_EQ(observations.deficit_micro_usd, 0);
  EXPECT_THAT(attestations, testing::IsEmpty());
}

TEST_F(WatcherTest, ARemovedFinalDepositLocksAtOnceIfItIsCredited) {
  contract.removed_deposits = {{.id = 71}};
  ASSERT_TRUE(poll());
  EXPECT_FALSE(observations.alarm);
  statuses[71] = DepositStatus::credited;
  ASSERT_TRUE(poll());
  EXPECT_THAT(observations.alarm.value(), HasSubstr("removed the credited deposit 71"));
}

TEST_F(WatcherTest, ADataDirectoryThatIsDeletedIsWrittenAgain) {
  view.withdrawals = make_withdrawals(3);
  view.withdrawal_count = 3;
  crypto::MerkleAccumulator tree;
  for (const auto& withdrawal : view.withdrawals) tree.append(protocol::compute_hash(withdrawal));
  view.withdrawal_root = tree.get_root();
  view.reports[1].url = "http://127.0.0.1:1";
  ASSERT_TRUE(poll());
  const Path directory = process.directory.get_path();
  remove_all(directory);
  ASSERT_TRUE(poll());
  EXPECT_EQ(read_membership(directory).value().peer_urls.size(), 1);
  EXPECT_THAT(WithdrawalLog::open(directory).error().message, HasSubstr("is in use"));
  process.shared.observations.log = {};
  EXPECT_EQ(WithdrawalLog::open(directory).value().get_tree(), tree);
}

TEST_F(WatcherTest, OnlyAProcessThatIsNotBehindSaysThatAWithdrawalIsNotPublished) {
  const auto fetch_status = [&] {
    EXPECT_TRUE(poll());
    return answer_request(process.shared, {.method = "GET", .path = "/v1/withdrawals/" + std::string(32, '1')}).status;
  };
  view.sets[Epoch(2)] = {{process.shared.consensus_keys[0].get_public_key()}};
  EXPECT_EQ(fetch_status(), 503);
  view.is_live = true;
  EXPECT_EQ(fetch_status(), 404);
  contract.history.checkpoints = {{1, {7}}};
  EXPECT_EQ(fetch_status(), 503);
}

TEST_F(WatcherTest, AProcessWithAnOldEvmHeadReportsOnlyAPaidWithdrawal) {
  view.withdrawals = make_withdrawals(1);
  view.withdrawal_count = 1;
  const Hash leaf = protocol::compute_hash(view.withdrawals[0]);
  crypto::MerkleAccumulator tree;
  tree.append(leaf);
  view.withdrawal_root = tree.get_root();
  const auto fetch_status = [&](uint64_t head_time_s) {
    contract.head.time_s = head_time_s;
    EXPECT_TRUE(poll());
    const auto& [id, amount, destination] = view.withdrawals[0];
    return answer_request(process.shared, {.method = "GET", .path = "/v1/withdrawals/" + to_hex(id)}).status;
  };
  EXPECT_EQ(fetch_status(UINT32_MAX), 200);
  EXPECT_EQ(fetch_status(1'000), 503);
  contract.history.payments[leaf] = {test_amount_micro_usd};
  EXPECT_EQ(fetch_status(1'000), 200);
}

TEST_F(WatcherTest, ARecoveryTakesOnlyThePresentKeysOfALiveValidator) {
  EXPECT_THAT(create_client().fetch_live_view(0s).error().message, HasSubstr("may have retired keys"));
  view.is_live = true;
  const BridgeSet present_set = create_client().fetch_live_view().value().sets.rbegin()->second;
  EXPECT_TRUE(check_recovery_keys({.next_set = make_set(9)}, present_set));
  EXPECT_THAT(check_recovery_keys({.next_set = {{{7}}}}, present_set).error().message, HasSubstr("present set lacks"));
}

TEST(SharedState, AProblemsCauseHasNoControlCharacter) {
  TestProcess process;
  process.shared.report_outcome("evm", make_error("a\nb\x1b"));
  EXPECT_EQ(process.shared.problems["evm"], "a?b?");
}

// The contract has a checkpoint that the validator lacks.
class UnknownCheckpointTest : public WatcherTest {
 protected:
  UnknownCheckpointTest() {
    contract.summary.dispute_s = 1;
    contract.history.checkpoints = {{5, {7}}};
  }

  // Returns which of the two statements the process signs after a quarter of the dispute period.
  std::string find_signed_veto() {
    std::ignore = poll();
    std::this_thread::sleep_for(250ms);
    std::ignore = poll();
    if (process.shared.sign_statement({StatementKind::lock})) return "lock";
    return process.shared.sign_statement({StatementKind::hold}) ? "hold" : "none";
  }

  const protocol::PublicKey own_key = process.shared.consensus_keys[0].get_public_key();
};

TEST_F(UnknownCheckpointTest, OnlyAMemberThatExecutesNewBlocksLocksAndAnyOtherHolds) {
  view.sets[Epoch(2)] = {{own_key}};
  view.is_current = false;
  EXPECT_EQ(find_signed_veto(), "hold");
  view.is_current = true;
  EXPECT_EQ(find_signed_veto(), "hold");
  view.is_live = true;
  EXPECT_EQ(find_signed_veto(), "lock");
}

TEST_F(UnknownCheckpointTest, AValidatorOutsideTheSetHoldsUnlessItsOperatorAskedToLeave) {
  view.is_live = true;
  EXPECT_EQ(find_signed_veto(), "hold");
  view.resigned_keys = {own_key};
  EXPECT_EQ(find_signed_veto(), "none");
}

TEST_F(UnknownCheckpointTest, AResignationOutlastsTheValidatorItsDiskAndTheProcess) {
  view.resigned_keys = {own_key};
  EXPECT_EQ(find_signed_veto(), "none");
  view.resigned_keys.clear();
  view.sets[Epoch(2)] = {{own_key}};
  EXPECT_EQ(find_signed_veto(), "none");
  restart_without_validator();
  EXPECT_EQ(find_signed_veto(), "none");
}

TEST_F(UnknownCheckpointTest, ALeaverThatStopsBeforeItsEpochEndsHoldsNothing) {
  view.resigned_keys = {own_key};
  view.sets[Epoch(2)] = {{own_key}};
  view.is_live = true;
  EXPECT_EQ(find_signed_veto(), "lock");
  restart_without_validator();
  EXPECT_EQ(find_signed_veto(), "none");
}

TEST_F(UnknownCheckpointTest, TheTimersOutlastTheProcess) {
  EXPECT_EQ(find_signed_veto(), "hold");
  ASSERT_TRUE(watcher->store_timers());
  restart_without_validator();
  watcher->update_verdict();
  EXPECT_TRUE(observations.hold_reason);
}

TEST_F(UnknownCheckpointTest, AStoredResignationCountsNeitherForAnotherKeyNorForALiveMember) {
  process.shared.membership.resigned_key = protocol::PublicKey{9};
  EXPECT_EQ(find_signed_veto(), "hold");
  process.shared.membership.resigned_key = own_key;
  view.sets[Epoch(2)] = {{own_key}};
  view.is_live = true;
  EXPECT_EQ(find_signed_veto(), "lock");
}

TEST_F(WatcherTest, ADamagedMembershipFileIsReplacedAndPeersOutlastARestart) {
  ASSERT_TRUE(launch::replace_text_file(process.directory.get_path() / "membership", "00"));
  watcher.emplace(process.shared, create_client());
  EXPECT_THAT(process.shared.problems["membership"], HasSubstr("is damaged"));
  view.reports[1].url = "http://127.0.0.1:1";
  EXPECT_TRUE(poll());
  EXPECT_FALSE(process.shared.problems.contains("membership"));
  restart_without_validator();
  EXPECT_THAT(process.shared.list_peer_urls(), testing::ElementsAre("http://127.0.0.1:1"));
}

TEST_F(UnknownCheckpointTest, AProcessWhoseValidatorNeverAnswersHolds) {
  validator.reset();
  EXPECT_EQ(find_signed_veto(), "hold");
}

TEST_F(WatcherTest, AnotherChainsContractIsRefused) {
  contract.summary.identity.chain_id = {1};
  EXPECT_THAT(poll().error().message, HasSubstr("the contract is for the chain"));
  EXPECT_FALSE(process.shared.sign_statement({StatementKind::checkpoint, 0, 0, view.withdrawal_root}));
}

}  // namespace
}  // namespace tuvalo::bridge
