// Reading, writing and replaying trace files.
#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

#include "trace/generator.hpp"
#include "trace/line_file.hpp"
#include "trace/reader.hpp"
#include "trace/replay.hpp"
#include "trace/writer.hpp"
#include "util/bytes.hpp"

namespace tuvalo::trace {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr std::string_view header_line =
    R"({"type":"header","version":1,"traders":3,"initial_balance":100000000,"markets":[{"market":0,"initial_price":100,)"
    R"("tick_lot_value":1000000,"initial_margin_bps":1000,"maintenance_margin_bps":500}]})";

std::string format_order(uint64_t time_us, int trader, std::string_view side, int64_t size) {
  return fmt::format(
      R"({{"time_us":{},"type":"order","trader":{},"client_order_id":7,"market":0,"side":"{}","price":100,)"
      R"("size":{},"time_in_force":"gtc","reduce_only":false}})",
      time_us, trader, side, size);
}

std::vector<std::string> read_lines(const fs::path& path) {
  LineReader reader = LineReader::open(path).value();
  std::vector<std::string> lines;
  while (const auto line = reader.read_line().value()) lines.emplace_back(*line);
  return lines;
}

class TraceFile : public testing::Test {
 protected:
  TraceFile() { fs::create_directories(directory); }
  ~TraceFile() override { fs::remove_all(directory); }

  Result<ReplayReport> replay_text(std::string_view text) const {
    std::ofstream(trace_path, std::ios::binary) << text;
    return run_replay({trace_path, fills_path});
  }

  std::string get_error(std::string_view text) const {
    const Result<ReplayReport> report = replay_text(text);
    return report ? "ok" : report.error().message;
  }

  fs::path directory = fs::path(testing::TempDir()) / fmt::format("tuvalo-trace-{}", getpid());
  fs::path trace_path = directory / "trace.jsonl";
  fs::path fills_path = directory / "fills.jsonl";
};

TEST_F(TraceFile, CorpusGivesExactlyTheReferenceFills) {
  const fs::path corpus = "../shared/data/matching";
  if (!fs::exists(corpus)) GTEST_SKIP() << corpus << " is absent";
  for (const std::string name : {"normal", "flash-crash"}) {
    const ReplayReport report = run_replay({corpus / (name + ".trace.jsonl.gz"), fills_path}).value();
    const std::vector<std::string> expected = read_lines(corpus / (name + ".fills.jsonl.gz"));
    EXPECT_EQ(report.fill_count, expected.size());
    EXPECT_TRUE(read_lines(fills_path) == expected) << name;
  }
}

TEST_F(TraceFile, LineEndsByteOrderMarkBlankLinesAndLetterCaseChangeNothing) {
  const std::string buy = format_order(0, 0, "buy", 2);
  const ReplayReport expected =
      replay_text(fmt::format("{}\n{}\n{}\n", header_line, buy, format_order(1, 1, "sell", 1))).value();
  EXPECT_EQ(expected.fill_count, 1);
  for (const std::string_view end : {"\r\n", "\r", "\n\n \t\r\n"}) {
    const std::string text =
        fmt::format("\xEF\xBB\xBF{1}{0}{2}{0}{3}", end, header_line, buy, format_order(1, 1, "SELL", 1));
    EXPECT_EQ(replay_text(text).value().state_hash, expected.state_hash);
  }
}

TEST_F(TraceFile, ErrorsNameTheLineAndField) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {R"({"time_us":9,"type":"cancel","trader":0,"market":0})", R"(field "client_order_id" is missing)"},
      {R"({"time_us":9,"type":"deposit","trader":3,"amount":1})", R"(field "trader" must be an integer from 0 to 2)"},
      {R"({"time_us":9,"type":"deposit","trader":0,"amount":1.5})", R"(field "amount" must be an integer)"},
      {R"({"time_us":9,"type":"deposit","trader":0,"amount":"1"})", R"(field "amount" must be an integer)"},
      {R"({"time_us":9,"type":"deposit","trader":0,"amount":9223372036854775808})",
       R"(field "amount" must be an integer)"},
      {R"({"time_us":9,"type":"cancel_all","trader":0,"makret":0})", R"(field "makret" is unknown)"},
      {R"({"time_us":9,"type":"oracle_price","market":1,"price":1})", R"(field "market" must be)"},
      {R"({"time_us":9,"type":"swap"})", R"(field "type" must be one of order, cancel)"},
      {format_order(9, 0, "long", 1), R"(field "side" must be one of buy, sell)"},
      {format_order(4, 0, "buy", 1), R"(field "time_us" must be at least)"},
      {R"({"time_us":9,)", "invalid JSON"},
      {"[]", "expected a JSON object"},
      {std::string(2 << 20, 'x'), "the line is longer"}};
  for (const auto& [line, message] : cases) {
    EXPECT_THAT(get_error(fmt::format("{}\r\n\r\n{}\r\n{}\r\n", header_line, format_order(5, 0, "buy", 1), line)),
                HasSubstr("line 4: " + message));
  }
}

TEST_F(TraceFile, HeaderAndFileErrorsNameTheCause) {
  const auto replace = [](std::string_view from, std::string_view to) {
    return std::string(header_line).replace(header_line.find(from), from.size(), to);
  };
  EXPECT_THAT(get_error(""), HasSubstr("the header is missing"));
  EXPECT_THAT(get_error(format_order(0, 0, "buy", 1)), HasSubstr(R"(line 1: field "type")"));
  EXPECT_THAT(get_error(replace(R"("version":1)", R"("version":2)")), HasSubstr(R"(line 1: field "version")"));
  EXPECT_THAT(get_error(replace("500", "2000")), HasSubstr("line 1: markets[0]: maintenance_margin_bps"));
  EXPECT_THAT(run_replay({directory / "absent"}).error().message, HasSubstr("No such file"));
  EXPECT_THAT(run_replay({directory}).error().message, HasSubstr("Is a directory"));
  EXPECT_EQ(get_error(header_line), "ok");
  EXPECT_THAT(run_replay({trace_path, trace_path}).error().message, HasSubstr("is the trace itself"));
  EXPECT_THAT(run_replay({trace_path, directory / "absent/fills"}).error().message, HasSubstr("cannot open"));
}

TEST_F(TraceFile, RefusalsAreCountedAndForcedClosesHaveNoOrderId) {
  const ReplayReport report =
      replay_text(fmt::format("{}\n{}\n{}\n{}\n{}\n", header_line, format_order(0, 2, "buy", -1),
                              format_order(0, 0, "buy", 10), format_order(0, 1, "sell", 10),
                              R"({"time_us":9000000000000000000,"type":"oracle_price","market":0,"price":85})"))
          .value();
  EXPECT_THAT(
      format_report(report),
      HasSubstr(R"({"events":4,"fills":2,"liquidations":1,"auto_deleverages":1,"refusals":{"invalid_size":1},)"));
  EXPECT_EQ(read_lines(fills_path).at(1),
            R"({"market":0,"price":90,"size":10,"taker_trader":0,"taker_client_order_id":null,)"
            R"("maker_trader":1,"maker_client_order_id":null})");
}

TEST_F(TraceFile, WrittenTraceReadsBackAndTruncationIsAnError) {
  const WorkloadOptions options{
      .profile = Profile::cascade, .trader_count = 300, .market_count = 12, .rate_schedule = {{0, 2'000}}};
  const fs::path path = directory / "trace.jsonl.gz";
  const uint64_t event_count = write_trace(*make_workload(options).value(), path).value();
  const auto expected = make_workload(options).value();
  const auto actual = open_trace(path).value();
  EXPECT_EQ(actual->get_header(), expected->get_header());
  TraceEvent expected_event;
  TraceEvent event;
  for (uint64_t index = 0; index < event_count; ++index) {
    ASSERT_TRUE(expected->read_event(expected_event).value() && actual->read_event(event).value());
    ASSERT_EQ(event, expected_event);
  }
  EXPECT_FALSE(actual->read_event(event).value());

  fs::resize_file(path, fs::file_size(path) / 2);
  EXPECT_THAT(run_replay({path}).error().message, HasSubstr("truncated"));
}

}  // namespace
}  // namespace tuvalo::trace
