// When a leader sends the pre-confirmations that it signs before an earlier leader's cutoff.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "ingress/raw_trader_testing.hpp"

namespace tuvalo::ingress {
namespace {

class EarlyPromiseTest : public testing::Test {
 protected:
  // Returns the count of pre-confirmations that arrive before the earlier leader's cutoff.
  size_t request_promises(size_t request_count) {
    trader.log_in();
    chain.loop.run_for(10ms);
    chain.is_halted = true;
    const Instant cutoff_time = chain.loop.get_now() + 200ms;
    chain.validators[0].ingress->set_leader_view(
        {chain.committee, 0, chain.validator_keys[0], {{0, cutoff_time + 50ms}}, cutoff_time});
    for (size_t index = 0; index < request_count; ++index) {
      trader.send(trader.make_promise_request(1));
      chain.loop.run_for(1ms);
    }
    const size_t early_count =
        trader.collect<protocol::Preconfirmation>(cutoff_time - chain.loop.get_now() - 1ms).size();
    EXPECT_EQ(trader.collect<protocol::Preconfirmation>(50ms).size(), request_count);
    return early_count;
  }

  ScriptedChain chain{1};
  RawTrader trader{chain, 0};
};

TEST_F(EarlyPromiseTest, WaitsForTheEarlierCutoff) { EXPECT_EQ(request_promises(20), 0); }

TEST_F(EarlyPromiseTest, KnownIssueO1ABusyLeaderAnswersBeforeTheEarlierCutoff) {
  const size_t early_count = request_promises(150);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(early_count, 0) << "O1: an earlier leader still takes orders", "O1: ");
}

}  // namespace
}  // namespace tuvalo::ingress
