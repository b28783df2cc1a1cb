// What the public counts show of events that no order of their block causes.
#include "execution/padding.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "execution/chain_testing.hpp"

namespace tuvalo::execution {
namespace {

// The output and leaf counts of the next 60 blocks, which have no orders.
std::set<size_t> collect_counts(ExecutedChain& chain) {
  std::set<size_t> counts;
  for (int block = 0; block < 60; ++block) {
    const BlockResult& result = chain.run_block();
    counts.insert({result.header.output_count, result.updates.get_tree().get_leaf_count()});
  }
  return counts;
}

// The counts around a stop that fills `fill_count` resting orders.
std::set<size_t> collect_counts_around_stop(ProtocolVersion version, int64_t fill_count) {
  ExecutedChain chain(make_test_genesis(), version);
  const auto maker = chain.add_trader(0);
  const auto taker = chain.add_trader(1);
  for (int64_t id = 1; id <= fill_count; ++id) {
    chain.submit(maker, PlaceOrder{static_cast<ClientOrderId>(id), 0, Side::sell, test_price, Size(1)});
  }
  PlaceOrder stop{1, 0, Side::buy, test_price, Size(fill_count)};
  stop.trigger = TriggerType::stop;
  stop.trigger_price = test_price + 1;
  EXPECT_EQ(chain.run_order(chain.submit(taker, stop)), "ok");
  chain.run_blocks(10);
  chain.prices = {stop.trigger_price};
  std::set<size_t> counts = collect_counts(chain);
  EXPECT_EQ(chain.state.get_account_view(taker.get_account_id())->positions.size(), 1);
  return counts;
}

TEST(PaddingTest, CountsDoNotShowWhenAStopFiresFromVersion3) {
  EXPECT_EQ(collect_counts_around_stop(2, 8), (std::set<size_t>{0, min_padded_count}));
  for (const ProtocolVersion version : {3, 4})
    EXPECT_EQ(collect_counts_around_stop(version, 8), std::set{min_padded_count});
}

std::set<size_t> collect_counts_around_switch(ProtocolVersion version) {
  ExecutedChain chain(make_test_genesis(), version);
  const auto trader = chain.add_trader(0);
  EXPECT_EQ(chain.run_order(chain.submit(trader, PlaceOrder{1, 0, Side::buy, test_price, Size(1)})), "ok");
  EXPECT_EQ(chain.run_order(chain.submit(trader, SetDeadManSwitch{.timeout_ms = 2'000})), "ok");
  chain.run_blocks(10);
  EXPECT_EQ(chain.state.get_account_view(trader.get_account_id())->open_orders.size(), 1);
  std::set<size_t> counts = collect_counts(chain);
  EXPECT_EQ(chain.state.get_account_view(trader.get_account_id())->open_orders.size(), 0);
  return counts;
}

TEST(PaddingTest, CountsDoNotShowWhenASwitchFiresFromVersion3) {
  EXPECT_EQ(collect_counts_around_switch(2), (std::set<size_t>{0, min_padded_count}));
  for (const ProtocolVersion version : {3, 4})
    EXPECT_EQ(collect_counts_around_switch(version), std::set{min_padded_count});
}

TEST(PaddingTest, KnownIssueK29CountsShowAStopWithManyFills) {
  const std::set<size_t> counts = collect_counts_around_stop(latest_protocol_version, 20);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(counts.size(), 1) << "K29: the output count shows the stop", "K29: ");
}

}  // namespace
}  // namespace tuvalo::execution
