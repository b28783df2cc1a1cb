// The funding rate follows the premium's mean over time, whichever instants a trader chooses to quote in.
#include "exchange/assertions_testing.hpp"
#include "exchange/limits.hpp"

namespace tuvalo::exchange {
namespace {

using namespace protocol;

constexpr int64_t mark = 10'000;
constexpr int64_t baseline_rate_ppb = 12'500;

class Premium : public VenueTest {
 public:
  void advance_live_block(uint64_t elapsed_ms) {
    advance_block(elapsed_ms);
    for (size_t id = 0; id < exchange.get_market_count(); ++id) set_price(mark, id);
  }

  // Runs blocks of `block_ms` to the end of the hour. `act` sends each block's actions.
  void run_hour(uint64_t block_ms, const std::function<void()>& act) {
    do {
      advance_live_block(block_ms);
      act();
    } while (time_ms % funding_interval_ms != 0);
    advance_block(0);
  }

  int64_t get_rate_ppb(MarketId id = 0) const { return exchange.get_market_status(id).funding_rate_ppb; }

  // The rate for a mean premium above the interest rate's clamp.
  static int64_t compute_rate_ppb(int64_t premium_ppb) { return (premium_ppb - 500'000) / 8; }

  const MarketId market = add_market(make_test_market(), mark);
  const AccountIndex trader = add_account(to_usd(1'000'000'000));
};

TEST_F(Premium, EveryInstantCountsTheSame) {
  for (const uint64_t phase_ms : {4'900, 0, 2'500}) {
    // A bid at 2% rests through 250 ms of every 5 s.
    run_hour(50, [&] {
      if (time_ms % 5'000 == (phase_ms + 100) % 5'000 && time_ms % funding_interval_ms != 0) place(trader, 1, 10'200);
      if (time_ms % 5'000 == (phase_ms + 400) % 5'000) {
        EXPECT_EQ(apply(trader, CancelAll()), "ok");
      }
    });
    EXPECT_NEAR(get_rate_ppb(), compute_rate_ppb(20'000'000 / 20), 200) << phase_ms;
  }
}

TEST_F(Premium, ABlockCountsForItsDuration) {
  place(trader, 1, 10'100);
  for (int block = 0; block < 900; ++block) advance_live_block(1'000);
  advance_live_block(0);
  EXPECT_EQ(apply(trader, CancelAll()), "ok");
  run_hour(100, [] {});
  EXPECT_EQ(get_rate_ppb(), compute_rate_ppb(10'000'000 / 4));
}

TEST_F(Premium, ABidThatRestsOnlyBetweenBlocksDoesNotCount) {
  run_hour(1'000, [&] {
    EXPECT_EQ(apply(trader, CancelAll()), "ok");
    place(trader, 1, 10'200);
  });
  EXPECT_EQ(get_rate_ppb(), baseline_rate_ppb);
}

TEST_F(Premium, ABidThatIsMovedAwayDuringEachBlockDoesNotCount) {
  const ClientOrderId id = place(trader, 1, 10'200);
  run_hour(1'000, [&] {
    for (const int64_t price : {9'500, 10'200}) EXPECT_EQ(apply(trader, AmendOrder{id, market, Price(price)}), "ok");
  });
  EXPECT_EQ(get_rate_ppb(), baseline_rate_ppb);
}

// A second order reserves the margin that a fill of the bid needs, from each block's first action to its last.
TEST_F(Premium, ABidThatHasMarginOnlyBetweenBlocksDoesNotCount) {
  const MarketId other_market = add_market(make_test_market("OTHER"), mark);
  const AccountIndex owner = add_account(to_usd(2'100));
  place(owner, 1, 11'000);
  run_hour(5'000, [&] {
    const ClientOrderId id = place(owner, 1, mark / 2, other_market);
    Exchange copy = exchange;
    ASSERT_TRUE(copy.apply(trader, make_order(-1, 11'000)));
    ASSERT_THAT(select_events<FillEvent>(copy.get_events()), testing::IsEmpty());
    EXPECT_EQ(apply(owner, CancelOrder{id, other_market}), "ok");
  });
  EXPECT_EQ(get_rate_ppb(), baseline_rate_ppb);
}

// The short has an isolated margin of 10% within each block, which does not pay for closing it at 11% above the mark.
TEST_F(Premium, ABidThatHasIsolatedMarginOnlyBetweenBlocksDoesNotCount) {
  MarketParameters parameters = make_test_market();
  parameters.price_band_bps = 1'100;
  ASSERT_TRUE(exchange.update_market(market, parameters));
  const AccountIndex owner = add_account(to_usd(10'000));
  ASSERT_EQ(apply(owner, SetMarginMode{market, MarginMode::isolated}), "ok");
  trade(trader, owner, 1, mark);
  place(owner, 1, 11'100);
  ASSERT_EQ(apply(owner, TransferIsolatedMargin{market, to_usd(500)}), "ok");
  run_hour(5'000, [&] {
    for (const int64_t amount : {-500, 500})
      EXPECT_EQ(apply(owner, TransferIsolatedMargin{market, to_usd(amount)}), "ok");
  });
  EXPECT_EQ(get_rate_ppb(), baseline_rate_ppb);
}

TEST_F(Premium, ABidCountsWhileItsOwnerReplacesOrdersWithinItsMargin) {
  const AccountIndex owner = add_account(to_usd(3'100));
  place(owner, 1, 11'000);
  run_hour(5'000, [&] { EXPECT_EQ(apply(owner, CancelOrder{place(owner, 1, mark / 2), market}), "ok"); });
  EXPECT_EQ(get_rate_ppb(), compute_rate_ppb(100'000'000));
}

TEST_F(Premium, NewOrdersDoNotHideOlderOnes) {
  place(trader, 1, 10'100);
  const AccountIndex other = add_account(to_usd(1'000'000));
  run_hour(5'000, [&] {
    EXPECT_EQ(apply(other, CancelAll()), "ok");
    place(other, 1, 10'101);
  });
  EXPECT_EQ(get_rate_ppb(), compute_rate_ppb(10'000'000));
}

TEST_F(Premium, DeepBooksUseNoOtherMarketsWorkAndRaiseNoRate) {
  constexpr int deep_market_count = 2 * shared_impact_orders_per_block / max_impact_orders;
  for (int index = 0; index < deep_market_count; ++index) {
    MarketParameters parameters = make_test_market(fmt::format("M{}", index));
    parameters.impact_notional = to_usd(mark * (max_impact_orders + 1));
    const MarketId id = add_market(parameters, mark);
    for (int count = 0; count <= max_impact_orders; ++count) place(trader, 1, 10'200, id);
  }
  place(trader, 1, 10'100);
  run_hour(5'000, [] {});
  EXPECT_EQ(get_rate_ppb(), compute_rate_ppb(10'000'000));
  EXPECT_EQ(get_rate_ppb(1), baseline_rate_ppb);
}

}  // namespace
}  // namespace tuvalo::exchange
