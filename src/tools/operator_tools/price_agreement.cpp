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
    if (history.reply_round + 1 != round_) history.anchor_usd = 0;
    history.sample = sample;
    history.reply_round = round_;
  }
}

void PriceAgreement::record_dissent(std::span<const PriceSample> samples, double median) {
  for (const PriceSample& sample : samples) {
    SourceHistory& history = histories_.at(sample.source_index);
    history.dissent_round =
        is_in_agreement(sample, median) ? std::nullopt : std::optional(history.dissent_round.value_or(round_));
    if (is_in_agreement(sample, history.anchor_usd) && !is_in_agreement({.usd = history.anchor_usd}, median)) continue;
    history.anchor_usd = sample.usd;
    history.anchor_round = round_;
  }
}

bool PriceAgreement::has_changed_since(const PriceSample& voter, const PriceSample& dissenter) const {
  return !voter.revision ||
         histories_.at(voter.source_index).change_round > histories_.at(dissenter.source_index).anchor_round;
}

bool PriceAgreement::can_outvote(const PriceSample& voter, const PriceSample& dissenter) const {
  // Against a source that keeps moving, the others need not all change in the same round.
  constexpr uint64_t live_round_count = 4;
  const uint64_t change_round = histories_.at(voter.source_index).change_round;
  const bool is_dissent_older = change_round > histories_.at(dissenter.source_index).dissent_round;
  return has_changed_since(voter, dissenter) || round_ - change_round < (is_dissent_older ? live_round_count : 1);
}

bool PriceAgreement::has_majority(std::span<const PriceSample> votes, double median, OutvoteRule rule) const {
  std::vector<const PriceSample*> dissenters;
  for (const PriceSample& vote : votes) {
    if (!is_in_agreement(vote, median)) dissenters.push_back(&vote);
  }
  const size_t agreeing_count = std::ranges::count_if(votes, [&](const PriceSample& vote) {
    return is_in_agreement(vote, median) && std::ranges::all_of(dissenters, [&](const PriceSample* dissenter) {
             return (this->*rule)(vote, *dissenter);
           });
  });
  return agreeing_count >= rules_.min_source_count && agreeing_count > dissenters.size();
}

std::optional<double> PriceAgreement::decide_price(std::span<const PriceSample> samples) {
  record_samples(samples);
  std::vector<PriceSample> votes;
  for (const PriceSample& sample : samples) {
    const auto outlier = outlier_texts_.find(sample.source_index);
    if (outlier != outlier_texts_.end() && outlier->second == sample.text) continue;
    outlier_texts_.erase(sample.source_index);
    votes.push_back(sample);
  }
  if (votes.empty()) return std::nullopt;
  std::ranges::sort(votes, {}, &PriceSample::usd);
  // With an even count, every value between the middle two is a median. Their mean would follow either one alone.
  const double median = std::clamp(last_usd_, votes[(votes.size() - 1) / 2].usd, votes[votes.size() / 2].usd);
  record_dissent(samples, median);
  if (!has_majority(votes, median, &PriceAgreement::can_outvote)) return std::nullopt;
  // Otherwise the majority may have frozen just now, and the dissenters must keep their votes.
  const bool is_dissent_refuted = has_majority(votes, median, &PriceAgreement::has_changed_since);
  for (const auto& [source_index, history] : histories_) {
    if (is_in_agreement(history.sample, median)) {
      outlier_texts_.erase(source_index);
    } else if (is_dissent_refuted) {
      outlier_texts_[source_index] = history.sample.text;
    }
  }
  last_usd_ = median;
  return median;
}

}  // namespace tuvalo::operator_tools
