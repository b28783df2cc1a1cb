#include "gateway/price_history.hpp"

#include <gtest/gtest.h>

#include <boost/json.hpp>

namespace tuvalo::gateway {
namespace {

MarketsPtr make_markets(uint64_t time_ms, int64_t price_ticks) {
  return Markets::create({{{.name = "BTCUSDC"}, {protocol::Price(price_ticks), time_ms}}}, nullptr).value();
}

TEST(PriceHistoryTest, KeepsTheLastPriceOfEachSecond) {
  PriceHistory history;
  for (const auto& [time_ms, price] : {std::pair(0, 0), {1'100, 10}, {1'900, 11}, {1'900, 11}, {3'000, 12}}) {
    history.add_prices(*make_markets(time_ms, price));
  }
  const Market market = make_markets(0, 0)->get_market(0);
  EXPECT_EQ(json::serialize(history.describe_prices(market, 0)), R"([[1900,"1.1"],[3000,"1.2"]])");
  EXPECT_EQ(history.describe_prices(market, 1'901).size(), 1);
}

TEST(PriceHistoryTest, ForgetsTheOldestSamples) {
  PriceHistory history;
  for (uint64_t second = 1; second <= PriceHistory::max_sample_count + 5; ++second) {
    history.add_prices(*make_markets(second * 1'000, 1));
  }
  const json::array prices = history.describe_prices(make_markets(0, 0)->get_market(0), 0);
  EXPECT_EQ(prices.size(), PriceHistory::max_sample_count);
  EXPECT_EQ(prices.front().at(0), 6'000);
}

}  // namespace
}  // namespace tuvalo::gateway
