// src/chain/storage/samples holds the files of each protocol version, which every release must open. A change that
// fails this test needs a new format version. TUVALO_UPDATE_SAMPLES=1 writes a version's directory if it does not
// exist.
#include <gmock/gmock.h>

#include "protocol/note.hpp"
#include "storage/safety_file.hpp"
#include "storage/secret_store.hpp"
#include "storage/snapshot_store.hpp"
#include "storage/storage_testing.hpp"

namespace tuvalo::storage {
namespace {

using protocol::Height;

// From version 2, the block has arrival ranks, and its batch has an entry and a witness in place of an envelope.
protocol::FullBlock make_sample_block(protocol::ProtocolVersion version) {
  if (version == 1) return {make_test_block(1), {{make_test_batch(0, 1, 1), {{0}}}}};
  protocol::Block block = *make_test_block(1);
  block.version = version;
  block.payload.arrival_ranks.carried.append(3);
  protocol::Batch batch;
  batch.body.orders = {{1, {4}, {crypto::SealedEntry{5}}}, {crypto::SealedWitness{6}}};
  batch.header = protocol::Hashed(protocol::BatchHeader{protocol::Epoch(1), 0, 1, {}, batch.body.compute_digest()});
  return {std::make_shared<const protocol::Hashed<protocol::Block>>(std::move(block)),
          {{std::make_shared<const protocol::Batch>(std::move(batch)), {{0}}}}};
}

struct SampleValues {
  const protocol::ProtocolVersion version;
  const Path directory = fmt::format("src/chain/storage/samples/version-{}", version);
  const protocol::FullBlock block = make_sample_block(version);
  const std::vector<crypto::SealedWitness> witnesses = block.batches[0].batch->body.orders.witnesses;
  const std::vector<crypto::StealthOutput> outputs = std::vector<crypto::StealthOutput>(17, {{1}, {2}, {3}});
  const crypto::MerkleTree tree{std::vector(17, protocol::compute_output_leaf(outputs[0]))};
  const protocol::ResultCertificate certificate{
      protocol::Hashed(protocol::ResultHeader{.height = Height(1), .output_count = 17, .output_root = tree.get_root()}),
      {{3}}};
  const protocol::EpochProof epoch_proof{certificate, {protocol::Epoch(1), {{.name = "validator"}}}};
  const std::vector<StoredUpdate> updates = make_test_updates(1, 2, 50);
  const StoredSecret secret{protocol::Epoch(1), crypto::EpochSecret(crypto::Hash{7})};
  const Bytes record{1, 2, 3};
};

void write_samples(const SampleValues& values) {
  FileSystem& files = get_posix_file_system();
  const Path& sample_directory = values.directory;
  require_value(SafetyFile::create(files, sample_directory / "safety", values.record));
  const auto log = require_value(BatchLog::open(files, {sample_directory / "bodies"}, {})).log;
  const StoredBlock stored = require_value(log_batches(*log, values.block.block, values.block.batches));
  require_value(log->append_block(*values.block.block));
  const auto results = require_value(ResultStore::open(files, {sample_directory / "results", make_test_key(), 2}));
  require_value(results->put_block(stored));
  require_value(results->put_certificate(values.certificate));
  require_value(results->put_outputs(Height(1), values.record, values.outputs));
  require_value(results->put_output_paths(Height(1), values.tree));
  require_value(results->put_updates(Height(1), values.updates));
  require_value(results->put_epoch_proof(values.epoch_proof));
  require_value(results->sync());
  require_value(SecretStore(files, sample_directory / "secrets", make_test_key()).put_secret(values.secret));
  const auto snapshots = require_value(SnapshotStore::open(files, sample_directory / "snapshots", make_test_key()));
  require_value(snapshots->put_chunk(Height(1), 0, values.record));
  require_value(snapshots->commit(Height(1), 1, values.record));
}

void load_samples(const Path& sample_directory, MemoryFileSystem& disk) {
  for (const auto& entry : std::filesystem::recursive_directory_iterator(sample_directory)) {
    if (!entry.is_regular_file()) continue;
    const Path path = "/" / entry.path().lexically_relative(sample_directory);
    require_value(disk.create_directory(path.parent_path()));
    require_value(disk.replace_file(path, require_value(get_posix_file_system().read_file(entry.path()))));
  }
}

// Reads everything. A value that is returned at all must be the one that was written.
StorageResult<> check_samples(FileSystem& disk, const SampleValues& values) {
  const auto check = [](const auto& result, const auto& expected) -> StorageResult<> {
    if (!result) return tl::unexpected(result.error());
    EXPECT_EQ(encode(*result), encode(expected));
    return {};
  };
  TUVALO_TRY(check(SafetyFile::open(disk, "/safety").map([](const SafetyFile& file) { return file.get_record(); }),
                   values.record));
  const RecoveredLog recovered = TUVALO_TRY(BatchLog::open(disk, {"/bodies"}, {}));
  const LoadedSecrets secrets = TUVALO_TRY(SecretStore(disk, "/secrets", make_test_key()).load_secrets());
  const protocol::BatchPtr& batch = values.block.batches[0].batch;
  const std::optional<LogLocation> location = recovered.log->find_pending_batch(batch->header.hash);
  if (recovered.blocks.empty() || !location || secrets.secrets.empty())
    return make_storage_error(ErrorKind::damaged, "lost records");
  EXPECT_EQ(encode(recovered.blocks), encode(std::vector{values.block.block}));
  TUVALO_TRY(check(recovered.log->read_batch(*location), batch));
  EXPECT_THAT(secrets.secrets, testing::ElementsAre(values.secret));
  const auto results = TUVALO_TRY(ResultStore::open(disk, {"/results", make_test_key()}));
  TUVALO_TRY(check(results->get_full_block(Height(1), *recovered.log), values.block));
  const StoredBlock stored = TUVALO_TRY(results->get_block(Height(1)));
  EXPECT_EQ(stored.witness_locations.size(), values.witnesses.size());
  for (const auto& [index, witness_location] : stored.witness_locations) {
    TUVALO_TRY(check(recovered.log->read_witnesses(witness_location), protocol::Witnesses(values.witnesses)));
  }
  TUVALO_TRY(check(results->get_certificate(Height(1)), values.certificate));
  TUVALO_TRY(check(results->get_outputs(Height(1)), StoredOutputs{values.record, values.outputs}));
  TUVALO_TRY(check(results->get_output(values.certificate.header, 3),
                   OutputWithPath{values.outputs[3], values.tree.get_path(3)}));
  TUVALO_TRY(check(results->get_updates(Height(1)), values.updates));
  TUVALO_TRY(check(results->get_epoch_proof(protocol::Epoch(1)), values.epoch_proof));
  const auto snapshots = TUVALO_TRY(SnapshotStore::open(disk, "/snapshots", make_test_key()));
  TUVALO_TRY(check(snapshots->get_chunk(Height(1), 0), values.record));
  return check(snapshots->get_manifest(Height(1)), values.record);
}

using Samples = testing::TestWithParam<protocol::ProtocolVersion>;
INSTANTIATE_TEST_SUITE_P(Version, Samples, testing::Values(1, 2),
                         [](const auto& info) { return std::to_string(info.param); });

TEST_P(Samples, Open) {
  const SampleValues values{GetParam()};
  if (std::getenv("TUVALO_UPDATE_SAMPLES") != nullptr && !exists(values.directory)) write_samples(values);
  MemoryFileSystem disk;
  load_samples(values.directory, disk);
  require_value(check_samples(disk, values));
}

TEST_P(Samples, WithRandomDamageAreNeverFatalAndNeverWrong) {
  const SampleValues values{GetParam()};
  MemoryFileSystem original;
  load_samples(values.directory, original);
  size_t damaged_count = 0;
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    const auto disk = original.copy_disk();
    const Path path = disk->flip_random_bit(seed).value();
    if (seed % 4 == 0) {
      const Bytes contents = require_value(disk->read_file(path));
      require_value(disk->replace_file(path, ByteView(contents).first(seed * 7919 % contents.size())));
    }
    const StorageResult<> result = check_samples(*disk, values);
    ASSERT_FALSE(has_error(result, ErrorKind::fatal)) << result.error().message;
    damaged_count += !result;
  }
  EXPECT_GT(damaged_count, 1000);
}

}  // namespace
}  // namespace tuvalo::storage
