// Without more than two-thirds of stake, blocks stop, reads carry their age, and the SDK reports a stall.
#include <gtest/gtest.h>

#include <csignal>

#include "harness/cluster.hpp"

namespace tuvalo::harness {
namespace {

json::object wait_for_age(const std::string& url, int64_t min_age_ms) {
  json::object status;
  const auto is_old = [&] { return (status = wait_for_state(url, "stalled")).at("age_ms").as_int64() >= min_age_ms; };
  EXPECT_TRUE(wait_until(default_timeout, is_old)) << status;
  return status;
}

void expect_halt(const std::string& url, client::Trader& trader) {
  const json::object first = wait_for_age(url, 2000);
  const json::object second = wait_for_age(url, first.at("age_ms").as_int64() + 2000);
  const int64_t height = first.at("finalized_height").as_int64();
  EXPECT_EQ(second.at("finalized_height"), height);

  const json::object block = wait_for_block(url, height);
  EXPECT_EQ(block.at("finalized_height"), height);
  EXPECT_GE(block.at("age_ms").as_int64(), second.at("age_ms").as_int64());
  EXPECT_FALSE(fetch_json(url, fmt::format("/v1/blocks/{}", height + 1)));

  EXPECT_TRUE(wait_until(default_timeout, [&] {
    const client::ClientStatus status = trader.get_status();
    return status.state == client::ClientState::stalled && status.age >= 2s &&
           std::cmp_equal(status.height.value, height);
  }));
}

TEST(HaltTest, BlocksGoOnWithSixOfTwentyOneStoppedAndStopWithSeven) {
  const Cluster cluster({"--validators", "21", "--observers", "0"});
  const auto trader = cluster.connect_trader(0);
  for (size_t index = 0; index < 6; ++index) cluster.signal_validator(index, SIGKILL);
  cluster.wait_for_progress(20, 42);

  cluster.signal_validator(6, SIGKILL);
  expect_halt(cluster.get_url(20), *trader);

  cluster.run_command("start", {"--validator", "6"});
  cluster.wait_for_progress(20);
}

TEST(HaltTest, OneLargeValidatorStopsTheChainAndAPendingOrderGetsAnOutcomeAfterwards) {
  const Cluster cluster({"--stakes", "2,1,1,1,1"});
  const auto trader = cluster.connect_trader(0);
  cluster.signal_validator(0, SIGSTOP);
  expect_halt(cluster.get_url(1), *trader);

  const client::OrderHandle order = trader->submit(make_order(cluster.get_devnet(), 1, protocol::Side::buy));
  const Result<client::OrderProgress> progress = order.wait_until_final(1s);
  ASSERT_FALSE(progress);
  EXPECT_NE(progress.error().message.find("stalled"), std::string::npos) << progress.error().message;

  cluster.signal_validator(0, SIGCONT);
  const client::OrderState state = require_value(order.wait_until_final(default_timeout)).state;
  EXPECT_TRUE(state == client::OrderState::saved || state == client::OrderState::dropped);
}

}  // namespace
}  // namespace tuvalo::harness
