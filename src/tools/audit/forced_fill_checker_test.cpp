#include "audit/forced_fill_checker.hpp"

#include <gmock/gmock.h>

#include "audit/exchange_chain_testing.hpp"

namespace tuvalo::audit {
namespace {

using testing::HasSubstr;

// Trader 0 is long 10,000 USD with 1,000. The checker takes every block for one of the latest version.
class ForcedFills : public testing::TestWithParam<protocol::ProtocolVersion>, public ExchangeChain {
 protected:
  ForcedFills() {
    result_.block.version = GetParam();
    begin_block(50);
    for (MarketId market = 0; market < market_count; ++market) set_price(10'000, market);
    for (const TraderIndex seller : {1, 2}) execute_trade(0, seller, 4'500);
    execute_trade(3, 0, 20, 1);
    EXPECT_EQ(finish_block(), "");
  }

  std::string finish_block() {
    end_block();
    std::vector<UpdateRecord> records;
    records.reserve(updates_.size());
    std::vector<const UpdateRecord*> pointers;
    pointers.reserve(updates_.size());
    for (const auto& [trader, update] : updates_) pointers.push_back(&records.emplace_back(trader, update));
    PublishedResult result = result_;
    result.block.version = protocol::latest_protocol_version;
    const std::optional<std::string> objection = checker_.check_block(result, pointers);
    begin_block(50);
    return objection.value_or("");
  }

  void expect_violation_in_version_4(const std::string& cause) {
    EXPECT_THAT(finish_block(), GetParam() == 4 ? testing::Matcher<std::string>(HasSubstr(cause)) : testing::IsEmpty());
  }

  ForcedFillChecker checker_{get_genesis()};
};

TEST_P(ForcedFills, DeleveragingIsWithinTheReports) {
  protocol::MarketParameters parameters = genesis_.markets[0];
  parameters.tiers = {{Money(0), 4'000, 2'000}};
  ASSERT_TRUE(exchange_.update_market(0, parameters));
  expect_violation_in_version_4("outside the");
}

TEST_P(ForcedFills, LiquidationIsWithinTheBand) {
  for (const TraderIndex maker : {4, 5, 6}) apply_order(maker, make_order(3'000, 9'990));
  apply_order(7, make_order(-20, 100'000, 1));
  ASSERT_EQ(finish_block(), "");
  set_price(8'500);
  expect_violation_in_version_4("a liquidation has a price outside the band");
}

TEST_P(ForcedFills, NoPositionGrowsInADelistedMarket) {
  apply_order(4, make_order(100, 9'990));
  ASSERT_TRUE(exchange_.set_market_state(0, MarketState::delisted));
  result_.public_result.market_states.push_back({0, MarketState::delisted});
  apply_order(0, make_order(-100, 9'990));
  expect_violation_in_version_4("a position grows in a delisted market");
}

INSTANTIATE_TEST_SUITE_P(Versions, ForcedFills, testing::Values(4, protocol::latest_protocol_version));

}  // namespace
}  // namespace tuvalo::audit
