#include "operator_tools/price_agreement.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tuvalo::operator_tools {

bool PriceAgreement::is_in_agreement(const PriceSample& sample, double usd) const {
  return std::abs(sample.usd - usd) * 10'000 <= usd * rules_.max_deviation_bps;
}

void PriceAgreement::record_samples(std::span<const PriceSample> samples) {
  PricesBySource previous_prices;
  for (const auto& [source_index, sample] : latest_samples_) previous_prices[source_index] = sample.usd;
  const std::set<size_t> previous_indexes = std::exchange(replying_source_indexes_, {});
  for (const PriceSample& sample : samples) {
    replying_source_indexes_.insert(sample.source_index);
    if (std::exchange(latest_samples_[sample.source_index], sample).revision == sample.revision) continue;
    prices_before_change_[sample.source_index] =
        previous_indexes.contains(sample.source_index) ? previous_prices : PricesBySource();
  }
  // A source that leaves a price or fails, and then returns to that price, has taken it anew.
  for (auto& [voter_index, prices] : prices_before_change_) {
    std::erase_if(prices, [&](const auto& entry) {
      const auto& [source_index, usd] = entry;
      return !replying_source_indexes_.contains(source_index) || !previous_indexes.contains(source_index) ||
             !is_in_agreement(latest_samples_.at(source_index), usd);
    });
  }
}

bool PriceAgreement::can_outvote(const PriceSample& voter, const PriceSample& dissenter, double median) const {
  if (!voter.revision) return true;
  const PricesBySource& prices = prices_before_change_.at(voter.source_index);
  const auto earlier = prices.find(dissenter.source_index);
  return earlier != prices.end() && !is_in_agreement({.usd = earlier->second}, median);
}

bool PriceAgreement::has_majority(std::span<const PriceSample> votes, double median) const {
  std::vector<const PriceSample*> dissenters;
  for (const PriceSample& vote : votes) {
    if (!is_in_agreement(vote, median)) dissenters.push_back(&vote);
  }
  const size_t agreeing_count = std::ranges::count_if(votes, [&](const PriceSample& vote) {
    return is_in_agreement(vote, median) && std::ranges::all_of(dissenters, [&](const PriceSample* dissenter) {
             return can_outvote(vote, *dissenter, median);
           });
  });
  return agreeing_count >= rules_.min_source_count && agreeing_count > dissenters.size();
}

std::optional<double> PriceAgreement::decide_price(std::span<const PriceSample> samples) {
  record_samples(samples);
  std::vector<PriceSample> votes;
  for (const PriceSample& sample : samples) {
    const auto outlier = outlier_texts_.find(sample.source_index);
    if (outlier == outlier_texts_.end() || outlier->second != sample.text) votes.push_back(sample);
  }
  if (votes.empty()) return std::nullopt;
  std::ranges::sort(votes, {}, &PriceSample::usd);
  // With an even count, every value between the middle two is a median. Their mean would follow either one alone.
  const double median = std::clamp(last_usd_, votes[(votes.size() - 1) / 2].usd, votes[votes.size() / 2].usd);
  if (!has_majority(votes, median)) return std::nullopt;
  for (const auto& [source_index, sample] : latest_samples_) {
    if (is_in_agreement(sample, median)) {
      outlier_texts_.erase(source_index);
    } else {
      outlier_texts_[source_index] = sample.text;
    }
  }
  last_usd_ = median;
  return median;
}

}  // namespace tuvalo::operator_tools
