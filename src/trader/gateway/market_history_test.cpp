#include "gateway/market_history.hpp"

#include <gmock/gmock.h>

namespace tuvalo::gateway {
namespace {

using protocol::Price;
using testing::ElementsAre;

Market make_market(uint64_t time_ms, int64_t price_ticks, uint64_t funding_time_ms = 0) {
  return {{{}, {Price(price_ticks), time_ms, 125, funding_time_ms}}};
}

Candle make_candle(uint64_t time_ms, int64_t open, int64_t high, int64_t low, int64_t close) {
  return {time_ms, Price(open), Price(high), Price(low), Price(close)};
}

TEST(MarketHistoryTest, BuildsCandlesAndRestoresThem) {
  MarketHistory history;
  MarketHistory restored;
  for (const auto& [time_ms, price] : {std::pair(1'000, 10), {2'000, 14}, {3'000, 9}, {59'999, 11}, {60'000, 20}}) {
    for (const auto& record : history.add_sample(make_market(time_ms, price), time_ms)) restored.apply(record);
  }
  const Candle first_minute = make_candle(0, 10, 14, 9, 11);
  EXPECT_THAT(history.list_candles(0, 60'000), ElementsAre(first_minute, make_candle(60'000, 20, 20, 20, 20)));
  EXPECT_THAT(history.list_candles(0, 3'600'000), ElementsAre(make_candle(0, 10, 20, 9, 20)));
  EXPECT_THAT(history.list_candles(0, 300'000, 1), ElementsAre());
  restored = MarketHistory::decode_checkpoint(restored.encode_checkpoint()).value();
  EXPECT_EQ(restored.list_candles(0, 60'000), history.list_candles(0, 60'000));
}

TEST(MarketHistoryTest, StartsWeeksOnMondayAndDoesNotReadAMonthAsAMinute) {
  constexpr uint64_t monday_time_ms = 1'704'067'200'000;
  MarketHistory history;
  history.add_sample(make_market(monday_time_ms + 500'000'000, 1), 2 * monday_time_ms);
  EXPECT_EQ(history.list_candles(0, parse_interval_ms("1w").value()).at(0).time_ms, monday_time_ms);
  EXPECT_FALSE(parse_interval_ms("1M"));
}

TEST(MarketHistoryTest, RecordsEachFundingRateOnceAndForgetsTheOldest) {
  MarketHistory history;
  for (uint64_t hour = 1; hour <= 2 * MarketHistory::max_hour_count; ++hour) {
    const Market market = make_market(hour * 3'600'000, 7, hour * 3'600'000);
    EXPECT_TRUE(std::holds_alternative<FundingRate>(history.add_sample(market, market.status.oracle_time_ms).back()));
    EXPECT_TRUE(history.add_sample(market, market.status.oracle_time_ms).empty());
  }
  EXPECT_EQ(history.get_funding_rates().size(), MarketHistory::max_hour_count + 1);
  EXPECT_EQ(history.get_funding_rates().begin()->second.rate_ppb, 125);
  EXPECT_EQ(history.list_candles(0, 3'600'000).size(), MarketHistory::max_hour_count);
}

TEST(MarketHistoryRecordsTest, RestoreTheOpenMinute) {
  MarketHistory history;
  MarketHistory restored;
  Market market;
  for (const int64_t price : {100, 104, 96, 101}) {
    market.status = {protocol::Price(price), market.status.oracle_time_ms + 500};
    for (const MarketHistory::Record& record : history.add_sample(market, 0)) restored.apply(record);
  }
  const Candle expected{0, protocol::Price(100), protocol::Price(104), protocol::Price(96), protocol::Price(101)};
  EXPECT_EQ(restored.list_candles(0, 60'000), std::vector{expected});
}

}  // namespace
}  // namespace tuvalo::gateway
