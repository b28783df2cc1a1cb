#include "load/history.hpp"

#include <gmock/gmock.h>

#include "audit/history.hpp"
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
    try {
      audit::HistoryFile(path).read_records(audit::summary_frame_height);
    } catch (const std::runtime_error& error) {
      return make_error("{}", error.what());
    }
    return {};
  }

  storage::TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "history";
};

TEST_F(History, ReadsFramesInHeightOrderAndOnlyAsFarAsAsked) {
  audit::HistoryFile reader(path);
  EXPECT_EQ(reader.get_summary().last_height, 30);
  const auto has_height = [](uint64_t height) { return testing::Field(&audit::ResultRecord::height, height); };
  EXPECT_THAT(reader.read_records(25).results, testing::ElementsAre(has_height(10), has_height(20)));
  EXPECT_THAT(reader.read_records(30).results, testing::ElementsAre(has_height(30)));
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
