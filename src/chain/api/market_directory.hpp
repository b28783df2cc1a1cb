// The markets' parameters and states, rebuilt from the genesis and the public results that change them.
#pragma once

#include "api/messages.hpp"
#include "protocol/genesis.hpp"

namespace tuvalo::api {

struct ListedMarket {
  protocol::MarketParameters parameters;
  protocol::MarketState state = protocol::MarketState::trading;
};

bool changes_markets(const protocol::PublicResult& result);

class MarketDirectory {
 public:
  MarketDirectory() = default;
  explicit MarketDirectory(const protocol::Genesis& genesis);

  // Results are applied in ascending order of height.
  void apply_result(protocol::Height height, const protocol::PublicResult& result);
  // Of the last applied result.
  protocol::Height get_height() const { return height_; }

  const std::map<protocol::MarketId, ListedMarket>& get_markets() const { return markets_; }
  // Null if the result that listed `market` was not applied.
  const ListedMarket* find_market(protocol::MarketId market) const;

 private:
  std::map<protocol::MarketId, ListedMarket> markets_;
  protocol::Height height_;
};

// An element of the reply of /v1/raw/market-changes.
struct ProvenPublicResult {
  ProvenHeight proof;  // without outputs
  protocol::PublicResult public_result;
  TUVALO_FIELDS(proof, public_result)
};
// A reply with fewer elements is the last.
inline constexpr size_t max_market_result_count = 32;

}  // namespace tuvalo::api
