// The exchange at scale and in its worst blocks.
#include <benchmark/benchmark.h>
#include <sys/resource.h>

#include <ctime>
#include <random>

#include "exchange/exchange_testing.hpp"
#include "exchange/limits.hpp"

namespace tuvalo::exchange {
namespace {

using protocol::MarketId;

// Processor time, which other processes disturb less than elapsed time.
double measure_seconds(auto&& work) {
  const std::clock_t start = std::clock();
  work();
  return static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

using Actions = std::vector<std::pair<AccountIndex, protocol::TradingAction>>;

void run_actions(TestVenue& venue, const Actions& actions, bool should_prefetch = true) {
  Exchange& exchange = venue.exchange;
  std::vector<PendingAction> pending;
  pending.reserve(actions.size());
  for (const auto& [account, action] : actions) pending.push_back({account, &action});
  for (size_t index = 0; index < pending.size(); ++index) {
    if (should_prefetch && index % prefetch_batch_size == 0) exchange.prefetch(std::span(pending).subspan(index));
    benchmark::DoNotOptimize(exchange.apply(pending[index].account, *pending[index].action));
  }
  exchange.end_block();
  exchange.begin_block(++venue.height, venue.time_ms += 50);
}

// At `scale` 10: 400,000 accounts with a position each and 1.1M resting orders in 120 markets, with 100,000 price
// levels in one book and 17,000 orders at one price. Traffic is uniform over accounts and orders, the worst case for
// caches.
class LargeVenue : public TestVenue {
 public:
  explicit LargeVenue(int64_t scale) : scale_(scale), last_ids_(40'000 * scale) {
    protocol::MarketParameters parameters = make_test_market();
    parameters.tick = {1, 4};
    parameters.tick_lot_value = 100;
    for (MarketId market = 0; market < market_count; ++market) {
      parameters.name = fmt::format("M{}", market);
      add_market(parameters, mark);
    }
    for (AccountIndex account = 0; account < last_ids_.size(); ++account) {
      add_account(to_usd(1'000'000));
      if (account % 2 == 1) trade(account, account - 1, 5, mark, draw_market());
      if (account % 4'096 == 0) advance_block(0);
    }
    for (int64_t index = 0; index < 110'000 * scale; ++index) {
      orders_.push_back(draw_order(index));
      TUVALO_ASSERT(exchange.apply(orders_.back().first, orders_.back().second));
      if (index % 4'096 == 0) advance_block(0);
    }
  }

  // 7,500 actions: a random order is cancelled and another placed, and one action in a hundred takes liquidity.
  void draw_block() {
    actions_.clear();
    while (actions_.size() < 7'500) {
      const auto index = static_cast<int64_t>(random_() % orders_.size());
      actions_.emplace_back(orders_[index].first,
                            protocol::CancelOrder{orders_[index].second.client_order_id, orders_[index].second.market});
      actions_.emplace_back(orders_[index] = draw_order(index));
      if (random_() % 50 != 0) continue;
      auto [account, taker] = draw_order(index);
      taker.side = get_opposite(taker.side);
      taker.size = protocol::Size(1);
      taker.time_in_force = protocol::TimeInForce::ioc;
      actions_.emplace_back(account, taker);
    }
  }

  size_t run_block(bool should_prefetch) {
    for (MarketId market = height % 10; market < market_count; market += 10)
      set_price(mark + static_cast<int64_t>(height % 7), market);
    run_actions(*this, actions_, should_prefetch);
    return actions_.size();
  }

 private:
  static constexpr MarketId market_count = 120;
  static constexpr int64_t mark = 1'000'000;

  MarketId draw_market() { return static_cast<MarketId>(1 + random_() % (market_count - 1)); }

  std::pair<AccountIndex, protocol::PlaceOrder> draw_order(int64_t index) {
    const auto account = static_cast<AccountIndex>(random_() % last_ids_.size());
    protocol::PlaceOrder order;
    if (index < 10'000 * scale_) {
      order = make_order(5, mark - 1 - index);
    } else if (index < 11'700 * scale_) {
      order = make_order(-5, mark + 1);
    } else {
      const int64_t sign = random_() % 2 == 0 ? 1 : -1;
      order = make_order(5 * sign, mark - sign * static_cast<int64_t>(1 + random_() % 200), draw_market());
    }
    order.client_order_id = (uint64_t{1} << 32) + ++last_ids_[account];
    return {account, order};
  }

  int64_t scale_;
  std::mt19937_64 random_{1};
  std::vector<uint32_t> last_ids_;
  std::vector<std::pair<AccountIndex, protocol::PlaceOrder>> orders_;
  Actions actions_;
};

void measure_scale(benchmark::State& state) {
  LargeVenue venue(state.range(0));
  double seconds = 0;
  size_t action_count = 0;
  while (state.KeepRunning()) {
    venue.draw_block();
    const double block_seconds = measure_seconds([&] { action_count += venue.run_block(state.range(1) != 0); });
    state.SetIterationTime(block_seconds);
    seconds += block_seconds;
  }
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  state.counters["ns_per_action"] = 1e9 * seconds / static_cast<double>(action_count);
  state.counters["resting_orders"] = static_cast<double>(venue.exchange.get_resting_order_count());
  state.counters["process_peak_mib"] = static_cast<double>(usage.ru_maxrss) / 1'024;
}
BENCHMARK(measure_scale)
    ->ArgNames({"scale", "prefetch"})
    ->ArgsProduct({{1, 10}, {0, 1}})
    ->Iterations(200)
    ->UseManualTime();

// One block that only reports a new price in each of 120 markets, with 1,000,000 resting orders. The first argument is
// the percentage of them that is pegged, and the second the number of trailing stops.
void measure_price_update(benchmark::State& state) {
  constexpr MarketId market_count = 120;
  constexpr int64_t mark = 100'000;
  TestVenue venue;
  for (MarketId market = 0; market < market_count; ++market)
    venue.add_market(make_test_market(fmt::format("M{}", market)), mark);
  for (int count = 0; count < 10'000; ++count) venue.add_account(to_usd(100'000'000));
  std::mt19937_64 random(1);
  for (int64_t index = 0; index < 1'000'000 + state.range(1); ++index) {
    const int64_t sign = random() % 2 == 0 ? 1 : -1;
    const int64_t offset = -sign * static_cast<int64_t>(10 + random() % 2'000);
    protocol::PlaceOrder order = venue.make_order(sign, mark + offset, random() % market_count);
    if (index >= 1'000'000) {
      order = venue.make_stop(sign, 0, order.market);
      order.reduce_only = false;
      order.trigger = protocol::TriggerType::trailing_stop;
      order.trailing_bps = trailing_step_bps * (1 + random() % 100);
    } else if (index % 100 < state.range(0)) {
      order.peg_offset = static_cast<int32_t>(offset);
      order.price = protocol::Price(mark + sign * 1'000);
    }
    TUVALO_ASSERT(venue.exchange.apply(index % 10'000, order));
    if (index % 4'096 == 0) venue.advance_block(0);
  }
  venue.advance_block();
  double worst_seconds = 0;
  while (state.KeepRunning()) {
    const double seconds = measure_seconds([&] {
      const protocol::Price price(mark + static_cast<int64_t>(venue.height % 7));
      for (MarketId market = 0; market < market_count; ++market)
        TUVALO_ASSERT(venue.exchange.set_oracle_price(market, price));
      venue.exchange.update_marks();
      venue.advance_block();
    });
    state.SetIterationTime(seconds);
    worst_seconds = std::max(worst_seconds, seconds);
  }
  state.counters["worst_us"] = 1e6 * worst_seconds;
  state.counters["resting_orders"] = static_cast<double>(venue.exchange.get_resting_order_count());
}
BENCHMARK(measure_price_update)
    ->ArgNames({"pegged_percent", "trailing_stops"})
    ->Args({0, 0})
    ->Args({50, 0})
    ->Args({50, 100'000})
    ->Iterations(1'000)
    ->UseManualTime()
    ->Unit(benchmark::kMicrosecond);

void measure_snapshot(benchmark::State& state) {
  const LargeVenue venue(10);
  while (state.KeepRunning()) {
    Bytes bytes;
    state.counters["encode_ms"] = 1e3 * measure_seconds([&] { bytes = encode(venue.exchange); });
    state.counters["decode_ms"] = 1e3 * measure_seconds([&] { TUVALO_ASSERT(decode_trusted<Exchange>(bytes)); });
    state.counters["mib"] = static_cast<double>(bytes.size()) / (1 << 20);
  }
}
BENCHMARK(measure_snapshot)->Iterations(1);

void measure_cascade(benchmark::State& state) {
  while (state.KeepRunning()) {
    const auto scale = static_cast<uint32_t>(state.range(0));
    CascadeVenue venue(scale);
    venue.crash();
    double worst_seconds = 0;
    int block_count = 0;
    for (size_t handled = 0; handled < size_t{CascadeVenue<>::liquidation_count} * scale; ++block_count) {
      worst_seconds = std::max(worst_seconds, measure_seconds([&] { venue.exchange.end_block(); }));
      handled += select_events<protocol::LiquidationEvent>(venue.exchange.get_events()).size();
      venue.exchange.begin_block(++venue.height, venue.time_ms += 50);
      for (MarketId market = 0; market < CascadeVenue<>::market_count; ++market)
        TUVALO_ASSERT(venue.exchange.set_oracle_price(market, protocol::Price(900)));
    }
    state.counters["blocks"] = block_count;
    state.SetIterationTime(worst_seconds);
  }
}
BENCHMARK(measure_cascade)
    ->ArgName("scale")
    ->Arg(2)
    ->Arg(20)
    ->Iterations(1)
    ->UseManualTime()
    ->Unit(benchmark::kMillisecond);

// One order fills as many as it may of 40,000 resting orders of as many accounts.
void measure_sweep(benchmark::State& state) {
  while (state.KeepRunning()) {
    TestVenue venue;
    venue.add_market(make_test_market(), 100'000);
    for (int index = 0; index < 40'000; ++index)
      venue.place(venue.add_account(to_usd(100'000)), -1, 100'000 + index % 5'000);
    const AccountIndex taker = venue.add_account(to_usd(10'000'000'000));
    venue.advance_block();
    state.SetIterationTime(measure_seconds([&] {
      venue.place(taker, 40'000, 105'000);
      venue.exchange.end_block();
    }));
    TUVALO_ASSERT(venue.get_position(taker) == shared_step_threshold + max_account_steps);
  }
}
BENCHMARK(measure_sweep)->Iterations(3)->UseManualTime()->Unit(benchmark::kMillisecond);

// 1M orders of `accounts` makers fill one book, and then sweeps of 9,000 orders alternate with their replacement.
void measure_large_book(benchmark::State& state) {
  constexpr int64_t mark = 1'000'000;
  constexpr int64_t orders_per_block = 9'000;
  TestVenue venue;
  venue.add_market(make_test_market(), mark);
  std::vector<protocol::ClientOrderId> last_ids(state.range(0));
  for (size_t count = 0; count < last_ids.size(); ++count)
    venue.add_account(to_usd(4'000'000'000'000 / state.range(0)));
  const AccountIndex taker = venue.add_account(to_usd(100'000'000'000));
  std::mt19937_64 random(1);
  const auto run_blocks = [&](int block_count, bool has_sweep) {
    double seconds = 0;
    for (int block = 0; block < block_count; ++block) {
      const int64_t sign = block % 2 == 0 ? 1 : -1;
      Actions actions;
      if (has_sweep) actions.emplace_back(taker, venue.make_order(-sign * orders_per_block, mark - sign * 50'000));
      for (int count = 0; count < orders_per_block; ++count) {
        const auto account = static_cast<AccountIndex>(random() % last_ids.size());
        protocol::PlaceOrder order = venue.make_order(sign, mark - sign * static_cast<int64_t>(1 + random() % 50'000));
        order.client_order_id = ++last_ids[account];
        actions.emplace_back(account, order);
      }
      venue.set_price(mark);
      seconds += measure_seconds([&] { run_actions(venue, actions); });
    }
    return seconds;
  };
  while (state.KeepRunning()) {
    state.counters["placements_per_s"] = 110 * orders_per_block / run_blocks(110, false);
    state.counters["placements_per_s_with_sweeps"] = 50 * orders_per_block / run_blocks(50, true);
    TUVALO_ASSERT(venue.exchange.get_resting_order_count() == 110 * orders_per_block);
  }
}
BENCHMARK(measure_large_book)->ArgName("accounts")->Arg(2'000)->Arg(40'000)->Arg(400'000)->Iterations(1);

// A block without actions in 120 markets, each of whose impact prices needs `orders` bids of 1,000 accounts.
void measure_premiums(benchmark::State& state) {
  constexpr MarketId market_count = 120;
  constexpr AccountIndex account_count = 1'000;
  TestVenue venue;
  for (AccountIndex account = 0; account < account_count; ++account) venue.add_account(to_usd(1'000'000));
  for (MarketId market = 0; market < market_count; ++market) {
    protocol::MarketParameters parameters = make_test_market(fmt::format("M{}", market));
    parameters.impact_notional = to_usd(100 * std::max<int64_t>(state.range(0), 1));
    venue.add_market(parameters, 100);
    for (int64_t index = 0; index < state.range(0); ++index) venue.place(index % account_count, 1, 101, market);
  }
  venue.advance_block();
  while (state.KeepRunning()) {
    for (MarketId market = 0; market < market_count; ++market) venue.set_price(100, market);
    state.SetIterationTime(measure_seconds([&] { venue.advance_block(); }));
  }
}
BENCHMARK(measure_premiums)
    ->ArgName("orders")
    ->Arg(0)
    ->Arg(5)
    ->Arg(100)
    ->Arg(4'096)
    ->Iterations(200)
    ->UseManualTime()
    ->Unit(benchmark::kMicrosecond);

void measure_cancel_all(benchmark::State& state) {
  while (state.KeepRunning()) {
    TestVenue venue;
    venue.add_market(make_test_market(), 100'000);
    const AccountIndex maker = venue.add_account(to_usd(10'000'000'000));
    for (int index = 0; index < 10'000; ++index) venue.place(maker, -1, 100'000 + index);
    venue.advance_block();
    state.SetIterationTime(measure_seconds([&] { TUVALO_ASSERT(venue.exchange.apply(maker, protocol::CancelAll{})); }));
  }
}
BENCHMARK(measure_cancel_all)->Iterations(3)->UseManualTime()->Unit(benchmark::kMillisecond);

// `accounts` makers cancel 4M orders in one block. Then a taker skips half of them. The other half share prices with
// open orders.
void measure_cancelled_prefix(benchmark::State& state) {
  constexpr int64_t mark = 500'000;
  const auto account_count = static_cast<AccountIndex>(state.range(0));
  TestVenue venue;
  venue.add_market(make_test_market(), mark);
  for (AccountIndex account = 0; account < account_count; ++account)
    venue.add_account(to_usd(1'000'000'000'000 / account_count));
  const AccountIndex maker = venue.add_account(to_usd(10'000'000'000));
  std::mt19937_64 random(1);
  for (uint32_t index = 0; index < 4'000'000; ++index) {
    protocol::PlaceOrder order = venue.make_order(-1, mark + static_cast<int64_t>(random() % 50'000));
    order.client_order_id = index / account_count;
    TUVALO_ASSERT(venue.exchange.apply(index % account_count, order));
    if (index % 4'096 == 0) venue.advance_block(0);
  }
  for (int64_t price = mark + 25'000; price < mark + 50'000; ++price) venue.place(maker, -1, price);
  const AccountIndex taker = venue.add_account(to_usd(1'000'000'000));
  venue.advance_block(0);
  while (state.KeepRunning()) {
    state.counters["cancel_ms"] = 1e3 * measure_seconds([&] {
                                    for (AccountIndex account = 0; account < account_count; ++account)
                                      TUVALO_ASSERT(venue.exchange.apply(account, protocol::CancelAll{}));
                                  });
    state.SetIterationTime(measure_seconds([&] { venue.place(taker, 1, mark + 50'000); }));
  }
}
BENCHMARK(measure_cancelled_prefix)
    ->ArgName("accounts")
    ->Arg(40)
    ->Arg(40'000)
    ->Iterations(1)
    ->UseManualTime()
    ->Unit(benchmark::kMillisecond);

// 40,000 accounts cancel their 25 orders each, 3,000 accounts per block.
void measure_mass_cancel(benchmark::State& state) {
  constexpr AccountIndex account_count = 40'000;
  constexpr MarketId market_count = 120;
  TestVenue venue;
  for (MarketId market = 0; market < market_count; ++market)
    venue.add_market(make_test_market(fmt::format("M{}", market)), 10'000);
  for (AccountIndex account = 0; account < account_count; ++account) venue.add_account(to_usd(1'000'000));
  std::mt19937_64 random(1);
  for (uint32_t index = 0; index < 25 * account_count; ++index) {
    const auto price = static_cast<int64_t>(5'000 + random() % 5'000);
    venue.place(index % account_count, 1, price, random() % market_count);
    if (index % 4'096 == 0) venue.advance_block(0);
  }
  while (state.KeepRunning()) {
    double seconds = 0;
    for (AccountIndex account = 0; venue.exchange.get_resting_order_count() > 0;) {
      Actions actions;
      while (account < account_count && actions.size() < 3'000) actions.emplace_back(account++, protocol::CancelAll{});
      seconds += measure_seconds([&] { run_actions(venue, actions); });
      if (account < account_count || actions.empty()) continue;
      state.counters["encode_ms"] = 1e3 * measure_seconds([&] { benchmark::DoNotOptimize(encode(venue.exchange)); });
    }
    state.SetIterationTime(seconds);
  }
}
BENCHMARK(measure_mass_cancel)->Iterations(1)->UseManualTime()->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace tuvalo::exchange
