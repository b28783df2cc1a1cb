#include "node/deposit_file.hpp"

#include <gtest/gtest.h>

#include "storage/format.hpp"
#include "storage/storage_testing.hpp"

namespace tuvalo::node {
namespace {

using storage::FrameType;
using storage::require_value;

// Release 0.4.0 reads and writes only `deposits`.
TEST(DepositFile, SurvivesARollbackToThePreviousRelease) {
  storage::MemoryFileSystem disk;
  const storage::StorageKey key = storage::make_test_key();
  const execution::DepositRequest queue{{{7, protocol::DepositTarget::account, {1}, protocol::Money(5)}}};
  require_value(DepositFile(disk, "/", key).write_queue(queue));
  const Bytes sealed = require_value(read_framed_file(disk, FrameType::deposit_queue, "/deposits"));
  EXPECT_EQ(require_value(key.open("deposits", sealed)), encode(queue));

  const Bytes retraction = encode(execution::DepositRequest{{}, {7}});
  require_value(disk.replace_file("/deposits", make_frame(FrameType::deposit_queue, key.seal("deposits", retraction))));
  EXPECT_EQ(encode(require_value(DepositFile(disk, "/", key).read_queue())), retraction);
}

}  // namespace
}  // namespace tuvalo::node
