#include "gateway/statement_service.hpp"

#include <gmock/gmock.h>

#include "gateway/journal_testing.hpp"
#include "gateway/platform_testing.hpp"

namespace tuvalo::gateway {
namespace {

using testing::HasSubstr;

struct ManualTimer final : TaskRunner {
  void post(Task task) override { task(); }
  void post_after(Duration /*delay*/, Task task) override { last_task = std::move(task); }

  Task last_task;
};

// The observer has `entry_count` deposits, each at the height of its index plus one.
struct StatementServiceTest : testing::Test {
  StatementServiceTest() {
    system.platform.update_statement = [this](statement::Statement& current, const crypto::ViewerKey& /*key*/,
                                              const statement::UpdateOptions& options) {
      for (; current.entry_count < entry_count; ++current.entry_count, ++fetched_count) {
        options.on_entry(current.entry_count, {.height = protocol::Height(current.entry_count + 1),
                                               .note = {.kind = protocol::NoteKind::deposit}});
      }
      if (is_slow) timer.last_task();
      return Result<>();
    };
    restart_service();
  }

  void restart_service() {
    service.emplace(system.platform, runner, timer, protocol::ChainId(), crypto::ViewerKey())
        .set_directory(system.directory.get_path(), {});
  }

  ApiResult<json::value> read_page(const StatementQuery& query) {
    std::vector<ApiResult<json::value>> replies;
    TUVALO_TRY(service->read_page(query, [&](ApiResult<json::value> page) { replies.push_back(std::move(page)); }));
    EXPECT_EQ(replies.size(), 1);
    return replies.at(0);
  }

  uint64_t read_first_height(const StatementQuery& query) {
    return read_page(query).value().at("entries").at(0).at("height").to_number<uint64_t>();
  }

  TestPlatform system;
  InlineRunner runner;
  ManualTimer timer;
  std::optional<StatementService> service;
  uint64_t entry_count = 100;
  uint64_t fetched_count = 0;
  bool is_slow = false;
};

TEST_F(StatementServiceTest, PagesAMillionEntriesAndFetchesEachOnce) {
  entry_count = 1'000'000;
  EXPECT_EQ(read_first_height({.max_entry_count = 10}), 999'991);
  EXPECT_THAT(read_page({}).error().message, HasSubstr("Page with 'fromIndex' and 'limit'"));
  restart_service();
  entry_count += 5;
  EXPECT_EQ(read_first_height({.first_index = 500'000, .max_entry_count = 10}), 500'001);
  EXPECT_EQ(read_page({.first_index = 999'999}).value().at("entries").as_array().size(), 6);
  EXPECT_EQ(read_page({.first_index = UINT64_MAX}).value().at("entries").as_array().size(), 0);
  EXPECT_EQ(fetched_count, entry_count);
}

TEST_F(StatementServiceTest, ALongUpdateReportsItsProgressAndContinues) {
  is_slow = true;
  EXPECT_THAT(read_page({}).error().message, HasSubstr("has fetched 100 entries"));
  is_slow = false;
  EXPECT_EQ(read_first_height({}), 1);
  EXPECT_EQ(fetched_count, 100);
}

TEST_F(StatementServiceTest, RebuildsADamagedFile) {
  ASSERT_TRUE(read_page({}));
  const storage::Path path = system.directory.get_path() / "entries";
  storage::require_value(system.platform.file_system.replace_file(path, Bytes(std::filesystem::file_size(path))));
  EXPECT_THAT(read_page({}).error().message, HasSubstr("which the next request rebuilds"));
  EXPECT_EQ(read_first_height({}), 1);
  std::filesystem::resize_file(path, 10);
  EXPECT_EQ(read_first_height({}), 1);
}

}  // namespace
}  // namespace tuvalo::gateway
