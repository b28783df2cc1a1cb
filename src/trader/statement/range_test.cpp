#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "observer/observer_testing.hpp"
#include "statement/format.hpp"

namespace tuvalo::statement {
namespace {

using api::TestAccount;
using storage::require_value;
using testing::HasSubstr;

int64_t get_time_ms(uint64_t height) { return static_cast<int64_t>(1'800'000'000'000 + 50 * height); }
TimeRange make_range(uint64_t first_height, uint64_t last_height) {
  return {get_time_ms(first_height), get_time_ms(last_height)};
}

// Epochs have 20 heights. `busy` has 10 fills at each height, and `sparse` one at five heights.
class RangeTest : public testing::Test {
 protected:
  static constexpr uint64_t last_height = 300;

  RangeTest() {
    for (uint64_t height = 2; height <= last_height; ++height) {
      std::vector<TestAccount*> accounts(10, &busy);
      if (std::ranges::count(std::array{30, 31, 118, 120, 205}, height) > 0) accounts.push_back(&sparse);
      chain.add_block({accounts, 8, {}, height % 20 == 0 && height < last_height});
    }
    observer.poll_upstream();
  }

  Result<std::vector<Entry>> read_range(const TestAccount& account, TimeRange range, const UpdateOptions& options = {},
                                        const api::ReplyFilter& filter = {}) {
    api::ApiClient client = api::connect_directly(*observer.api, "http://the-observer", filter);
    std::vector<Entry> entries;
    TUVALO_TRY(stream_range(account.keys.viewer_key, client, protocol::Epoch(1), range, options,
                            [&](const Entry& entry, const auto&) { entries.push_back(entry); }));
    return entries;
  }

  Statement read_all(const TestAccount& account) {
    api::ApiClient client = api::connect_directly(*observer.api);
    Statement statement;
    require_value(update_statement(statement, account.keys.viewer_key, client));
    return statement;
  }

  static api::ReplyFilter omit_entries(std::span<const Entry> entries) {
    return api::make_filter<api::LookupReply>("/v1/raw/lookup", [entries](api::LookupReply& reply) {
      for (api::ProvenHeight& proven : reply) {
        std::erase_if(proven.outputs, [&](const auto& found) {
          return std::ranges::count(entries, found.output.address, &Entry::address) > 0;
        });
      }
    });
  }

  TestAccount busy{1};
  TestAccount sparse{2};
  api::ServedChain chain;
  observer::TestObserver observer{chain};
};

TEST_F(RangeTest, EqualsTheSelectionFromTheWholeStatement) {
  const std::array<uint64_t, 10> heights{0, 2, 31, 40, 41, 119, 121, 204, last_height, last_height + 9};
  for (const TestAccount* account : {&busy, &sparse}) {
    const Statement whole = read_all(*account);
    for (const uint64_t first : heights) {
      for (const uint64_t last : {first, first + 1, first + 45}) {
        const auto expected = select_entries(whole.entries, make_range(first, last));
        for (const bool is_proven : {false, true}) {
          const auto entries = read_range(*account, make_range(first, last), {.proves_completeness = is_proven});
          EXPECT_TRUE(std::ranges::equal(require_value(entries), expected)) << first << " to " << last;
        }
      }
    }
    EXPECT_EQ(require_value(read_range(*account, {})), whole.entries);
  }
}

TEST_F(RangeTest, ReadsLittleOutsideTheRange) {
  const auto count_reads = [&](const TestAccount& account, TimeRange range) {
    std::pair<size_t, size_t> counts;  // of buckets looked up, and of heights scanned
    const auto count_reply = [&](const net::HttpRequest& request, const net::HttpResponse& response) {
      if (request.path == "/v1/raw/lookup")
        counts.first += require_value(decode<api::LookupRequest>(to_bytes(request.body))).buckets.size();
      if (request.path == "/v1/raw/buckets")
        counts.second += require_value(decode<api::CompleteBuckets>(to_bytes(response.body))).buckets.size();
    };
    require_value(read_range(account, range, {.proves_completeness = true}, count_reply));
    return counts;
  };
  const auto [bucket_count, scanned_count] = count_reads(busy, make_range(270, 271));
  EXPECT_LT(bucket_count, 300);
  EXPECT_EQ(scanned_count, 0);
  EXPECT_LT(count_reads(sparse, make_range(150, 155)).second, 70);
}

TEST_F(RangeTest, NoOmittedRunGivesAShortStatement) {
  const std::vector<Entry> entries = read_all(sparse).entries;
  for (const TimeRange range :
       {make_range(31, 118), make_range(100, 130), make_range(119, 250), make_range(205, 205)}) {
    const auto expected = select_entries(entries, range);
    for (size_t first = 0; first < entries.size(); ++first) {
      for (size_t count = 1; first + count <= entries.size(); ++count) {
        for (const bool is_proven : {false, true}) {
          const auto result = read_range(sparse, range, {.proves_completeness = is_proven},
                                         omit_entries(std::span(entries).subspan(first, count)));
          if (result) {
            EXPECT_TRUE(std::ranges::equal(*result, expected)) << count << " from " << first;
          } else {
            EXPECT_THAT(result.error().message, HasSubstr("http://the-observer: it omitted"));
          }
        }
      }
    }
  }
}

TEST_F(RangeTest, AProofFindsOmittedEntriesThatLeaveTheBalance) {
  TestAccount free(3);
  free.pays_fees = false;
  for (int index = 0; index < 6; ++index) chain.add_block({{&free}, 8, {}, index % 2 == 1});
  observer.poll_upstream();
  const std::vector<Entry> entries = read_all(free).entries;
  const auto result = read_range(free, make_range(last_height + 2, last_height + 5), {.proves_completeness = true},
                                 omit_entries(std::span(entries).first(2)));
  EXPECT_THAT(result.error().message, HasSubstr("it omitted"));
}

TEST_F(RangeTest, NoticesAnOmittedFillBeforeAMarketsFirstFillInTheRange) {
  for (const bool has_earlier_position : {false, true}) {
    TestAccount trader(has_earlier_position ? 3 : 4);
    trader.pays_fees = false;
    const auto add_epoch = [&](protocol::MarketId market) {
      trader.market = market;
      chain.add_block({{&trader}, 8, {}, true});
    };
    add_epoch(has_earlier_position ? 1 : 0);
    for (int count = 0; count < 5; ++count) add_epoch(0);
    const TimeRange range{get_time_ms(chain.get_height().value + 1)};
    add_epoch(1);
    add_epoch(1);
    chain.add_block({});
    observer.poll_upstream();
    const std::vector<Entry> entries = require_value(read_range(trader, range));
    ASSERT_EQ(entries.size(), 2);
    const auto result = read_range(trader, range, {}, omit_entries(std::span(entries).first(1)));
    ASSERT_FALSE(result);
    EXPECT_THAT(result.error().message, HasSubstr("the position does not add up"));
  }
}

TEST(ExportTest, SeparatesProfitFeesAndFunding) {
  using protocol::Money;
  const std::array entries{Entry{.note = {.fee = Money(250'000), .amount = Money(2'750'000)}},
                           Entry{.note = {.kind = protocol::NoteKind::funding, .amount = Money(-1'500'000)}},
                           Entry{.note = {.kind = protocol::NoteKind::deposit, .amount = Money(9'000'000)}}};
  const boost::json::array rows = boost::json::parse(format_entries(entries, {}, Format::json)).as_array();
  EXPECT_EQ(rows.at(0).at("realized_pnl"), 3'000'000);
  EXPECT_EQ(rows.at(1).at("funding"), -1'500'000);
  EXPECT_FALSE(rows.at(2).as_object().contains("realized_pnl"));
  EntryFormatter formatter(Format::csv);
  for (const Entry& entry : entries) formatter.format_entry(entry, {});
  EXPECT_THAT(formatter.format_totals(),
              testing::MatchesRegex("realized profit 3.0* USD, fees 0.250* USD, funding -1.50* USD"));
}

}  // namespace
}  // namespace tuvalo::statement
