// The candles of the observer at `observer_url`.
#pragma once

#include "gateway/candle_series.hpp"
#include "gateway/upstream.hpp"

namespace tuvalo::gateway {

// Reads the leading Page::get_end_index() candles. Empty if the observer fails. Use it on the observer's runner.
std::optional<CandleSeries> fetch_candles(Upstream& observer, protocol::MarketId market, uint64_t interval_ms,
                                          const Page& page);

}  // namespace tuvalo::gateway
