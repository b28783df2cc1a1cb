#include "gateway/used_id_archive.hpp"

#include <gmock/gmock.h>

#include "storage/storage_testing.hpp"

namespace tuvalo::gateway {
namespace {

using storage::require_value;
using testing::HasSubstr;

constexpr protocol::ClientOrderId used_id = 0x4142'4344'4546'4748;

struct UsedIdArchiveTest : testing::Test {
  UsedIdArchiveTest() { require_value(require_value(open_archive(0)).add_batch(0, {used_id})); }

  Result<UsedIdArchive> open_archive(uint64_t batch_count) const { return UsedIdArchive::open(path, {}, batch_count); }

  storage::TemporaryDirectory directory;
  storage::Path path = directory.get_path() / "used-ids";
};

TEST_F(UsedIdArchiveTest, KeepsIdsWithoutShowingThem) {
  for (const auto& entry : std::filesystem::directory_iterator(path)) {
    const std::string contents(to_text(require_value(storage::get_posix_file_system().read_file(entry.path()))));
    EXPECT_THAT(contents, testing::Not(testing::AnyOf(HasSubstr("ABCDEFGH"), HasSubstr("HGFEDCBA"))));
  }
  const UsedIdArchive archive = require_value(open_archive(1));
  EXPECT_TRUE(require_value(archive.contains(used_id)));
  EXPECT_FALSE(require_value(archive.contains(used_id + 1)));
}

TEST_F(UsedIdArchiveTest, RefusesToOpenWithoutABatch) {
  for (const auto& entry : std::filesystem::directory_iterator(path)) {
    if (entry.path().extension() == ".log") std::filesystem::resize_file(entry.path(), 0);
  }
  const Result<UsedIdArchive> truncated = open_archive(1);
  ASSERT_FALSE(truncated);
  EXPECT_THAT(truncated.error().message, HasSubstr("lacks batch 1 of 1"));
  std::filesystem::remove_all(path);
  EXPECT_FALSE(open_archive(1));
}

}  // namespace
}  // namespace tuvalo::gateway
