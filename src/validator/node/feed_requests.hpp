// The JSON bodies that an operator's feeds post to its validator. docs/operations.md shows them.
#pragma once

#include "execution/deposit_attester.hpp"

namespace tuvalo::node {

struct PriceRequest {
  std::vector<protocol::OraclePrice> prices;
  bool is_held = false;
  uint32_t failed_source_count = 0;
  uint32_t degraded_market_count = 0;
};

// Each error names the entry and the field.
[[nodiscard]] Result<PriceRequest> parse_price_request(std::string_view body);
[[nodiscard]] Result<execution::DepositRequest> parse_deposit_request(std::string_view body);

}  // namespace tuvalo::node
