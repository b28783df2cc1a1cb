#include "gateway/row_archive.hpp"

#include <gmock/gmock.h>

#include <random>

#include "gateway/database_testing.hpp"
#include "gateway/platform_testing.hpp"

namespace tuvalo::gateway {
namespace {

using storage::require_value;
using testing::HasSubstr;

constexpr protocol::ClientOrderId used_id = 0x4142'4344'4546'4748;

Order make_order(LocalOrderId id, OrderStatus status = OrderStatus::filled) {
  const std::string name = fmt::format("secret-{}", id);
  return {.terms = {derive_chain_order_id(name), static_cast<protocol::MarketId>(id % 3)},
          .name = name,
          .status = status,
          .create_time_ms = id / 2,
          .id = id};
}

struct RowArchiveTest : testing::Test {
  Result<std::shared_ptr<RowArchive>> open_archive(uint64_t batch_count) const {
    return RowArchive::open(system.platform, path, {}, {batch_count});
  }

  static RowSelection<Order> select_orders(const RowArchive& archive, const Page& page, ArchiveExtent extent) {
    const auto is_match = [&](const Order& order) {
      return page.contains(order.terms.market, order.id, order.create_time_ms);
    };
    return require_value(archive.merge_rows<Order>({page, is_match}, extent, {}));
  }

  TestPlatform system;
  storage::Path path = system.directory.get_path() / "used-ids";
};

TEST_F(RowArchiveTest, KeepsOrdersAndIdsWithoutShowingThem) {
  const Order dropped = make_order(2, OrderStatus::dropped);
  require_value(
      require_value(open_archive(0))->add_batch(0, {.orders = {make_order(1), dropped}, .used_ids = {used_id}}));
  for (const auto& entry : std::filesystem::directory_iterator(path)) {
    const std::string contents(to_text(require_value(storage::get_posix_file_system().read_file(entry.path()))));
    EXPECT_THAT(contents,
                testing::Not(testing::AnyOf(HasSubstr("ABCDEFGH"), HasSubstr("HGFEDCBA"), HasSubstr("secret"))));
  }
  const auto archive = require_value(open_archive(1));
  const auto find_accepted = [&](protocol::ClientOrderId id) {
    return require_value(archive->find_accepted_order(id, {1}));
  };
  EXPECT_TRUE(find_accepted(used_id).is_used);
  EXPECT_FALSE(find_accepted(used_id + 1).is_used);
  EXPECT_TRUE(find_accepted(derive_chain_order_id("secret-1")).order == make_order(1));
  EXPECT_FALSE(find_accepted(dropped.terms.client_order_id).is_used);
  EXPECT_TRUE(require_value(archive->find_ineffective_order(dropped.terms.client_order_id, {1})) == dropped);
  EXPECT_TRUE(require_value(archive->find_order(2, {1})) == dropped);
  EXPECT_FALSE(require_value(archive->find_order(2, {0})));
}

TEST_F(RowArchiveTest, RefusesToOpenWithoutABatch) {
  require_value(require_value(open_archive(0))->add_batch(0, {.used_ids = {used_id}}));
  for (const auto& entry : std::filesystem::directory_iterator(path)) {
    if (entry.path().extension() == ".log") std::filesystem::resize_file(entry.path(), 0);
  }
  const auto truncated = open_archive(1);
  ASSERT_FALSE(truncated);
  EXPECT_THAT(truncated.error().message, HasSubstr("lacks batch 1; the journal counts 1 batches"));
  std::filesystem::remove_all(path);
  EXPECT_FALSE(open_archive(1));
}

TEST_F(RowArchiveTest, RefusesToOpenWithABatchThatWasReplaced) {
  require_value(require_value(open_archive(0))->add_batch(0, {.orders = {make_order(1)}, .id = 7}));
  EXPECT_TRUE(RowArchive::open(system.platform, path, {}, {.batch_count = 1, .batch_id_sum = 7}));
  const auto replaced = RowArchive::open(system.platform, path, {}, {.batch_count = 1, .batch_id_sum = 8});
  ASSERT_FALSE(replaced);
  EXPECT_THAT(replaced.error().message, HasSubstr("another copy of the journal"));
}

TEST_F(RowArchiveTest, AnOrderOfALaterOrReplacedBatchIsNotArchived) {
  const auto archive = require_value(open_archive(0));
  std::set<protocol::ClientOrderId> ids;
  for (uint64_t index = 0; index < 3; ++index) {
    require_value(archive->add_batch(index, {.orders = {make_order(index)}}));
    ids.insert(make_order(index).terms.client_order_id);
  }
  require_value(archive->add_batch(1, {.orders = {make_order(9)}}));
  EXPECT_THAT(require_value(archive->select_accepted_ids(ids, {2})),
              testing::ElementsAre(make_order(0).terms.client_order_id));
}

TEST_F(RowArchiveTest, OpensTheIdsOfRelease050) {
  const crypto::Hash hash = crypto::compute_prf(crypto::SecretKey().bytes, "gateway/used-id-1", used_id);
  require_value(require_value(open_rocksdb(path, true, false))
                    ->write_changes({{std::string(hash.begin(), hash.begin() + 12), ""}, {std::string(8, '\0'), ""}}));
  EXPECT_TRUE(require_value(require_value(open_archive(1))->find_accepted_order(used_id, {1})).is_used);
}

// The reference is Page::select() over all orders.
TEST_F(RowArchiveTest, PagesOrdersThatEndedInAnyOrder) {
  system.platform.row_limits.page_count = 5;
  std::mt19937_64 random(1);
  std::vector<Order> orders;
  for (LocalOrderId id = 1; id <= 300; ++id) orders.push_back(make_order(id));
  std::vector<RowBatch> batches(12);
  for (const Order& order : orders) batches[random() % 4 == 0 ? random() % 12 : order.id / 30].orders.push_back(order);
  const auto archive = require_value(open_archive(0));
  require_value(archive->add_batch(0, {.orders = {make_order(999)}}));  // It is replaced.
  for (size_t index = 0; index < batches.size(); ++index) require_value(archive->add_batch(index, batches[index]));
  for (int count = 0; count < 500; ++count) {
    Page page{.first_id = random() % 300,
              .start_time_ms = random() % 100,
              .end_time_ms = random() % 600,
              .row_count = random() % 40,
              .has_start = random() % 2 == 0};
    if (random() % 2 == 0) page.market = random() % 3;
    const std::vector<Order> expected = page.select<Order>(orders.begin(), orders.end(), [&](const Order& order) {
      return page.contains(order.terms.market, order.id, order.create_time_ms) ? &order : nullptr;
    });
    ASSERT_TRUE(select_orders(*archive, page, {batches.size()}).rows == expected) << count;
  }
}

TEST_F(RowArchiveTest, FindsEveryOrderUnderSeveralLevelsOfTheIndex) {
  constexpr uint64_t batch_count = 2 * PageIndex::fanout * PageIndex::fanout + PageIndex::fanout + 1;
  constexpr uint64_t retained_count = 100;
  system.platform.row_limits.max_archived_count = retained_count;
  system.platform.open_database = [database = std::make_shared<MemoryDatabase>()](auto&&...) { return database; };
  std::shared_ptr<RowArchive> archive;
  for (uint64_t index = 0; index < batch_count; ++index) {
    if (index % 3 == 0) archive = require_value(open_archive(index));
    require_value(archive->add_batch(index, {.orders = {make_order(1'000 + index)}}));  // It is replaced.
    require_value(archive->add_batch(index, {.orders = {make_order(index + 1)}}));
    std::vector<Order> expected;
    for (LocalOrderId id = index - std::min(index, retained_count); id <= index; ++id)
      expected.push_back(make_order(id + 1));
    for (const bool has_start : {true, false}) {
      const Page page{.end_time_ms = UINT64_MAX, .row_count = batch_count, .has_start = has_start};
      ASSERT_TRUE(select_orders(*archive, page, {index + 1}).rows == expected) << index;
    }
    for (const Order& order : expected) ASSERT_TRUE(require_value(archive->find_order(order.id, {index + 1})) == order);
  }
}

TEST_F(RowArchiveTest, RemovesTheOldestPagesAndKeepsTheirIds) {
  system.platform.row_limits.max_archived_count = 2;
  auto archive = require_value(open_archive(0));
  for (uint64_t index = 0; index < 5; ++index)
    require_value(archive->add_batch(index, {.orders = {make_order(index + 1)}}));
  archive.reset();
  archive = require_value(open_archive(5));
  const Page page{.end_time_ms = UINT64_MAX, .row_count = 10, .has_start = true};
  const RowSelection<Order> selection = select_orders(*archive, page, {5});
  EXPECT_EQ(selection.rows.front().id, 3);
  EXPECT_EQ(selection.removed_rows.value().max_id, 2);
  EXPECT_EQ(archive->find_removed_orders().value().max_id, 2);
  EXPECT_FALSE(select_orders(*archive, page, {5, 5}).removed_rows);
  const ArchivedId removed = require_value(archive->find_accepted_order(derive_chain_order_id("secret-1"), {5}));
  EXPECT_TRUE(removed.is_used && !removed.order);
}

}  // namespace
}  // namespace tuvalo::gateway
