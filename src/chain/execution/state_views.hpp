// Collects the markets and the heartbeats that a block's result certifies. It changes no state.
#pragma once

#include "execution/state_data.hpp"

namespace tuvalo::execution {

// Up to this many accounts, each has a heartbeat in every block, in place of a dummy leaf.
inline constexpr size_t min_heartbeat_leaf_count = 256;

// `exchange` is the live or the frozen one.
std::vector<protocol::MarketView> list_markets(const auto& exchange) {
  std::vector<protocol::MarketView> markets;
  markets.reserve(exchange.get_market_count());
  for (size_t market = 0; market < exchange.get_market_count(); ++market)
    markets.push_back({exchange.get_market_parameters(market), exchange.get_market_status(market)});
  return markets;
}

// Call it after the block of `effects` has been applied. `previous_time_ms` is the state's time before that block.
std::shared_ptr<const StateViews> collect_state_views(const StateData& state, const Effects& effects,
                                                      uint64_t previous_time_ms, WorkerPool& pool);

}  // namespace tuvalo::execution
