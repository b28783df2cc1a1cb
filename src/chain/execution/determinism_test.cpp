#include <gtest/gtest.h>

#include "execution/chain_testing.hpp"

namespace tuvalo::execution {
namespace {

// Aptos halted on 18 October 2023 because a failure path was not deterministic. Builds by g++ and by clang must both
// reach these roots, through refusals of every stage.
std::string compute_last_root(ProtocolVersion version) {
  ExecutedChain chain(make_test_genesis(), version);
  std::vector<crypto::TraderKeys> traders;
  traders.reserve(4);
  for (uint64_t index = 0; index < 3; ++index) traders.push_back(chain.add_trader(index, to_usd(500)));
  traders.push_back(make_trader(3));
  chain.run_blocks(20);

  std::set<std::string_view> refusals;
  for (uint64_t number = 1; number <= 600; ++number) {
    const Hash bits = crypto::hash_encoded("test/determinism", number);
    const PlaceOrder order{.client_order_id = number - bits[0] % 8 / 7,
                           .market = static_cast<MarketId>(bits[1] % 16 / 15),
                           .side = bits[2] % 2 == 0 ? Side::buy : Side::sell,
                           .price = test_price + (bits[3] % 16 == 0 ? 500'000 : bits[3] % 9 - 4),
                           .size = Size(bits[4] % 40),
                           .time_in_force = static_cast<TimeInForce>(bits[5] % 4),
                           .reduce_only = bits[6] % 8 == 0};
    const std::array<AccountOperation, 4> operations{TradingAction(order), TradingAction(order),
                                                     TradingAction(CancelOrder{number - bits[7] % 20}),
                                                     Withdraw{to_usd(bits[7] % 4 * 300)}};
    chain.submit(traders[bits[8] % traders.size()], operations[bits[9] % operations.size()]);
    if (number % 20 != 0) continue;
    for (const AccountUpdate& update : chain.run_block().updates.get_updates()) {
      for (const OrderOutcome& outcome : update.outcomes) {
        if (outcome.refusal) refusals.insert(get_name(*outcome.refusal));
      }
    }
  }
  State follower = State::create(chain.genesis).value();
  for (const FullBlock& block : chain.blocks) {
    follower.follow_block(open_block(block, follower.get_cursor(), chain.keys, chain.pool).value());
  }
  EXPECT_EQ(encode(follower), encode(chain.state));
  EXPECT_GE(refusals.size(), 10U);
  return to_hex(chain.settler.get_last_root());
}

TEST(Determinism, ResultRootIsPinnedAcrossCompilers) {
  // The root of a released protocol version must never change. This one is that of release 0.3.0.
  EXPECT_EQ(compute_last_root(1), "4902b621df637416a70b72e2fdec7074942f6eb4a1fbab0e5e3e3a6f96603bf3");
  EXPECT_EQ(compute_last_root(2), "2906741181cf1f81558df44ece1ca764155abf7763b0dd9b98ca48707e1ae557");
  EXPECT_EQ(compute_last_root(3), "30dbd84a3aaaba3f251c5e211088e07c557f685c02ccfc59ee47c294771f1f5d");
}

}  // namespace
}  // namespace tuvalo::execution
