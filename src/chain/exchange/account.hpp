// One trader's cash, positions and per-market settings.
#pragma once

#include <boost/container/small_vector.hpp>

#include "exchange/arithmetic.hpp"
#include "exchange/limits.hpp"
#include "exchange/order_books.hpp"
#include "exchange/used_ids.hpp"

namespace tuvalo::exchange {

inline constexpr int64_t no_level = INT64_MIN;

// An account's stake in one market. It may be flat.
struct Position {
  Wide funding_index = 0;  // The market's index at the last settlement. Zero when flat.
  Wide isolated_margin = 0;
  int64_t size = 0;
  int64_t cost = 0;                 // Entry notional with the sign of `size`.
  int64_t review_level = no_level;  // This position's key in the market's review index.
  MarketId market = 0;
  uint16_t leverage = 0;  // Zero for the highest allowed.
  protocol::MarginMode mode = protocol::MarginMode::cross;
  bool is_liquidating = false;  // For an isolated position.
  TUVALO_FIELDS(market, size, cost, funding_index, isolated_margin, review_level, leverage, mode, is_liquidating)

  // Derived from the books.
  BySide<int64_t> open_size;  // Without reduce-only orders, which need no margin.
  OrderList plain_orders;
  OrderList reduce_only_orders;
  uint32_t cancelled_list_count = 0;  // Lists that await removal. Their orders are compared with the generations above.

  uint32_t jump_count = 0;  // The market's when the position last grew. snapshot.cpp encodes it.

  bool is_isolated() const { return mode == protocol::MarginMode::isolated; }
  int64_t get_lots() const { return std::abs(size); }
  // Requires an open position.
  Side get_side() const { return size > 0 ? Side::buy : Side::sell; }
  // The lots that an order on `side` can close.
  int64_t get_closable_lots(Side side) const { return std::max<int64_t>(-get_sign(side) * size, 0); }
  // The largest position that the open orders of one side can produce.
  int64_t get_exposure() const { return std::max(size + open_size[Side::buy], open_size[Side::sell] - size); }
  OrderList& get_order_list(bool reduce_only) { return reduce_only ? reduce_only_orders : plain_orders; }
  const OrderList& get_order_list(bool reduce_only) const { return reduce_only ? reduce_only_orders : plain_orders; }
  bool has_orders() const { return plain_orders.count + reduce_only_orders.count > 0; }
  bool has_settings() const { return leverage != 0 || is_isolated(); }
  bool has_encoded_state() const { return size != 0 || has_settings(); }
  // An unused position is the same as an absent one: nothing observable may depend on whether it is stored.
  bool is_unused() const { return !has_encoded_state() && !has_orders(); }
  bool is_erasable() const { return is_unused() && cancelled_list_count == 0; }
};

// The equity of a margin group (all cross positions, or one isolated position) and what is required of it.
struct Margins {
  Wide equity = 0;
  Wide initial = 0;
  Wide maintenance = 0;
  Wide held = 0;         // The part of `equity` that backs no withdrawal and no new risk. See compute_held_equity().
  Wide held_loss = 0;    // The part of `held` whose price is known. See compute_held_loss().
  Wide kept_profit = 0;  // The part of `held` that pays for no loss either. See compute_kept_profit().

  Margins operator+(const Margins& other) const {
    return {equity + other.equity, initial + other.initial,     maintenance + other.maintenance,
            held + other.held,     held_loss + other.held_loss, kept_profit + other.kept_profit};
  }
  Margins operator-(const Margins& other) const {
    return {equity - other.equity, initial - other.initial,     maintenance - other.maintenance,
            held - other.held,     held_loss - other.held_loss, kept_profit - other.kept_profit};
  }
  // The equity that the group's losses must leave. `kept_profit_limit` is that of its account.
  Wide get_floor(int64_t kept_profit_limit) const { return std::min<Wide>(kept_profit, kept_profit_limit); }
  bool has_initial_margin() const { return equity - held >= initial; }
  bool is_under_water() const { return equity < maintenance; }
  // Below two-thirds of maintenance margin a group is auto-deleveraged.
  bool needs_backstop() const { return 3 * equity < 2 * maintenance; }
};

class Positions {
 public:
  auto begin() { return positions_.begin(); }
  auto end() { return positions_.end(); }
  auto begin() const { return positions_.begin(); }
  auto end() const { return positions_.end(); }

  const Position* find(MarketId market) const {
    if (!indexes_.empty())
      return market < indexes_.size() && indexes_[market] != no_position ? &positions_[indexes_[market]] : nullptr;
    const size_t index = search_markets(market);
    return index < max_searched_count ? &positions_[index] : nullptr;
  }
  Position* find(MarketId market) { return const_cast<Position*>(std::as_const(*this).find(market)); }
  size_t get_count() const { return positions_.size(); }

  // Adding invalidates references to the account's other positions.
  Position& find_or_add(MarketId market) {
    Position* position = find(market);
    return position != nullptr ? *position : add(market);
  }

  // Frees the memory of unused positions. It invalidates references too.
  void release_memory();

 private:
  static constexpr size_t max_searched_count = 8;
  static constexpr uint16_t no_position = UINT16_MAX;

  static constexpr std::array<uint16_t, max_searched_count> no_markets{
      no_position, no_position, no_position, no_position, no_position, no_position, no_position, no_position};

  // Returns the index of `market` in `markets_`, or `max_searched_count`. It compares four elements in each word.
  size_t search_markets(MarketId market) const {
    static_assert(std::endian::native == std::endian::little);
    constexpr uint64_t ones = 0x0001'0001'0001'0001;
    const auto find_matches = [&](uint64_t word) {
      const uint64_t difference = word ^ market * ones;
      return (difference - ones) & ~difference & ones << 15;
    };
    const auto [low, high] = std::bit_cast<std::array<uint64_t, 2>>(markets_);
    if (const uint64_t matches = find_matches(low); matches != 0) return std::countr_zero(matches) / 16;
    return max_searched_count / 2 + std::countr_zero(find_matches(high)) / 16;
  }
  Position& add(MarketId market);
  void build_keys();

  std::vector<Position> positions_;  // Ascending by market.
  // The market of each position, then `no_position`. Unused with more than `max_searched_count` positions.
  std::array<uint16_t, max_searched_count> markets_ = no_markets;
  std::vector<uint16_t> indexes_;  // With more positions, each market's index in `positions_`. Otherwise empty.
};

// What one account has cost and done in one block. Not encoded.
struct BlockWork {
  uint32_t block = 0;  // The other fields are valid while this equals State::block_count.
  uint32_t total = 0;  // For admission control. No rule reads it.
  uint16_t account_steps = 0;
  bool is_valuation_charged = false;
  bool has_changed_margin = false;  // By a change of leverage or maker protection, or a transfer of isolated margin.
  // Of the cross group, before each of the account's actions and each visit of a taker to its orders.
  int64_t lowest_free_margin = INT64_MAX;
};

struct alignas(64) Account {
  // A cache, valid while `valuation_epoch` is the exchange's. It makes a margin check independent of the number of
  // positions.
  Margins cross;
  uint64_t valuation_epoch = 0;
  uint32_t resting_order_count = 0;
  uint32_t blocked_id_count = 0;
  Positions positions;
  UsedIds used_ids;

  Wide cash = 0;                            // Cross cash. It is negative after unrealized profit was withdrawn.
  int64_t liquidation_priority = no_level;  // This account's key in the liquidation queue.
  int64_t isolated_collateral = 0;          // Derived by set_isolated_margin().
  // The kept profit that the cross equity covered when its marks froze. Later gains and deposits do not raise it.
  int64_t kept_profit_limit = 0;
  BlockWork work;
  // The number of id runs at which their compaction is due. `max_id_runs` while the account is queued for one.
  uint32_t id_run_threshold = base_id_runs + min_id_run_growth;
  uint16_t open_position_count = 0;
  uint16_t isolated_margin_count = 0;  // Of the positions whose isolated margin is not zero.
  uint16_t trigger_count = 0;
  uint16_t protective_count = 0;         // They are part of `trigger_count`.
  uint16_t cancelled_trigger_count = 0;  // They await removal, and are not part of `trigger_count`.
  bool is_liquidating = false;           // For the cross positions.
  bool is_in_review_queue : 1 = false;
  bool has_maker_protection : 1 = false;  // In any market.

  void set_isolated_margin(Position& position, Wide margin) {
    constexpr auto max_term = static_cast<int64_t>(max_money / max_market_count);
    isolated_collateral += clamp_to(margin, 0, max_term) - clamp_to(position.isolated_margin, 0, max_term);
    isolated_margin_count += (margin != 0 ? 1 : 0) - (position.isolated_margin != 0 ? 1 : 0);
    position.isolated_margin = margin;
  }
};
static_assert(sizeof(Account) <= 5 * 64, "each action loads its whole account");

}  // namespace tuvalo::exchange
