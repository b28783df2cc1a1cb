// Decides one market's price from its sources' prices. The result is a median, and exists only if more than half of the
// sources, and at least `min_source_count`, lie within `max_deviation_bps` of it. One wrong source can therefore move
// the result only toward the other sources' prices, or between them. A source may be frozen, so it outvotes
// another only if it has changed since that one took its price, or so recently that its own price must be current.
#pragma once

#include <map>
#include <span>

#include "operator_tools/feeder_config.hpp"

namespace tuvalo::operator_tools {

struct PriceSample {
  size_t source_index = 0;
  double usd = 0;
  std::string text;  // the price as the source wrote it
  // The price with its timestamp: a change of it shows that the source is live. Absent if the price never counts as
  // frozen.
  std::optional<std::string> revision{};
};

class PriceAgreement {
 public:
  using OutlierTexts = std::map<size_t, std::string>;  // by source index

  // `initial_usd` is the market's current mark, and `outlier_texts` are those of the previous process.
  PriceAgreement(AgreementRules rules, double initial_usd, OutlierTexts outlier_texts = {})
      : rules_(rules), last_usd_(initial_usd), outlier_texts_(std::move(outlier_texts)) {}

  // `samples` has at most one entry per source.
  std::optional<double> decide_price(std::span<const PriceSample> samples);
  // Whether `sample` lies within `max_deviation_bps` of `usd`.
  bool is_in_agreement(const PriceSample& sample, double usd) const;
  const OutlierTexts& get_outlier_texts() const { return outlier_texts_; }

 private:
  struct SourceHistory {
    PriceSample sample;  // the latest
    uint64_t reply_round = 0;
    uint64_t change_round = 0;                // the latest with another revision than the round before
    std::optional<uint64_t> dissent_round{};  // from which each of its replies has disagreed with the median
    // Since `anchor_round` it has replied in each round, near this price, and that has disagreed with the median.
    double anchor_usd = 0;
    uint64_t anchor_round = 0;
  };

  void record_samples(std::span<const PriceSample> samples);
  void record_dissent(std::span<const PriceSample> samples, double median);
  using OutvoteRule = bool (PriceAgreement::*)(const PriceSample& voter, const PriceSample& dissenter) const;
  bool has_changed_since(const PriceSample& voter, const PriceSample& dissenter) const;
  bool can_outvote(const PriceSample& voter, const PriceSample& dissenter) const;
  bool has_majority(std::span<const PriceSample> votes, double median, OutvoteRule rule) const;

  AgreementRules rules_;
  double last_usd_;
  // The text of each source's last outlier. The source may be frozen, so it has no vote while it repeats that text.
  // Otherwise one wrong source could join it, and take the price back.
  OutlierTexts outlier_texts_;
  // By source index. A source that is down during a move becomes an outlier too, since it may return with this sample.
  std::map<size_t, SourceHistory> histories_;
  uint64_t round_ = 1;
};

}  // namespace tuvalo::operator_tools
