// Every limit of the exchange. They are part of consensus: validators with different values compute different states.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tuvalo::exchange {

// Magnitudes. They keep the amounts of one fill within 64 bits and every intermediate product within 128.
inline constexpr int64_t max_size = int64_t{1} << 40;           // Lots in an order or a position.
inline constexpr int64_t max_lot_value = int64_t{1} << 46;      // price x tick_lot_value.
inline constexpr int64_t max_notional = int64_t{1} << 56;       // Of an order, or of a position when it grows.
inline constexpr int64_t max_open_notional = int64_t{1} << 60;  // Open interest valued at a new oracle price.
inline constexpr int64_t max_money = int64_t{1} << 62;          // Net deposits, and the amount of one event.

// Counts.
inline constexpr size_t max_market_count = 1'024;
inline constexpr size_t max_tier_count = 16;
inline constexpr uint32_t max_resting_orders = 1 << 22;
inline constexpr uint32_t max_resting_orders_per_account = 1 << 17;
inline constexpr uint32_t max_triggers_per_account = 256;
inline constexpr size_t max_triggers = 1 << 21;
inline constexpr size_t remembered_id_runs = 1'024;  // Runs of consecutive client order ids, per account.
inline constexpr uint32_t max_blocked_ids_per_account = 1 << 16;
inline constexpr uint64_t blocked_id_blocks = 40;
inline constexpr uint32_t min_dead_man_timeout_ms = 100;
static_assert(max_size <= INT64_MAX / max_resting_orders, "the total size of a price level must fit in 64 bits");

// Work per block. A match step is one resting order or one deleveraged account that a taker visits.
inline constexpr int64_t order_match_steps_per_block = 1 << 16;
inline constexpr int64_t guaranteed_match_steps_per_order = 64;
inline constexpr int64_t liquidation_match_steps_per_block = 8'192;
inline constexpr int64_t triggers_per_block = 4'096;
inline constexpr int64_t dead_man_cancels_per_block = 1 << 15;
// These count positions valued and orders cancelled.
inline constexpr int64_t discovery_work_per_block = 60'000;
inline constexpr int64_t review_work_per_block = 20'000;
inline constexpr int64_t liquidation_work_per_block = 30'000;
// Liquidation waits this long for discovery to finish, so that the worst account of a cascade goes first.
inline constexpr uint32_t max_discovery_wait_blocks = 4;
inline constexpr uint64_t deleverage_ranking_lifetime_ms = 1'000;
inline constexpr int max_impact_levels = 1'000;

}  // namespace tuvalo::exchange
