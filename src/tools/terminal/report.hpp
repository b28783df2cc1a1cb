// What the commands print. A report is a JSON object, and its text is derived from it, so the two never disagree.
// Prices, sizes, money and order ids are decimal strings, which no JSON reader rounds.
#pragma once

#include <boost/json/object.hpp>

#include "client/trader.hpp"
#include "gateway/markets.hpp"

namespace tuvalo::terminal {

using Report = boost::json::object;

Report describe_markets(const gateway::Markets& markets);
Report describe_balance(const protocol::AccountId& account, const protocol::AccountSnapshot& snapshot);
Report describe_positions(const protocol::AccountSnapshot& snapshot, const gateway::Markets& markets);
Report describe_open_orders(const protocol::AccountSnapshot& snapshot, const gateway::Markets& markets,
                            std::optional<protocol::MarketId> only_market);

// These require `progress.outcome`.
Report describe_finality(const client::OrderProgress& progress);
Report describe_placed_order(const protocol::PlaceOrder& order, const client::OrderProgress& progress,
                             const gateway::Markets& markets);
Report describe_amendment(const protocol::AmendOrder& amendment, const client::OrderProgress& progress,
                          const gateway::Markets& markets);
Report describe_cancellations(const client::OrderProgress& progress, const gateway::Markets& markets);

// One line for each scalar that is not null, then a table for each array.
std::string format_report(const Report& report);

}  // namespace tuvalo::terminal
