// A resent order executes at most once, and the ids that clients will use next stay available.
#include <gtest/gtest-spi.h>

#include <random>

#include "exchange/assertions_testing.hpp"
#include "exchange/limits.hpp"
#include "protocol/hashed_ids.hpp"

namespace tuvalo::exchange {
namespace {

using namespace protocol;
using testing::AnyOf;

constexpr ClientOrderId first_hashed_id = ClientOrderId{1} << 62;

class ClientOrderIds : public VenueTest {
 protected:
  ClientOrderIds() { start_trading(); }

  void start_trading() {
    static_cast<TestVenue&>(*this) = TestVenue();
    add_market(make_test_market(), 100);
    add_account(to_usd(1'000));
  }

  std::string_view use_id(ClientOrderId id, bool keeps_hashed_ids = true) {
    return describe(
        exchange.apply(0, PlaceOrder{id, 0, Side::buy, Price(90), Size(1), TimeInForce::ioc}, keeps_hashed_ids));
  }

  // One per block. Each must be accepted.
  void use_ids(const std::vector<ClientOrderId>& ids) {
    for (const ClientOrderId id : ids) {
      ASSERT_EQ(use_id(id), "ok") << id;
      advance_block(0);
    }
    exchange = decode<Exchange>(encode(exchange)).value();
  }

  bool has_marker() const {
    return std::ranges::count(exchange.list_used_id_runs(0), std::pair(first_hashed_id, first_hashed_id)) > 0;
  }

  void expect_refusals(const std::vector<ClientOrderId>& ids) {
    for (const ClientOrderId id : ids) {
      ASSERT_THAT(use_id(id), AnyOf("duplicate_client_order_id", "client_order_id_too_old")) << id;
    }
  }
};

std::vector<ClientOrderId> make_ids(uint64_t count, const auto& make_id) {
  std::vector<ClientOrderId> ids(count);
  for (uint64_t index = 0; index < count; ++index) ids[index] = make_id(index);
  return ids;
}

// The ids of `client_count` counters of unequal speeds, each of which skips `skip_percent` of its ids.
std::vector<ClientOrderId> make_interleaved_ids(uint64_t step, uint64_t client_count, uint64_t skip_percent,
                                                uint64_t seed) {
  std::mt19937_64 random(seed);
  std::vector<uint64_t> counts(client_count, seed % 2 * 1'000'000);
  return make_ids(10'000, [&](uint64_t /*index*/) {
    const uint64_t client = std::min({random() % counts.size(), random() % counts.size()});
    while (random() % 100 < skip_percent) ++counts[client];
    return ++counts[client] * step + client;
  });
}

std::vector<ClientOrderId> make_hashed_ids(uint64_t count) {
  std::mt19937_64 random(1);
  return make_ids(count, [&](uint64_t /*index*/) { return first_hashed_id | random() >> 2; });
}

TEST_F(ClientOrderIds, CounterWithRefusedIdsIsNeverForgotten) {
  auto ids = make_ids(5'000, [](uint64_t index) { return 2 * index + 1; });
  std::erase(ids, 5'001);
  use_ids(ids);
  expect_refusals(ids);
  EXPECT_EQ(use_id(ids.back()), "duplicate_client_order_id");
  EXPECT_EQ(use_id(ids.back() - 1), "ok");
  EXPECT_EQ(use_id(5'001), "client_order_id_too_old");
  EXPECT_LT(exchange.list_used_id_runs(0).size(), 1'400);
}

TEST_F(ClientOrderIds, IdleClientsKeepTheirNextIds) {
  constexpr ClientOrderId time_us = 1'800'000'000'000'000;
  use_ids({7, 1'000'000, 1'001'000, time_us - 5'000'000'000, time_us - 1'000, time_us - 999});
  std::mt19937_64 random(1);
  const auto timestamps = make_ids(5'000, [&](uint64_t index) { return time_us + 50'000 * index + random() % 50'000; });
  use_ids(timestamps);
  use_ids(make_hashed_ids(5'000));
  expect_refusals(timestamps);
  use_ids({1, 8, 1'000'001, 1'001'001, time_us - 4'999'999'999, time_us - 998, timestamps.back() + 1});
}

TEST_F(ClientOrderIds, ManyCountersShareAnAccount) {
  for (uint64_t client = 0; client < 500; ++client) use_ids({(512 + client) << 20, ((512 + client) << 20) + 1});
  use_ids(make_ids(2'000, [](uint64_t index) { return ((512 + index % 500) << 20) + 2 + index / 500; }));
}

TEST_F(ClientOrderIds, RandomIdsAreRefusedRatherThanForgotten) {
  std::mt19937_64 random(1);
  const auto ids = make_ids(20'000, [&](uint64_t /*index*/) { return random() >> 11; });
  use_ids({ids.begin(), ids.begin() + base_scattered_ids + 1'000});
  for (const ClientOrderId id : ids) use_id(id);
  advance_block(0);
  expect_refusals(ids);
  EXPECT_LT(exchange.list_used_id_runs(0).size(), 1'400);
  use_ids({1, 2, 3});
}

TEST_F(ClientOrderIds, HashedIdsAreAlwaysAcceptedAndOnlyTheyEvictEachOther) {
  const auto ids = make_hashed_ids(5'000);
  use_ids(ids);
  use_ids(make_ids(5'000, [](uint64_t index) { return 2 * index; }));
  for (const ClientOrderId id : std::span(ids).last(base_scattered_ids + 1'000)) {
    ASSERT_EQ(use_id(id), "duplicate_client_order_id");
  }
}

TEST_F(ClientOrderIds, HashedIdsAreAcceptedOnlyWhileNoneIsForgotten) {
  const auto ids = make_hashed_ids(2'000);
  for (const ClientOrderId id : ids) {
    const std::string_view expected = has_marker() ? "client_order_id_too_old" : "ok";
    ASSERT_EQ(use_id(id, false), expected);
    advance_block(0);
  }
  const auto is_accepted = [&](ClientOrderId id) { return use_id(id, false) == "ok"; };
  EXPECT_TRUE(std::ranges::none_of(ids, is_accepted));
  EXPECT_TRUE(is_accepted(1));
}

TEST_F(ClientOrderIds, NoOrderSetsTheMarker) {
  EXPECT_EQ(use_id(first_hashed_id, false), "client_order_id_too_old");
  EXPECT_EQ(use_id(first_hashed_id + 1, false), "ok");
}

TEST(StreamId, KeepsHashedIdsOnlyOnRequest) {
  for (const uint64_t random_bits : {uint64_t{0}, first_id_keeping_stream - 1, first_id_keeping_stream, UINT64_MAX}) {
    EXPECT_FALSE(is_id_keeping_stream(make_stream_id(random_bits, false)));
    EXPECT_TRUE(is_id_keeping_stream(make_stream_id(random_bits, true)));
  }
}

TEST_F(ClientOrderIds, MarkerShowsWhetherAHashedIdWasForgotten) {
  size_t used_count = 0;
  for (const ClientOrderId id : make_hashed_ids(4'000)) {
    use_ids({id});
    ASSERT_EQ(has_marker(), exchange.list_used_id_runs(0).size() < ++used_count);
  }
  EXPECT_TRUE(has_marker());
}

TEST_F(ClientOrderIds, RecentHashedIdsNeedNoCollateral) {
  const auto ids = make_hashed_ids(max_scattered_ids);
  for (const ClientOrderId id : ids) ASSERT_EQ(use_id(id), "ok");
  expect_refusals(ids);
}

TEST_F(ClientOrderIds, SlowerOfTwoInterleavedCountersKeepsItsIds) {
  for (const ClientOrderId first_id : {1'000'000, 1'000'001})
    use_ids(make_ids(50'000, [&](uint64_t index) { return first_id + 2 * index; }));
  expect_refusals(make_ids(100'000, [](uint64_t index) { return 1'000'000 + index; }));
  EXPECT_LT(encode(exchange).size(), 2'500);
}

TEST_F(ClientOrderIds, OneOfEvenlySpacedCountersKeepsItsIdsThroughAnOutage) {
  for (const uint64_t outage_length : {20, 70, 100, 300, 3'000}) {
    for (const uint64_t step : {4, 6, 100}) {
      start_trading();
      std::vector<ClientOrderId> ids;
      for (uint64_t index = 0, lagging_index = 0; index < 1'500 + outage_length; ++index) {
        ids.push_back(index * step);
        if (index < 500 || index >= 500 + outage_length) ids.push_back(lagging_index++ * step + step / 2);
      }
      use_ids(ids);
      expect_refusals(ids);
    }
  }
}

// Each client is slower than the one before it, and skips the ids of its refused orders.
TEST_F(ClientOrderIds, InterleavedCountersWithRefusedIdsKeepTheirIds) {
  for (const auto& [step, client_count] : {std::pair(2U, 2U), {3, 3}, {4, 4}, {10, 3}, {17, 2}, {1'000, 5}}) {
    for (uint64_t seed = 0; seed < get_property_seed_count(6); ++seed) {
      SCOPED_TRACE(fmt::format("step {}, seed {}", step, seed));
      start_trading();
      const auto ids = make_interleaved_ids(step, client_count, seed % 3 * 10, seed);
      use_ids(ids);
      expect_refusals(ids);
    }
  }
}

// The account's orders of the last 64 blocks, and not its collateral, set its limit on runs.
TEST_F(ClientOrderIds, InterleavedCountersOfABusyAccountWithLittleCollateralKeepTheirIds) {
  for (const uint64_t client_count : {2, 5, 16}) {
    for (const uint64_t ids_per_block : {5, 50}) {
      start_trading();
      ASSERT_TRUE(exchange.withdraw(0, to_usd(900)));
      const auto ids = make_interleaved_ids(client_count, client_count, 2, 0);
      for (size_t index = 0; index < ids.size(); ++index) {
        ASSERT_EQ(use_id(ids[index]), "ok") << client_count << " clients, index " << index;
        if (index % ids_per_block == 0) advance_block(0);
      }
      expect_refusals(ids);
    }
  }
}

// X63.
TEST_F(ClientOrderIds, EightCountersWithManyRefusalsKeepTheirIds) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    start_trading();
    const auto ids = make_interleaved_ids(100, 8, 20, seed);
    use_ids(ids);
    expect_refusals(ids);
  }
}

TEST_F(ClientOrderIds, KnownIssueX63CountersThatSkipMostIdsLoseNewOnes) {
  int refusal_count = 0;
  for (uint64_t seed = 0; seed < 8; ++seed) {
    start_trading();
    ASSERT_TRUE(exchange.withdraw(0, to_usd(900)));
    for (const ClientOrderId id : make_interleaved_ids(16, 16, 70, seed)) {
      refusal_count += use_id(id) == "ok" ? 0 : 1;
      advance_block(0);
    }
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refusal_count, 0) << "X63: new ids were refused", "X63: ");
}

TEST_F(ClientOrderIds, EachCancelBlocksAnUnusedIdFor40Blocks) {
  for (const int block_count : {30, 0, 40}) {
    EXPECT_EQ(apply(0, CancelOrder{7}), "unknown_order");
    exchange = decode<Exchange>(encode(exchange)).value();
    for (int block = 0; block < block_count; ++block) advance_block();
  }
  EXPECT_EQ(use_id(7), "cancelled_before_arrival");
  advance_block();
  EXPECT_EQ(use_id(7), "ok");
}

}  // namespace
}  // namespace tuvalo::exchange
