#include "operator_tools/price_agreement.hpp"

#include <algorithm>
#include <cmath>

namespace tuvalo::operator_tools {

bool PriceAgreement::is_in_agreement(const PriceSample& sample, double usd) const {
  return std::abs(sample.usd - usd) * 10'000 <= usd * rules_.max_deviation_bps;
}

std::optional<double> PriceAgreement::decide_price(std::span<const PriceSample> samples) {
  std::vector<PriceSample> votes;
  for (const PriceSample& sample : samples) {
    latest_samples_[sample.source_index] = sample;
    const auto outlier = outlier_texts_.find(sample.source_index);
    if (outlier == outlier_texts_.end() || outlier->second != sample.text) votes.push_back(sample);
  }
  if (votes.empty()) return std::nullopt;
  std::ranges::sort(votes, {}, &PriceSample::usd);
  // With an even count, every value between the middle two is a median. Their mean would follow either one alone.
  const double median = std::clamp(last_usd_, votes[(votes.size() - 1) / 2].usd, votes[votes.size() / 2].usd);
  const size_t agreeing_count =
      std::ranges::count_if(votes, [&](const PriceSample& vote) { return is_in_agreement(vote, median); });
  if (agreeing_count < rules_.min_source_count || 2 * agreeing_count <= votes.size()) return std::nullopt;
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
