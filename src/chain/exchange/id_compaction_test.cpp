// The work on client order ids is bounded in each block and constant per order, for every pattern of ids.
#include "exchange/id_compaction.hpp"

#include <gtest/gtest.h>

#include <random>

#include "exchange/exchange_testing.hpp"

namespace tuvalo::exchange {
namespace {

constexpr int64_t max_compaction_work = max_id_runs + 2 * max_id_series_probes / id_series_probes_per_work_unit;

TUVALO_NAMED_ENUM(IdPattern, shared_counter, shared_counter_in_random_turns, timestamps_ms, timestamps_us,
                  counter_with_refusals, lagging_counters_with_refusals, counter_with_an_outage, random_ids, hashed_ids)

// The ids of one account.
class IdSource {
 public:
  explicit IdSource(IdPattern pattern) : pattern_(pattern) {}

  ClientOrderId draw_id() {
    switch (pattern_) {
      case IdPattern::shared_counter:
        return last_id_ += 50;
      case IdPattern::shared_counter_in_random_turns:
        return last_id_ += 1 + random_() % 100;
      case IdPattern::timestamps_ms:
        return 1'800'000'000'000 + (last_id_ += 1 + random_() % 5);
      case IdPattern::timestamps_us:
        return 1'800'000'000'000'000 + (last_id_ += 1 + random_() % 5'000);
      case IdPattern::counter_with_refusals:
        return last_id_ += random_() % 4 == 0 ? 2 : 1;
      case IdPattern::lagging_counters_with_refusals: {
        const uint64_t highest_client = random_() % (4 * counts_.size());
        const uint64_t client = std::min(random_() % counts_.size(), highest_client);
        return (counts_[client] += random_() % 10 == 0 ? 2 : 1) * 1'000 + client;
      }
      case IdPattern::counter_with_an_outage: {
        ++last_id_;
        const uint64_t client = last_id_ % 2 == 1 && (last_id_ < 10'000 || last_id_ > 25'000) ? 1 : 0;
        return ++counts_[client] * 4 + 2 * client;
      }
      case IdPattern::random_ids:
        return random_() >> 11;
      case IdPattern::hashed_ids:
        return forgotten_ids_marker | random_() >> 2;
    }
    return 0;
  }

 private:
  IdPattern pattern_;
  std::mt19937_64 random_{1};
  ClientOrderId last_id_ = 0;
  std::array<uint64_t, 16> counts_{};
};

class IdWork : public testing::TestWithParam<int> {};

// All accounts use the same ids, so all their compactions become due in the same block.
TEST_P(IdWork, IsBoundedInEachBlockAndConstantPerOrder) {
  constexpr int64_t account_count = 20;
  constexpr int64_t ids_per_block = 20;
  constexpr int64_t block_count = 2'000;
  const auto pattern = static_cast<IdPattern>(GetParam());
  State state;
  for (int64_t count = 0; count < account_count; ++count) state.accounts.add({.cash = to_usd(1'000'000).value});
  IdSource source(pattern);
  std::vector<ClientOrderId> ids;
  int64_t total_work = 0;
  for (; state.height < block_count; ++state.height) {
    state.budget = {};
    int64_t budget = id_work_per_block;
    for (int64_t count = 0; count < ids_per_block; ++count) {
      const ClientOrderId id = ids.emplace_back(source.draw_id());
      for (AccountIndex account = 0; account < account_count; ++account) {
        if (state.accounts[account].used_ids.contains(id)) {
          ASSERT_EQ(pattern, IdPattern::random_ids) << "the new id " << id << " is refused";
          continue;
        }
        add_used_id(state, account, id);
        budget += id_work_per_order;
      }
    }
    ASSERT_EQ(state.budget.id_work, budget) << "an order compacted runs";
    compact_queued_ids(state);
    ASSERT_GT(state.budget.id_work, -max_compaction_work);
    total_work += budget - state.budget.id_work;
  }
  EXPECT_LE(total_work, id_work_per_order * account_count * std::ssize(ids));
  const UsedIds& used_ids = state.accounts[account_count - 1].used_ids;
  EXPECT_LT(used_ids.get_run_count(), 3 * max_scattered_ids / 2);
  for (const ClientOrderId id : std::span(ids).last(pattern == IdPattern::hashed_ids ? max_scattered_ids : ids.size()))
    ASSERT_TRUE(used_ids.contains(id));
}

INSTANTIATE_TEST_SUITE_P(Patterns, IdWork, testing::Range(0, static_cast<int>(get_last_value(IdPattern{})) + 1),
                         [](const auto& test) { return std::string(get_name(static_cast<IdPattern>(test.param))); });

TEST(IdCompaction, AccountThatWaitsStaysBelowTheLimitOnRuns) {
  State state;
  state.accounts.add({});
  IdSource source(IdPattern::hashed_ids);
  for (uint32_t count = 0; count < 2 * max_id_runs; ++count) {
    add_used_id(state, 0, source.draw_id());
    ASSERT_LT(state.accounts[0].used_ids.get_run_count(), max_id_runs);
  }
  EXPECT_EQ(state.id_compaction_queue.size(), 1);
}

// The queue is never served, as if other accounts kept it full. So each compaction has more runs than probes for them.
TEST(IdCompaction, AccountThatWaitsKeepsTheIdsOfALaggingCounter) {
  State state;
  state.accounts.add({.cash = to_usd(1'000'000).value});
  constexpr uint64_t lagging_client = 5;
  std::array<uint64_t, 16> counts{};
  const auto use_next_id = [&](uint64_t client) {
    const ClientOrderId id = ++counts[client] * 1'000 + 2 * client;
    const bool is_unused = !state.accounts[0].used_ids.contains(id);
    if (is_unused) add_used_id(state, 0, id);
    return is_unused;
  };
  for (uint64_t index = 0; index < 3 * uint64_t{max_id_runs}; ++index) {
    const uint64_t client = index % counts.size();
    ASSERT_TRUE((client == lagging_client && index > 500) || use_next_id(client));
    ASSERT_LT(state.accounts[0].used_ids.get_run_count(), max_id_runs);
  }
  while (counts[lagging_client] < counts[0]) ASSERT_TRUE(use_next_id(lagging_client)) << counts[lagging_client];
}

TEST(IdCompaction, QueueSurvivesASnapshot) {
  TestVenue venue;
  venue.add_market(make_test_market(), 100);
  for (int count = 0; count < 40; ++count) venue.add_account(to_usd(1'000'000));
  protocol::PlaceOrder order = venue.make_order(1, 90);
  order.time_in_force = protocol::TimeInForce::ioc;
  // 40 accounts with more than 500 runs each exceed one block's budget.
  TestVenue restored = venue;
  for (int block = 0; block < 100; ++block) {
    for (int count = 0; count < 20; ++count, order.client_order_id += 3) {
      for (AccountIndex account = 0; account < 40; ++account) {
        for (TestVenue* target : {&venue, &restored}) ASSERT_TRUE(target->exchange.apply(account, order));
      }
    }
    for (TestVenue* target : {&venue, &restored}) target->advance_block(0);
    ASSERT_EQ(venue.exchange.compute_state_hash(), restored.exchange.compute_state_hash());
    restored.exchange = decode<Exchange>(encode(restored.exchange)).value();
  }
}

}  // namespace
}  // namespace tuvalo::exchange
