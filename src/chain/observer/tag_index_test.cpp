#include "observer/tag_index.hpp"

#include <gmock/gmock.h>

#include "storage/storage_testing.hpp"

namespace tuvalo::observer {
namespace {

using storage::require_value;

// It would grow without bound, and a failed write to it aborts the process.
TEST(TagIndexTest, WritesNoTextLog) {
  const storage::TemporaryDirectory directory;
  require_value(TagIndex::open(directory.get_path()));
  EXPECT_THAT(require_value(storage::get_posix_file_system().list_directory(directory.get_path())),
              testing::Each(testing::Not(testing::StartsWith("LOG"))));
}

}  // namespace
}  // namespace tuvalo::observer
