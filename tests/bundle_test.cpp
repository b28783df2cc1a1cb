// Batches of the C++ SDK on a running cluster.
#include <gmock/gmock.h>

#include "harness/cluster.hpp"

namespace tuvalo::harness {
namespace {

using protocol::AccountOperation;
using protocol::CancelOrder;
using protocol::Refusal;
using testing::ElementsAre;
using testing::UnorderedElementsAre;

class BundleTest : public testing::Test {
 protected:
  protocol::PlaceOrder make_quote(protocol::ClientOrderId id) const {
    protocol::PlaceOrder quote = make_order(cluster.get_devnet(), id, protocol::Side::buy);
    quote.time_in_force = protocol::TimeInForce::post_only;
    return quote;
  }

  std::vector<std::optional<Refusal>> execute_atomically(const std::vector<AccountOperation>& operations) const {
    std::vector<std::optional<Refusal>> refusals;
    refusals.reserve(operations.size());
    for (const client::OrderHandle& handle : maker->submit_batch(operations, {.expiry_blocks = 36, .is_atomic = true}))
      refusals.push_back(require_value(handle.wait_until_final(default_timeout)).outcome.value().refusal);
    return refusals;
  }

  std::vector<protocol::ClientOrderId> read_open_ids() const {
    std::vector<protocol::ClientOrderId> ids;
    const protocol::AccountSnapshot snapshot = require_value(maker->read_account());
    ids.reserve(snapshot.view.open_orders.size());
    for (const protocol::OpenOrderView& open : snapshot.view.open_orders) ids.push_back(open.order.client_order_id);
    return ids;
  }

  const Cluster cluster{{"--observers", "0"}};
  const std::unique_ptr<client::Trader> maker = cluster.connect_trader(0);
};

TEST_F(BundleTest, AnAtomicBatchReplacesALadderOrPlacesNothing) {
  EXPECT_THAT(execute_atomically({make_quote(1), make_quote(2)}), testing::Each(std::nullopt));
  EXPECT_THAT(execute_atomically({CancelOrder{1}, CancelOrder{2}, make_quote(3), make_quote(4)}),
              testing::Each(std::nullopt));
  EXPECT_THAT(read_open_ids(), UnorderedElementsAre(3, 4));

  protocol::PlaceOrder invalid = make_quote(6);
  invalid.market = 999;
  EXPECT_THAT(execute_atomically({CancelOrder{3}, make_quote(5), invalid}),
              ElementsAre(std::nullopt, Refusal(protocol::ActionRefusal::bundle_failed),
                          Refusal(protocol::TradingRefusal::unknown_market)));
  EXPECT_THAT(read_open_ids(), ElementsAre(4));

  const auto oversized = maker->submit_batch(std::vector<AccountOperation>(129, make_quote(7)));
  EXPECT_THAT(oversized.back().wait_until_final().error().message, testing::HasSubstr("invalid_bundle_size"));
}

}  // namespace
}  // namespace tuvalo::harness
