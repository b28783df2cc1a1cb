// Cascades with many ties, which exceed a block's limits on discovery, reviews, steps, work, cancels and switches.
#include <gmock/gmock.h>

#include <random>

#include "audit/exchange_chain_testing.hpp"
#include "exchange/exchange_testing.hpp"

namespace tuvalo::audit {
namespace {

class CascadeChain : public ExchangeChain {
 public:
  static constexpr MarketId listed_count = 10;

  CascadeChain(uint64_t seed, uint32_t account_count, Findings& findings)
      : ExchangeChain(account_count, listed_count),
        random_(seed),
        account_count_(account_count),
        checker_(get_genesis(), {account_count, initial_balance}, findings) {
    begin_block(50);
    for (MarketId market = 0; market < listed_count; ++market) set_price(10'000, market);
    for (TraderIndex trader = 0; trader < account_count; trader += 2) open_positions(trader);
    for (int64_t count = draw(0, 3) * account_count; count > 0; --count) apply_random_action();
    for (int64_t count = draw(1, 8); count > 0; --count) advance_block();
  }

  void move_prices(int64_t low_percent, int64_t high_percent) {
    for (MarketId market = 0; market < listed_count; ++market) {
      const protocol::MarketStatus status = exchange_.get_market_status(market);
      if (status.state == protocol::MarketState::trading)
        set_price(status.oracle_price.value * draw(low_percent, high_percent) / 100, market);
    }
  }

  void run_random_blocks(int block_count) {
    for (int block = 0; block < block_count; ++block) {
      // As on the chain, a block's changes of state precede its prices.
      if (result_.public_result.oracle_prices.empty() && draw(0, 5) == 0) change_market_state();
      if (draw(0, 3) == 0) move_prices(94, 104);
      for (int64_t count = draw(0, 2'000); count > 0; --count) apply_random_action();
      advance_block();
    }
    checker_.finish(true);
  }

  // Drops one liquidated account's turn from the block's updates, as if the block's limits had postponed it.
  void plant_postponed_turn() {
    end_block();
    const auto has_turn = [](const auto& entry) {
      return !entry.second.events.empty() && std::holds_alternative<LiquidationEvent>(entry.second.events.front());
    };
    const auto entry = std::ranges::find_if(updates_, has_turn);
    ASSERT_NE(entry, updates_.end());
    entry->second.events.clear();
    check_block(checker_);
  }

  void advance_block() {
    end_block();
    check_block(checker_);
    begin_block(draw(50, 300));
  }

 private:
  int64_t draw(int64_t low, int64_t high) { return low + static_cast<int64_t>(random_() % (high - low + 1)); }

  // Even traders are mostly long. Few distinct sizes make many accounts tie.
  void open_positions(TraderIndex trader) {
    const int64_t position_count = draw(0, 1) == 0 ? 9 : draw(1, 3);
    const int64_t size = draw(2, 4) * 2'200 / position_count;
    const int64_t first_market = draw(0, 1);
    for (int64_t offset = 0; offset < position_count; ++offset) {
      const auto is_short = static_cast<TraderIndex>(draw(0, 7) == 0);
      execute_trade(trader + is_short, trader + 1 - is_short, size, first_market + offset);
    }
    apply_order(trader + draw(0, 1),
                SetDeadManSwitch{draw(0, 1) == 0 ? std::nullopt : std::optional<MarketId>(1), 1'500});
  }

  void change_market_state() {
    const auto market = static_cast<MarketId>(draw(0, listed_count - 1));
    const int64_t state = draw(0, 3);
    if (exchange_.set_market_state(market, static_cast<protocol::MarketState>(state)))
      result_.public_result.market_states.push_back({market, static_cast<MarketState>(state)});
  }

  void apply_random_action() {
    // Some accounts get enough orders for a deferred cancel.
    const auto trader = static_cast<TraderIndex>(draw(0, account_count_ / 3));
    const auto market = static_cast<MarketId>(draw(0, 3));
    const int64_t mark = exchange_.get_market_status(market).oracle_price.value;
    const int64_t kind = draw(0, 40);
    if (kind == 0) return apply_order(trader, make_withdrawal(draw(1, 100)));
    if (kind == 1) return apply_order(trader, SetDeadManSwitch{std::nullopt, 500});
    const int64_t size = draw(-15, 25) * 2;
    PlaceOrder order = make_order(size, mark * (size > 0 ? draw(85, 100) : draw(100, 115)) / 100, market);
    order.reduce_only = draw(0, 5) == 0;
    if (kind < 12) {
      order.trigger = size > 0 ? TriggerType::take_profit : TriggerType::stop;
      order.price = order.trigger_price = Price(mark * draw(80, 99) / 100);
    }
    apply_order(trader, order);
  }

  std::mt19937_64 random_;
  uint32_t account_count_;
  FillChecker checker_;
};

TEST(AuditTest, RecomputesEveryFillOfCascadesThatExceedTheLimitsOfABlock) {
  Findings findings;
  for (uint64_t seed = 0; seed < exchange::get_property_seed_count(4); ++seed) {
    CascadeChain chain(seed, seed % 3 == 0 ? 24'000 : 10'000, findings);
    chain.move_prices(82, 92);
    chain.run_random_blocks(30);
    ASSERT_THAT(findings.get_messages(), testing::IsEmpty()) << "seed " << seed;
  }
  EXPECT_GT(findings.get_count("auto_deleverage_fills"), 50'000);
  EXPECT_GT(findings.get_count("liquidation_fills"), findings.get_count("auto_deleverage_fills") + 5'000);
}

TEST(AuditTest, TurnThatIsPostponedInABacklogIsFound) {
  Findings findings;
  CascadeChain chain(0, 10'000, findings);
  chain.move_prices(82, 82);
  for (int block = 0; block < 2; ++block) chain.advance_block();
  ASSERT_THAT(findings.get_messages(), testing::IsEmpty());
  chain.plant_postponed_turn();
  EXPECT_THAT(findings.get_messages(), testing::ElementsAre(testing::HasSubstr("expected event 0 to be 5:")));
}

}  // namespace
}  // namespace tuvalo::audit
