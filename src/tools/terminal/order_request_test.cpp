#include "terminal/order_request.hpp"

#include <gmock/gmock.h>

namespace tuvalo::terminal {
namespace {

using namespace protocol;

// Both markets have a tick of 0.1 and a lot of 0.001.
Result<PlaceOrder> parse_request(const OrderRequest& request) {
  const auto markets = gateway::Markets::create_from_genesis({.markets = {{.name = "BTCUSDC"}, {.name = "ETHUSDC"}}});
  return make_order(request, *markets.value());
}

TEST(OrderRequestTest, ConvertsDecimalsToTicksAndLots) {
  EXPECT_EQ(parse_request({Side::sell, "0.25", "ethusdc", "3000.10"}).value(),
            (PlaceOrder{0, 1, Side::sell, Price(30'001), Size(250)}));
}

TEST(OrderRequestTest, MakesAStopMarketOrder) {
  const OrderRequest request{.size = "1",
                             .market = "BTCUSDC",
                             .price = "Market",
                             .reduce_only = true,
                             .stop_price = "5",
                             .max_slippage_bps = 20,
                             .id = 3};
  EXPECT_EQ(parse_request(request).value(), (PlaceOrder{3, 0, Side::buy, Price(0), Size(1'000), TimeInForce::ioc, true,
                                                        OrderType::market, 20, TriggerType::stop, Price(50)}));
}

TEST(OrderRequestTest, NamesTheFaultyArgument) {
  const std::pair<OrderRequest, const char*> cases[]{
      {{.size = "1", .market = "BTC", .price = "1"}, "no market \"BTC\""},
      {{.size = "0.0005", .market = "BTCUSDC", .price = "1"}, "size: "},
      {{.size = "-1", .market = "BTCUSDC", .price = "1"}, "size must be above zero"},
      {{.size = "1", .market = "BTCUSDC", .price = "1.05"}, "--price: "},
      {{.size = "1", .market = "BTCUSDC", .price = "65,000"}, "--price: "},
      {{.size = "1", .market = "BTCUSDC", .price = "0"}, "--price must be above zero"},
      {{.size = "1", .market = "BTCUSDC", .price = "market", .time_in_force = TimeInForce::post_only}, "ioc or fok"},
      {{.size = "1", .market = "BTCUSDC", .price = "1", .max_slippage_bps = 5}, "needs --price market"},
      {{.size = "1", .market = "BTCUSDC", .price = "1", .stop_price = "1", .take_profit_price = "2"}, "excludes"}};
  for (const auto& [request, expected] : cases) {
    const Result<PlaceOrder> order = parse_request(request);
    EXPECT_THAT(order ? "no error" : order.error().message, testing::HasSubstr(expected));
  }
}

TEST(OrderRequestTest, ReadsNamesInAnyLetterCase) {
  EXPECT_EQ(parse_side("SELL").value(), Side::sell);
  EXPECT_EQ(parse_time_in_force("Post-Only").value(), TimeInForce::post_only);
  EXPECT_EQ(parse_side("long").error().message, "\"long\" is not one of buy, sell");
}

}  // namespace
}  // namespace tuvalo::terminal
