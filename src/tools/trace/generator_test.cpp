#include "trace/generator.hpp"

#include <gmock/gmock.h>

#include "trace/replay.hpp"

namespace tuvalo::trace {
namespace {

using protocol::PlaceOrder;
using protocol::TradingAction;

std::vector<TraceEvent> generate(const WorkloadOptions& options) {
  const auto source = make_workload(options).value();
  std::vector<TraceEvent> events;
  for (TraceEvent event; source->read_event(event).value();) events.push_back(event);
  return events;
}

ReplayReport replay(const WorkloadOptions& options) { return replay_source(*make_workload(options).value()).value(); }

// The share of the actions among `events` for which `predicate(trader, action)` holds.
double compute_share(const std::vector<TraceEvent>& events, auto&& predicate) {
  double matching = 0;
  double total = 0;
  for (const TraceEvent& event : events) {
    const auto* action = std::get_if<TradingAction>(&event.payload);
    if (action != nullptr) total += 1;
    if (action != nullptr && predicate(event.trader, *action)) matching += 1;
  }
  return matching / total;
}

TEST(Generator, NormalFlowIsUneven) {
  const WorkloadOptions options{.trader_count = 4'000, .rate_schedule = {{0, 20'000}}};
  const std::vector<TraceEvent> events = generate(options);
  const double placements = compute_share(
      events, [](uint32_t, const TradingAction& action) { return std::holds_alternative<PlaceOrder>(action); });
  const double post_only = compute_share(events, [](uint32_t, const TradingAction& action) {
    const auto* order = std::get_if<PlaceOrder>(&action);
    return order != nullptr && order->time_in_force == protocol::TimeInForce::post_only;
  });
  EXPECT_NEAR(placements, 0.5, 0.02);
  EXPECT_NEAR(post_only / placements, 0.95, 0.01);
  EXPECT_GT(compute_share(events, [](uint32_t trader, const TradingAction&) { return trader < 50; }), 0.85);

  ReplayReport report = replay(options);
  EXPECT_NEAR(static_cast<double>(report.fill_count) / static_cast<double>(report.event_count), 0.01, 0.003);
  EXPECT_EQ(report.liquidation_count, 0);
  report.refusal_counts.erase(protocol::TradingRefusal::unknown_order);
  EXPECT_TRUE(report.refusal_counts.empty()) << format_report(report);
}

TEST(Generator, OneTraderAndOneMarketCanDominate) {
  const auto events = generate({.duration_us = 2'000'000, .top_trader_percent = 30, .top_market_percent = 85});
  EXPECT_GT(compute_share(events, [](uint32_t trader, const TradingAction&) { return trader == 0; }), 0.3);
  EXPECT_GT(compute_share(events,
                          [](uint32_t, const TradingAction& action) {
                            return std::visit([](const auto& alternative) { return alternative.market == 0; }, action);
                          }),
            0.85);
}

TEST(Generator, FollowsTheRateSchedule) {
  const auto events =
      generate({.duration_us = 3'000'000,
                .rate_schedule = {{0, 1'000}, {1'000'000, 0}, {2'000'000, 1'200'000}, {2'050'000, 20}}});
  EXPECT_TRUE(std::ranges::is_sorted(events, {}, &TraceEvent::time_us));
  std::array<int, 3> counts{};
  for (const TraceEvent& event : events)
    counts.at(event.time_us / 1'000'000) += std::holds_alternative<TradingAction>(event.payload) ? 1 : 0;
  EXPECT_THAT(counts, testing::ElementsAre(1'000, 0, 60'019));
}

TEST(Generator, MakersRequoteTogetherInBatchesAfterEachPriceUpdate) {
  std::array<int, 100> window_counts{};  // 50 ms each, with a mean of 3,000.
  std::map<std::pair<uint32_t, uint64_t>, int> batch_sizes;
  int maker_action_count = 0;
  for (const TraceEvent& event : generate({.duration_us = 5'000'000})) {
    if (!std::holds_alternative<TradingAction>(event.payload)) continue;
    ++window_counts.at(event.time_us / 50'000);
    if (event.trader >= 50) continue;
    ++batch_sizes[{event.trader, event.time_us}];
    ++maker_action_count;
  }
  for (size_t index = 0; index < window_counts.size(); index += 10) EXPECT_NEAR(window_counts[index], 7'500, 1'500);
  EXPECT_GT(maker_action_count, 8 * batch_sizes.size());
}

TEST(Generator, SendsMarketOrdersStopsAndTheRequestedExtraEvents) {
  std::map<std::string_view, int> counts;
  for (const TraceEvent& event : generate({.duration_us = 2'000'000, .extra_rates = {10, 20, 30, 40}})) {
    counts["deposit"] += event.trader >= 50 && std::holds_alternative<Deposit>(event.payload);
    counts["withdrawal"] += std::holds_alternative<Withdrawal>(event.payload);
    const auto* action = std::get_if<TradingAction>(&event.payload);
    if (action == nullptr) continue;
    ++counts["action"];
    counts["cancel_all"] += event.trader < 50 && std::holds_alternative<protocol::CancelAll>(*action);
    counts["switch"] += std::holds_alternative<protocol::SetDeadManSwitch>(*action);
    if (const auto* order = std::get_if<PlaceOrder>(action))
      ++counts[order->trigger == protocol::TriggerType::none ? get_name(order->type) : get_name(order->trigger)];
  }
  EXPECT_THAT((std::array{counts["cancel_all"], counts["switch"], counts["withdrawal"], counts["deposit"]}),
              testing::ElementsAre(20, 40, 60, 80));
  EXPECT_EQ(counts["action"] + counts["withdrawal"], 120'000);
  EXPECT_GT(counts["market"], 300);
  EXPECT_GT(counts["stop"], 300);
}

TEST(Generator, ShardsPartitionTheWorkload) {
  WorkloadOptions options{.profile = Profile::cascade, .trader_count = 500, .rate_schedule = {{0, 1'000}}};
  const std::vector<TraceEvent> whole = generate(options);
  options.shard_count = 3;
  for (options.shard_index = 0; options.shard_index < 3; ++options.shard_index) {
    std::vector<TraceEvent> expected = whole;
    std::erase_if(expected, [&](const TraceEvent& event) {
      return !std::holds_alternative<OraclePrice>(event.payload) && event.trader % 3 != options.shard_index;
    });
    EXPECT_TRUE(generate(options) == expected);
  }
}

TEST(Generator, CascadeLiquidatesAndDeleveragesAtEverySize) {
  for (const auto& [trader_count, market_count, rate] :
       {std::tuple(20U, 1U, 100U), {200U, 4U, 10'000U}, {4'000U, 120U, 5'000U}}) {
    const WorkloadOptions options{Profile::cascade, trader_count, market_count, 7, 10'000'000, {{0, rate}}};
    const ReplayReport report = replay_source(*make_workload(options).value(), {}, /*version=*/4).value();
    const uint32_t retail_count = trader_count - std::min(trader_count / 4, 50U);
    EXPECT_NEAR(static_cast<double>(report.liquidation_count) / retail_count, 0.5, 0.04) << trader_count;
    EXPECT_GT(report.auto_deleverage_count, 0) << trader_count;
    // From version 5 a liquidation ends once its account is safe. So a small cascade fits into the book, and a later
    // price can liquidate the same account again.
    const ReplayReport latest = replay(options);
    EXPECT_NEAR(static_cast<double>(latest.liquidation_count) / retail_count, 0.53, 0.07) << trader_count;
    EXPECT_EQ(latest.auto_deleverage_count > 0, trader_count > 20) << trader_count;
  }
}

// Pins the generator and the rules across compilers and hosts. A change of either changes the hash on purpose.
TEST(Generator, CascadeHasTheSameStateHashEverywhere) {
  for (const auto& [version, hash] :
       {std::pair(4, "474375c086cfda64232bdec7e4a5adb99514760153192de3707e372e9ecdd800"),
        std::pair(5, "928101e8be3fc20dbf949bf085b26c3118265dc55a60f28d2c29ffcf9cc7e655")}) {
    const auto source = make_workload({Profile::cascade, 2'000, 20, 1, 10'000'000, {{0, 10'000}}}).value();
    const ReplayReport report = replay_source(*source, {}, version).value();
    EXPECT_GE(report.refusal_counts.size(), 2);
    EXPECT_EQ(to_hex(report.state_hash), hash);
  }
}

TEST(Generator, InvalidOptionsAreNamed) {
  const auto get_error = [](const WorkloadOptions& options) { return make_workload(options).error().message; };
  EXPECT_THAT(get_error({.trader_count = 1}), testing::HasSubstr("trader_count"));
  EXPECT_THAT(get_error({.market_count = 0}), testing::HasSubstr("market_count"));
  EXPECT_THAT(get_error({.rate_schedule = {{5, 1}}}), testing::HasSubstr("rate_schedule"));
  EXPECT_THAT(get_error({.shard_index = 1}), testing::HasSubstr("shard_index"));
  EXPECT_EQ(parse_profile("Cascade").value(), Profile::cascade);
  EXPECT_FALSE(parse_profile("crash"));
}

}  // namespace
}  // namespace tuvalo::trace
