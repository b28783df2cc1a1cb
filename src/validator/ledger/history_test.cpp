// Backfill, and the status that tells an operator when the next disk may be replaced.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "ledger/cluster_testing.hpp"
#include "storage/damage_testing.hpp"
#include "storage/format.hpp"
#include "storage/storage_testing.hpp"

namespace tuvalo::ledger {
namespace {

using namespace catch_up;
using namespace protocol;

class HistoryTest : public testing::Test {
 protected:
  static void replace_disk(TestValidator& target) {
    target.kill();
    target.disk = std::make_unique<storage::MemoryFileSystem>();
    target.start();
  }

  bool wait_until_healthy(const TestValidator& target) {
    return cluster.run_until([&] { return target.is_current() && !target.ledger->get_status().history.is_backfilling; },
                             8s);
  }

  // The peers below `peer_count` answer that they lack `part`.
  void withhold_part(HistoryPart part, ValidatorIndex peer_count) {
    cluster.filter_message = [=](ValidatorIndex sender, ValidatorIndex, Message& message) -> Duration {
      auto* reply = std::get_if<HistoryReply>(&message);
      if (reply != nullptr && reply->request.part == part && sender < peer_count) *reply = {reply->request};
      return sender < peer_count ? 1ms : 3ms;
    };
  }

  // Damages the index entry of the height's outputs.
  static void damage_outputs(TestValidator& target, Height height) {
    const std::string name = storage::format_numbered_name(height.value / 32 * 32, ".heights");
    storage::flip_bit(*target.disk, "/data/results/outputs/" + name, 32 * (1 + height.value % 32));
    EXPECT_FALSE(target.ledger->get_result_store().get_outputs(height));
  }

  // Damages the height on the first validators, and runs until all have noticed.
  void damage_height(Height height, size_t validator_count) {
    for (size_t index = 0; index < validator_count; ++index) damage_outputs(cluster.validators[index], height);
    cluster.run_for(5s);
  }

  TestCluster cluster;
  TestValidator& validator = cluster.validators[3];
};

TEST_F(HistoryTest, ReplacingEveryDiskInTurnLosesNoResultAndNoRetainedUpdate) {
  cluster.run_to_height(1'500);
  size_t request_count = 0;
  cluster.filter_message = [&](ValidatorIndex, ValidatorIndex, Message& message) {
    request_count += std::holds_alternative<HistoryRequest>(message);
    return 1ms;
  };
  for (TestValidator& each : cluster.validators) {
    replace_disk(each);
    ASSERT_TRUE(wait_until_healthy(each));
  }
  EXPECT_LE(request_count, 4 * 20);
  const HistoryStatus status = validator.ledger->get_status().history;
  EXPECT_EQ(status.start_height, Height(1));
  EXPECT_EQ(status.update_start_height, Height(1));
  EXPECT_EQ(status.missing_block_count, 0);

  validator.kill();
  validator.disk->lose_power(1);
  validator.start();
  const storage::ResultStore& store = validator.ledger->get_result_store();
  for (Height height(1); height <= Height(1'500); ++height) {
    const execution::BlockResult& expected = cluster.chain.get_result(height);
    ASSERT_EQ(store.get_block(height).value().block->hash, expected.header.block_hash);
    ASSERT_EQ(store.get_outputs(height).value().outputs, expected.outputs);
    for (const AccountUpdate& update : expected.updates.get_updates()) {
      ASSERT_EQ(store.get_update(height, update.account).value().value().update, encode(update));
    }
  }
}

TEST_F(HistoryTest, ANewDiskIsHealthyOnlyOnceItHoldsWhatNoCheckedArchiveDoes) {
  cluster.run_to_height(2'600);
  cluster.filter_message = [](ValidatorIndex, ValidatorIndex, Message& message) {
    return std::holds_alternative<HistoryReply>(message) ? 400ms : 1ms;
  };
  replace_disk(validator);
  validator.ledger->set_archived_history({.first_needed_height = Height(2'048)});
  const auto get_history = [&] { return validator.ledger->get_status().history; };
  ASSERT_TRUE(cluster.run_until([&] { return validator.is_current() && !get_history().is_backfilling; }, 60s));
  EXPECT_EQ(get_history().start_height, Height(1));
  EXPECT_EQ(get_history().update_start_height, Height(1));
  EXPECT_EQ(get_history().missing_block_count, 0);
  EXPECT_EQ(get_history().first_held_height, Height(0));
}

TEST_F(HistoryTest, HeightsCountAsHeldUntilEveryMemberHasDeniedThem) {
  cluster.run_to_height(300);
  withhold_part(HistoryPart::results, 3);
  const auto withhold = cluster.filter_message;
  cluster.filter_message = [&](ValidatorIndex sender, ValidatorIndex recipient, Message& message) {
    return sender == 2 && std::holds_alternative<HistoryReply>(message) ? std::nullopt
                                                                        : withhold(sender, recipient, message);
  };
  replace_disk(validator);
  cluster.run_for(10s);
  EXPECT_EQ(validator.ledger->get_status().history.first_held_height, Height(0));
  cluster.filter_message = withhold;
  const auto get_history = [&] { return validator.ledger->get_status().history; };
  ASSERT_TRUE(cluster.run_until([&] { return !get_history().is_backfilling; }, 120s));
  EXPECT_GT(get_history().first_held_height, Height(1));
  EXPECT_EQ(get_history().first_held_height, get_history().start_height);
}

TEST_F(HistoryTest, KnownIssueD42AKillLosesTheHeightsThatWaitToBeWritten) {
  cluster.run_to_height(40);
  validator.archive_runner.delay = 200ms;
  cluster.run_for(500ms);
  const Height height = validator.ledger->get_status().certified_height;
  validator.kill();
  validator.start();
  const bool is_stored = validator.ledger->get_result_store().get_certificate(height).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_stored) << "D42: the certified height is lost", "D42: ");
}

// The parameter is whether the stop is clean, and a power loss follows it.
class RestartInHaltTest : public HistoryTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Stops, RestartInHaltTest, testing::Bool());

TEST_P(RestartInHaltTest, KeepsTheCertifiedHeight) {
  const bool is_clean = GetParam();
  for (const uint64_t height : {45, 57}) {
    cluster.run_to_height(height - 1);
    if (is_clean) validator.archive_runner.delay = 30ms;
    const auto get_height = [&] { return validator.ledger->get_status().certified_height; };
    const Height next_height = get_height() + 1;
    ASSERT_TRUE(cluster.run_until([&] { return get_height() >= next_height; }));
    cluster.is_halted = true;
    if (!is_clean) cluster.run_for(10ms);
    const Height certified_height = get_height();
    if (is_clean) storage::require_value(validator.ledger->flush_stores());
    for (TestValidator& each : cluster.validators) each.kill();
    if (is_clean) validator.disk->lose_power(height);
    validator.archive_runner.delay = 100us;
    validator.start();
    EXPECT_TRUE(validator.ledger->get_result_store().get_certificate(certified_height));
    EXPECT_TRUE(cluster.run_until([&] { return get_height() >= certified_height; }));
    for (size_t index = 0; index < 3; ++index) cluster.validators[index].start();
    cluster.is_halted = false;
  }
}

TEST_F(HistoryTest, ArchivedHeightsStayWhileEvidenceCanNeedThem) {
  cluster.run_to_height(1'300);
  validator.ledger->set_archived_history({Height(1'023), Height(1'024)});
  cluster.run_for(3s);
  EXPECT_TRUE(validator.ledger->get_result_store().get_block(Height(1)));
}

// The parameter is a directory of the result store.
class LostFileTest : public HistoryTest, public testing::WithParamInterface<std::string> {
 protected:
  // The file is below the heights that the scrub reads meanwhile, because a restart moves that to the newest.
  void expect_repair(const std::function<void()>& damage_file) {
    validator.kill();
    validator.start();
    ASSERT_TRUE(wait_until_healthy(validator));
    cluster.run_for(3s);
    cluster.filter_message = [](ValidatorIndex, ValidatorIndex, Message& message) {
      return std::holds_alternative<HistoryReply>(message) ? std::nullopt : std::optional<Duration>(1ms);
    };
    damage_file();
    cluster.run_for(4s);
    const HistoryStatus status = validator.ledger->get_status().history;
    EXPECT_TRUE(status.is_backfilling);
    EXPECT_EQ(status.update_start_height, Height(64));
    EXPECT_EQ(status.start_height, Height(GetParam() == "updates" ? 1 : 64));
    cluster.filter_message = nullptr;
    ASSERT_TRUE(wait_until_healthy(validator));
    EXPECT_EQ(validator.ledger->get_status().history.update_start_height, Height(1));
    const storage::ResultStore& store = validator.ledger->get_result_store();
    for (Height height(32); height < Height(64); ++height) {
      const execution::BlockResult& expected = cluster.chain.get_result(height);
      EXPECT_EQ(store.get_certificate(height).value().header.hash, expected.header.hash);
      EXPECT_EQ(store.get_block(height).value().block->hash, expected.header.block_hash);
      EXPECT_EQ(store.get_outputs(height).value().outputs, expected.outputs);
      EXPECT_TRUE(store.get_updates(height));
    }
  }

  const storage::Path path = "/data/results/" + GetParam() + "/000000000032.heights";
};

TEST_P(LostFileTest, IsNoticedAndRepairedOnALiveChain) {
  cluster.run_to_height(40);
  const Bytes older_contents = validator.disk->read_file(path).value();
  cluster.run_to_height(800);
  for (const auto damage : {storage::Damage::outdated, storage::Damage::truncated, storage::Damage::missing}) {
    SCOPED_TRACE(get_name(damage));
    // A repair appends the highest height first, so only a truncation to the index loses that one.
    expect_repair([&] {
      if (damage != storage::Damage::truncated) return damage_file(*validator.disk, path, damage, older_contents);
      Bytes contents = validator.disk->read_file(path).value();
      contents.resize(33 * 32);
      ASSERT_TRUE(validator.disk->replace_file(path, contents));
    });
  }
}

INSTANTIATE_TEST_SUITE_P(HistoryTest, LostFileTest, testing::Values("blocks", "certificates", "outputs", "updates"));

class ForeignFileTest : public LostFileTest {};

TEST_P(ForeignFileTest, IsNoticedAndRepairedOnALiveChain) {
  TestCluster other(70);
  other.run_to_height(70);
  // Test chains share their epoch secrets, and so their outputs.
  storage::MemoryFileSystem shifted_disk;
  const auto shifted = storage::ResultStore::open(shifted_disk, {"/data/results", {}, 32}).value();
  for (Height height(32); height < Height(64); ++height) {
    const execution::BlockResult& next = other.chain.get_result(height + 1);
    ASSERT_TRUE(shifted->put_outputs(height, encode(next.public_result), next.outputs));
  }
  cluster.run_to_height(800);
  const Bytes contents = (GetParam() == "outputs" ? shifted_disk : *other.validators[3].disk).read_file(path).value();
  expect_repair([&] { ASSERT_TRUE(validator.disk->replace_file(path, contents)); });
}

INSTANTIATE_TEST_SUITE_P(HistoryTest, ForeignFileTest, testing::Values("blocks", "certificates", "outputs"));

TEST_F(HistoryTest, UpdatesAreBackfilledUpToTheBudgetAndOnlyOnce) {
  cluster.run_to_height(600);
  validator.options.max_update_bytes = 8 << 20;
  replace_disk(validator);
  ASSERT_TRUE(wait_until_healthy(validator));
  cluster.run_for(3s);
  validator.kill();
  validator.start();
  ASSERT_TRUE(wait_until_healthy(validator));
  const uint64_t backfilled_count = validator.get_counters().backfilled_height_count;
  cluster.run_for(5s);
  cluster.is_halted = true;
  cluster.run_for(3s);
  EXPECT_LT(backfilled_count, 32);
  EXPECT_EQ(validator.get_counters().backfilled_height_count, backfilled_count);
  const HistoryStatus status = validator.ledger->get_status().history;
  EXPECT_EQ(status.missing_block_count, 0);
  uint64_t stored_bytes = 0;
  for (const storage::Path& path : validator.disk->get_paths()) {
    if (path.parent_path() == "/data/results/updates") stored_bytes += validator.disk->read_file(path).value().size();
  }
  EXPECT_LE(stored_bytes, 8 << 20);
  EXPECT_GT(stored_bytes, 6 << 20);
  const storage::ResultStore& store = validator.ledger->get_result_store();
  EXPECT_TRUE(store.get_updates(status.update_start_height));
  EXPECT_FALSE(store.get_updates(status.update_start_height - 1));
}

TEST_F(HistoryTest, UpdatesThatEveryPeerHasPrunedAreNotMissing) {
  for (TestValidator& each : cluster.validators) {
    each.options.max_update_bytes = 4 << 20;
    replace_disk(each);
  }
  cluster.run_to_height(400);
  validator.options.max_update_bytes = 1 << 30;
  replace_disk(validator);
  ASSERT_TRUE(wait_until_healthy(validator));
  const HistoryStatus status = validator.ledger->get_status().history;
  EXPECT_GT(status.update_start_height, Height(250));
  EXPECT_LT(status.update_start_height, Height(350));
  EXPECT_EQ(status.missing_block_count, 0);
}

TEST_F(HistoryTest, UpdatesComeFromTheOnlyPeerThatRetainsThem) {
  cluster.run_to_height(130);
  withhold_part(HistoryPart::updates, 2);
  replace_disk(validator);
  ASSERT_TRUE(wait_until_healthy(validator));
  EXPECT_EQ(validator.ledger->get_status().history.missing_block_count, 0);
}

TEST_F(HistoryTest, PeerCannotPassAnUpdateOffAsPadding) {
  cluster.run_to_height(130);
  size_t forged_count = 0;
  cluster.filter_message = [&](ValidatorIndex, ValidatorIndex, Message& message) {
    auto* reply = std::get_if<HistoryReply>(&message);
    if (reply == nullptr || reply->request.part != HistoryPart::updates || forged_count > 0) return 1ms;
    ++forged_count;
    auto updates = Decoder(reply->slice).read<std::vector<storage::StoredUpdate>>();
    for (storage::StoredUpdate& update : updates)
      update = {crypto::truncate_bytes<sizeof(AccountId)>(update.leaf), update.leaf};
    reply->slice = encode(updates);
    reply->total_bytes = reply->slice.size();
    return 1ms;
  };
  replace_disk(validator);
  ASSERT_TRUE(wait_until_healthy(validator));
  EXPECT_EQ(forged_count, 1);
  EXPECT_TRUE(validator.ledger->get_result_store().get_update(Height(120), cluster.chain.get_account_id(0)).value());
}

TEST_F(HistoryTest, BackfillWaitsForAStoppedPeerThatMayHoldTheOnlyCopy) {
  cluster.run_to_height(140);
  withhold_part(HistoryPart::results, 2);
  cluster.validators[2].kill();
  replace_disk(validator);
  EXPECT_FALSE(wait_until_healthy(validator));
  EXPECT_EQ(validator.ledger->get_status().history.start_height, Height(121));
  cluster.validators[2].start();
  ASSERT_TRUE(wait_until_healthy(validator));
  EXPECT_EQ(validator.ledger->get_status().history.start_height, Height(1));
}

TEST_F(HistoryTest, HeightsThatEveryPeerLacksAreReportedAndEndTheBackfill) {
  cluster.run_to_height(140);
  withhold_part(HistoryPart::results, 3);
  replace_disk(validator);
  ASSERT_TRUE(wait_until_healthy(validator));
  EXPECT_EQ(validator.ledger->get_status().history.missing_block_count, 120);
}

TEST_F(HistoryTest, DenialOfOneGapDoesNotCountForAnother) {
  cluster.run_to_height(130);
  damage_height(Height(10), 4);
  ASSERT_TRUE(wait_until_healthy(cluster.validators[0]));
  validator.kill();
  damage_height(Height(60), 3);
  EXPECT_FALSE(wait_until_healthy(cluster.validators[0]));
  validator.start();
  ASSERT_TRUE(wait_until_healthy(cluster.validators[0]));
  EXPECT_EQ(cluster.validators[0].ledger->get_status().history.missing_block_count, 1);
}

TEST_F(HistoryTest, LostGapStaysLostAcrossARestartWhileAMemberIsDown) {
  cluster.run_to_height(130);
  damage_height(Height(10), 4);
  cluster.validators[0].kill();
  validator.kill();
  validator.start();
  ASSERT_TRUE(wait_until_healthy(validator));
  EXPECT_EQ(validator.ledger->get_status().history.missing_block_count, 1);
}

TEST_F(HistoryTest, BackfillContinuesBelowALostHeight) {
  cluster.run_to_height(130);
  damage_height(Height(60), 4);
  replace_disk(validator);
  ASSERT_TRUE(wait_until_healthy(validator));
  EXPECT_EQ(validator.ledger->get_status().history.missing_block_count, 1);
  EXPECT_TRUE(validator.ledger->get_result_store().get_outputs(Height(1)));
}

TEST_F(HistoryTest, LostEpochProofsAreWrittenAgain) {
  cluster.run_to_height(330);
  ASSERT_TRUE(validator.disk->remove_file("/data/results/epochs/000000000000.heights"));
  cluster.run_for(3s);
  for (Epoch epoch(1); epoch <= Epoch(3); ++epoch)
    EXPECT_TRUE(validator.ledger->get_result_store().get_epoch_proof(epoch));
}

TEST_F(HistoryTest, EpochProofsThatEveryValidatorLostAreReadFromBlocks) {
  cluster.run_to_height(330);
  cluster.is_halted = true;
  cluster.run_for(2s);
  for (TestValidator& each : cluster.validators) {
    const Epoch epoch = each.newest_epoch;
    each.kill();
    ASSERT_TRUE(each.disk->remove_file("/data/results/epochs/000000000000.heights"));
    each.start();
    EXPECT_EQ(each.newest_epoch, epoch);
  }
  cluster.is_halted = false;
  cluster.run_to_height(340);
  EXPECT_TRUE(cluster.run_until([&] { return validator.is_current(); }, 5s));
}

TEST_F(HistoryTest, LowServingRateStillCarriesMoreBlocksThanTheChainMakes) {
  for (TestValidator& each : cluster.validators) {
    each.kill();
    each.options.max_served_bytes_per_second = 100'000;
    each.start();
  }
  cluster.run_to_height(10);
  // From here on it gets blocks only by fetching them, from peers that have just served a large reply.
  validator.has_consensus = false;
  for (const size_t server : {0, 1, 2})
    cluster.validators[server].ledger->on_message(3, HistoryRequest{HistoryPart::updates, Height(5), 5});
  cluster.run_to_height(55);
  EXPECT_GE(validator.ledger->get_status().executed_height, Height(35));
}

TEST_F(HistoryTest, RestOfAPartlyFilledLostGapStaysLost) {
  cluster.run_to_height(130);
  const storage::ResultStore& store = validator.ledger->get_result_store();
  const Height height(10);
  const Bytes history =
      encode(store.get_block(height)->block, *store.get_certificate(height), *store.get_outputs(height));
  for (const Height damaged_height : {height, height - 1}) damage_height(damaged_height, 4);
  cluster.validators[0].kill();
  validator.ledger->add_history(height, history);
  cluster.run_for(8s);
  ASSERT_TRUE(wait_until_healthy(validator));
  EXPECT_EQ(validator.ledger->get_status().history.missing_block_count, 1);
}

TEST_F(HistoryTest, FormerKeysCannotForgeHistoryBelowALostHeight) {
  cluster.run_to_height(130);
  const storage::ResultStore& peer_store = cluster.validators[0].ledger->get_result_store();
  const Height height(59);
  ResultHeader header = cluster.chain.get_result(height).header;
  ++header.order_count;
  ResultCertificate certificate{Hashed(header)};
  certificate.signatures = cluster.chain.sign_result(certificate, 4);
  const Bytes forged = encode(peer_store.get_block(height)->block, certificate, *peer_store.get_outputs(height));
  damage_height(height + 1, 4);
  // The other peers at first deny the height.
  bool is_withheld = true;
  size_t forged_count = 0;
  cluster.filter_message = [&](ValidatorIndex sender, ValidatorIndex, Message& message) {
    auto* reply = std::get_if<HistoryReply>(&message);
    if (reply == nullptr || reply->request.part != HistoryPart::results || reply->request.last_height != height)
      return 1ms;
    if (sender == 0) {
      *reply = {reply->request, static_cast<uint32_t>(forged.size()), forged};
      ++forged_count;
    } else if (is_withheld) {
      *reply = {reply->request};
    }
    return 1ms;
  };
  replace_disk(validator);
  ASSERT_TRUE(wait_until_healthy(validator));
  ASSERT_GT(forged_count, 0);
  EXPECT_EQ(validator.ledger->get_status().history.missing_block_count, 60);
  is_withheld = false;
  EXPECT_TRUE(cluster.run_until([&] { return validator.ledger->get_status().history.missing_block_count == 1; }));
  EXPECT_EQ(validator.ledger->get_result_store().get_certificate(height).value().header.hash,
            cluster.chain.get_result(height).header.hash);
}

TEST_F(HistoryTest, HeightOneCanArriveBeforeAHigherGapWhichIsReportedUntilItIsFilled) {
  cluster.run_to_height(130);
  cluster.validators[2].kill();
  for (Height height(51); height <= Height(57); ++height) {
    for (const size_t index : {0, 1, 3}) damage_outputs(cluster.validators[index], height);
  }
  damage_outputs(validator, Height(1));
  EXPECT_FALSE(cluster.run_until([&] { return validator.has_all_history(); }, 5s));
  EXPECT_TRUE(validator.ledger->get_status().is_caught_up);
  EXPECT_TRUE(validator.ledger->get_result_store().get_outputs(Height(1)));
  EXPECT_EQ(validator.ledger->get_status().history.missing_block_count, 7);
  EXPECT_TRUE(validator.ledger->get_status().history.is_backfilling);
  cluster.validators[2].start();
  ASSERT_TRUE(wait_until_healthy(validator));
  EXPECT_EQ(validator.ledger->get_status().history.missing_block_count, 0);
}

}  // namespace
}  // namespace tuvalo::ledger
