#include "operator_tools/price_agreement.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tuvalo::operator_tools {

bool PriceAgreement::is_in_agreement(const PriceSample& sample, double usd) const {
  return std::abs(sample.usd - usd) * 10'000 <= usd * rules_.max_deviation_bps;
}

void PriceAgreement::record_samples(std::span<const PriceSample> samples) {
  ++round_;
  for (const PriceSample& sample : samples) {
    SourceHistory& history = histories_[sample.source_index];
    // A change across an outage has no known time.
    if (history.reply_round + 1 == round_ && history.sample.revision != sample.revision) history.change_round = round_;
    history.sample = sample;
    history.reply_round = round_;
  }
}

void PriceAgreement::record_dissent(std::span<const PriceSample> samples, double median) {
  for (const PriceSample& sample : samples) {
    std::optional<uint64_t>& round = histories_.at(sample.source_index).dissent_round;
    round = is_in_agreement(sample, median) ? std::nullopt : std::optional(round.value_or(round_));
  }
}

bool PriceAgreement::can_outvote(const PriceSample& voter, const PriceSample& dissenter) const {
  const uint64_t change_round = histories_.at(voter.source_index).change_round;
  return !voter.revision || change_round == round_ ||
         change_round > histories_.at(dissenter.source_index).dissent_round;
}

bool PriceAgreement::has_majority(std::span<const PriceSample> votes, double median) const {
  std::vector<const PriceSample*> dissenters;
  for (const PriceSample& vote : votes) {
    if (!is_in_agreement(vote, median)) dissenters.push_back(&vote);
  }
  const size_t agreeing_count = std::ranges::count_if(votes, [&](const PriceSample& vote) {
    return is_in_agreement(vote, median) &&
           std::ranges::all_of(dissenters, [&](const PriceSample* dissenter) { return can_outvote(vote, *dissenter); });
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
  record_dissent(samples, median);
  if (!has_majority(votes, median)) return std::nullopt;
  for (const auto& [source_index, history] : histories_) {
    if (is_in_agreement(history.sample, median)) {
      outlier_texts_.erase(source_index);
    } else {
      outlier_texts_[source_index] = history.sample.text;
    }
  }
  last_usd_ = median;
  return median;
}

}  // namespace tuvalo::operator_tools
