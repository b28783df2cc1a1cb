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
  // They may have frozen just after this change.
  EXPECT_EQ(decide_freezable_price(agreement, {100.1, 100.1, 110}), std::nullopt);
  EXPECT_EQ(decide_freezable_price(agreement, {100.2, 100.1, 110.1}), std::nullopt);
  EXPECT_EQ(decide_freezable_price(agreement, {100.2, 100.2, 110.2}), 100.2);
  // A quiet market keeps its price until the outlier moves by more than max_deviation_bps.
  EXPECT_EQ(decide_freezable_price(agreement, {100.2, 100.2, 110.3}), 100.2);
  EXPECT_EQ(decide_freezable_price(agreement, {100.2, 100.2, 112}), std::nullopt);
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
