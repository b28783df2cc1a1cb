// The candles of the observer at `observer_url`.
#pragma once

#include "gateway/market_history.hpp"
#include "gateway/paging.hpp"
#include "gateway/upstream.hpp"

namespace tuvalo::gateway {

// Reads the leading Page::get_end_index() candles. Empty if the observer fails. Use it on the observer's runner.
std::optional<ObservedCandles> fetch_candles(Upstream& observer, protocol::MarketId market, uint64_t interval_ms,
                                             const Page& page, uint64_t now_ms);

}  // namespace tuvalo::gateway
