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
inline constexpr int64_t max_daily_volume = int64_t{1} << 58;   // Of one account.

// Counts. A chain-wide table that has reached its shared size admits accounts only up to their reserved share, and
// nobody at twice that size (collateral.hpp).
inline constexpr size_t max_market_count = 1'024;
inline constexpr size_t max_tier_count = 16;
inline constexpr uint32_t shared_resting_orders = 1 << 22;
inline constexpr uint32_t shared_triggers = 1 << 21;
inline constexpr uint32_t liquidation_fee_ppm = 10'000;  // The most that a liquidation's fill pays.
inline constexpr uint32_t max_resting_orders_per_account = 1 << 17;
inline constexpr uint32_t max_triggers_per_account = 256;
inline constexpr uint32_t max_blocked_ids_per_account = 1 << 16;
inline constexpr uint32_t min_dead_man_timeout_ms = 100;
// A block checks one trailing stop for each rate in use, so the rates are few.
inline constexpr uint16_t trailing_step_bps = 10;
inline constexpr uint16_t max_trailing_bps = 1'000;
// Maker protection counts a fill for its window and up to this fraction of one more, which bounds its state.
inline constexpr uint64_t fill_groups_per_window = 8;
// The share of its equity that a deleveraged account can still lose in that move, before its other positions close.
inline constexpr int64_t unhedged_loss_divisor = 10;
inline constexpr size_t max_recent_jumps = 16;  // Of a market's report. Older ones add no kept profit.

// Windows, in blocks. Each covers the longest time from the signing of an action to its execution.
inline constexpr uint64_t blocked_id_blocks = 40;
inline constexpr uint64_t fired_switch_blocks = 40;
inline constexpr uint64_t recent_period_blocks = 64;   // Marks and ids are recent in their period and the next.
inline constexpr uint64_t mark_day_ms = 86'400'000;    // The period of Market::daily_marks.
inline constexpr uint64_t volume_day_ms = 86'400'000;  // The step of a rolling volume.
// Money that an account received cannot be transferred on for this long. Collateral buys work and admission in each
// block, so it would otherwise buy them again in every account that it passes.
inline constexpr uint64_t transfer_hold_blocks = 40;

// What collateral backs. Amounts are micro-USD.
inline constexpr int64_t unfunded_entries = 2;
inline constexpr int64_t base_entries = 16;
inline constexpr int64_t collateral_per_entry = 1'000'000;
inline constexpr int64_t unbacked_entry_factor = 4;  // Entries are removed only beyond this multiple of those backed.
inline constexpr int64_t base_reserved_entries = 8;
inline constexpr int64_t base_id_runs = 32;  // Runs of consecutive client order ids.
inline constexpr int64_t collateral_per_id_run = 500'000'000;
inline constexpr size_t remembered_id_runs = 1'024;  // The most that collateral can back.
inline constexpr int64_t base_scattered_ids = 256;   // Runs of ids in no order. Collateral backs more, like entries.
inline constexpr int64_t max_scattered_ids = 16'384;
inline constexpr size_t min_id_run_growth = 64;  // The fewest new runs between two compactions of an account's ids.
inline constexpr uint32_t max_id_runs =
    3 * max_scattered_ids;  // An account that reaches it does not wait for its turn.
inline constexpr int64_t base_account_steps = 64;
inline constexpr int64_t collateral_per_account_step = 25'000'000;
inline constexpr int64_t max_account_steps = 1'024;
inline constexpr int64_t base_reserved_steps = 8;
inline constexpr int64_t collateral_per_reserved_step = 100'000'000'000;
inline constexpr int64_t max_reserved_steps = 64;
inline constexpr uint32_t trim_interval_blocks = 1'024;  // Between two checks of an account's unbacked state.

// Work per block. A match step is one resting order or one deleveraged account that a taker visits.
inline constexpr int64_t order_match_steps_per_block = 1 << 16;
// No order gets shared steps once this many are used, because settling a fill costs several times more than matching
// it. It is also the most that one order gets.
inline constexpr int64_t shared_step_threshold = 8'192;
// Once all accounts have matched this many of their own steps, each keeps only its reserved steps.
inline constexpr int64_t account_steps_per_block = 4'096;
// The same for the steps of failed checks, which settle nothing.
inline constexpr int64_t account_check_steps_per_block = 1 << 16;
inline constexpr int64_t fill_or_kill_steps_per_block = 1 << 14;
inline constexpr int64_t guaranteed_match_steps_per_order = 1;
inline constexpr int64_t liquidation_match_steps_per_block = 4'096;
// In a liquidation's turn, a group's notional limits its steps on the book, and an account's those of its trigger
// orders.
inline constexpr int64_t base_turn_steps = 16;
inline constexpr int64_t notional_per_turn_step = 25'000'000;
inline constexpr int64_t triggers_per_block = 4'096;
inline constexpr int64_t triggers_per_turn = 64;
inline constexpr int64_t trigger_retries_per_block = 1'024;
inline constexpr int64_t trigger_steps_per_block = 8'192;
// In a backlog, the protective orders of a position with this notional for each trigger order of its account get a
// further budget. A holder costs 1, a trigger order of such an account 1, and firing one `work_per_large_stop`.
inline constexpr int64_t large_stop_notional = 1'000'000'000;
inline constexpr int64_t large_stop_work_per_block = 32'768;
inline constexpr int64_t work_per_large_stop = 16;
inline constexpr int64_t crossed_pegs_per_block = 4'096;
inline constexpr int64_t expiries_per_block = 8'192;
inline constexpr int64_t bulk_cancels_per_block = 8'192;
inline constexpr int64_t guaranteed_cancels_per_action = 4;
inline constexpr int64_t min_deferred_cancels_per_block = 4'096;
inline constexpr int64_t deferred_cancels_per_turn = 16;
// These count the id runs that compactions visit.
inline constexpr int64_t id_work_per_block = 16'384;
inline constexpr int64_t id_work_per_order = 4;
inline constexpr int64_t id_series_probes_per_work_unit = 16;
inline constexpr int64_t max_id_series_probes = 1 << 20;  // In one compaction.
// These count positions valued and orders cancelled.
inline constexpr int64_t dead_man_work_per_block = 1 << 15;
inline constexpr int64_t work_per_dead_man_switch = 8;
inline constexpr int64_t discovery_work_per_block = 100'000;
inline constexpr int64_t review_work_per_block = 40'000;  // Besides one review for each account that the block changed.
inline constexpr int64_t liquidation_work_per_block = 30'000;
// Positions that are valued in one pass over an account cost less than those found one at a time.
inline constexpr int64_t positions_per_work_unit = 8;
inline constexpr size_t holders_per_ranking_batch = 16;
inline constexpr uint64_t deleverage_ranking_lifetime_ms = 1'000;
// The resting orders that a block visits to measure premiums: those of each market's own, then shared ones.
inline constexpr int64_t impact_orders_per_market = 64;
inline constexpr int64_t shared_impact_orders_per_block = 16'384;
inline constexpr int64_t max_impact_orders = 4'096;  // In one market.
// If `max_impact_orders` do not reach the impact notional, those that add less than this many micro-USD are cancelled.
inline constexpr int64_t min_impact_order_notional = 5'000'000;
// Of the attempts that a block cannot all repeat, the earliest deadline goes first. This many micro-USD of notional buy
// one unit of liquidation work, or one retry of a trigger order, in each block. See compute_retry_deadline().
inline constexpr int64_t notional_per_liquidation_work = 10'000'000'000;
inline constexpr int64_t notional_per_trigger_retry = 100'000'000'000;
inline constexpr int64_t max_retry_delay_blocks = 1 << 14;
inline constexpr uint64_t max_premium_weight_ms = 5'000;  // The rest of a longer gap between blocks is a halt.

}  // namespace tuvalo::exchange
