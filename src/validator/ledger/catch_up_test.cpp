// Catching up from peers, some of which lie, are slow or die.
#include <gtest/gtest.h>

#include "ledger/cluster_testing.hpp"
#include "util/overloaded.hpp"

namespace tuvalo::ledger {
namespace {

using namespace catch_up;
using namespace protocol;

class CatchUpTest : public testing::Test {
 protected:
  void restart_on_empty_disk() {
    validator.kill();
    validator.disk = std::make_unique<storage::MemoryFileSystem>();
    validator.start();
  }

  // Until it is caught up, the validator must not claim to be.
  bool wait_until_recovered() {
    bool is_stale = false;
    return cluster.run_until([&] {
      const LedgerStatus status = validator.ledger->get_status();
      is_stale |= status.is_caught_up && status.executed_height + 8 < cluster.chain.get_height();
      return validator.is_current() && validator.has_all_history();
    }) && !is_stale;
  }

  void restart_all(const std::function<void(LedgerOptions&)>& change_options) {
    for (TestValidator& each : cluster.validators) {
      each.kill();
      change_options(each.options);
      each.start();
    }
  }

  template <class Reply>
  void count_replies(size_t& reply_count, Duration delay = 1ms) {
    cluster.filter_message = [&reply_count, delay](ValidatorIndex, ValidatorIndex, Message& message) {
      reply_count += std::holds_alternative<Reply>(message);
      return std::holds_alternative<Reply>(message) ? delay : 1ms;
    };
  }

  TestCluster cluster;
  TestValidator& validator = cluster.validators[3];
};

TEST_F(CatchUpTest, ShortOutageIsFilledWithCertifiedBlocksOfAnySize) {
  cluster.run_to_height(20);
  validator.kill();
  cluster.add_block(12'000);
  cluster.run_to_height(50);
  validator.start();
  ASSERT_TRUE(wait_until_recovered());
  EXPECT_GE(validator.get_counters().fetched_block_count, 30);
  EXPECT_EQ(validator.get_counters().downloaded_snapshot_count, 0);
}

TEST_F(CatchUpTest, EmptyDiskTakesASnapshotAndSignsNothingOld) {
  cluster.run_to_height(330);
  restart_on_empty_disk();
  ASSERT_TRUE(cluster.run_until([&] { return validator.ledger->get_status().executed_height >= Height(330); }));
  EXPECT_EQ(validator.sent_vote_count, 0);
  ASSERT_TRUE(wait_until_recovered());
  EXPECT_EQ(validator.get_counters().downloaded_snapshot_count, 1);
  EXPECT_EQ(validator.newest_epoch, cluster.validators[0].newest_epoch);

  // A quorum now needs its signature, and its own next snapshot is the same as the others'.
  cluster.validators[0].kill();
  cluster.run_to_height(490);
  EXPECT_EQ(cluster.validators[1].quorum_height, Height(490));
  cluster.validators[0].disk = std::make_unique<storage::MemoryFileSystem>();
  cluster.validators[1].kill();
  cluster.validators[0].start();
  EXPECT_TRUE(cluster.run_until([&] { return cluster.validators[0].is_current(); }));
}

TEST_F(CatchUpTest, ReplayDoesNotOutrunTheForkCheckOfASnapshot) {
  cluster.run_to_height(330);
  size_t reply_count = 0;
  count_replies<ForkCheckReply>(reply_count, 60ms);
  auto old_disk = validator.disk->copy_disk();
  cluster.run_to_height(330 + 5 * TradingChain::snapshot_blocks);
  validator.kill();
  validator.disk = std::move(old_disk);
  validator.start();
  ASSERT_TRUE(wait_until_recovered());
  EXPECT_GT(reply_count, 0);
  EXPECT_EQ(validator.get_counters().downloaded_snapshot_count, 1);
  EXPECT_LT(validator.get_counters().fetched_block_count, 3 * TradingChain::snapshot_blocks);
}

TEST_F(CatchUpTest, NextSnapshotDuringADownloadCausesNoSecondDownload) {
  // No epoch adds a snapshot between the fourth and the fifth.
  cluster.run_to_height(5 * TradingChain::snapshot_blocks - 2);
  size_t chunk_count = 0;
  count_replies<ChunkReply>(chunk_count, 5ms);
  cluster.is_halted = true;
  restart_on_empty_disk();
  ASSERT_TRUE(cluster.run_until([&] { return chunk_count > 0; }));
  cluster.add_block();
  cluster.add_block();
  cluster.filter_message = [](ValidatorIndex, ValidatorIndex, Message& message) -> Duration {
    return std::holds_alternative<ChunkReply>(message) || std::holds_alternative<BlockReply>(message) ? 50ms : 1ms;
  };
  ASSERT_TRUE(wait_until_recovered());
  EXPECT_EQ(validator.get_counters().downloaded_snapshot_count, 1);
  EXPECT_GE(validator.get_counters().fetched_block_count, TradingChain::snapshot_blocks - 2);
}

TEST_F(CatchUpTest, OldDiskCatchesUpWhileTheChainIsHalted) {
  cluster.run_to_height(70);
  auto old_disk = validator.disk->copy_disk();
  cluster.run_to_height(5 * TradingChain::snapshot_blocks);
  cluster.is_halted = true;
  validator.kill();
  validator.disk = std::move(old_disk);
  validator.start();
  EXPECT_TRUE(wait_until_recovered());
}

TEST_F(CatchUpTest, IsolatedValidatorNeverClaimsToBeCaughtUp) {
  cluster.run_to_height(30);
  cluster.is_halted = true;
  cluster.filter_message = [](ValidatorIndex sender, ValidatorIndex, Message&) {
    return sender == 0 ? std::optional<Duration>(1ms) : std::nullopt;
  };
  validator.kill();
  validator.start();
  EXPECT_FALSE(cluster.run_until([&] { return validator.ledger->get_status().is_caught_up; }, 5s));
}

TEST_F(CatchUpTest, NewcomerNeedsNoEarlierEpochKey) {
  validator.kill();
  cluster.run_to_height(30);
  validator.first_key_epoch = Epoch(2);
  restart_on_empty_disk();
  ASSERT_TRUE(cluster.run_until([&] { return validator.is_current(); }));
  EXPECT_EQ(cluster.chain.get_block(cluster.chain.get_height()).block->epoch, Epoch(2));
}

TEST_F(CatchUpTest, EpochProofsAreNotRequestedAgainWhileTheyArrive) {
  cluster.run_to_height(130);
  size_t reply_count = 0;
  count_replies<EpochProofReply>(reply_count, 3s);
  restart_on_empty_disk();
  for (Duration age = 0ms; age < 2900ms; age += 100ms) {
    for (const ValidatorIndex peer : {0, 1, 2}) validator.ledger->on_partial_frame(peer, age);
    cluster.run_for(100ms);
  }
  EXPECT_EQ(reply_count, 3);
  EXPECT_TRUE(wait_until_recovered());
}

TEST_F(CatchUpTest, PrunedBodiesLeadToASnapshot) {
  cluster.run_to_height(100);
  validator.kill();
  cluster.run_to_height(130);
  cluster.filter_message = [](ValidatorIndex, ValidatorIndex, Message& message) {
    auto* reply = std::get_if<BlockReply>(&message);
    if (reply != nullptr && reply->request.height <= Height(120)) *reply = {reply->request};
    return 1ms;
  };
  validator.start();
  ASSERT_TRUE(wait_until_recovered());
  EXPECT_EQ(validator.get_counters().downloaded_snapshot_count, 1);
}

TEST_F(CatchUpTest, HistoryLargerThanAReplyIsBackfilled) {
  restart_all([](LedgerOptions& options) { options.snapshot_chunk_bytes = reply_bytes; });
  cluster.run_to_height(10);
  cluster.add_block(60'000);
  cluster.run_to_height(130);
  restart_on_empty_disk();
  EXPECT_TRUE(wait_until_recovered());
}

TEST_F(CatchUpTest, DamagedFilesAreRepairedFromPeers) {
  cluster.run_to_height(130);
  for (uint64_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    validator.kill();
    for (uint64_t index = 0; index <= seed; ++index) validator.disk->flip_random_bit(100 * seed + index);
    if (seed % 4 == 0) {
      const std::vector<storage::Path> paths = validator.disk->get_paths();
      ASSERT_TRUE(validator.disk->remove_file(paths[seed * 7919 % paths.size()]));
    }
    validator.start();
    ASSERT_TRUE(wait_until_recovered());
    ASSERT_FALSE(validator.fatal_error) << validator.fatal_error->message;
  }
}

TEST_F(CatchUpTest, DamageThatNobodyReadsIsRepairedToo) {
  cluster.run_to_height(130);
  cluster.is_halted = true;
  cluster.run_for(2s);
  for (uint64_t seed = 0; seed < 20; ++seed)
    ASSERT_TRUE(validator.disk->flip_random_bit(seed, "/data/results/outputs"));
  cluster.run_for(10s);
  EXPECT_GT(validator.get_counters().backfilled_height_count, 0);
  for (Height height(1); height <= Height(130); ++height) {
    EXPECT_TRUE(validator.ledger->get_result_store().get_outputs(height)) << height.value;
  }
}

TEST_F(CatchUpTest, DownloadResumesAfterTheClientIsKilled) {
  cluster.run_to_height(130);
  cluster.is_halted = true;
  size_t total_count = 0;
  count_replies<ChunkReply>(total_count, 20ms);
  restart_on_empty_disk();
  ASSERT_TRUE(wait_until_recovered());
  ASSERT_GT(total_count, 30);

  size_t first_count = 0;
  count_replies<ChunkReply>(first_count, 20ms);
  restart_on_empty_disk();
  ASSERT_TRUE(cluster.run_until([&] { return first_count > 24; }));
  validator.kill();
  cluster.run_for(1s);
  size_t second_count = 0;
  count_replies<ChunkReply>(second_count, 20ms);
  validator.start();
  ASSERT_TRUE(wait_until_recovered());
  EXPECT_LE(second_count, total_count - 12);
}

TEST_F(CatchUpTest, DownloadSurvivesTheDeathOfItsServers) {
  cluster.run_to_height(130);
  cluster.is_halted = true;
  size_t chunk_count = 0;
  count_replies<ChunkReply>(chunk_count, 20ms);
  restart_on_empty_disk();
  ASSERT_TRUE(cluster.run_until([&] { return chunk_count > 0; }));
  for (size_t index = 0; index < 3; ++index) cluster.validators[index].kill();
  cluster.run_for(5s);
  EXPECT_EQ(validator.get_counters().downloaded_snapshot_count, 0);
  for (size_t index = 0; index < 2; ++index) cluster.validators[index].start();
  EXPECT_TRUE(wait_until_recovered());
}

TEST_F(CatchUpTest, ADownloadOutlastsTheOfferOfItsSnapshot) {
  cluster.run_to_height(130);
  cluster.filter_message = [&](ValidatorIndex, ValidatorIndex, Message& message) -> Duration {
    auto* reply = std::get_if<BlockReply>(&message);
    if (reply != nullptr && validator.get_counters().downloaded_snapshot_count == 0) *reply = {reply->request};
    return std::holds_alternative<ChunkReply>(message) ? 2s : 1ms;
  };
  restart_on_empty_disk();
  const Height start_height = cluster.chain.get_height();
  ASSERT_TRUE(cluster.run_until([&] { return validator.get_counters().downloaded_snapshot_count > 0; }, 60s));
  EXPECT_GT(cluster.chain.get_height(), start_height + 3 * TradingChain::snapshot_blocks);
  EXPECT_TRUE(wait_until_recovered());
}

TEST_F(CatchUpTest, SlowPeerDoesNotDelayTheDownload) {
  cluster.run_to_height(130);
  cluster.filter_message = [](ValidatorIndex sender, ValidatorIndex, Message& message) -> Duration {
    return sender == 0 && !std::holds_alternative<PeerStatus>(message) ? 2900ms : 1ms;
  };
  restart_on_empty_disk();
  EXPECT_TRUE(cluster.run_until([&] { return validator.is_current(); }, 2500ms));
}

// Validator 0 answers first, and changes one part of everything that it sends.
void falsify_message(Message& message, uint64_t variant) {
  const Overloaded falsify{
      [&](PeerStatus& status) {
        status.finalized_height = status.stored_height = status.executed_height =
            Height(variant % 2 == 0 ? 1'000'000 : 0);
        status.snapshots.push_back({Height(999'000), {1}});
        status.snapshots.push_back(status.snapshots.back());
        status.epoch = Epoch(99);
      },
      [&](ResultVote& vote) { (variant % 2 == 0 ? vote.statement.result_root[0] : vote.signature[0]) ^= 1; },
      [&](EpochProofReply& reply) { ++reply.proofs[0].info.validators[0].stake; },
      [&](ChunkReply& reply) { reply.chunk.push_back(0); },
      [&](ManifestReply& reply) { reply.manifest = std::make_shared<Hashed<SnapshotManifest>>(); },
      [&](HistoryReply& reply) {
        if (!reply.slice.empty()) reply.slice[variant * 7919 % reply.slice.size()] ^= 1;
      },
      [&](BlockReply& reply) {
        if (!reply.head) return;
        if (variant % 3 == 0) reply.head->verdicts[0].invalid_indexes = {0};
        if (variant % 3 == 1) reply.head->certificate.signatures.resize(1);
        if (variant % 3 == 2) reply.batches.push_back(reply.batches.back());
      },
      [](auto& /*request*/) {},
  };
  std::visit(falsify, message);
}

TEST_F(CatchUpTest, LyingPeerChangesNothing) {
  cluster.run_to_height(170);
  uint64_t variant = 0;
  cluster.filter_message = [&](ValidatorIndex sender, ValidatorIndex, Message& message) -> Duration {
    if (sender == 0) falsify_message(message, ++variant);
    return sender == 0 ? 100us : 2ms;
  };
  restart_on_empty_disk();
  ASSERT_TRUE(wait_until_recovered());
  EXPECT_EQ(validator.get_counters().result_mismatch_count, 0);
  const storage::ResultStore& store = validator.ledger->get_result_store();
  for (Height height(1); height <= Height(170); ++height) {
    EXPECT_EQ(store.get_certificate(height).value().header.hash, cluster.chain.get_result(height).header.hash);
    EXPECT_EQ(store.get_outputs(height).value().outputs, cluster.chain.get_result(height).outputs);
  }
}

TEST_F(CatchUpTest, BlockCertifiedByAnEarlierEpochsSetIsRefused) {
  cluster.run_to_height(130);
  validator.kill();
  cluster.run_to_height(135);
  size_t forged_count = 0;
  cluster.filter_message = [&](ValidatorIndex sender, ValidatorIndex, Message& message) -> Duration {
    auto* reply = std::get_if<BlockReply>(&message);
    if (sender != 0 || reply == nullptr || !reply->head) return 2ms;
    ++forged_count;
    Block block = *reply->head->block;
    ResultHeader header = reply->head->certificate.header;
    header.epoch = block.epoch = Epoch(1);
    reply->head->block = std::make_shared<Hashed<Block>>(block);
    header.block_hash = reply->head->block->hash;
    ResultCertificate& certificate = reply->head->certificate = {Hashed(header)};
    const Hash signed_hash = compute_signing_hash(cluster.chain.chain_id, certificate.get_statement());
    for (ValidatorIndex signer = 0; signer < 2; ++signer) {
      certificate.signatures.push_back({signer, cluster.chain.validator_keys[signer].sign(signed_hash)});
    }
    return 100us;
  };
  validator.start();
  EXPECT_TRUE(wait_until_recovered());
  EXPECT_GT(forged_count, 0);
}

TEST_F(CatchUpTest, RandomlyCorruptedMessagesOfOnePeerChangeNothing) {
  cluster.run_to_height(130);
  crypto::SeededRandom random(1);
  cluster.filter_message = [&](ValidatorIndex sender, ValidatorIndex, Message& message) -> Duration {
    if (sender != 0 || random.generate_u64() % 4 == 0) return 1ms;
    Bytes encoding = encode(message);
    // Counts and indexes are near the start.
    const size_t range = random.generate_u64() % 2 == 0 ? std::min<size_t>(24, encoding.size()) : encoding.size();
    encoding[random.generate_u64() % range] ^= 1 << random.generate_u64() % 8;
    if (Result<Message> corrupted = decode<Message>(encoding)) message = std::move(*corrupted);
    return 100us;
  };
  for (const size_t index : {3, 0, 2, 0, 1, 0, 3}) {
    TestValidator& restarted = cluster.validators[index];
    restarted.kill();
    restarted.disk = std::make_unique<storage::MemoryFileSystem>();
    restarted.start();
    // What validator 0 asks for is corrupted too, so only the others must recover.
    cluster.run_for(2s);
    ASSERT_TRUE(
        cluster.run_until([&] { return index == 0 || (restarted.is_current() && restarted.has_all_history()); }));
  }
}

TEST_F(CatchUpTest, RecoversWhileAThirdOfAllMessagesIsLost) {
  cluster.run_to_height(130);
  crypto::SeededRandom random(1);
  cluster.filter_message = [&](ValidatorIndex, ValidatorIndex, Message&) {
    return random.generate_u64() % 3 == 0 ? std::nullopt : std::optional<Duration>(1ms);
  };
  validator.kill();
  cluster.run_to_height(160);
  validator.start();
  EXPECT_TRUE(cluster.run_until([&] { return validator.is_current(); }, 60s));
}

TEST_F(CatchUpTest, FloodOfRequestsIsLimitedInBytesAndStarvesNoOtherPeer) {
  constexpr uint64_t bytes_per_second = 4 << 20;
  restart_all([](LedgerOptions& options) { options.max_served_bytes_per_second = bytes_per_second; });
  cluster.run_to_height(10);
  cluster.add_block(500);
  cluster.run_to_height(130);
  restart_on_empty_disk();
  const Instant start_time = cluster.get_now();
  ASSERT_TRUE(cluster.run_until([&] {
    for (const size_t server : {1, 2}) cluster.validators[server].ledger->on_message(0, BlockRequest{Height(11)});
    return validator.is_current() && cluster.get_now() > start_time + 3s;
  }));
  const double allowed_bytes = bytes_per_second * std::chrono::duration<double>(cluster.get_now() - start_time).count();
  EXPECT_GT(cluster.validators[1].get_counters().served_bytes, allowed_bytes / 2);
  EXPECT_LT(cluster.validators[1].get_counters().served_bytes, allowed_bytes * 1.1);
}

}  // namespace
}  // namespace tuvalo::ledger
