#include "client/order_queue.hpp"

#include <gtest/gtest.h>

namespace tuvalo::client {
namespace {

TEST(OrderQueue, FindsAnOrderOnlyByItsWholeId) {
  OrderQueue orders;
  protocol::OrderId id{1, 2, 3};
  ASSERT_TRUE(orders.add({.id = id}));
  EXPECT_NE(orders.find(id), nullptr);
  id.back() = 1;
  EXPECT_EQ(orders.find(id), nullptr);
}

}  // namespace
}  // namespace tuvalo::client
