#include "gateway/candle_streams.hpp"

#include <gmock/gmock.h>

#include "gateway/journal_testing.hpp"
#include "gateway/stream_hub_testing.hpp"
#include "storage/storage_testing.hpp"

namespace tuvalo::gateway {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

auto is_candle(uint64_t time_ms, bool is_closed) {
  return AllOf(HasSubstr(fmt::format(R"("t":{},)", time_ms)), HasSubstr(fmt::format(R"("x":{})", is_closed)));
}

struct CandleStreamsTest : testing::Test {
  void subscribe(const std::string& topic) {
    ASSERT_TRUE(hub.accept({.topics = {topic}}, responder));
    responder.handlers.on_open(socket);
  }

  // The newest mark is `lag_ms` after the block.
  void add_block(uint64_t time_ms, uint64_t lag_ms = 0) {
    const protocol::Price price(10);
    height = height + 1;
    history.apply(BlocksIndexed{height, height, time_ms, time_ms, {{0, {time_ms, price, price, price, price}}}});
    protocol::MarketView view{{}, {price, time_ms + lag_ms}};
    view.parameters.name = "BTCUSDC";
    streams.publish_events(*storage::require_value(Markets::create({view}, nullptr)), time_ms + lag_ms);
  }

  protocol::Height height;
  MarketHistory history;
  InlineRunner runner;
  StreamHub hub{8};
  UpgradeResponder responder;
  std::shared_ptr<RecordingSocket> socket = std::make_shared<RecordingSocket>();
  CandleStreams streams{history, runner, hub};
};

TEST_F(CandleStreamsTest, TheLastCandleBeforeAHaltIsClosedAfterIt) {
  subscribe("btcusdc@kline_1m");
  for (const uint64_t time_ms : {601'000, 901'000}) add_block(time_ms);
  EXPECT_THAT(socket->calls,
              ElementsAre(is_candle(600'000, false), is_candle(600'000, true), is_candle(900'000, false)));
}

TEST_F(CandleStreamsTest, ACandleThatLacksItsFirstBlocksHasNoEvent) {
  subscribe("btcusdc@kline_1m");
  height = protocol::Height(100);
  for (const uint64_t time_ms : {601'000, 602'000, 661'000}) add_block(time_ms);
  EXPECT_THAT(socket->calls, ElementsAre(is_candle(660'000, false)));
}

TEST_F(CandleStreamsTest, EveryCandleIsClosedOnceTheHistoryHasCaughtUp) {
  subscribe("btcusdc@kline_1m");
  add_block(601'000);
  add_block(661'000, 60'000);
  add_block(721'000);
  EXPECT_THAT(socket->calls, ElementsAre(is_candle(600'000, false), is_candle(600'000, true), is_candle(660'000, true),
                                         is_candle(720'000, false)));
}

TEST_F(CandleStreamsTest, ATickerNeedsTheWholeDay) {
  subscribe("btcusdc@ticker");
  height = protocol::Height(100);
  for (const uint64_t time_ms : {api::day_ms + 1, 2 * api::day_ms}) add_block(time_ms);
  EXPECT_THAT(socket->calls, ElementsAre());
  add_block(2 * api::day_ms + 1'000);
  EXPECT_THAT(socket->calls, ElementsAre(HasSubstr("24hrTicker")));
}

}  // namespace
}  // namespace tuvalo::gateway
