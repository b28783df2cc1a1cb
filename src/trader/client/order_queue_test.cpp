#include "client/order_queue.hpp"

#include <gtest/gtest.h>

namespace tuvalo::client {
namespace {

using protocol::OrderId;

TEST(OrderQueue, FindsAnOrderOnlyByItsWholeId) {
  OrderQueue orders;
  OrderId id{1, 2, 3};
  ASSERT_TRUE(orders.add({.orders = {Order{id}}}));
  EXPECT_NE(orders.find_order(id).bundle, nullptr);
  id.back() = 1;
  EXPECT_EQ(orders.find_order(id).bundle, nullptr);
}

TEST(OrderQueue, FindsABundleByItsFirstIdUntilItsLastOrderIsResolved) {
  OrderQueue orders;
  ASSERT_TRUE(orders.add({.orders = {Order{OrderId{1}}, Order{OrderId{2}}}}));
  EXPECT_FALSE(orders.add({.orders = {Order{OrderId{3}}, Order{OrderId{2}}}}));
  EXPECT_EQ(orders.find_order(OrderId{3}).bundle, nullptr);
  EXPECT_EQ(orders.find_bundle(OrderId{2}), nullptr);

  Bundle& bundle = *orders.find_bundle(OrderId{1});
  orders.resolve_order(bundle, 0);
  EXPECT_EQ(orders.find_order(OrderId{1}).bundle, nullptr);
  EXPECT_EQ(orders.find_bundle(OrderId{1}), &bundle);
  EXPECT_EQ(orders.get_unresolved_count(), 1);
  orders.resolve_order(bundle, 1);
  EXPECT_EQ(orders.find_bundle(OrderId{1}), nullptr);
  EXPECT_EQ(orders.count_orders_from(0), 0);
}

}  // namespace
}  // namespace tuvalo::client
