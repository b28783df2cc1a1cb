#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <sys/stat.h>

#include <fstream>

#include "api/range_endpoints.hpp"
#include "segments/archive_check.hpp"
#include "segments/segments_testing.hpp"

namespace tuvalo::segments {
namespace {

using protocol::Height;
using storage::ResultPart;
using testing::HasSubstr;

constexpr uint64_t retention_blocks = 1024;

class ArchiverTest : public testing::Test {
 protected:
  ArchiverTest() {
    extend_chain(chain_, 4200);
    for (const char* directory : {"/first", "/second"}) require_value(disk_.create_directory(directory));
  }

  SegmentArchive open_directory(const std::string& directory) { return {disk_, {directory}}; }

  // A plain file server of `directory`.
  SegmentArchive open_server(const std::string& directory) {
    return {"http://archive", [this, directory](auto, std::string_view target, auto) -> Result<net::HttpResponse> {
              const auto file = disk_.read_file(directory + std::string(target));
              return file ? net::HttpResponse{200, "", std::string(to_text(*file))} : net::HttpResponse{404};
            }};
  }

  ArchiverProgress run(std::vector<SegmentArchive> archives, uint64_t retention = retention_blocks) {
    Archiver archiver(get_genesis_committee(chain_), *chain_.results, std::move(archives), retention);
    return run_archiver(archiver, chain_.get_height());
  }

  // The last verified height, or the error.
  std::string verify(SegmentArchive archive) {
    ArchiveCursor cursor(get_genesis_committee(chain_));
    const Result<> verified = verify_archive(cursor, archive, chain_.pool);
    return verified ? fmt::to_string(cursor.get_last_height()) : verified.error().message;
  }

  static std::string get_path(const std::string& directory, uint64_t height) {
    return directory + "/" + format_segment_path(Height(height));
  }

  // The file has a valid checksum and valid headers.
  void forge_output(const std::string& directory, uint64_t height) {
    SegmentArchive archive = open_directory(directory);
    Segment segment = require_value(archive.read_segment(chain_.chain_id, Height(height)));
    segment.results[7].outputs[0].sealed_note[0] ^= 1;
    require_value(archive.write_segment(std::move(segment)));
  }

  api::ServedChain chain_;
  storage::MemoryFileSystem disk_;
};

TEST_F(ArchiverTest, PrunesNothingWithoutAnArchive) { EXPECT_EQ(run({}).first_kept_height, Height(1)); }

TEST_F(ArchiverTest, ArchivesCompleteGroupsAndKeepsTheRetention) {
  const ArchiverProgress progress = run({open_directory("/first"), open_directory("/second")});
  EXPECT_EQ(progress.archived_height, Height(4095));
  EXPECT_EQ(progress.first_kept_height, Height(3072));
  EXPECT_EQ(progress.error_count, 0);
  EXPECT_EQ(verify(open_directory("/second")), "4095");
  EXPECT_EQ(verify(open_server("/first")), "4095");
  EXPECT_EQ(run({open_directory("/first")}, 4200 - 2048 + 1).first_kept_height, Height(2048));
  EXPECT_EQ(run({open_directory("/first")}, 4200 - 2048 + 2).first_kept_height, Height(1024));
}

TEST_F(ArchiverTest, KeepsWhatAnyArchiveLacksDamagesOrForges) {
  run({open_directory("/second")});
  const auto find_first_kept = [&] {
    return run({open_directory("/first"), open_server("/second")}).first_kept_height;
  };
  EXPECT_EQ(find_first_kept(), Height(3072));
  forge_output("/second", 2048);
  EXPECT_EQ(find_first_kept(), Height(2048));
  EXPECT_THAT(verify(open_server("/second")), HasSubstr("the outputs of height 2055 do not match"));
  require_value(disk_.replace_file(get_path("/second", 1024), require_value(disk_.read_file(get_path("/first", 1)))));
  EXPECT_EQ(find_first_kept(), Height(1024));
  require_value(disk_.remove_file(get_path("/second", 1024)));
  EXPECT_EQ(find_first_kept(), Height(1024));
  EXPECT_THAT(verify(open_server("/second")), HasSubstr("has a gap"));
  EXPECT_THAT(verify(open_directory("/second")), HasSubstr("has a gap"));
  storage::flip_bit(disk_, get_path("/second", 1), 5000);
  EXPECT_EQ(find_first_kept(), Height(1));
}

TEST_F(ArchiverTest, RepairsADirectoryBeforeItPrunes) {
  run({open_directory("/first")}, 100'000);
  storage::flip_bit(disk_, get_path("/first", 1), 5000);
  require_value(disk_.remove_file(get_path("/first", 1024)));
  forge_output("/first", 2048);
  EXPECT_EQ(run({open_directory("/first")}).first_kept_height, Height(3072));
  EXPECT_EQ(verify(open_directory("/first")), "4095");
}

TEST_F(ArchiverTest, LeavesAnAbsentDirectoryAndAnotherChainsArchiveAlone) {
  EXPECT_EQ(run({open_directory("/unmounted")}).first_kept_height, Height(1));
  api::ServedChain other("other");
  extend_chain(other, 1100);
  archive_and_prune(other, disk_, "/first", retention_blocks);
  const Bytes file = require_value(disk_.read_file(get_path("/first", 1)));
  const ArchiverProgress progress = run({open_directory("/first")});
  EXPECT_EQ(progress.first_kept_height, Height(1));
  EXPECT_GT(progress.error_count, 0);
  EXPECT_THAT(disk_.get_paths(), testing::ElementsAre(get_path("/first", 1)));
  EXPECT_EQ(require_value(disk_.read_file(get_path("/first", 1))), file);
}

// An empty directory is what a mount point is while its disk is not mounted.
TEST_F(ArchiverTest, PrunesNothingIntoAnArchiveThatLacksThePrunedHeights) {
  archive_and_prune(chain_, disk_, "/first", 3000);
  const std::vector paths = disk_.get_paths();
  const ArchiverProgress progress = run({open_directory("/second")});
  EXPECT_EQ(progress.first_kept_height, Height(1024));
  EXPECT_GT(progress.error_count, 0);
  EXPECT_EQ(disk_.get_paths(), paths);

  EXPECT_EQ(run({{disk_, {.directory = "/second", .first_height = Height(1024)}}}).first_kept_height, Height(3072));
  EXPECT_EQ(run({open_server("/second")}).first_kept_height, Height(1024));
  EXPECT_EQ(run({open_server("/first")}).first_kept_height, Height(3072));
}

TEST_F(ArchiverTest, UploadsAgainWhatADirectoryHasLostWithinTheRetention) {
  Archiver archiver(get_genesis_committee(chain_), *chain_.results, {open_directory("/first")}, 100'000);
  run_archiver(archiver, Height(2200));
  for (const uint64_t height : {1, 1024}) require_value(disk_.remove_file(get_path("/first", height)));
  run_archiver(archiver, Height(3200));
  storage::flip_bit(disk_, get_path("/first", 2048), 5000);
  run_archiver(archiver, Height(4200));
  EXPECT_EQ(verify(open_directory("/first")), "4095");
}

// Opening a FIFO blocks as a call to an unreachable network file system does.
TEST_F(ArchiverTest, AnUnresponsiveDirectoryIsAnErrorAndBlocksNoOtherArchive) {
  const storage::TemporaryDirectory directory;
  const storage::Path path = get_path(directory.get_path(), 1);
  create_directory(path.parent_path());
  ASSERT_EQ(mkfifo(path.c_str(), 0600), 0);
  const ArchiverProgress progress =
      run({{storage::get_posix_file_system(), {directory.get_path()}, 100ms}, open_directory("/first")});
  EXPECT_GT(progress.error_count, 0);
  EXPECT_EQ(progress.first_kept_height, Height(1));
  EXPECT_EQ(verify(open_directory("/first")), "4095");
  const std::fstream unblocking_writer(path);
}

TEST_F(ArchiverTest, AStopEndsTheWaitForASilentServer) {
  std::stop_source stop_source;
  std::promise<void> reply_permit;
  const auto transport = [stop_source, permit = reply_permit.get_future().share()](auto, auto,
                                                                                   auto) -> Result<net::HttpResponse> {
    stop_source.request_stop();
    permit.wait();
    return net::HttpResponse{404};
  };
  Archiver archiver(get_genesis_committee(chain_), *chain_.results, {{"http://archive", transport}}, retention_blocks);
  archiver.set_stop_token(stop_source.get_token());
  EXPECT_FALSE(archiver.run_step(chain_.get_height()));
  EXPECT_EQ(archiver.get_progress().first_kept_height, Height(1));
  reply_permit.set_value();
}

// A new observer takes the proof of a segment's first epoch from that segment, and refuses it without a valid one.
TEST_F(ArchiverTest, VerifyChecksTheProofOfASegmentsFirstEpoch) {
  run({open_directory("/first")});
  SegmentArchive archive = open_directory("/first");
  Segment segment = require_value(archive.read_segment(chain_.chain_id, Height(1024)));
  segment.epoch_proofs.front().certificate.signatures.clear();
  require_value(archive.write_segment(segment));
  EXPECT_THAT(verify(open_directory("/first")), HasSubstr("000000001024.segment is invalid"));
  segment.epoch_proofs.erase(segment.epoch_proofs.begin());
  require_value(archive.write_segment(segment));
  EXPECT_THAT(verify(open_directory("/first")), HasSubstr("000000001024.segment is invalid"));
}

TEST_F(ArchiverTest, PrunesPastAHeightThatNoNodeHolds) {
  storage::MemoryFileSystem new_disk;
  const auto store = require_value(storage::ResultStore::open(new_disk, {"/results"}));
  const storage::ResultStore& source = *chain_.results;
  for (protocol::Epoch epoch(1); epoch <= chain_.committee->get_epoch(); ++epoch)
    require_value(store->put_epoch_proof(require_value(source.get_epoch_proof(epoch))));
  for (Height height(1); height <= chain_.get_height(); ++height) {
    if (height == Height(1500)) continue;
    const api::PublishedResult result = require_value(api::read_published_result(source, height));
    require_value(store->put_block(require_value(source.get_block(height))));
    require_value(store->put_certificate(result.certificate));
    require_value(store->put_outputs(height, encode(result.public_result), result.outputs));
  }
  Archiver archiver(get_genesis_committee(chain_), *store, {open_directory("/first")}, retention_blocks);
  const Height first_kept_height = run_archiver(archiver, Height(4200)).first_kept_height;
  ASSERT_GE(first_kept_height, Height(1024));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(first_kept_height, Height(3072)) << "A6: pruning stops at the gap", "A6: ");
}

TEST_F(ArchiverTest, AnEmptyDiskSkipsOnlyWhatTheArchiveReaches) {
  run({open_directory("/first")});
  storage::MemoryFileSystem new_disk;
  const auto store = require_value(storage::ResultStore::open(new_disk, {"/results"}));
  for (protocol::Epoch epoch(1); epoch <= chain_.committee->get_epoch(); ++epoch)
    require_value(store->put_epoch_proof(require_value(chain_.results->get_epoch_proof(epoch))));
  require_value(store->put_certificate(require_value(chain_.results->get_certificate(Height(4200)))));
  const auto run_on_new_disk = [&](SegmentArchive archive, Height first_held_height,
                                   uint64_t retention = retention_blocks) {
    Archiver archiver(get_genesis_committee(chain_), *store, {std::move(archive)}, retention);
    return run_archiver(archiver, Height(4200), first_held_height);
  };
  for (const Height first_held_height : {Height(1), Height(3072)}) {
    EXPECT_EQ(run_on_new_disk(open_server("/first"), first_held_height).first_kept_height, Height(3072));
    EXPECT_EQ(run_on_new_disk(open_directory("/first"), first_held_height).first_kept_height, Height(3072));
    EXPECT_EQ(run_on_new_disk(open_directory("/second"), first_held_height).first_kept_height, Height(1));
  }
  EXPECT_EQ(run_on_new_disk(open_server("/first"), Height(1)).first_needed_height, Height(3072));
  EXPECT_EQ(run_on_new_disk(open_server("/first"), Height(2048), 100'000).first_kept_height, Height(2048))
      << "A20: its retention exceeds that of its peers";
  EXPECT_EQ(
      run_on_new_disk({disk_, {.directory = "/second", .first_height = Height(3072)}}, Height(2048)).first_kept_height,
      Height(2048))
      << "A24: the archive need not hold what no validator holds, but must hold the rest";

  require_value(disk_.remove_file(get_path("/first", 1024)));
  const ArchiverProgress progress = run_on_new_disk(open_server("/first"), Height(1024));
  EXPECT_EQ(progress.first_kept_height, Height(1024)) << "A14: peers hold a group that the archive lacks";
  EXPECT_EQ(progress.first_needed_height, Height(1));
}

TEST_F(ArchiverTest, KnownIssueA2AFileThatIsLostAfterItsLastCheckRaisesNoError) {
  archive_and_prune(chain_, disk_, "/first", 64);
  require_value(disk_.remove_file(get_path("/first", 1024)));
  const uint64_t error_count = run({open_directory("/first")}, 64).error_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(error_count, 0) << "A2: the loss is not noticed", "A2: ");
}

// The store and the archive share a disk, whose syncs fail from each point in turn before it loses power.
TEST_F(ArchiverTest, APowerLossAtAnySyncLosesNoHeight) {
  require_value(chain_.results->sync());
  bool has_finished = false;
  for (uint64_t sync_count = 0; !has_finished; ++sync_count) {
    const auto disk = chain_.disk.copy_disk();
    require_value(disk->create_directory("/archive"));
    auto store = require_value(storage::ResultStore::open(*disk, {"/results"}));
    disk->fail_syncs_after(sync_count);
    Archiver archiver(get_genesis_committee(chain_), *store, {{*disk, {"/archive"}}}, retention_blocks);
    has_finished = true;
    while (archiver.run_step(Height(3100)))
      has_finished &= store->prune_results(archiver.get_progress().first_kept_height).has_value();
    has_finished &= archiver.get_progress().error_count == 0;
    disk->fail_syncs_after({});
    disk->lose_power(sync_count);

    store = require_value(storage::ResultStore::open(*disk, {"/results"}));
    const Height first_height = store->get_first_result_height();
    SegmentArchive archive(*disk, {"/archive"});
    ArchiveCursor cursor(get_genesis_committee(chain_));
    while (cursor.get_last_height() + 1 < first_height) require_value(cursor.read_next(archive, chain_.pool));
    for (const ResultPart part : {ResultPart::block, ResultPart::certificate, ResultPart::outputs}) {
      EXPECT_THAT(store->get_heights(part).get_ranges(), testing::ElementsAre(std::pair(first_height.value, 4200)));
    }
    require_value(store->get_outputs(first_height));
    EXPECT_TRUE(!has_finished || first_height == Height(2048));
  }
}

TEST_F(ArchiverTest, PruningFreesTheDiskAndRequestsAreSentElsewhere) {
  const uint64_t old_bytes = chain_.disk.get_used_bytes();
  archive_and_prune(chain_, disk_, "/first", retention_blocks);
  EXPECT_LT(chain_.disk.get_used_bytes(), old_bytes / 3);
  const api::PublicApi api({chain_.genesis,
                            *chain_.results,
                            *chain_.log,
                            [] { return api::ChainTip{Height(4200)}; },
                            chain_.pool,
                            {"https://archive.example"}});
  for (const char* target : {"/v1/blocks/3071", "/v1/blocks/1/outputs", "/v1/raw/results?from=3071&count=9",
                             "/v1/raw/blocks?from=5", "/v1/raw/buckets?from=5&bit_count=0&prefix=0"}) {
    const net::HttpResponse response = api.answer_request(api::make_request("GET", target));
    EXPECT_EQ(response.status, 410) << target;
    EXPECT_THAT(response.body, AllOf(HasSubstr("heights below 3072 are pruned"), HasSubstr("https://archive.example")));
  }
  for (const char* target : {"/v1/blocks/0", "/v1/blocks/3072", "/v1/raw/epochs?from=1"})
    EXPECT_EQ(api.answer_request(api::make_request("GET", target)).status, 200) << target;
  EXPECT_EQ(api.answer_request(api::make_request("GET", "/v1/blocks/4201")).status, 404);
}

TEST_F(ArchiverTest, CopyFillsAndRepairsADirectory) {
  run({open_directory("/first")});
  const auto copy = [&] {
    SegmentArchive source = open_server("/first");
    SegmentArchive destination = open_directory("/second");
    ArchiveCursor cursor(get_genesis_committee(chain_));
    return copy_archive(cursor, source, destination, chain_.pool);
  };
  EXPECT_EQ(require_value(copy()), 4);
  EXPECT_EQ(require_value(copy()), 0);
  forge_output("/second", 1024);
  require_value(disk_.remove_file(get_path("/second", 2048)));
  EXPECT_EQ(require_value(copy()), 2);
  EXPECT_EQ(verify(open_directory("/second")), "4095");
  forge_output("/first", 3072);
  require_value(disk_.remove_file(get_path("/second", 3072)));
  EXPECT_THAT(copy().error().message, HasSubstr("is invalid"));
}

TEST_F(ArchiverTest, ATruncatedArchiveDoesNotReachAPrunedNode) {
  require_value(chain_.results->sync());
  const auto observer_disk = chain_.disk.copy_disk();
  const auto observer_store = require_value(storage::ResultStore::open(*observer_disk, {"/results"}));
  const api::PublicApi observer_api(
      {chain_.genesis, *observer_store, *chain_.log, [] { return api::ChainTip{Height(4200)}; }, chain_.pool});
  archive_and_prune(chain_, disk_, "/first", retention_blocks);
  const auto check = [&](const api::PublicApi& api) {
    SegmentArchive archive = open_directory("/first");
    ArchiveCursor cursor(get_genesis_committee(chain_));
    require_value(verify_archive(cursor, archive, chain_.pool));
    api::ApiClient node = api::connect_directly(api);
    const Result<> checked =
        check_against_node(cursor, node, [&](const auto&) { return api::connect_directly(chain_.api); });
    return checked ? "ok" : checked.error().message;
  };
  require_value(disk_.remove_file(get_path("/first", 3072)));
  EXPECT_EQ(check(chain_.api), "ok");
  EXPECT_EQ(check(observer_api), "ok");
  require_value(disk_.remove_file(get_path("/first", 2048)));
  EXPECT_THAT(check(chain_.api), HasSubstr("ends at height 2047"));
  EXPECT_THAT(check(observer_api), HasSubstr("no validator continues the archive"));
}

TEST_F(ArchiverTest, NeitherAnErrorNorAGapNorAnAbsentSourceIsTheEndOfAnArchive) {
  run({open_directory("/first"), open_directory("/second")});
  SegmentArchive absent_source = open_directory("/unmounted");
  SegmentArchive destination = open_directory("/second");
  ArchiveCursor cursor(get_genesis_committee(chain_));
  const Result<uint64_t> copied = copy_archive(cursor, absent_source, destination, chain_.pool);
  EXPECT_THAT(copied ? "" : copied.error().message, HasSubstr("/unmounted holds no segment"));

  const std::string first_file(to_text(require_value(disk_.read_file(get_path("/first", 1)))));
  const auto verify_server = [&](uint64_t later_height, unsigned later_status) {
    return verify({"http://archive", [&](auto, std::string_view target, auto) -> Result<net::HttpResponse> {
                     if (target == get_path("", 1)) return net::HttpResponse{200, "", first_file};
                     return net::HttpResponse{target == get_path("", later_height) ? later_status : 404};
                   }});
  };
  EXPECT_EQ(verify_server(2048, 404), "1023");
  EXPECT_THAT(verify_server(2048, 503), HasSubstr("status 503"));
  for (uint64_t group = 2; group <= 65; ++group) EXPECT_THAT(verify_server(group * 1024, 200), HasSubstr("has a gap"));
}

}  // namespace
}  // namespace tuvalo::segments
