#include "api/market_directory.hpp"

namespace tuvalo::api {

bool changes_markets(const protocol::PublicResult& result) {
  return !result.market_changes.empty() || !result.market_states.empty();
}

MarketDirectory::MarketDirectory(const protocol::Genesis& genesis) {
  for (size_t market = 0; market < genesis.markets.size(); ++market) markets_[market] = {genesis.markets[market]};
}

void MarketDirectory::apply_result(protocol::Height height, const protocol::PublicResult& result) {
  for (const auto& [market, parameters] : result.market_changes) markets_[market].parameters = parameters;
  for (const protocol::SetMarketState& change : result.market_states) {
    if (const auto found = markets_.find(change.market); found != markets_.end()) found->second.state = change.state;
  }
  height_ = height;
}

const ListedMarket* MarketDirectory::find_market(protocol::MarketId market) const {
  const auto found = markets_.find(market);
  return found != markets_.end() ? &found->second : nullptr;
}

}  // namespace tuvalo::api
