#include "operator_tools/price_agreement.hpp"

#include <gtest/gtest.h>

#include <random>

namespace tuvalo::operator_tools {
namespace {

std::optional<double> decide_price(PriceAgreement& agreement, const std::vector<double>& prices) {
  std::vector<PriceSample> samples;
  samples.reserve(prices.size());
  for (const double usd : prices) samples.push_back({samples.size(), usd, std::to_string(usd)});
  return agreement.decide_price(samples);
}

TEST(PriceAgreementTest, APriceNeedsTwoSourcesAndAMajority) {
  PriceAgreement agreement({}, 100);
  EXPECT_EQ(decide_price(agreement, {}), std::nullopt);
  EXPECT_EQ(decide_price(agreement, {100}), std::nullopt);
  EXPECT_EQ(decide_price(agreement, {100, 100'000}), std::nullopt);
  EXPECT_EQ(decide_price(agreement, {100, 102, 104}), std::nullopt);
  EXPECT_EQ(decide_price(agreement, {100, 100, 200, 200}), std::nullopt);
  EXPECT_EQ(decide_price(agreement, {50, 50.25, 100'000}), 50.25);
}

TEST(PriceAgreementTest, OfTwoSourcesNeitherMovesThePriceAlone) {
  PriceAgreement agreement({}, 100);
  EXPECT_EQ(decide_price(agreement, {100, 100.9}), 100);
  EXPECT_EQ(decide_price(agreement, {99.1, 100}), 100);
  EXPECT_EQ(decide_price(agreement, {100.5, 100.9}), 100.5);
}

TEST(PriceAgreementTest, AWrongSourceCannotJoinAFrozenOutlier) {
  PriceAgreement agreement({}, 100);
  ASSERT_EQ(decide_price(agreement, {100, 110, 110}), 110);
  EXPECT_EQ(decide_price(agreement, {100, 110, 100}), std::nullopt);
  EXPECT_EQ(decide_price(agreement, {100.5, 110, 100}), 100.5);
}

TEST(PriceAgreementTest, AWrongSourceCannotJoinAFrozenSourceThatWasDownDuringTheMove) {
  PriceAgreement agreement({}, 100);
  ASSERT_EQ(decide_price(agreement, {100, 100, 100}), 100);
  ASSERT_EQ(decide_price(agreement, {110, 110}), 110);
  EXPECT_EQ(decide_price(agreement, {110, 100, 100}), std::nullopt);
  EXPECT_EQ(decide_price(agreement, {110, 100, 110}), 110);
}

TEST(PriceAgreementTest, AnOutlierVotesAgainOnceTheOthersReturnToIt) {
  PriceAgreement agreement({}, 100);
  ASSERT_EQ(decide_price(agreement, {100, 110, 110}), 110);
  ASSERT_EQ(decide_price(agreement, {100, 100, 100}), 100);
  EXPECT_EQ(decide_price(agreement, {100, 100}), 100);
}

// A source changes only with its price. A price of 0 is an outage.
std::optional<double> decide_freezable_price(PriceAgreement& agreement, const std::vector<double>& prices) {
  std::vector<PriceSample> samples;
  for (size_t index = 0; index < prices.size(); ++index) {
    const std::string text = std::to_string(prices[index]);
    if (prices[index] != 0) samples.push_back({index, prices[index], text, text});
  }
  return agreement.decide_price(samples);
}

TEST(PriceAgreementTest, SourcesOutvoteAnotherOnlyAfterTheyChange) {
  PriceAgreement agreement({}, 100);
  ASSERT_EQ(decide_freezable_price(agreement, {100, 100, 100}), 100);
  // They were live in this round, and may have frozen just after it.
  EXPECT_EQ(decide_freezable_price(agreement, {100.1, 100.1, 110}), 100.1);
  EXPECT_EQ(decide_freezable_price(agreement, {100.1, 100.1, 110}), std::nullopt);
  EXPECT_EQ(decide_freezable_price(agreement, {100.2, 100.1, 110.1}), std::nullopt);
  EXPECT_EQ(decide_freezable_price(agreement, {100.2, 100.2, 110.2}), 100.2);
  // A quiet market keeps its price until the outlier moves by more than max_deviation_bps.
  for (const double usd : {110.3, 110.4, 110.3})
    EXPECT_EQ(decide_freezable_price(agreement, {100.2, 100.2, usd}), 100.2);
  EXPECT_EQ(decide_freezable_price(agreement, {100.2, 100.2, 112}), std::nullopt);
}

TEST(PriceAgreementTest, SourcesThatFreezeOutvoteAMovingOneForThreeMoreRoundsAtMost) {
  PriceAgreement agreement({}, 100);
  ASSERT_EQ(decide_freezable_price(agreement, {100, 100, 100}), 100);
  ASSERT_EQ(decide_freezable_price(agreement, {100, 100, 98}), std::nullopt);
  for (const double usd : {96, 94, 92, 90}) EXPECT_EQ(decide_freezable_price(agreement, {98, 98, usd}), 98);
  for (const double usd : {88, 90, 90, 92}) EXPECT_EQ(decide_freezable_price(agreement, {98, 98, usd}), std::nullopt);
}

TEST(PriceAgreementTest, ALiveAndRightMajorityGivesItsPriceInEveryRoundWhateverTheOthersDo) {
  std::mt19937_64 random(65);
  const auto draw = [&](double low, double high) { return std::uniform_real_distribution(low, high)(random); };
  for (int run = 0; run < 500; ++run) {
    const size_t right_count = 2 + random() % 4;
    std::vector<double> prices(right_count + 1 + random() % (right_count - 1), 100);
    std::vector<double> true_prices(8, 100);
    std::vector<uint64_t> faults(prices.size());
    PriceAgreement agreement({}, 100);
    ASSERT_EQ(decide_freezable_price(agreement, prices), 100);
    for (size_t round = 0; round < 200; ++round) {
      const double true_usd = true_prices.emplace_back(true_prices.back() * (random() % 4 == 0 ? draw(0.95, 1.05) : 1));
      const double late_usd = true_prices[true_prices.size() - 7];
      for (size_t index = 0; index < prices.size(); ++index) {
        const double right_usd = true_usd * (round % 2 == 0 ? draw(0.998, 0.999) : draw(1.001, 1.002));
        const bool is_even = (round + index) % 2 == 0;
        const std::array options{right_usd,
                                 late_usd,
                                 prices[index],
                                 0.0,
                                 is_even ? 90.0 : 88.0,
                                 is_even ? right_usd : late_usd / 2,
                                 true_usd * draw(0.97, 1.03),
                                 std::exp(draw(-9, 600))};
        if (index >= right_count && random() % 20 == 0) faults[index] = random() % options.size();
        prices[index] = options[faults[index]];
      }
      const auto [low, high] = std::ranges::minmax(std::span(prices).first(right_count));
      const double usd = decide_freezable_price(agreement, prices).value_or(0);
      ASSERT_TRUE(usd >= low && usd <= high) << usd << " in run " << run << ", round " << round;
    }
  }
}

TEST(PriceAgreementTest, FrozenSourcesDoNotOutvoteOneThatDriftsAway) {
  PriceAgreement agreement({}, 100);
  ASSERT_EQ(decide_freezable_price(agreement, {100.1, 100.1, 100.8}), 100.1);
  ASSERT_EQ(decide_freezable_price(agreement, {100, 100, 100.9}), 100);
  EXPECT_EQ(decide_freezable_price(agreement, {100, 100, 101.1}), std::nullopt);
}

TEST(PriceAgreementTest, LiveSourcesOutvoteAFrozenOneAtOnce) {
  PriceAgreement agreement({}, 100);
  ASSERT_EQ(decide_freezable_price(agreement, {100, 100, 100}), 100);
  EXPECT_EQ(decide_freezable_price(agreement, {110, 110, 100}), 110);
}

TEST(PriceAgreementTest, AChangeAcrossAnOutageOutvotesNoSource) {
  PriceAgreement agreement({}, 100);
  ASSERT_EQ(decide_freezable_price(agreement, {100, 100, 100}), 100);
  ASSERT_EQ(decide_freezable_price(agreement, {0, 110, 110}), 110);
  EXPECT_EQ(decide_freezable_price(agreement, {105, 110.1, 105}), std::nullopt);
  EXPECT_EQ(decide_freezable_price(agreement, {105, 110.2, 105.1}), std::nullopt);
  EXPECT_EQ(decide_freezable_price(agreement, {105.1, 110.3, 105.1}), 105.1);
}

TEST(PriceAgreementTest, OneWrongSourceNeverMovesThePriceAwayFromTheRightOnes) {
  std::mt19937_64 random(46);
  const auto draw = [&](double low, double high) { return std::uniform_real_distribution(low, high)(random); };
  double last_usd = 100;
  PriceAgreement agreement({}, last_usd);
  for (int round = 0; round < 100'000; ++round) {
    const double true_usd = draw(97, 103);
    std::vector<double> prices(random() % 6);
    for (double& usd : prices) usd = true_usd * draw(0.998, 1.002);
    const size_t right_count = prices.size();
    const double low = right_count > 0 ? std::ranges::min(prices) : 0;
    const double high = right_count > 0 ? std::ranges::max(prices) : 0;
    prices.push_back(true_usd * (random() % 2 == 0 ? draw(0.97, 1.03) : std::exp(draw(-9, 9))));
    const std::optional<double> usd = decide_price(agreement, prices);
    ASSERT_TRUE(usd ? right_count > 0 : right_count < 2) << "round " << round;
    if (!usd) continue;
    ASSERT_GE(*usd, right_count > 1 ? low : std::max(std::min(low, last_usd), low / 1.01)) << "round " << round;
    ASSERT_LE(*usd, right_count > 1 ? high : std::min(std::max(high, last_usd), high / 0.99)) << "round " << round;
    last_usd = *usd;
  }
}

}  // namespace
}  // namespace tuvalo::operator_tools
