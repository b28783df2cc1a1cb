#include "wallet/order_id_counter.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

#include "storage/storage_testing.hpp"

namespace tuvalo::wallet {
namespace {

TEST(OrderIdCounter, ConcurrentCallersGetOneRunOfDistinctIds) {
  const storage::TemporaryDirectory directory;
  std::vector<protocol::ClientOrderId> ids(8);
  {
    std::vector<std::jthread> threads;
    threads.reserve(ids.size());
    for (protocol::ClientOrderId& id : ids) {
      threads.emplace_back([&] {
        reserve_order_id({1}, {3}, directory.get_path());
        id = reserve_order_id({1}, {2}, directory.get_path());
      });
    }
  }
  std::ranges::sort(ids);
  for (size_t index = 1; index < ids.size(); ++index) EXPECT_EQ(ids[index], ids[0] + index);
}

TEST(OrderIdCounter, IdsDifferWithoutAWritableDirectory) {
  const storage::TemporaryDirectory directory;
  const launch::Path file = directory.get_path() / "file";
  storage::require_value(launch::create_text_file(file, "text"));
  EXPECT_NE(reserve_order_id({1}, {2}, file), reserve_order_id({1}, {2}, file));
}

}  // namespace
}  // namespace tuvalo::wallet
