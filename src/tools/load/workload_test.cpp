#include "load/workload.hpp"

#include <gmock/gmock.h>

#include <fstream>

#include "storage/storage_testing.hpp"

namespace tuvalo::load {
namespace {

using storage::require_value;
using testing::HasSubstr;

struct TraceWorkload : testing::Test {
  TraceWorkload() {
    std::ofstream(*options.trace_path)
        << R"({"type":"header","version":1,"traders":2,"initial_balance":1000,"markets":[{"market":0,"initial_price":100,)"
           R"("tick_lot_value":1,"initial_margin_bps":500,"maintenance_margin_bps":250}]}
              {"time_us":0,"type":"cancel_all","trader":1,"market":0}
              {"time_us":0,"type":"deposit","trader":1,"amount":5}
              {"time_us":7,"type":"oracle_price","market":0,"price":101}
              {"time_us":9,"type":"deposit","trader":1,"amount":6}
)";
  }

  static std::vector<uint64_t> read_times(Workload& workload) {
    std::vector<uint64_t> times;
    for (trace::TraceEvent event; require_value(workload.read_event(event));) times.push_back(event.time_us);
    return times;
  }

  storage::TemporaryDirectory directory;
  Options options{.trace_path = directory.get_path() / "trace.jsonl"};
  trace::TraceHeader chain_header = trace::make_workload_header(2, 1);
};

TEST_F(TraceWorkload, GivesEachShardItsTradersAndPricesToShardZero) {
  options.shard_count = 2;
  Workload first = require_value(Workload::open(options, chain_header));
  EXPECT_THAT(first.get_setup_events(),
              testing::ElementsAre(trace::TraceEvent{0, 0, trace::OraclePrice{0, protocol::Price(100)}}));
  EXPECT_THAT(read_times(first), testing::ElementsAre(7));
  options.shard_index = 1;
  Workload second = require_value(Workload::open(options, chain_header));
  EXPECT_THAT(second.get_setup_events(),
              testing::ElementsAre(trace::TraceEvent{0, 1, trace::Deposit{protocol::Money(5)}}));
  EXPECT_THAT(read_times(second), testing::ElementsAre(0, 9));
}

TEST_F(TraceWorkload, FailsBeforeTheRunOnBadInput) {
  EXPECT_THAT(Workload::open(options, trace::make_workload_header(1, 1)).error().message, HasSubstr("has 2 traders"));
  EXPECT_THAT(Workload::open({.shard_index = 1}, chain_header).error().message, HasSubstr("shard index 1"));
  EXPECT_THAT(Workload::open({.duration = 0s}, chain_header).error().message, HasSubstr("duration"));
  EXPECT_THAT(Workload::open({.extended_order_percent = 101}, chain_header).error().message, HasSubstr("101%"));
  EXPECT_THAT(
      Workload::open({.trace_path = options.trace_path, .extended_order_percent = 1}, chain_header).error().message,
      HasSubstr("excludes --trace"));
  std::ofstream(*options.trace_path, std::ios::app) << "{\"time_us\":10}\n";
  EXPECT_THAT(Workload::open(options, chain_header).error().message, HasSubstr("line 6"));
}

}  // namespace
}  // namespace tuvalo::load
