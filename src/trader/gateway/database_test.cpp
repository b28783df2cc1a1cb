#include "gateway/database.hpp"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>

#include "storage/storage_testing.hpp"

namespace tuvalo::gateway {
namespace {

using storage::require_value;

size_t count_open_files() {
  return static_cast<size_t>(std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {}));
}

TEST(DatabaseTest, SmallDatabasesHoldNoFileDescriptors) {
  const storage::TemporaryDirectory directory;
  const size_t initial_count = count_open_files();
  std::vector<std::shared_ptr<Database>> databases;
  for (int index = 0; index < 30; ++index) {
    databases.push_back(require_value(open_rocksdb(directory.get_path() / std::to_string(index), true, true)));
    require_value(databases.back()->write_changes({{"key", "value"}}));
  }
  // Background flushes have a few files open.
  EXPECT_LT(count_open_files(), initial_count + databases.size() / 2);
}

TEST(DatabaseTest, ASmallDatabaseKeepsItsWritesAndOpensOnce) {
  const storage::TemporaryDirectory directory;
  const auto make_value = [](int index) { return std::string(5'000, 'a') + std::to_string(index); };
  for (int index = 0; index < 60;) {
    const auto database = require_value(open_rocksdb(directory.get_path(), index == 0, true));
    EXPECT_FALSE(open_rocksdb(directory.get_path(), false, true));
    for (const int end_index = index + 20; index < end_index; ++index)
      require_value(database->write_changes({{std::to_string(index), make_value(index)}}));
  }
  for (const bool is_small : {true, false}) {
    const auto database = require_value(open_rocksdb(directory.get_path(), false, is_small));
    for (int index = 0; index < 60; ++index)
      EXPECT_EQ(require_value(database->read_value(std::to_string(index))), make_value(index));
  }
}

TEST(DatabaseTest, ASmallDatabaseOpensAgainAfterAFailedWrite) {
  const storage::TemporaryDirectory directory;
  auto database = require_value(open_rocksdb(directory.get_path(), true, true));
  require_value(database->write_changes({{"saved", "value"}}));
  rlimit limit{};
  getrlimit(RLIMIT_FSIZE, &limit);
  const rlimit full_disk{0, limit.rlim_max};
  const auto previous_handler = std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &full_disk);
  const Result<> written = database->write_changes({{"failed", "value"}});
  database.reset();
  setrlimit(RLIMIT_FSIZE, &limit);
  std::ignore = std::signal(SIGXFSZ, previous_handler);
  EXPECT_FALSE(written);
  database = require_value(open_rocksdb(directory.get_path(), false, true));
  EXPECT_EQ(require_value(database->read_value("saved")), "value");
  require_value(database->write_changes({{"later", "value"}}));
}

}  // namespace
}  // namespace tuvalo::gateway
