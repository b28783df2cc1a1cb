#include "statement/statement.hpp"

#include <gmock/gmock.h>

#include <boost/json.hpp>
#include <set>

#include "observer/observer_testing.hpp"
#include "statement/disclosure.hpp"
#include "statement/format.hpp"
#include "statement/statement_file.hpp"

namespace tuvalo::statement {
namespace {

using api::connect_directly;
using api::LookupReply;
using api::make_filter;
using api::TestAccount;
using protocol::Epoch;
using storage::require_value;
using testing::AllOf;
using testing::HasSubstr;

std::vector<protocol::Note> get_notes(const Statement& statement) {
  std::vector<protocol::Note> notes(statement.entries.size());
  std::ranges::transform(statement.entries, notes.begin(), &Entry::note);
  return notes;
}

class StatementTest : public testing::Test {
 protected:
  // The account has 6 fills in each of epochs 1, 3 and 4, and none in epoch 2.
  StatementTest() {
    for (int index = 0; index < 32; ++index) {
      const bool is_filled = index / 8 != 1 && index % 8 < 6;
      chain.add_block({{is_filled ? &account : &other, &other}, 30, {}, index % 8 == 7 && index != 31});
    }
    observer.poll_upstream();
  }

  Result<> update(Statement& statement, const api::ReplyFilter& filter = {}, const UpdateOptions& options = {}) {
    api::ApiClient client = connect_directly(*observer.api, "http://the-observer", filter);
    return update_statement(statement, account.keys.viewer_key, client, options);
  }

  Statement fetch_statement() {
    Statement statement;
    require_value(update(statement));
    return statement;
  }

  std::string get_error(const api::ReplyFilter& filter, const UpdateOptions& options = {}) {
    Statement statement;
    const Result<> result = update(statement, filter, options);
    EXPECT_TRUE(std::ranges::equal(get_notes(statement), std::span(account.notes).first(statement.entries.size())));
    if (result) return "no error";
    EXPECT_THAT(result.error().message, HasSubstr("http://the-observer"));
    return result.error().message;
  }

  static api::ReplyFilter omit_output(const crypto::StealthAddress& address) {
    return make_filter<LookupReply>("/v1/raw/lookup", [address](LookupReply& reply) {
      for (auto& proven : reply)
        std::erase_if(proven.outputs, [&](const auto& entry) { return entry.output.address == address; });
    });
  }

  TestAccount account{1};
  TestAccount other{2};
  api::ServedChain chain;
  observer::TestObserver observer{chain};
};

TEST_F(StatementTest, RebuildsEveryNoteAtAnyBucketSize) {
  chain.add_block({std::vector(3000, &account)});
  observer.poll_upstream();
  for (const uint32_t bucket_size : {1U, 4U, 64U}) {
    Statement statement;
    require_value(
        update(statement, {}, {.chain_id = chain.chain_id, .bucket_size = bucket_size, .proves_completeness = true}));
    EXPECT_EQ(get_notes(statement), account.notes);
    EXPECT_EQ(statement.height, chain.get_height());
  }
}

TEST_F(StatementTest, PassesEachEntryOnceAndKeepsTheLastOfEachEpoch) {
  std::vector<protocol::Note> notes;
  const UpdateOptions options{.on_entry = [&](uint64_t index, const Entry& entry) {
    EXPECT_EQ(index, notes.size());
    notes.push_back(entry.note);
  }};
  Statement statement;
  require_value(update(statement, {}, options));
  chain.add_block({{&account, &account}});
  observer.poll_upstream();
  require_value(update(statement, {}, options));
  EXPECT_EQ(notes, account.notes);
  EXPECT_EQ(statement.entry_count, notes.size());
  EXPECT_EQ(statement.entries.size(), 3);
}

TEST_F(StatementTest, AWrongKeyGivesAnEmptyStatementAndAWrongChainAnError) {
  Statement statement;
  api::ApiClient client = connect_directly(*observer.api);
  require_value(update_statement(statement, TestAccount(3).keys.viewer_key, client));
  EXPECT_EQ(format_entries(statement.entries, statement.markets, Format::json), "[]\n");
  EXPECT_THAT(get_error({}, {.chain_id = protocol::ChainId{1}}), HasSubstr("serves the chain"));
  api::ApiClient validator = connect_directly(chain.api);
  EXPECT_THAT(update_statement(statement, account.keys.viewer_key, validator).error().message, HasSubstr("404"));
}

TEST_F(StatementTest, ResumesFromAFileAfterAnyInterruption) {
  storage::MemoryFileSystem disk;
  const crypto::ViewerKey& key = account.keys.viewer_key;
  EXPECT_FALSE(require_value(load_statement(disk, "/state", key)));
  Statement statement;
  for (int allowed_count = 0; allowed_count < 12; ++allowed_count) {
    int request_count = 0;
    std::ignore = update(statement, [&](const auto&, net::HttpResponse& response) {
      if (++request_count > allowed_count) response.status = 503;
    });
    require_value(save_statement(disk, "/state", key, statement));
    statement = require_value(load_statement(disk, "/state", key)).value();
    chain.add_block({{&account}, 8, {}, allowed_count % 3 == 0});
    observer.poll_upstream(1);
  }
  // The account's buckets are those that every repetition requests. The others are random samples, each of which
  // contains a given bucket with a probability under 0.6.
  std::multiset<Bytes> common_buckets;
  for (int repetition = 0; repetition < 64; ++repetition) {
    Statement resumed = statement;
    std::multiset<Bytes> buckets;
    require_value(update(resumed, [&](const net::HttpRequest& request, auto&) {
      if (request.body.empty()) return;
      const auto lookup = require_value(decode<api::LookupRequest>(to_bytes(request.body)));
      for (const api::EpochBucket& bucket : lookup.buckets) {
        EXPECT_GE(bucket.epoch, statement.epoch_info.epoch);
        buckets.insert(encode(bucket));
      }
    }));
    EXPECT_EQ(get_notes(resumed), account.notes);
    const std::multiset<Bytes> earlier_buckets = repetition == 0 ? buckets : std::exchange(common_buckets, {});
    std::ranges::set_intersection(earlier_buckets, buckets, std::inserter(common_buckets, common_buckets.end()));
  }
  EXPECT_LE(common_buckets.size(), 8);
  EXPECT_THAT(load_statement(disk, "/state", other.keys.viewer_key).error().message, HasSubstr("another viewer key"));
}

TEST_F(StatementTest, NamesAnObserverThatAltersAnything) {
  const auto alter_lookup = [](void (*alter)(api::ProvenHeight&)) {
    return make_filter<LookupReply>("/v1/raw/lookup", [alter](LookupReply& reply) { alter(reply.front()); });
  };
  EXPECT_THAT(get_error(alter_lookup([](auto& proven) { proven.outputs[0].output.sealed_note[9] ^= 1; })),
              HasSubstr("output root"));
  EXPECT_THAT(get_error(alter_lookup([](auto& proven) { proven.outputs[0].path.index ^= 1; })),
              HasSubstr("output root"));
  EXPECT_THAT(get_error(alter_lookup([](auto& proven) { ++proven.header.time_ms; })), HasSubstr("certified history"));
  EXPECT_THAT(get_error(make_filter<api::IndexSummary>("/v1/raw/index",
                                                       [](auto& summary) { summary.tip.signatures.pop_back(); })),
              HasSubstr("certificate"));
  EXPECT_THAT(get_error(make_filter<std::vector<protocol::EpochProof>>(
                  "/v1/raw/epochs", [](auto& proofs) { proofs[2].info.keys = proofs[0].info.keys; })),
              HasSubstr("does not announce"));
}

TEST_F(StatementTest, RandomChangesToAnyReplyNeverGiveAWrongEntry) {
  std::mt19937_64 random(1);
  size_t error_count = 0;
  for (int attempt = 0; attempt < 300; ++attempt) {
    const auto mutate = [&, countdown = random() % 10](const auto&, net::HttpResponse& response) mutable {
      if (countdown-- != 0) return;
      const size_t offset = random() % response.body.size();
      response.body.replace(offset, random() % 2, 1, static_cast<char>(random()));
    };
    error_count += get_error(mutate, {.chain_id = chain.chain_id, .proves_completeness = true}) != "no error";
  }
  EXPECT_GT(error_count, 200);
}

TEST_F(StatementTest, NamesAnObserverThatOmitsAnyNote) {
  const std::vector<Entry> entries = fetch_statement().entries;
  ASSERT_EQ(entries.size(), 18);
  for (const Entry& entry : entries) {
    EXPECT_THAT(get_error(omit_output(entry.address)), HasSubstr("omitted"));
  }
  const auto omit_all = make_filter<LookupReply>("/v1/raw/lookup", [](LookupReply& reply) { reply.clear(); });
  const auto omit_own = [&](const net::HttpRequest& request, net::HttpResponse& response) {
    for (const Entry& entry : entries) omit_output(entry.address)(request, response);
  };
  EXPECT_THAT(get_error(omit_own, {.bucket_size = 1, .proves_completeness = true}),
              HasSubstr("omitted note 0 of epoch 1"));
  EXPECT_THAT(get_error(omit_all, {.proves_completeness = true}), HasSubstr("it omitted"));
}

TEST_F(StatementTest, NoticesByDefaultThatTheNewestEntryIsWithheld) {
  const auto omit_last = omit_output(fetch_statement().entries.back().address);
  for (int later_epoch_count = 0; later_epoch_count < 3; ++later_epoch_count) {
    EXPECT_THAT(get_error(omit_last), HasSubstr("omitted note 5 of epoch 4"));
    Statement unproven;
    require_value(update(unproven, omit_last, {.trusts_observer = true}));
    EXPECT_FALSE(update(unproven, omit_last));
    EXPECT_EQ(unproven.entries.size(), 17);
    require_value(update(unproven));
    EXPECT_EQ(get_notes(unproven), account.notes);
    chain.add_block({{&other}, 8, {}, true});
    chain.add_block({{&other}});
    observer.poll_upstream();
  }
}

TEST_F(StatementTest, ASavedStatementProvesOnlyNewBlocks) {
  auto statement = require_value(decode<Statement>(encode(fetch_statement())));
  chain.add_block({{&other}});
  observer.poll_upstream();
  size_t block_count = 0;
  require_value(update(statement, make_filter<api::CompleteBuckets>(
                                      "/v1/raw/buckets", [&](auto& reply) { block_count += reply.buckets.size(); })));
  EXPECT_EQ(block_count, 1);
}

TEST_F(StatementTest, NoticesAnOmittedFillThatLeftTheBalanceUnchanged) {
  account.pays_fees = false;
  chain.add_block({{&account}, 8, {}, true});
  chain.add_block({{&account}});
  observer.poll_upstream();
  EXPECT_THAT(get_error(omit_output(fetch_statement().entries[18].address)), HasSubstr("position does not add up"));
}

TEST_F(StatementTest, NoticesOmittedFirstEpochsOfAStatementThatStartsLater) {
  const std::vector<Entry> entries = fetch_statement().entries;
  const auto omit_epoch_3 = [&](const net::HttpRequest& request, net::HttpResponse& response) {
    for (const Entry& entry : std::span(entries).subspan(6, 6)) omit_output(entry.address)(request, response);
  };
  for (const Epoch first_epoch : {Epoch(2), Epoch(3)}) {
    Statement statement{.first_epoch = first_epoch};
    EXPECT_THAT(update(statement, omit_epoch_3).error().message, HasSubstr("omitted note 0 of epoch 3"));
    require_value(update(statement));
    EXPECT_TRUE(std::ranges::equal(statement.entries, std::span(entries).subspan(6)));
  }
}

TEST_F(StatementTest, NamesTheStartOfAnObserverThatCannotProveTheFirstBalance) {
  Statement statement{.first_epoch = Epoch(2)};
  require_value(update(statement));
  // As in a state file of release 0.6.0.
  statement.complete_prefix.reset();
  const auto start_at_saved_height = make_filter<api::IndexSummary>("/v1/raw/index", [&](auto& summary) {
    summary.first_height = statement.height;
    summary.first_epoch = statement.epoch_info.epoch + 1;
  });
  const Result<> updated = update(statement, start_at_saved_height);
  ASSERT_FALSE(updated);
  EXPECT_THAT(updated.error().message, HasSubstr("use an observer with the whole chain once"));
  require_value(update(statement, start_at_saved_height, {.trusts_observer = true}));
  require_value(update(statement));
  require_value(update(statement, start_at_saved_height));
}

TEST_F(StatementTest, ALaggingObserverRemovesNoSavedEntry) {
  observer::TestObserver lagging(chain);
  lagging.poll_upstream();
  chain.add_block({{&account}, 8, {}, true});
  chain.add_block({{&other}});
  observer.poll_upstream();
  api::ApiClient client = connect_directly(*lagging.api);
  for (const bool proves_completeness : {false, true}) {
    Statement statement;
    require_value(update(statement, {}, {.trusts_observer = true}));
    const Result<> updated =
        update_statement(statement, account.keys.viewer_key, client, {.proves_completeness = proves_completeness});
    ASSERT_FALSE(updated);
    EXPECT_THAT(updated.error().message, HasSubstr("behind the saved statement"));
    EXPECT_EQ(get_notes(statement), account.notes);
  }
}

TEST_F(StatementTest, AProofOfCompletenessSurvivesARunWithoutOne) {
  Statement statement;
  require_value(update(statement, {}, {.proves_completeness = true}));
  const protocol::Height proven_height = statement.height;
  for (const bool trusts_observer : {false, true}) {
    chain.add_block({{&account}, 8, {}, true});
    chain.add_block({{&other}});
    observer.poll_upstream();
    require_value(update(statement, {}, {.trusts_observer = trusts_observer}));
    statement = require_value(decode<Statement>(encode(statement)));
    EXPECT_FALSE(statement.is_proven_complete);
  }
  const auto expect_new_blocks = make_filter<api::CompleteBuckets>(
      "/v1/raw/buckets", [&](auto& reply) { EXPECT_GT(reply.buckets.at(0).header.height, proven_height); });
  require_value(update(statement, expect_new_blocks, {.proves_completeness = true}));
  EXPECT_TRUE(statement.is_proven_complete);
  EXPECT_EQ(get_notes(statement), account.notes);
}

TEST_F(StatementTest, AProofOfCompletenessRequestsTheSameHeightsForEveryAccount) {
  const auto list_start_heights = [&](const TestAccount& reader) {
    std::vector<protocol::Height> heights;
    api::ApiClient client = connect_directly(*observer.api, "http://the-observer",
                                             make_filter<api::CompleteBuckets>("/v1/raw/buckets", [&](auto& reply) {
                                               heights.push_back(reply.buckets.at(0).header.height);
                                             }));
    Statement statement;
    require_value(update_statement(statement, reader.keys.viewer_key, client, {.proves_completeness = true}));
    return heights;
  };
  EXPECT_EQ(list_start_heights(account), list_start_heights(TestAccount(3)));
}

TEST_F(StatementTest, AForgedProofOfCompletenessFails) {
  const auto alter_buckets = [&](void (*alter)(api::CompleteBuckets&)) {
    return get_error(make_filter<api::CompleteBuckets>("/v1/raw/buckets", alter), {.proves_completeness = true});
  };
  EXPECT_THAT(alter_buckets([](auto& reply) { reply.buckets[0].outputs.pop_back(); }), HasSubstr("bucket"));
  EXPECT_THAT(alter_buckets([](auto& reply) { reply.buckets[0].header.output_count = 0; }),
              HasSubstr("certified chain"));
  EXPECT_THAT(alter_buckets([](auto& reply) { reply.buckets.clear(); }), HasSubstr("omitted height"));
}

TEST_F(StatementTest, AnOverstatedFirstHeightDoesNotShortenTheProofOfCompleteness) {
  const auto omit_last = omit_output(fetch_statement().entries.back().address);
  const auto overstate = make_filter<api::IndexSummary>(
      "/v1/raw/index", [](auto& summary) { summary.first_height = protocol::Height(1'000'000); });
  const auto filter = [&](const net::HttpRequest& request, net::HttpResponse& response) {
    omit_last(request, response);
    overstate(request, response);
  };
  Statement statement{.first_epoch = Epoch(3)};
  EXPECT_FALSE(update(statement, filter, {.proves_completeness = true}));
  EXPECT_FALSE(statement.is_proven_complete);
}

TEST_F(StatementTest, AFailedProofOfCompletenessKeepsTheStatement) {
  Statement statement = fetch_statement();
  const Bytes saved = encode(statement);
  const auto omit_buckets =
      make_filter<api::CompleteBuckets>("/v1/raw/buckets", [](auto& reply) { reply.buckets.clear(); });
  EXPECT_FALSE(update(statement, omit_buckets, {.proves_completeness = true}));
  EXPECT_EQ(encode(statement), saved);
}

TEST_F(StatementTest, ValidatorsOfALongPastEpochCannotProveCompleteness) {
  const auto forge_certificate = make_filter<api::CompleteBuckets>("/v1/raw/buckets", [&](api::CompleteBuckets& reply) {
    protocol::ResultHeader header = reply.buckets.back().header;
    header.epoch = Epoch(0);
    reply.buckets.back().header = protocol::Hashed(header);
    reply.last_signatures = chain.sign_result({reply.buckets.back().header}, 4);
  });
  EXPECT_THAT(get_error(forge_certificate, {.proves_completeness = true}), HasSubstr("which had ended by then"));
}

TEST_F(StatementTest, CertifiedHeadersOutsideTheHistoryOfTheTipProveNoCompleteness) {
  const auto forge_chain = make_filter<api::CompleteBuckets>("/v1/raw/buckets", [&](api::CompleteBuckets& reply) {
    protocol::Hash previous_root{};
    for (api::CompleteBucket& bucket : reply.buckets) {
      protocol::ResultHeader header = bucket.header;
      header.previous_root = previous_root;
      bucket.header = protocol::Hashed(header);
      previous_root = bucket.header.hash;
    }
    reply.last_signatures = chain.sign_result({reply.buckets.back().header}, 4);
  });
  EXPECT_THAT(get_error(forge_chain, {.proves_completeness = true}), HasSubstr("not in the certified history"));
}

TEST_F(StatementTest, SendsPrefixesOnlyAndNoticesAnInflatedOutputCount) {
  Statement statement;
  require_value(update(statement, [](const net::HttpRequest& request, auto&) {
    if (request.body.empty()) return;
    const auto lookup = require_value(decode<api::LookupRequest>(to_bytes(request.body)));
    for (const api::EpochBucket& bucket : lookup.buckets) EXPECT_EQ(bucket.prefix.bit_count, 6);
  }));
  const auto inflate = make_filter<api::IndexSummary>("/v1/raw/index", [](auto& summary) {
    for (auto& [epoch, count] : summary.output_counts) count <<= 25;
  });
  EXPECT_THAT(get_error(inflate, {.bucket_size = 8}), HasSubstr("overstated"));
}

// The prefixes are random. The limit is exceeded by chance less than once in 10^9 runs.
TEST_F(StatementTest, AnOutputCountInflatedSixteenfoldAlmostNeverPassesTheSample) {
  const auto inflate = make_filter<api::IndexSummary>("/v1/raw/index", [](auto& summary) {
    std::ranges::max_element(summary.output_counts, {}, [](const auto& entry) { return entry.second; })->second *= 16;
  });
  size_t pass_count = 0;
  for (size_t trial = 0; trial < 2'000; ++trial)
    pass_count += get_error(inflate, {.bucket_size = 8}).find("outputs of epoch") == std::string::npos;
  EXPECT_LE(pass_count, 4);
}

TEST_F(StatementTest, AnInflatedOutputCountDrawsNoPrefixOfTheAccount) {
  const auto inflate = make_filter<api::IndexSummary>("/v1/raw/index", [](auto& summary) {
    for (auto& [epoch, count] : summary.output_counts) count <<= 30;
  });
  const auto expect_no_output =
      make_filter<LookupReply>("/v1/raw/lookup", [](auto& reply) { EXPECT_TRUE(reply.empty()); });
  EXPECT_THAT(get_error([&](const net::HttpRequest& request, net::HttpResponse& response) {
                inflate(request, response);
                expect_no_output(request, response);
              }),
              HasSubstr("overstated"));
}

TEST_F(StatementTest, AnObserverFromACheckpointServesLaterEpochsOnly) {
  observer::TestObserver partial(chain.genesis, {connect_directly(*observer.api)},
                                 {.start_height = protocol::Height(15)});
  partial.poll_upstream();
  api::ApiClient client = connect_directly(*partial.api);
  Statement statement;
  EXPECT_THAT(update_statement(statement, account.keys.viewer_key, client).error().message,
              HasSubstr("start at epoch 3"));
  statement = {.first_epoch = Epoch(3)};
  require_value(update_statement(statement, account.keys.viewer_key, client, {.proves_completeness = true}));
  EXPECT_TRUE(std::ranges::equal(get_notes(statement), std::span(account.notes).subspan(6)));
}

TEST_F(StatementTest, AnObserverFromACheckpointProvesTheNewestEntriesOnlyIfItHoldsTheLast) {
  for (const uint64_t start_height : {27, 32}) {
    observer::TestObserver partial(chain.genesis, {connect_directly(*observer.api)},
                                   {.start_height = protocol::Height(start_height)});
    partial.poll_upstream();
    api::ApiClient client = connect_directly(*partial.api);
    Statement statement;
    require_value(update(statement, {}, {.trusts_observer = true}));
    const bool holds_last_entry = statement.entries.back().height.value >= start_height;
    ASSERT_EQ(holds_last_entry, start_height == 27);
    require_value(update_statement(statement, account.keys.viewer_key, client));
    EXPECT_TRUE(std::ranges::equal(get_notes(statement), account.notes));
    EXPECT_EQ(statement.has_newest_entries, holds_last_entry);
  }
}

TEST_F(StatementTest, AnObserverThatStartsWithAnEpochProvesThatAnAccountHasNoEntryInIt) {
  api::ApiClient full = connect_directly(*observer.api);
  const auto results = require_value(full.get_results(protocol::Height(1), 100));
  const auto first = std::ranges::find(results, Epoch(3), [](const auto& result) { return result.block->epoch; });
  ASSERT_NE(first, results.end());
  crypto::ViewerKey idle_key = account.keys.viewer_key;
  idle_key.spend_key = crypto::SigningKey::from_seed({1}).get_public_key();
  for (const uint64_t skipped_count : {0, 1}) {
    observer::TestObserver partial(chain.genesis, {connect_directly(*observer.api)},
                                   {.start_height = first->block->height + skipped_count});
    partial.poll_upstream();
    api::ApiClient direct = connect_directly(*partial.api);
    // It claims to hold epoch 3 whole.
    api::ApiClient client("test", [&](std::string_view /*method*/, std::string_view target, std::string_view body) {
      net::HttpResponse response;
      response.body = require_value(direct.fetch_body(std::string(target), true, to_bytes(body))).value_or("");
      if (target.starts_with("/v1/raw/index")) {
        auto summary = require_value(decode<api::IndexSummary>(to_bytes(response.body)));
        summary.first_epoch = Epoch(3);
        response.body = to_text(encode(summary));
      }
      return Result<net::HttpResponse>(response);
    });
    for (const bool proves_completeness : {false, true}) {
      Statement statement{.first_epoch = Epoch(3)};
      const Result<> updated =
          update_statement(statement, idle_key, client, {.proves_completeness = proves_completeness});
      EXPECT_EQ(statement.has_newest_entries, skipped_count == 0) << (updated ? "" : updated.error().message);
      EXPECT_TRUE(statement.entries.empty());
    }
  }
}

TEST(Format, WritesJsonCsvAndATable) {
  const api::MarketDirectory markets(protocol::Genesis{.markets = {{.name = "BTCUSDC"}}});
  using protocol::Money;
  const protocol::Note fill{.side = protocol::Side::sell,
                            .price = protocol::Price(1234),
                            .size = protocol::Size(5),
                            .fee = Money(7),
                            .amount = Money(-7),
                            .balance = Money(993),
                            .client_order_id = 42};
  const std::vector<Entry> entries{
      {.height = protocol::Height(2),
       .note = {.kind = protocol::NoteKind::deposit, .amount = Money(1000), .balance = Money(1000)}},
      {.height = protocol::Height(3), .note = fill}};
  const boost::json::value json = boost::json::parse(format_entries(entries, markets, Format::json));
  EXPECT_EQ(json.at(0).at("kind"), "deposit");
  EXPECT_EQ(json.at(1).at("market"), 0);
  EXPECT_EQ(json.at(1).at("side"), "sell");
  EXPECT_EQ(json.at(1).at("price_ticks"), 1234);
  EXPECT_EQ(json.at(1).at("size_lots"), 5);
  EXPECT_THAT(
      format_entries(entries, markets, require_value(parse_format("CSV"))),
      AllOf(HasSubstr("\n2,0,deposit,,,,,,,1000,1000,,,,,00"),
            HasSubstr("\n3,0,fill,0,sell,maker,1234,5,7,-7,993,0,42,,,00"),
            HasSubstr("00,1970-01-01 "
                      "00:00:00.000,BTCUSDC,trading,123.4,0.005,0.000,0.000007,-0.000007,0.000993,0,0.000000,,\n")));
  EXPECT_THAT(format_entries(entries, markets, Format::table), testing::ContainsRegex("BTCUSDC +sell +123.4 +0.005"));
}

TEST(Format, ADateRangeIncludesBothDaysAndRefusesAmbiguousDates) {
  std::vector<Entry> entries;
  for (const uint64_t time_ms : {86'399'999, 86'400'000, 172'799'999, 172'800'000})
    entries.push_back({.time_ms = time_ms});
  EXPECT_TRUE(std::ranges::equal(select_entries(entries, require_value(parse_time_range("1970-01-02"))),
                                 std::span(entries).subspan(1, 2)));
  for (const char* text : {"1970-01-02T01:00:00+01:00", "1970-01-02T00:00:00Z", "1970-01-02 00:00:00"}) {
    EXPECT_EQ(require_value(parse_time_range(text)).first_ms, 86'400'000) << text;
  }
  for (const char* text : {"1970-01-02 00:00:00.314", "1970-01-02T00:00:00.314Z"}) {
    const TimeRange range = require_value(parse_time_range(text));
    EXPECT_EQ(std::pair(range.first_ms, range.last_ms), std::pair(86'400'314L, 86'400'314L)) << text;
  }
  for (const char* text : {"01/02/2027", "27-01-02", "2027-02-30", "2027-01-02x", "infinite-future", ""}) {
    EXPECT_FALSE(parse_time_range(text)) << text;
  }
}

TEST_F(StatementTest, KnowsTheMarketsListedAfterTheGenesisAndRefusesAlteredOnes) {
  const protocol::MarketId last_market = api::max_market_result_count + 2;
  for (protocol::MarketId market = 1; market <= last_market; ++market) {
    chain.add_block({.market_changes = {{market, {.name = fmt::format("M{}", market)}}}});
  }
  observer.poll_upstream();
  Statement statement = fetch_statement();
  EXPECT_EQ(statement.markets.get_markets().at(last_market).parameters.name, fmt::format("M{}", last_market));
  chain.add_block({.market_states = {{0, protocol::MarketState::paused}}});
  observer.poll_upstream();
  require_value(update(statement));
  EXPECT_EQ(statement.markets.get_markets().at(0).state, protocol::MarketState::paused);
  EXPECT_THAT(format_entries(statement.entries, statement.markets, Format::table), HasSubstr("BTCUSDC (paused)"));
  EXPECT_THAT(get_error(make_filter<std::vector<api::ProvenPublicResult>>(
                  "/v1/raw/market-changes",
                  [](auto& results) { ++results.at(0).public_result.market_changes.at(0).parameters.tick.scale; })),
              HasSubstr("do not match their hash"));
}

TEST_F(StatementTest, ADisclosureProvesOneTradeAndNothingElse) {
  const Entry entry = fetch_statement().entries[7];
  api::ApiClient validator = connect_directly(chain.api);
  const Disclosure created =
      require_value(create_disclosure(account.keys, chain.chain_id, entry, "audit \"7\"\n", validator));
  const storage::TemporaryDirectory directory;
  const std::string text = format_disclosure(created);
  require_value(launch::create_text_file(directory.get_path() / "proof", text));
  const Disclosure disclosure = require_value(read_disclosure_file(directory.get_path() / "proof"));

  const Entry disclosed = require_value(verify_disclosure(disclosure, validator)).entry;
  EXPECT_EQ(disclosed.address, entry.address);
  EXPECT_EQ(disclosed.note,
            (protocol::Note{.price = entry.note.price, .size = entry.note.size, .fee = entry.note.fee}));
  for (const ByteView identity :
       std::initializer_list<ByteView>{account.keys.get_account_id(), account.keys.account_key.get_public_key(),
                                       account.keys.spend_key.get_public_key()}) {
    EXPECT_THAT(text, testing::Not(HasSubstr(to_hex(identity))));
  }
  size_t opened_count = 0;
  for (const api::PublishedResult& result : require_value(validator.get_results(protocol::Height(1), 100))) {
    for (const auto& output : result.outputs)
      opened_count += crypto::open_note(disclosure.claim.note_key, output).has_value();
  }
  EXPECT_EQ(opened_count, 1);
}

TEST_F(StatementTest, AnAlteredDisclosureOrOneSignedWithoutTheSpendKeyFails) {
  const Entry entry = fetch_statement().entries[0];
  api::ApiClient node = connect_directly(*observer.api);
  const Disclosure valid = require_value(create_disclosure(account.keys, chain.chain_id, entry, "audit", node));
  for (void (*alter)(Disclosure&) : std::initializer_list<void (*)(Disclosure&)>{
           [](Disclosure& proof) { proof.claim.message = "another audit"; },
           [](Disclosure& proof) { proof.claim.note_key[0] ^= 1; },
           [](Disclosure& proof) { proof.claim.output_index = 1000; }, [](Disclosure& proof) { ++proof.claim.height; },
           [](Disclosure& proof) { proof.claim.height = protocol::Height(1000); },
           [](Disclosure& proof) { proof.chain_id[0] ^= 1; }}) {
    Disclosure altered = valid;
    alter(altered);
    EXPECT_FALSE(verify_disclosure(altered, node));
  }
  crypto::TraderKeys viewer = account.keys;
  viewer.spend_key = crypto::SigningKey::from_seed(viewer.viewer_key.secret.bytes);
  EXPECT_THAT(verify_disclosure(require_value(create_disclosure(viewer, chain.chain_id, entry, "audit", node)), node)
                  .error()
                  .message,
              HasSubstr("owner did not sign"));
}

}  // namespace
}  // namespace tuvalo::statement
