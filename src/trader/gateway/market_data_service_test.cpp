#include "gateway/market_data_service.hpp"

#include <gmock/gmock.h>

#include "gateway/journal_testing.hpp"
#include "gateway/stream_hub_testing.hpp"
#include "storage/storage_testing.hpp"

namespace tuvalo::gateway {
namespace {

using testing::AllOf;
using testing::HasSubstr;

struct MarketDataServiceTest : testing::Test, Clock {
  Instant get_now() const override { return {}; }
  uint64_t get_wall_time_ms() const override { return now_ms; }

  void add_mark(uint64_t time_ms) {
    now_ms = time_ms;
    protocol::MarketView view{{}, {protocol::Price(10), time_ms}};
    view.parameters.name = "BTCUSDC";
    service.on_markets(storage::require_value(Markets::create({view}, nullptr)));
  }

  uint64_t now_ms = 0;
  storage::TemporaryDirectory directory;
  InlineRunner runner;
  StreamHub hub{8};
  MarketDataService service{{storage::get_posix_file_system(), runner, runner}, runner, *this, hub};
};

TEST_F(MarketDataServiceTest, TheLastCandleBeforeAHaltIsClosedAfterIt) {
  storage::require_value(service.start(directory.get_path()));
  UpgradeResponder responder;
  ASSERT_TRUE(hub.accept({.topics = {"btcusdc@kline_1m"}}, responder));
  const auto socket = std::make_shared<RecordingSocket>();
  responder.handlers.on_open(socket);
  for (const uint64_t time_ms : {601'000, 901'000, 902'000}) add_mark(time_ms);
  const auto is_candle = [](const char* time, const char* closure) {
    return AllOf(HasSubstr(time), HasSubstr(closure));
  };
  EXPECT_THAT(socket->calls, testing::ElementsAre(is_candle(R"("t":600000)", R"("x":false)"),
                                                  is_candle(R"("t":600000)", R"("x":true)"),
                                                  is_candle(R"("t":900000)", R"("x":false)")));
}

}  // namespace
}  // namespace tuvalo::gateway
