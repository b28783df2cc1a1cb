// The reference model must predict what the exchange's limits on match steps and on unbacked state do.
#include <gmock/gmock.h>

#include <random>

#include "audit/exchange_chain_testing.hpp"

namespace tuvalo::audit {
namespace {

using protocol::CancelReason;

class BlockLimits : public testing::Test, public ExchangeChain {
 protected:
  static constexpr MarketId listed_count = 20;

  BlockLimits() : ExchangeChain(trader_count, listed_count) { begin_priced_block(); }
  void TearDown() override { EXPECT_THAT(findings_.get_messages(), testing::IsEmpty()); }

  void begin_priced_block() {
    begin_block(50);
    for (MarketId market = 0; market < listed_count; ++market) set_price(10'000, market);
  }

  void advance_block() {
    end_block();
    check_block(checker_);
    for (const auto& [trader, update] : updates_) {
      for (const OrderOutcome& outcome : update.outcomes) ++refusal_counts_[outcome.refusal];
      for (const TradingEvent& event : update.events) {
        if (const auto* cancel = std::get_if<protocol::OrderCancelledEvent>(&event)) ++cancel_counts_[cancel->reason];
        settings_event_count_ += static_cast<int>(std::holds_alternative<protocol::MarginSettingsEvent>(event));
      }
    }
    begin_priced_block();
  }

  Findings findings_;
  FillChecker checker_{get_genesis(), {trader_count, initial_balance}, findings_};
  std::map<std::optional<Refusal>, int> refusal_counts_;
  std::map<CancelReason, int> cancel_counts_;
  int settings_event_count_ = 0;
};

TEST_F(BlockLimits, SweepsAndFillOrKillChecksRunOutOfSteps) {
  std::mt19937_64 random(1);
  for (int block = 0; block < 4; ++block) {
    // A reduction is not subject to the minimum notional, and leaves orders of one lot.
    for (TraderIndex maker = 0; maker < 30; ++maker) {
      for (int count = 0; count < 800; ++count) {
        apply_order(maker, make_order(-10, 10'000));
        apply_order(maker, ModifyOrder{last_id_, 0, Price(10'000), Size(1)});
      }
    }
    for (int count = 0; count < 200; ++count) {
      PlaceOrder order = make_order(10 + static_cast<int64_t>(random() % (count % 5 == 0 ? 12'000 : 400)), 10'000);
      order.time_in_force = random() % 2 == 0 || count < 10 * block ? TimeInForce::fok : TimeInForce::ioc;
      apply_order(20 + random() % 40, order);
    }
    advance_block();
  }
  EXPECT_GT(refusal_counts_[TradingRefusal::work_limit], 10);
  EXPECT_GT(cancel_counts_[CancelReason::match_limit], 10);
}

TEST_F(BlockLimits, LargeStopsPassABacklog) {
  const auto place_stop = [&](TraderIndex trader, int64_t size, int64_t trigger_price, bool reduce_only) {
    PlaceOrder stop = make_order(size, 9'500);
    stop.trigger = TriggerType::stop;
    stop.trigger_price = Price(trigger_price);
    stop.reduce_only = reduce_only;
    apply_order(trader, stop);
  };
  for (TraderIndex trader = 0; trader < 40; ++trader) {
    for (int count = 0; count < 256; ++count) place_stop(trader, -1'000'000, 9'999, /*reduce_only=*/false);
  }
  // Traders 40 and 41 have under 1,000 USD for their stop.
  for (TraderIndex trader = 40; trader < 48; ++trader) {
    const int64_t size = 500 + 300 * (trader - 40);
    execute_trade(trader, trader + 8, size);
    place_stop(trader, -size, 9'950, /*reduce_only=*/true);
  }
  for (TraderIndex maker = 56; maker < 60; ++maker) apply_order(maker, make_order(4'000, 9'890));
  advance_block();
  set_price(9'900);
  advance_block();
  for (TraderIndex trader = 40; trader < 48; ++trader)
    EXPECT_EQ(exchange_.get_account_view(trader).open_orders.empty(), trader >= 42) << trader;
}

TEST_F(BlockLimits, AnEmptiedAccountLosesItsOrdersAndSettingsInItsTurn) {
  constexpr TraderIndex trader = 5;
  for (MarketId market = 0; market < listed_count; ++market) apply_order(trader, SetLeverage{market, 2});
  PlaceOrder stop = make_order(-100, 8'000);
  stop.trigger = TriggerType::stop;
  stop.trigger_price = Price(9'000);
  apply_order(trader, stop);
  apply_order(trader, make_withdrawal(initial_balance / one_usd));
  while (result_.get_height() < trader) advance_block();
  EXPECT_EQ(settings_event_count_, listed_count);
  advance_block();
  // The stop keeps its market's settings, and 16 others stay.
  EXPECT_EQ(settings_event_count_, listed_count + 3);
  EXPECT_EQ(cancel_counts_[CancelReason::insufficient_collateral], 1);
}

}  // namespace
}  // namespace tuvalo::audit
