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

// One block, with one price of market 0.
BlocksIndexed make_block(uint64_t height, uint64_t time_ms, int64_t price) {
  const protocol::Height block_height(height);
  return {block_height, block_height, time_ms, time_ms, {{0, make_candle(time_ms, price, price, price, price)}}};
}

std::vector<Candle> list_complete_candles(const MarketHistory& history, uint64_t interval_ms,
                                          uint64_t start_time_ms = 0) {
  const CandleSeries series = history.get_series(0, interval_ms, start_time_ms);
  return {series.get_complete_candles().begin(), series.get_complete_candles().end()};
}

TEST(MarketHistoryTest, BuildsCandlesAndContinuesThemAfterARestart) {
  MarketHistory history;
  for (const auto& [time_ms, price] : {std::pair(1'000, 10), {2'000, 14}, {3'000, 9}, {59'999, 11}, {60'000, 20}}) {
    history.apply(make_block(history.get_last_height().value + 1, time_ms, price));
    history = MarketHistory::decode_checkpoint(history.encode_checkpoint()).value();
  }
  const Candle first_minute = make_candle(0, 10, 14, 9, 11);
  EXPECT_THAT(list_complete_candles(history, 60'000), ElementsAre(first_minute, make_candle(60'000, 20, 20, 20, 20)));
  EXPECT_THAT(list_complete_candles(history, 3'600'000), ElementsAre(make_candle(0, 10, 20, 9, 20)));
  EXPECT_THAT(list_complete_candles(history, 300'000, 1), ElementsAre());
}

TEST(MarketHistoryTest, ACandleThatLacksABlockIsNotComplete) {
  MarketHistory history;
  for (const BlocksIndexed& block : {make_block(1, 1'000, 10), make_block(3, 3'000, 11), make_block(4, 60'000, 12)})
    history.apply(block);
  EXPECT_THAT(list_complete_candles(history, 60'000), ElementsAre(make_candle(60'000, 12, 12, 12, 12)));
  EXPECT_THAT(list_complete_candles(history, 3'600'000), ElementsAre());
}

TEST(MarketHistoryTest, TheSampledCandlesOfAnEarlierReleaseAreNeverServed) {
  MarketHistory history;
  history.apply(CandleClosed{0, make_candle(120'000, 1, 1, 1, 1)});
  EXPECT_THAT(list_complete_candles(history, 60'000), ElementsAre());
  history.apply(make_block(1, 1'000, 10));
  EXPECT_THAT(list_complete_candles(history, 60'000), ElementsAre(make_candle(0, 10, 10, 10, 10)));
}

TEST(MarketHistoryTest, ACandleWhoseFirstPartWasEvictedIsNotComplete) {
  MarketHistory history;
  for (uint64_t hour = 0; hour <= MarketHistory::max_hour_count; ++hour)
    history.apply(make_block(hour + 1, hour * api::hour_ms, 7));
  EXPECT_EQ(list_complete_candles(history, api::hour_ms).size(), MarketHistory::max_hour_count);
  EXPECT_EQ(list_complete_candles(history, api::day_ms).front().time_ms, api::day_ms);
}

TEST(MarketHistoryTest, StartsWeeksOnMondayAndDoesNotReadAMonthAsAMinute) {
  constexpr uint64_t monday_time_ms = 1'704'067'200'000;
  MarketHistory history;
  history.apply(make_block(1, monday_time_ms + 500'000'000, 1));
  EXPECT_EQ(list_complete_candles(history, parse_interval_ms("1w").value()).at(0).time_ms, monday_time_ms);
  EXPECT_FALSE(parse_interval_ms("1M"));
}

TEST(MarketHistoryTest, RecordsEachFundingRateOnceAndForgetsTheOldest) {
  MarketHistory history;
  for (uint64_t hour = 1; hour <= 2 * MarketHistory::max_hour_count; ++hour) {
    const Market market = make_market(hour * 3'600'000, 7, hour * 3'600'000);
    history.apply(history.find_new_funding_rate(market, market.status.oracle_time_ms).value());
    EXPECT_FALSE(history.find_new_funding_rate(market, market.status.oracle_time_ms));
  }
  EXPECT_EQ(history.get_funding_rates().size(), MarketHistory::max_hour_count + 1);
  EXPECT_EQ(history.get_funding_rates().begin()->second.rate_ppb, 125);
}

}  // namespace
}  // namespace tuvalo::gateway
