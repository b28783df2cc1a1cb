// Checks the price of each forced fill against the published reports, and that no position opens in a delisted market.
// It uses no model, so it also finds a mistake that the reference model shares with the node.
#pragma once

#include <span>

#include "audit/history.hpp"

namespace tuvalo::audit {

class ForcedFillChecker {
 public:
  explicit ForcedFillChecker(const Genesis& genesis);

  // Call it for every block. Describes the first fill that violates a guarantee of protocol version 5.
  std::optional<std::string> check_block(const PublishedResult& result, std::span<const UpdateRecord* const> updates);

 private:
  struct Range {
    int64_t low = INT64_MAX;
    int64_t high = 0;
  };

  // Marks are not published. Each lies between the reports of the current and the previous period, and no period ends
  // during a cascade.
  struct MarketRecord {
    int64_t band_bps = 0;
    protocol::MarketState state = protocol::MarketState::trading;
    Range range{};
    Range previous_range{};
    Height period_height = 0;
  };

  void add_report(MarketId market, int64_t price);
  std::optional<std::string_view> check_fill(const FillEvent& fill) const;

  std::vector<MarketRecord> markets_;
  Height height_ = 0;
  Height forced_fill_height_ = 0;  // Of the latest one.
};

}  // namespace tuvalo::audit
