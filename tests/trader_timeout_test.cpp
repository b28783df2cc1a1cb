#include <gtest/gtest.h>

#include <future>

#include "api/api_client.hpp"
#include "harness/staking.hpp"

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

TEST(TraderTest, AnActionThatRequiresAnUnsentOneIsNotSent) {
  const Cluster cluster;
  const auto trader = require_value(
      client::Trader::connect({.client = {require_value(client::ChainVerifier::create(cluster.get_devnet().genesis))},
                               .account = {cluster.get_devnet().derive_trader_keys(0).account_key},
                               .connect_timeout = 120s}));
  trader->submit(protocol::CancelAll{});
  trader->submit(protocol::CancelAll{}, protocol::max_expiry_blocks + 1);
  const auto dependent = trader->submit_batch({protocol::CancelAll{}}, {.requires_predecessor = true});
  const auto progress = dependent.at(0).wait_until_final(120s);
  ASSERT_FALSE(progress);
  EXPECT_EQ(progress.error().message, "the order was not sent: predecessor_not_sent");
}

TEST(TraderTimeoutTest, PastEpochsRestartTheConnectTimeout) {
  const Cluster cluster({"--epoch-blocks", "60"});
  wait_for_staking(cluster, [](const execution::StakingView& view) { return view.epoch.epoch > protocol::Epoch(4); });
  const auto proofs = require_value(api::ApiClient(cluster.get_url(0)).get_epoch_proofs(protocol::Epoch(1), 4));
  cluster.run_command("down", {});

  const auto verifier = require_value(client::ChainVerifier::create(cluster.get_devnet().genesis));
  const client::TraderOptions options{.client = {verifier},
                                      .account = {cluster.get_devnet().derive_trader_keys(0).account_key}};
  auto connection = std::async(std::launch::async, [&] { return client::Trader::connect(options); });
  connection.wait_for(options.connect_timeout / 3);
  const auto proof_time = std::chrono::steady_clock::now();
  for (const protocol::EpochProof& proof : proofs) require_value(verifier->add_epoch_proof(proof));
  EXPECT_FALSE(connection.get());
  EXPECT_GE(std::chrono::steady_clock::now() - proof_time, options.connect_timeout);
}

}  // namespace
}  // namespace tuvalo::harness
