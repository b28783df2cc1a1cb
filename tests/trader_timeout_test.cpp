#include <gtest/gtest.h>

#include "harness/cluster.hpp"

namespace tuvalo::harness {
namespace {

TEST(TraderTimeoutTest, TheLongestDurationWaits) {
  const Cluster cluster;
  const auto trader = require_value(
      client::Trader::connect({.client = {require_value(client::ChainVerifier::create(cluster.get_devnet().genesis))},
                               .account = {cluster.get_devnet().derive_trader_keys(0).account_key},
                               .connect_timeout = Duration::max()}));
  EXPECT_TRUE(trader->synchronize(Duration::max()));
  EXPECT_TRUE(trader->submit(protocol::CancelAll{}).wait_until_final(Duration::max()));
}

}  // namespace
}  // namespace tuvalo::harness
