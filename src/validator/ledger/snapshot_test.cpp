// A snapshot that cannot be loaded replaces no other, and lost ones come back from a single peer.
#include <gmock/gmock.h>

#include "ledger/cluster_testing.hpp"
#include "ledger/snapshotter.hpp"

namespace tuvalo::ledger {
namespace {

using namespace catch_up;
using namespace protocol;

class SnapshotTest : public testing::Test {
 protected:
  std::vector<storage::Path> list_manifests() const {
    std::vector<storage::Path> paths = validator.disk->get_paths();
    std::erase_if(paths, [](const storage::Path& path) { return !path.string().ends_with("-manifest"); });
    return paths;
  }

  Hash read_state_hash(TestValidator& reader) {
    std::optional<Hash> hash;
    reader.ledger->read_certified_state(
        [&](const execution::State* state) { hash = crypto::compute_sha256(encode(*state)); });
    EXPECT_TRUE(cluster.run_until([&] { return hash.has_value(); }));
    return hash.value_or(Hash());
  }

  TestCluster cluster{10'000};
  TestValidator& validator = cluster.validators[3];
};

TEST_F(SnapshotTest, StateThatDoesNotDecodeSupersedesNoSnapshot) {
  cluster.run_to_height(140);
  const std::vector<storage::Path> expected = list_manifests();
  // The invalid validator set stands in for any state that execution reaches and decoding refuses.
  validator.ledger->read_certified_state([](const execution::State* state) {
    auto committee = std::make_shared<Committee>(*state->get_committee());
    auto& validators = const_cast<Hashed<EpochInfo>&>(committee->get_info()).validators;
    validators[1].consensus_key = validators[0].consensus_key;
    const_cast<CommitteePtr&>(state->get_committee()) = committee;
    EXPECT_FALSE(decode<execution::State>(encode(*state)));
  });
  cluster.run_to_height(250);
  EXPECT_EQ(list_manifests(), expected);
}

TEST_F(SnapshotTest, SnapshotThatIsHeldAtAMismatchIsNeverStored) {
  cluster.run_to_height(115);
  // The changed parameter stands in for corrupt memory that no result root has shown yet.
  validator.ledger->read_certified_state([](const execution::State* state) {
    ++const_cast<ChainParameters&>(state->get_parameters()).oracle_report_max_age_ms;
  });
  validator.wrong_verdict_height = Height(125);
  cluster.run_to_height(122);
  // The validator learns of the mismatch only after its peers have stored their snapshots of height 120.
  cluster.filter_message = [](ValidatorIndex, ValidatorIndex recipient, Message& message) {
    return recipient == 3 && !std::holds_alternative<PeerStatus>(message) ? std::nullopt : std::optional<Duration>(1ms);
  };
  cluster.run_to_height(150);
  cluster.filter_message = nullptr;
  cluster.run_to_height(175);
  cluster.is_halted = true;
  ASSERT_TRUE(cluster.run_until([&] { return validator.is_current(); }));
  ASSERT_EQ(validator.get_counters().result_mismatch_count, 1);

  validator.kill();
  validator.start();
  ASSERT_TRUE(cluster.run_until([&] { return validator.is_current(); }));
  EXPECT_EQ(read_state_hash(validator), read_state_hash(cluster.validators[0]));
}

TEST_F(SnapshotTest, DownloadThatDoesNotDecodeSupersedesNoSnapshot) {
  cluster.run_to_height(140);
  const std::vector<storage::Path> expected = list_manifests();
  const Bytes chunk(256, 1);
  const auto manifest = std::make_shared<const Hashed<SnapshotManifest>>(
      SnapshotManifest{.height = Height(600), .chunk_bytes = 256, .chunk_hashes = {compute_chunk_hash(chunk)}});
  cluster.is_halted = true;
  cluster.filter_message = [&](ValidatorIndex, ValidatorIndex recipient, Message& message) {
    if (auto* status = std::get_if<PeerStatus>(&message); status != nullptr && recipient == 3)
      status->snapshots = {{manifest->height, manifest->hash}};
    if (auto* reply = std::get_if<ManifestReply>(&message)) reply->manifest = manifest;
    if (auto* reply = std::get_if<ChunkReply>(&message)) reply->chunk = chunk;
    return 1ms;
  };
  ASSERT_TRUE(cluster.run_until([&] { return validator.fatal_error.has_value(); }));
  EXPECT_THAT(validator.fatal_error->message, testing::HasSubstr("snapshot of height 600"));
  EXPECT_EQ(list_manifests(), expected);
}

TEST_F(SnapshotTest, OwnLostSnapshotIsDownloadedFromOnePeer) {
  cluster.run_to_height(140);
  cluster.is_halted = true;
  for (const size_t index : {1, 2, 3}) cluster.validators[index].kill();
  for (const storage::Path& path : validator.disk->get_paths()) {
    if (path.parent_path() == "/data/snapshots") {
      ASSERT_TRUE(validator.disk->remove_file(path));
    }
  }
  // No signature on a snapshot arrives.
  cluster.filter_message = [](ValidatorIndex, ValidatorIndex, Message& message) {
    return std::holds_alternative<SnapshotVotes>(message) ? std::nullopt : std::optional<Duration>(1ms);
  };
  validator.first_key_epoch = Epoch(2);
  validator.start();
  EXPECT_TRUE(cluster.run_until([&] { return validator.ledger->get_status().executed_height == Height(120); }));
}

class SignedSnapshotTest : public testing::TestWithParam<ProtocolVersion> {};

TEST_P(SignedSnapshotTest, OneHolderIsEnoughOnlyWithSignaturesOfMoreThanAThird) {
  TestCluster cluster(10'000, GetParam());
  TestValidator& validator = cluster.validators[3];
  validator.kill();
  cluster.run_to_height(140);
  cluster.is_halted = true;
  cluster.run_for(2s);
  for (TestValidator& each : cluster.validators) each.kill();
  cluster.validators[0].start();
  // Without the key it cannot execute blocks, as if their bodies were pruned.
  validator.first_key_epoch = Epoch(2);
  validator.start();
  cluster.filter_message = [](ValidatorIndex, ValidatorIndex, Message& message) {
    if (auto* votes = std::get_if<SnapshotVotes>(&message)) {
      votes->signatures.back().signature[0] ^= 1U;
      votes->signatures.insert(votes->signatures.begin(), votes->signatures.front());
    }
    return 1ms;
  };
  const auto has_snapshot = [&] { return validator.ledger->get_status().executed_height == Height(120); };
  EXPECT_FALSE(cluster.run_until(has_snapshot, 5s));
  cluster.filter_message = nullptr;
  EXPECT_TRUE(cluster.run_until(has_snapshot));
}

INSTANTIATE_TEST_SUITE_P(Versions, SignedSnapshotTest, testing::Values(2, 3, 4));

}  // namespace
}  // namespace tuvalo::ledger
