#include "load/history.hpp"

#include <gmock/gmock.h>

#include "storage/storage_testing.hpp"

namespace tuvalo::load {
namespace {

using protocol::Height;
using storage::require_value;
using testing::HasSubstr;

struct History : testing::Test {
  // One frame for each of the heights 30, 10 and 20.
  History() {
    const auto writer = require_value(HistoryWriter::create(path));
    HistoryBuffer buffer(writer.get());
    for (const uint64_t height : {30, 10, 20}) {
      buffer.add_record(ResultRecord{Height(height)});
      buffer.flush();
    }
    require_value(writer->finish({.last_height = Height(30)}));
  }

  Result<> read_all() const {
    return TUVALO_TRY(HistoryReader::open(path)).read_until(Height(UINT64_MAX), [](HistoryRecord&&) {});
  }

  storage::TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "history";
};

TEST_F(History, ReadsFramesInHeightOrderAndOnlyAsFarAsAsked) {
  HistoryReader reader = require_value(HistoryReader::open(path));
  EXPECT_EQ(reader.get_summary().last_height, Height(30));
  std::vector<uint64_t> heights;
  const auto add_height = [&](HistoryRecord&& record) {
    heights.push_back(std::get<ResultRecord>(record).height.value);
  };
  require_value(reader.read_until(Height(25), add_height));
  EXPECT_THAT(heights, testing::ElementsAre(10, 20));
  require_value(reader.read_until(Height(30), add_height));
  EXPECT_THAT(heights, testing::ElementsAre(10, 20, 30));
}

TEST_F(History, DetectsEveryChangedByte) {
  for (std::streamoff offset = 0; offset < static_cast<std::streamoff>(std::filesystem::file_size(path)); ++offset) {
    const auto flip_bit = [&] {
      std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
      const int byte = file.seekg(offset).get();
      file.seekp(offset).put(static_cast<char>(byte ^ 0x10));
    };
    flip_bit();
    EXPECT_FALSE(read_all().has_value()) << offset;
    flip_bit();
  }
  EXPECT_TRUE(read_all().has_value());
}

TEST_F(History, DetectsEveryTruncation) {
  for (uint64_t size = std::filesystem::file_size(path); size-- > 0;) {
    std::filesystem::resize_file(path, size);
    EXPECT_THAT(read_all().error().message, HasSubstr(path.string()));
  }
}

TEST_F(History, NamesUnwritablePath) {
  EXPECT_THAT(HistoryWriter::create(path / "child").error().message, HasSubstr("cannot write the history"));
}

}  // namespace
}  // namespace tuvalo::load
