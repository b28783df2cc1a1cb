#include "observer/candle_index.hpp"

#include <gmock/gmock.h>

#include "storage/storage_testing.hpp"

namespace tuvalo::observer {
namespace {

using api::Candle;
using api::hour_ms;
using api::minute_ms;
using protocol::Price;
using storage::require_value;
using testing::ElementsAre;

// Market 1 has a price every 20 minutes for three hours, and market 2 has others.
struct CandleIndexTest : testing::Test {
  void add_heights(uint64_t first_height, uint64_t last_height) {
    constexpr int64_t prices[] = {5, 9, 7, 3, 1, 2, 6, 4, 8};
    for (uint64_t height = first_height; height <= last_height; ++height) {
      index->add_prices({.height = protocol::Height(height), .time_ms = (height - 1) * 20 * minute_ms},
                        {.oracle_prices = {{1, Price(prices[height - 1])}, {2, Price(100)}}});
      if (height % 2 == 0) require_value(index->commit({}));
    }
    require_value(index->commit({protocol::Height(first_height), protocol::Height(last_height)}));
  }

  std::vector<Candle> read_candles(const CandleQuery& query) const { return require_value(index->read_candles(query)); }

  storage::TemporaryDirectory directory;
  std::unique_ptr<CandleIndex> index = require_value(CandleIndex::open(directory.get_path()));
  const Candle first{0, Price(5), Price(9), Price(5), Price(7)};
  const Candle second{hour_ms, Price(3), Price(3), Price(1), Price(2)};
  const Candle third{2 * hour_ms, Price(6), Price(8), Price(4), Price(8)};
};

TEST_F(CandleIndexTest, SelectsWholeCandlesFromEitherEnd) {
  add_heights(1, 9);
  EXPECT_THAT(read_candles({1, hour_ms}), ElementsAre(first, second, third));
  EXPECT_THAT(read_candles({.market = 1, .interval_ms = hour_ms, .to_ms = hour_ms, .count = 1}), ElementsAre(second));
  EXPECT_THAT(read_candles({.market = 1, .interval_ms = hour_ms, .from_ms = 1, .count = 1}), ElementsAre(second));
  const Candle joined = join_candles(first, second);
  EXPECT_THAT(read_candles({1, 2 * hour_ms}), ElementsAre(joined, third));
  EXPECT_THAT(read_candles({1, 2 * hour_ms, 0, 0}), ElementsAre(joined));
  EXPECT_THAT(read_candles({1, 2 * hour_ms, 1}), ElementsAre(third));
  EXPECT_EQ(read_candles({1, minute_ms}).size(), 9);
  EXPECT_THAT(read_candles({3, minute_ms}), testing::IsEmpty());
}

TEST_F(CandleIndexTest, ASettlementPriceIsTheLastMark) {
  add_heights(1, 2);
  using protocol::MarketState;
  index->add_prices({.height = protocol::Height(3), .time_ms = 30 * minute_ms},
                    {.market_states = {{1, MarketState::settled, Price(2)}, {2, MarketState::delisted, Price(3)}}});
  require_value(index->commit({}));
  EXPECT_THAT(read_candles({1, hour_ms}), ElementsAre(Candle{0, Price(5), Price(9), Price(2), Price(2)}));
  EXPECT_EQ(read_candles({2, hour_ms}).at(0).close, Price(100));
}

TEST_F(CandleIndexTest, EarlierHeightsCanFollowLaterOnes) {
  add_heights(5, 9);
  index.reset();
  index = require_value(CandleIndex::open(directory.get_path()));
  EXPECT_EQ(require_value(index->read_progress()).first_height, protocol::Height(5));
  add_heights(1, 7);
  EXPECT_THAT(read_candles({1, hour_ms}), ElementsAre(first, second, third));
}

}  // namespace
}  // namespace tuvalo::observer
