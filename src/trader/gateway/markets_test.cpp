#include "gateway/markets.hpp"

#include <gtest/gtest.h>

namespace tuvalo::gateway {
namespace {

TEST(Markets, AValidatorCannotChangeWhatASymbolOrAPriceMeans) {
  const protocol::Genesis genesis{.markets = {{.name = "BTCUSDC"}, {.name = "ETHUSDC"}}};
  const MarketsPtr known = Markets::create_from_genesis(genesis).value();
  const std::vector<protocol::MarketView> views{{genesis.markets[0]}, {genesis.markets[1]}};
  const auto is_accepted = [&](const std::function<void(std::vector<protocol::MarketView>&)>& change) {
    std::vector<protocol::MarketView> changed = views;
    change(changed);
    return Markets::create(changed, known.get()).has_value();
  };
  EXPECT_TRUE(is_accepted([](auto& markets) { markets[0].parameters.taker_fee_ppm = 1; }));
  EXPECT_TRUE(is_accepted([](auto& markets) { markets.push_back({{.name = "SOLUSDC"}}); }));
  EXPECT_FALSE(is_accepted([](auto& markets) { std::swap(markets[0], markets[1]); }));
  EXPECT_FALSE(is_accepted([](auto& markets) { markets[0].parameters.tick.scale = 2; }));
  EXPECT_FALSE(is_accepted([](auto& markets) { markets[0].parameters.tiers[0].initial_margin_bps = 0; }));
  EXPECT_FALSE(is_accepted([](auto& markets) { markets.pop_back(); }));
}

}  // namespace
}  // namespace tuvalo::gateway
