// The work of a cascade is bounded in each block, and grows linearly with the number of accounts (X56).
#include <gtest/gtest.h>

#include <numeric>

#include "exchange/exchange_testing.hpp"
#include "exchange/frozen_testing.hpp"
#include "exchange/state.hpp"
#include "frozen/exchange/state.hpp"

namespace tuvalo::exchange {
namespace {

using protocol::FillEvent;

struct CascadeWork {
  int64_t block_count = 0;
  int64_t valuation_count = 0;
  int64_t max_block_valuation_count = 0;
};

// Prices change in every block, so each account that a block values gets a new epoch or enters the review queue.
std::vector<std::pair<uint64_t, bool>> list_valuations(const auto& state) {
  std::vector<std::pair<uint64_t, bool>> valuations;
  valuations.reserve(state.accounts.get_count());
  for (AccountIndex index = 0; index < state.accounts.get_count(); ++index)
    valuations.emplace_back(state.accounts[index].valuation_epoch, state.accounts[index].is_in_review_queue);
  return valuations;
}

template <class Engine>
CascadeWork measure_cascade(int64_t pair_count) {
  BasicVenue<Engine> venue;
  open_leveraged_pairs(venue, pair_count);
  CascadeWork work;
  int64_t closed_count = 0;
  for (; closed_count < pair_count && work.block_count < 1'000; ++work.block_count) {
    const auto old_valuations = list_valuations(venue.exchange.get_state());
    venue.advance_block();
    venue.set_price(850 - work.block_count % 2);
    const auto valuations = list_valuations(venue.exchange.get_state());
    const int64_t count = std::transform_reduce(valuations.begin(), valuations.end(), old_valuations.begin(),
                                                int64_t{0}, std::plus(), std::not_equal_to());
    work.valuation_count += count;
    work.max_block_valuation_count = std::max(work.max_block_valuation_count, count);
    const std::vector<FillEvent> fills = select_events<FillEvent>(venue.block_events);
    EXPECT_LE(fills.size(), 2 * liquidation_match_steps_per_block);
    closed_count += std::ranges::count(fills, protocol::FillType::liquidation, &FillEvent::type);
  }
  EXPECT_EQ(closed_count, pair_count);
  return work;
}

TEST(Cascade, WorkGrowsLinearlyWhilePricesKeepChanging) {
  const CascadeWork small = measure_cascade<Exchange>(20'000);
  const CascadeWork large = measure_cascade<Exchange>(80'000);
  EXPECT_LE(large.block_count, 4 * small.block_count);
  EXPECT_LE(large.valuation_count, 5 * small.valuation_count);
}

TEST(Cascade, NoBlockValuesAllAccounts) {
  EXPECT_LE(measure_cascade<Exchange>(200'000).max_block_valuation_count, discovery_work_per_block);
}

TEST(Cascade, CountFindsX56InVersion3) {
  const CascadeWork small = measure_cascade<FrozenExchange<3>>(20'000);
  const CascadeWork large = measure_cascade<FrozenExchange<3>>(80'000);
  EXPECT_GT(large.valuation_count, 10 * small.valuation_count);
  EXPECT_GT(large.max_block_valuation_count, discovery_work_per_block);
}

}  // namespace
}  // namespace tuvalo::exchange
