#include "gateway/candle_series.hpp"

#include <gmock/gmock.h>

#include <random>

namespace tuvalo::gateway {
namespace {

using api::minute_ms;

constexpr uint64_t block_interval_ms = 10'000;

// Block N has the time N * block_interval_ms and the price prices[N].
CandleSeries make_series(const std::vector<int64_t>& prices, size_t first_index, size_t last_index) {
  CandleSeries series{minute_ms, first_index * block_interval_ms, last_index * block_interval_ms};
  for (size_t index = first_index; index <= last_index; ++index) {
    const protocol::Price price(prices[index]);
    api::merge_candle(series.candles, {index * block_interval_ms, price, price, price, price}, minute_ms);
  }
  return series;
}

TEST(CandleSeriesTest, APageOfAnyTwoRangesOfBlocksIsTrueOrAnError) {
  constexpr size_t block_count = 40;
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the cases must be repeatable.
  std::vector<int64_t> prices(block_count);
  std::ranges::generate(prices, [&] { return 1 + random() % 1'000; });
  const auto make_random_series = [&] {
    const size_t first_index = random() % block_count;
    return make_series(prices, first_index, first_index + random() % (block_count - first_index));
  };
  size_t answer_count = 0;
  for (int round = 0; round < 20'000; ++round) {
    const CandleSeries earlier = make_random_series();
    const CandleSeries followed = make_random_series();
    const CandleSeries series = followed.join_earlier(earlier);
    Page page{.end_time_ms = random() % (8 * minute_ms), .row_count = 1 + random() % 4, .has_start = round % 2 == 0};
    if (page.has_start) page.start_time_ms = random() % (7 * minute_ms);
    const size_t required_index = random() % block_count;
    const auto candles = series.select_page(page, required_index * block_interval_ms);
    if (!candles) continue;
    answer_count += candles->empty() ? 0 : 1;
    const size_t last_index = std::max(required_index, series.last_time_ms / block_interval_ms);
    std::vector<Candle> expected = make_series(prices, 0, last_index).select_page(page, 0).value();
    if (!page.has_start) expected.erase(expected.begin(), expected.end() - std::ssize(*candles));
    // The candle that both series have a part of includes the extremes of both, also if `earlier` reaches further.
    for (Candle& candle : expected) {
      const auto shared = std::ranges::find(earlier.candles, candle.time_ms, &Candle::time_ms);
      if (candle.time_ms >= followed.first_time_ms || shared == earlier.candles.end()) continue;
      candle.high = std::max(candle.high, shared->high);
      candle.low = std::min(candle.low, shared->low);
    }
    ASSERT_EQ(*candles, expected) << "round " << round;
  }
  EXPECT_GT(answer_count, 1'000);
}

TEST(CandleSeriesTest, AnEarlierSeriesThatReachesFurtherReplacesNoPrice) {
  const CandleSeries followed = make_series(std::vector<int64_t>(20, 10), 3, 14);
  const CandleSeries observed = make_series(std::vector<int64_t>(20, 5), 0, 19);
  const CandleSeries joined = followed.join_earlier(observed);
  EXPECT_EQ(joined.last_time_ms, followed.last_time_ms);
  EXPECT_EQ(joined.candles.front().open, protocol::Price(5));
  for (const Candle& candle : joined.candles) EXPECT_EQ(candle.close, protocol::Price(10));
  EXPECT_FALSE(followed.is_after(observed.candles, UINT64_MAX));
  EXPECT_FALSE(CandleSeries{minute_ms}.is_after(observed.candles, observed.last_time_ms));
  EXPECT_TRUE(CandleSeries{minute_ms}.is_after({observed.candles.front()}, minute_ms));
}

TEST(CandleSeriesTest, TheErrorSaysWhetherEarlierOrLaterPricesAreMissing) {
  const CandleSeries series = make_series(std::vector<int64_t>(20, 5), 3, 14);
  const auto select_from = [&](uint64_t start_time_ms, uint64_t required_time_ms) {
    return series.select_page(
        {.start_time_ms = start_time_ms, .end_time_ms = UINT64_MAX, .row_count = 9, .has_start = true},
        required_time_ms);
  };
  EXPECT_EQ(select_from(0, 140'000).error().code, ErrorCode::outcome_unknown);
  EXPECT_EQ(select_from(1, 140'001).error().code, ErrorCode::unavailable);
  EXPECT_EQ(select_from(1, 140'000).value().size(), 2);
}

}  // namespace
}  // namespace tuvalo::gateway
