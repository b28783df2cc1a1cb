#include "observer/tag_index.hpp"

#include <gmock/gmock.h>

#include "launch/text_file.hpp"
#include "storage/storage_testing.hpp"

namespace tuvalo::observer {
namespace {

using storage::require_value;

// RocksDB starts its text log with the options in effect.
TEST(TagIndexTest, BoundsTextLog) {
  const storage::TemporaryDirectory directory;
  require_value(TagIndex::open(directory.get_path()));
  EXPECT_THAT(require_value(launch::read_text_file(directory.get_path() / "LOG")),
              testing::HasSubstr("max_log_file_size: 1048576"));
}

}  // namespace
}  // namespace tuvalo::observer
