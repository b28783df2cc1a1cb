// The live path, restarts from the local disk, storage failures and reads.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "ledger/cluster_testing.hpp"

namespace tuvalo::ledger {
namespace {

using namespace catch_up;
using namespace protocol;

class LedgerTest : public testing::Test {
 protected:
  bool wait_until_all_current() {
    return cluster.run_until([&] { return std::ranges::all_of(cluster.validators, &TestValidator::is_current); });
  }

  void restart_and_halt() {
    cluster.is_halted = true;
    cluster.run_for(2s);
    validator.kill();
    validator.start();
    ASSERT_TRUE(wait_until_all_current());
  }

  void lose_result_votes() {
    cluster.filter_message = [](ValidatorIndex, ValidatorIndex, Message& message) {
      return std::holds_alternative<ResultVote>(message) ? std::nullopt : std::optional<Duration>(1ms);
    };
  }

  // The heights of one page, each checked against its certificate.
  std::optional<std::vector<Height>> read_page(size_t trader_index, Height after, size_t max_count) {
    std::optional<std::vector<Height>> heights;
    bool is_read = false;
    validator.ledger->read_updates(chain.get_account_id(trader_index), after, max_count, [&](const auto& page) {
      is_read = true;
      EXPECT_TRUE(page || page.error() == UpdatesFailure::not_stored);
      if (!page) return;
      heights.emplace();
      for (const auto& [certificate, proven] : *page) {
        EXPECT_TRUE(proven.is_under_root(certificate.header.update_root));
        heights->push_back(proven.update.height);
      }
    });
    EXPECT_TRUE(cluster.run_until([&] { return is_read; }));
    return heights;
  }

  std::optional<Height> read_update_height(const AccountId& account, Height height) {
    std::vector<std::optional<Height>> heights;
    validator.ledger->read_update_heights({account}, height, [&](auto result) { heights = std::move(result); });
    EXPECT_TRUE(cluster.run_until([&] { return !heights.empty(); }));
    return heights.at(0);
  }

  TestCluster cluster;
  TradingChain& chain = cluster.chain;
  TestValidator& validator = cluster.validators[3];
};

TEST_F(LedgerTest, CertifiesAndStoresEveryBlockAcrossEpochsWithoutFetching) {
  cluster.run_to_height(250);
  for (const TestValidator& each : cluster.validators) {
    EXPECT_TRUE(each.is_current());
    EXPECT_TRUE(each.has_all_history());
    EXPECT_EQ(each.quorum_height, Height(250));
    EXPECT_EQ(each.newest_epoch, Epoch(3));
    EXPECT_EQ(each.sent_vote_count, 3 * 250);
    EXPECT_EQ(each.get_counters().fetched_block_count, 0);
    EXPECT_GE(each.get_counters().taken_snapshot_count, 250 / TradingChain::snapshot_blocks);
  }
}

// The replayed blocks hold a heartbeat of every account, without which no read could be proven.
TEST_F(LedgerTest, RestartInAHaltJustAfterASnapshotHeightReplaysAHeartbeatPeriod) {
  cluster.run_to_height(2 * TradingChain::snapshot_blocks + 10);
  cluster.is_halted = true;
  cluster.run_for(2s);
  validator.kill();
  validator.start();
  ASSERT_TRUE(wait_until_all_current());
  EXPECT_EQ(validator.get_counters().replayed_block_count, TradingChain::snapshot_blocks + 10);
}

TEST_F(LedgerTest, RestartReplaysOnlyTheBlocksAfterTheNewestSnapshot) {
  cluster.run_to_height(2 * TradingChain::snapshot_blocks + 20);
  cluster.is_halted = true;
  cluster.run_for(2s);
  validator.kill();
  validator.start();
  EXPECT_FALSE(validator.ledger->get_status().is_caught_up);
  ASSERT_TRUE(wait_until_all_current());
  EXPECT_EQ(validator.get_counters().replayed_block_count, 20);
  EXPECT_EQ(validator.get_counters().fetched_block_count, 0);
}

TEST_F(LedgerTest, BlockFinalizedJustBeforeAHaltBecomesCertifiedAfterLostVotes) {
  cluster.run_to_height(20);
  lose_result_votes();
  cluster.run_to_height(23);
  cluster.is_halted = true;
  cluster.run_for(1s);
  EXPECT_EQ(validator.ledger->get_status().executed_height, Height(23));
  EXPECT_EQ(validator.ledger->get_status().certified_height, Height(20));
  cluster.filter_message = nullptr;
  EXPECT_TRUE(wait_until_all_current());
}

TEST(LedgerPowerLossTest, PowerLossEverywhereLosesNoFinalizedBlock) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(seed);
    TestCluster cluster;
    cluster.run_to_height(TradingChain::snapshot_blocks - 12 + 4 * seed);
    cluster.is_halted = true;
    for (TestValidator& validator : cluster.validators) {
      validator.kill();
      validator.disk->lose_power(seed * 4 + (&validator == &cluster.validators[0]));
      validator.start();
    }
    EXPECT_TRUE(cluster.run_until([&] {
      return std::ranges::all_of(cluster.validators, [](const TestValidator& validator) {
        return validator.is_current() && validator.has_all_history();
      });
    }));
  }
}

TEST_F(LedgerTest, ValidatorWithAWrongResultStopsServingAndResynchronizes) {
  for (const uint64_t height : {20, 140}) {
    validator.wrong_verdict_height = Height(height);
    const uint64_t mismatch_count = validator.get_counters().result_mismatch_count;
    ASSERT_TRUE(cluster.run_until([&] { return validator.get_counters().result_mismatch_count > mismatch_count; }));
    EXPECT_FALSE(validator.ledger->get_status().is_caught_up);
    EXPECT_EQ(validator.ledger->get_status().certified_height, Height(height - 1));
    ASSERT_TRUE(wait_until_all_current());
    EXPECT_EQ(validator.get_counters().result_mismatch_count, mismatch_count + 1);
  }
  EXPECT_TRUE(cluster.run_until([&] { return validator.has_all_history(); }));
  EXPECT_TRUE(cluster.validators[0].equivocations.empty());
}

TEST_F(LedgerTest, RestartNeverSignsASecondRootForAHeight) {
  cluster.run_to_height(19);
  cluster.is_halted = true;
  lose_result_votes();
  validator.wrong_verdict_height = Height(20);
  cluster.add_block();
  cluster.run_for(2s);
  validator.kill();
  validator.wrong_verdict_height.reset();
  validator.start();
  cluster.run_for(2s);
  EXPECT_EQ(validator.ledger->get_status().executed_height, Height(20));
  EXPECT_EQ(validator.sent_vote_count, 0);
}

TEST_F(LedgerTest, FullDiskAndFailedSyncAreFatalAndLoseNothing) {
  for (const bool is_disk_full : {true, false}) {
    cluster.run_to_height(chain.get_height().value + 30);
    if (is_disk_full) {
      validator.disk->set_capacity_bytes(validator.disk->get_used_bytes());
    } else {
      validator.disk->fail_syncs_after(3);
    }
    ASSERT_TRUE(cluster.run_until([&] { return validator.fatal_error.has_value(); }));
    EXPECT_THAT(validator.fatal_error->message, testing::HasSubstr("/data/"));
    bool is_synced = false;
    validator.ledger->sync_log([&] { is_synced = true; });
    cluster.run_for(1s);
    EXPECT_FALSE(is_synced);

    validator.kill();
    validator.disk->set_capacity_bytes(UINT64_MAX);
    validator.disk->fail_syncs_after(std::nullopt);
    validator.disk->lose_power(1);
    validator.start();
    EXPECT_TRUE(cluster.run_until([&] { return validator.is_current() && validator.has_all_history(); }));
  }
}

TEST_F(LedgerTest, DataDirectoryOfAnotherChainIsRefused) {
  cluster.run_to_height(40);
  validator.kill();
  chain.genesis.name = "another";
  EXPECT_THAT([&] { validator.start(); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("another genesis")));
}

TEST_F(LedgerTest, SmallBatchIsWrittenWithTheNextFinalBlockAndNotAtATick) {
  cluster.run_to_height(20);
  cluster.is_halted = true;
  cluster.run_for(1s);
  const protocol::BatchHeader header{.lane = 1, .sequence = 1000};
  const auto batch = std::make_shared<const protocol::Batch>(protocol::Batch{protocol::Hashed(header)});
  const auto is_written = [&] { return validator.ledger->get_batch_log().find_pending_batch(batch->header.hash); };
  validator.ledger->append_batch(batch);
  cluster.run_for(100ms);
  EXPECT_FALSE(is_written());
  validator.ledger->on_block_finalized(cluster.chain.get_block(cluster.chain.get_height()).block);
  cluster.run_for(100ms);
  EXPECT_TRUE(is_written());
}

TEST_F(LedgerTest, BodiesStayUnderTheirCap) {
  constexpr uint64_t max_bytes = 4 << 20;
  validator.kill();
  validator.options.log.max_bytes = max_bytes;
  validator.start();
  cluster.is_halted = true;
  uint64_t largest_size = 0;
  for (size_t index = 0; index < 800; ++index) {
    cluster.add_block(40);
    cluster.run_for(50ms);
    largest_size = std::max(largest_size, validator.ledger->get_batch_log().get_size_bytes());
  }
  EXPECT_GT(cluster.validators[0].ledger->get_batch_log().get_size_bytes(), 3 * max_bytes);
  EXPECT_LE(largest_size, max_bytes);
  EXPECT_TRUE(validator.has_all_history());
}

TEST_F(LedgerTest, LeavesOutlastPrunedBodiesAndARestart) {
  validator.kill();
  validator.options.log.max_bytes = 4 << 20;
  validator.start();
  cluster.is_halted = true;
  for (size_t index = 0; index < 400; ++index) {
    cluster.add_block(40);
    cluster.run_for(50ms);
  }
  validator.kill();
  validator.start();
  const Height height(80);
  ASSERT_FALSE(validator.ledger->get_result_store().get_full_block(height, validator.ledger->get_batch_log()));
  std::vector<LeafPrefix> expected;
  for (const auto& [batch, verdict] : chain.get_block(height).batches) {
    const auto key = chain.epoch_keys.find_key(Epoch(batch->body.orders.entries.key_epoch));
    for (const crypto::OrderFingerprint& fingerprint : key->decrypt_batch(batch->body).list_fingerprints())
      expected.push_back(get_leaf_prefix(compute_promise_leaf(fingerprint)));
  }
  ASSERT_GE(expected.size(), 40);
  EXPECT_EQ(validator.ledger->get_leaf_store().get_leaves(height).value(), expected);
}

TEST_F(LedgerTest, PagesOfUpdatesAreCompleteForBusyAndQuietAccounts) {
  cluster.run_to_height(140);
  // Afterwards the heights up to the snapshot are only in the store, and the rest in memory too.
  restart_and_halt();
  for (size_t trader_index = 0; trader_index < TradingChain::trader_count; ++trader_index) {
    std::vector<Height> heights;
    while (true) {
      const auto page = read_page(trader_index, heights.empty() ? Height(0) : heights.back(), 7).value();
      EXPECT_LE(page.size(), 7);
      if (page.empty()) break;
      heights.insert(heights.end(), page.begin(), page.end());
    }
    EXPECT_FALSE(heights.empty());
    EXPECT_EQ(heights, chain.get_update_heights(trader_index));
  }
}

TEST_F(LedgerTest, FindsUpdatesAfterAnIdlePeriodLongerThanOneTurnOfReads) {
  chain.first_trading_height = Height(350);
  cluster.run_to_height(730);
  restart_and_halt();
  const Height registration_height = chain.get_update_heights(0).front();
  EXPECT_EQ(read_page(0, registration_height, 2), (std::vector{Height(350), Height(351)}));
}

TEST_F(LedgerTest, EveryUpdateOfALongGapIsServedAfterADiskReplacementWithTwoReadsEach) {
  cluster.run_to_height(1'200);
  validator.kill();
  validator.disk = std::make_unique<storage::MemoryFileSystem>();
  validator.start();
  ASSERT_TRUE(cluster.run_until([&] { return validator.has_all_history(); }));
  restart_and_halt();
  // Its updates are too many to follow again for each page, and too far apart to scan for.
  constexpr size_t trader_index = 3;
  const std::vector<Height> expected = chain.get_update_heights(trader_index);
  const uint64_t start_bytes = validator.disk->get_read_byte_count();
  std::vector<Height> heights{expected.front()};
  while (heights.size() < expected.size()) {
    const std::vector<Height> page = read_page(trader_index, heights.back(), 8).value();
    ASSERT_EQ(page.size(), std::min<size_t>(8, expected.size() - heights.size()));
    heights.insert(heights.end(), page.begin(), page.end());
  }
  EXPECT_EQ(heights, expected);
  // Reading an update takes one chunk of 32 KiB. The third covers directories and the scrub.
  EXPECT_LT(validator.disk->get_read_byte_count() - start_bytes, expected.size() * 3 * (32 << 10));
}

TEST_F(LedgerTest, ASlowSearchAnswersBusyAndContinuesInTheBackground) {
  chain.first_trading_height = Height(700);
  cluster.run_to_height(1'500);
  restart_and_halt();
  const Height registration_height = chain.get_update_heights(0).front();
  std::optional<UpdatesPage> page;
  const auto read_slowly = [&] {
    page.reset();
    validator.ledger->read_updates(chain.get_account_id(0), registration_height, 2,
                                   [&](UpdatesPage result) { page = std::move(result); });
    ASSERT_TRUE(cluster.run_until([&] { return page.has_value(); }));
  };
  validator.archive_runner.delay = 300ms;
  read_slowly();
  ASSERT_FALSE(*page);
  EXPECT_EQ(page->error(), UpdatesFailure::busy);
  cluster.run_for(2s);
  read_slowly();
  ASSERT_EQ(page->value().size(), 2);
  EXPECT_EQ(page->value().front().update.update.height, Height(700));
}

TEST_F(LedgerTest, UpdatesBelowAHoleAreServedAndNoneAcrossIt) {
  cluster.run_to_height(200);
  cluster.is_halted = true;
  cluster.run_for(2s);
  for (TestValidator& each : cluster.validators)
    ASSERT_TRUE(each.disk->remove_file("/data/results/updates/000000000096.heights"));
  restart_and_halt();
  EXPECT_EQ(read_page(3, Height(64), 8), (std::vector{Height(72), Height(80), Height(88)}));
  EXPECT_EQ(read_page(3, Height(88), 8), std::nullopt);
  EXPECT_EQ(read_page(3, Height(120), 2), (std::vector{Height(128), Height(136)}));
}

TEST_F(LedgerTest, FloodOfReadsIsRefusedAndDoesNotDelayBlocks) {
  cluster.run_to_height(100);
  size_t answered_count = 0;
  size_t refused_count = 0;
  for (size_t index = 0; index < 30'000; ++index) {
    validator.ledger->read_updates(chain.get_account_id(0), Height(90), 1, [&](const UpdatesPage& page) {
      EXPECT_TRUE(page || page.error() == UpdatesFailure::busy);
      ++(page ? answered_count : refused_count);
    });
  }
  cluster.run_to_height(105);
  EXPECT_TRUE(validator.has_all_history());
  ASSERT_TRUE(cluster.run_until([&] { return answered_count + refused_count == 30'000; }));
  EXPECT_GT(answered_count, 0);
  EXPECT_GT(refused_count, 0);
}

TEST_F(LedgerTest, AccountReadsSeeOnlyCertifiedBlocksAndAvoidTheExecutionRunner) {
  cluster.run_to_height(20);
  lose_result_votes();
  cluster.run_to_height(23);
  cluster.is_halted = true;
  const size_t task_count = validator.execution_runner.task_count;
  std::optional<Height> height;
  validator.ledger->read_certified_state([&](const execution::State* state) { height = state->get_height(); });
  EXPECT_EQ(read_page(0, Height(19), 7), std::vector{Height(20)});
  EXPECT_EQ(read_update_height(chain.get_account_id(0), Height(20)), Height(20));
  EXPECT_EQ(height, Height(20));
  EXPECT_EQ(validator.execution_runner.task_count, task_count);
}

TEST_F(LedgerTest, UpdateHeightIsExactOrUnknown) {
  validator.kill();
  validator.options.update_retention_blocks = 80;
  validator.start();
  cluster.run_to_height(250);
  restart_and_halt();
  EXPECT_EQ(read_update_height(chain.get_account_id(0), Height(240)), Height(240));
  EXPECT_EQ(read_update_height(chain.get_account_id(4), Height(239)), Height(224));
  EXPECT_EQ(read_update_height(chain.get_account_id(7), Height(250)), Height(128));
  EXPECT_EQ(read_update_height(AccountId{1}, Height(250)), Height(0));
  EXPECT_EQ(read_update_height(chain.get_account_id(0), Height(251)), std::nullopt);
  // These need pruned updates.
  EXPECT_EQ(read_update_height(chain.get_account_id(0), Height(50)), std::nullopt);
  EXPECT_EQ(read_page(0, Height(50), 7), std::nullopt);
  EXPECT_EQ(read_page(7, Height(50), 7), std::nullopt);
}

TEST_F(LedgerTest, StuckSyncOfTheBatchLogIsReported) {
  cluster.run_to_height(80);
  EXPECT_FALSE(validator.ledger->get_status().is_log_stuck);
  const Duration normal_delay = std::exchange(validator.log_runner.delay, 5s);
  cluster.run_for(4s);
  EXPECT_TRUE(validator.ledger->get_status().is_log_stuck);
  validator.log_runner.delay = normal_delay;
  cluster.run_for(2s);
  EXPECT_FALSE(validator.ledger->get_status().is_log_stuck);
}

TEST_F(LedgerTest, FloodOfOneAccountsReadsDoesNotDelayAnother) {
  cluster.run_to_height(100);
  for (size_t index = 0; index < 30'000; ++index)
    validator.ledger->read_update_heights({AccountId{static_cast<uint8_t>(index)}, chain.get_account_id(0)}, Height(90),
                                          [](const auto&) {});
  const Instant start_time = cluster.get_now();
  EXPECT_EQ(read_update_height(chain.get_account_id(1), Height(91)), Height(90));
  EXPECT_EQ(read_page(1, Height(90), 1), std::vector{Height(92)});
  EXPECT_LT(cluster.get_now() - start_time, 20ms);
}

TEST_F(LedgerTest, RepeatedAccountIsSearchedOnce) {
  cluster.run_to_height(300);
  std::vector<std::optional<Height>> heights;
  // A search for each copy would use up the turn's reads from the store.
  validator.ledger->read_update_heights(std::vector(100, chain.get_account_id(0)), Height(20),
                                        [&](auto result) { heights = std::move(result); });
  ASSERT_TRUE(cluster.run_until([&] { return !heights.empty(); }));
  EXPECT_EQ(heights, std::vector<std::optional<Height>>(100, Height(20)));
}

}  // namespace
}  // namespace tuvalo::ledger
