#include <gmock/gmock.h>

#include "api/range_endpoints.hpp"
#include "segments/segments_testing.hpp"

namespace tuvalo::segments {
namespace {

using protocol::Height;
using storage::ErrorKind;
using testing::HasSubstr;

class SegmentTest : public testing::Test {
 protected:
  SegmentTest() { extend_chain(chain_, 2100); }

  Segment build(uint64_t first_height) const {
    return require_value(build_segment(*chain_.results, chain_.chain_id, Height(first_height)));
  }

  // The error after a round trip through the encoding, or an empty text.
  std::string find_error(Segment segment) {
    const StorageResult<Segment> decoded = decode_segment(encode_segment(std::move(segment)), "file");
    if (!decoded) return decoded.error().message;
    const auto verified = verify_against_store(*decoded, *chain_.results, get_genesis_committee(chain_), chain_.pool);
    return verified ? "" : verified.error().message;
  }

  api::ServedChain chain_;
};

TEST_F(SegmentTest, HoldsEverythingPublishedAboutItsGroup) {
  const Segment segment = require_value(decode_segment(encode_segment(build(1024)), "file"));
  ASSERT_EQ(segment.results.size(), 1024);
  for (const api::PublishedResult& result : segment.results)
    EXPECT_EQ(encode(result), encode(require_value(api::read_published_result(*chain_.results, result.block->height))));
  EXPECT_EQ(segment.get_first_header().height, Height(1024));
  EXPECT_EQ(segment.epoch_proofs.size(), 2);
  EXPECT_EQ(find_error(build(1)), "");
  EXPECT_EQ(find_error(segment), "");
  EXPECT_TRUE(has_error(build_segment(*chain_.results, chain_.chain_id, Height(2048)), ErrorKind::missing));
}

TEST_F(SegmentTest, RefusesEveryAlteration) {
  const auto find_error_after = [&](const std::function<void(Segment&)>& alter) {
    Segment segment = build(1024);
    alter(segment);
    return find_error(std::move(segment));
  };
  EXPECT_THAT(find_error_after([](Segment& segment) { segment.results[5].outputs[0].sealed_note[0] ^= 1; }),
              HasSubstr("outputs of height 1029"));
  EXPECT_THAT(find_error_after([](Segment& segment) { segment.results[5].outputs.pop_back(); }),
              HasSubstr("lacks outputs"));
  EXPECT_THAT(find_error_after([](Segment& segment) { segment.results[5].public_result.withdrawal_hashes = {{}}; }),
              HasSubstr("public result of height 1029"));
  EXPECT_THAT(find_error_after([](Segment& segment) { segment.results[5].block = segment.results[6].block; }),
              HasSubstr("block of height 1029"));
  EXPECT_THAT(find_error_after([](Segment& segment) { segment.results[5].certificate.signatures.pop_back(); }),
              HasSubstr("certificate of height 1029"));
  EXPECT_THAT(find_error_after([](Segment& segment) { segment.results.erase(segment.results.begin() + 5); }),
              HasSubstr("does not extend"));
  EXPECT_THAT(find_error_after([](Segment& segment) { segment.results.pop_back(); }), HasSubstr("not the end"));
  EXPECT_THAT(find_error_after([](Segment& segment) { segment.epoch_proofs.pop_back(); }),
              HasSubstr("lacks the proof of epoch 3"));
  EXPECT_THAT(find_error_after([](Segment& segment) { segment.epoch_proofs[0].certificate.signatures.pop_back(); }),
              HasSubstr("is invalid"));
}

TEST_F(SegmentTest, RefusesDamagedBytes) {
  const Bytes file = encode_segment(build(1));
  for (size_t offset = 0; offset < file.size(); offset += file.size() / 50) {
    Bytes damaged = file;
    damaged[offset] ^= 1;
    EXPECT_TRUE(has_error(decode_segment(damaged, "file"), ErrorKind::damaged));
    EXPECT_TRUE(has_error(decode_segment(ByteView(file).first(offset), "file"), ErrorKind::damaged));
  }
}

TEST_F(SegmentTest, RefusesASmallFileThatWouldDecodeToMuchMemory) {
  Segment segment = build(1);
  auto& proposals = segment.results[0].public_result.passed_proposals;
  proposals.resize((size_t{96} << 20) / sizeof(proposals[0]), {.proposal = protocol::UpgradeProtocol{4}});
  const Bytes file = encode_segment(std::move(segment));
  ASSERT_LT(file.size(), 2 << 20);
  const StorageResult<Segment> decoded = decode_segment(file, "file");
  EXPECT_THAT(decoded ? "" : decoded.error().message, HasSubstr("exceeds the memory limit"));
}

TEST_F(SegmentTest, BusyHeightsEndASegmentEarly) {
  for (int count = 0; count < 3; ++count) chain_.add_block({.dummy_count = 40'000});
  extend_chain(chain_, 3072);
  EXPECT_EQ(build(2048).get_last_header().height, Height(2103));
  EXPECT_EQ(build(2104).get_last_header().height, Height(3071));
  EXPECT_EQ(find_error(build(2104)), "");
  for (const uint64_t height : {2048, 2049, 2103, 2104, 2105})
    EXPECT_EQ(require_value(is_segment_start(*chain_.results, Height(height))), height == 2048 || height == 2104);
}

// Every release must read the sample. TUVALO_UPDATE_SAMPLES=1 writes it if it does not exist.
TEST(SegmentSampleTest, Opens) {
  protocol::ResultHeader header{protocol::Epoch(1), Height(7)};
  header.output_count = 1;
  const protocol::ResultCertificate certificate{protocol::Hashed(header), {{2, {3}}}};
  const Segment expected{{1},
                         {{certificate, {.epoch = protocol::Epoch(1)}}},
                         {{storage::make_test_block(7), certificate, {.withdrawal_hashes = {{4}}}, {{.tag = {5}}}}}};
  storage::FileSystem& file_system = storage::get_posix_file_system();
  const storage::Path path = "tests/samples/history-segment";
  if (std::getenv("TUVALO_UPDATE_SAMPLES") != nullptr && !exists(path))
    require_value(file_system.replace_file(path, encode_segment(expected)));
  const Segment segment = require_value(decode_segment(require_value(file_system.read_file(path)), "sample"));
  EXPECT_EQ(encode(segment.chain_id, segment.epoch_proofs, segment.results),
            encode(expected.chain_id, expected.epoch_proofs, expected.results));
}

TEST(SegmentPathTest, ParsesOnlyWhatItFormats) {
  EXPECT_EQ(format_segment_path(Height(1'049'600)), "000001/000001049600.segment");
  EXPECT_EQ(parse_segment_path("000001/000001049600.segment"), Height(1'049'600));
  for (const char* path : {"", "000000/000001049600.segment", "000000/000000000000.segment", "../1.segment", "1"})
    EXPECT_EQ(parse_segment_path(path), std::nullopt) << path;
}

}  // namespace
}  // namespace tuvalo::segments
