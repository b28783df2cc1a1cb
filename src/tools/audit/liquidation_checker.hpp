// Checks the events after a block's last order that the Liquidator has not recomputed.
//
// No update shows how the accounts' events interleave. So the sizes and prices of these trades are taken from the
// updates. Every amount is recomputed from them, and only properties that hold in any interleaving are checked.
#pragma once

#include <map>
#include <span>

#include "audit/entry_rules.hpp"

namespace tuvalo::audit {

// The part of a position that is closed at one bankruptcy price.
struct Slice {
  TraderIndex trader = 0;
  MarketId market = 0;
  int64_t remaining_size = 0;
  int64_t bankruptcy_price = 0;
  bool needs_backstop = false;
};

// One object checks one block. Each function returns the rule that is broken, if any.
class LiquidationChecker {
 public:
  using Objection = std::optional<std::string>;

  // `slice` is where the Liquidator stopped. Without one, it has recomputed every trade of the block.
  explicit LiquidationChecker(ExchangeModel& model, std::optional<Slice> slice = Slice())
      : model_(model),
        first_sequence_(model.next_sequence),
        allows_trades_(slice),
        slice_(slice.value_or(Slice())),
        depends_on_order_(model.treasury.bad_debt > 0) {}

  // Applies those of `events` that follow the account's expected events, and appends their recomputed forms to them.
  Objection apply_events(Account& account, std::span<const TradingEvent> events);
  // Every trade has two sides.
  Objection check_counterparties() const;
  // No resting order was passed over.
  Objection check_priority() const;
  // Gives the fired orders that rest the time priority of their firing.
  void sequence_fired_orders();
  // By how much another order of these trades could change the treasury.
  Int128 get_treasury_error() const { return depends_on_order_ ? treasury_turnover_ : 0; }

 private:
  Objection apply_event(Account& account, const TradingEvent& event);
  Objection begin_liquidation(Account& account, Group group);
  Objection write_off_unpaid_deficit(Account& account);
  void count_trade_side(const FillEvent& fill);
  Objection fire_trigger(Account& account, uint64_t id);
  // Returns whether `fired_order_` explains `event`.
  bool apply_fired_order_event(Account& account, const TradingEvent& event);
  Objection end_fired_order(Account& account);
  Objection apply_cancel(Account& account, const OrderCancelledEvent& event);
  Objection apply_maker_fill(Account& account, const FillEvent& fill);
  Objection apply_forced_fill(Account& account, const FillEvent& fill);
  Objection check_liquidation_terms(Account& account, const FillEvent& fill);

  ExchangeModel& model_;
  uint64_t first_sequence_;
  bool allows_trades_;
  std::map<std::pair<Side, Priority>, std::pair<TraderIndex, uint64_t>> fired_orders_;  // In their order of firing.
  Slice slice_;
  bool depends_on_order_;
  Int128 treasury_turnover_ = 0;
  bool has_closed_at_mark_ = false;        // Of the current account.
  std::optional<PlaceOrder> fired_order_;  // With its remaining size.
  int64_t fired_size_ = 0;
  // By market, side of the liquidated account, price and size: its fills minus those of its counterparties.
  std::map<std::tuple<MarketId, Side, int64_t, int64_t>, int64_t> unmatched_counts_;
  // With the same keys: the fills that may have been a deleveraging, minus those that were.
  std::map<std::tuple<MarketId, Side, int64_t, int64_t>, int64_t> backstop_counts_;
  std::map<std::pair<MarketId, Side>, Priority> last_filled_priorities_;
};

}  // namespace tuvalo::audit
