// The rules of docs/trading-rules.md, written for clarity, as the reference for the exchange's property test. It shares
// no logic with the engine: it recomputes each margin from the positions and orders, in unbounded integers. It has no
// limits on work, and only those on counts that collateral sets. Each topic has its own source file.
#pragma once

#include <functional>
#include <map>
#include <numeric>
#include <set>

#include "protocol/trading.hpp"
#include "reference/arithmetic.hpp"

namespace tuvalo::reference {

using AccountIndex = uint32_t;
using protocol::CancelReason;
using protocol::ClientOrderId;
using protocol::MarketId;
using protocol::PlaceOrder;
using protocol::TradingRefusal;
using Refusal = std::optional<TradingRefusal>;
// A margin group: one isolated market, or nothing for the cross positions.
using Group = std::optional<MarketId>;

// A fault planted on purpose, to show that the comparison would notice one.
TUVALO_NAMED_ENUM(Bug, none, newest_order_first, larger_modify_keeps_priority, fee_rounds_down, no_instant_loss,
                  no_maker_margin_check, no_reduce_only_cap, no_tier_deduction, funding_charges_halts,
                  best_account_liquidated_first, no_insurance_budget, deleverage_below_zero, no_id_blocking)

struct AccountEvent {
  AccountIndex account = 0;
  protocol::TradingEvent event;
};

struct Holding {
  Integer size, entry_notional, margin, funding_index;
  int leverage = 0;
  bool is_isolated = false;
};

struct Trader {
  Integer cash;
  std::vector<Holding> holdings;
  std::set<ClientOrderId> used_ids;
  std::map<ClientOrderId, uint64_t> blocked_at_height;
  std::map<std::optional<MarketId>, uint64_t> dead_man_deadlines_ms;
  std::map<std::optional<MarketId>, uint64_t> switch_fired_at_height;
  std::set<Group> groups_in_liquidation;
};

struct OpenOrder {
  AccountIndex owner = 0;
  PlaceOrder order;
  int64_t filled = 0;
};

struct Listing {
  protocol::MarketParameters parameters;
  int64_t mark = 0;
  uint64_t mark_time_ms = 0;
  protocol::MarketState state = protocol::MarketState::trading;
  std::multimap<uint64_t, int64_t> replaced_marks;  // By the height that replaced them.
  std::array<std::set<int64_t>, 2> daily_marks;
  Integer funding_index, drawn;
  std::vector<Integer> premiums;
  std::optional<uint64_t> correction_height;  // Of the first report after a pause.
  bool awaits_report = false;                 // Since the end of a pause.
  bool reserves_profit = false;
  int64_t announced_price = 0;
  std::map<AccountIndex, Integer> losses_in_pause;
  std::multimap<int, std::pair<Integer, Integer>> bankrupt_positions;      // Lots and deficit per lot, by their sign.
  std::map<int, std::pair<uint64_t, std::vector<AccountIndex>>> rankings;  // By the sign of the positions.
};

struct Leg {
  AccountIndex account = 0;
  std::optional<ClientOrderId> id;
  protocol::FillType type = protocol::FillType::maker;
  int sign = 1;
  Integer fee;
  int64_t remaining = 0;
};

inline int to_sign(protocol::Side side) { return side == protocol::Side::buy ? 1 : -1; }
inline int get_direction(const PlaceOrder& order) {
  return to_sign(order.side) * (order.trigger == protocol::TriggerType::stop ? 1 : -1);
}
inline bool can_rest(const PlaceOrder& order) {
  return order.type == protocol::OrderType::limit && order.time_in_force != protocol::TimeInForce::ioc &&
         order.time_in_force != protocol::TimeInForce::fok;
}
inline protocol::Money to_money(const Integer& value) {
  return protocol::Money(static_cast<int64_t>(std::clamp<Integer>(value, -INT64_MAX, INT64_MAX)));
}

class Model {
 public:
  Model(const std::vector<protocol::MarketParameters>& markets, uint32_t account_count, Bug bug);

  void begin_block(uint64_t height, uint64_t time_ms);
  void end_block();
  void update_market(MarketId market, const protocol::MarketParameters& parameters);
  bool set_market_state(MarketId market, protocol::MarketState state, int64_t price);
  Refusal set_oracle_price(MarketId market, int64_t price);
  Refusal deposit(std::optional<AccountIndex> account, int64_t amount);
  Refusal withdraw(AccountIndex account, int64_t amount);
  Refusal apply(AccountIndex account, const protocol::TradingAction& action);

  // Without positions.
  protocol::AccountView get_view(AccountIndex account) const;
  const Holding& get_holding(AccountIndex account, MarketId market) const { return traders_[account].holdings[market]; }
  Integer get_fees() const { return fees_; }
  Integer get_bad_debt() const { return bad_debt_; }

  std::vector<AccountEvent> events;

 private:
  // orders.cpp
  OpenOrder* find_order(AccountIndex account, ClientOrderId id);
  void erase_order(AccountIndex account, ClientOrderId id);
  void cancel_where(AccountIndex account, CancelReason reason, const std::function<bool(const PlaceOrder&)>& predicate);
  int64_t count_orders(AccountIndex account, bool is_trigger) const;
  Integer get_open_lots(AccountIndex account, MarketId market, int sign) const;
  Refusal check_fields(const PlaceOrder& order) const;
  bool is_closing(AccountIndex account, const PlaceOrder& order) const;
  Refusal check_market(AccountIndex account, const PlaceOrder& order) const;
  int64_t get_limit_price(const PlaceOrder& order) const;
  bool must_wait(const PlaceOrder& order) const;
  Refusal check_margin(AccountIndex account, const PlaceOrder& order) const;
  Refusal enter(AccountIndex account, PlaceOrder order, int64_t filled,
                const std::optional<protocol::TradingEvent>& event);
  Refusal enter_new(AccountIndex account, const PlaceOrder& order, const std::optional<protocol::TradingEvent>& event);
  Refusal act(AccountIndex account, const PlaceOrder& action);
  Refusal act(AccountIndex account, const protocol::CancelOrder& action);
  Refusal act(AccountIndex account, const protocol::ModifyOrder& action);
  Refusal act(AccountIndex account, const protocol::AmendOrder& action);
  Refusal act(AccountIndex account, const protocol::CancelAll& action);

  // matching.cpp
  std::optional<OpenOrder> find_best(MarketId market, int sign, int64_t limit) const;
  std::optional<CancelReason> match(AccountIndex account, PlaceOrder& order, std::optional<int64_t> bankruptcy_price);
  bool would_allow_fill(const Leg& leg, MarketId market, int64_t price, int64_t size, bool is_resting) const;
  void book_fill(const Leg& leg, MarketId market, int64_t price, int64_t size);
  void execute_trade(const Leg& maker, const Leg& taker, MarketId market, int64_t price, int64_t size);
  void finish_position(AccountIndex account, MarketId market);

  // margin.cpp
  Integer get_value(MarketId market, const Integer& price, const Integer& size) const;
  Integer get_notional(AccountIndex account, MarketId market) const;
  Integer get_initial(AccountIndex account, MarketId market, const Integer& lots) const;
  Integer get_initial(AccountIndex account, Group group) const;
  Integer get_exposure(AccountIndex account, MarketId market) const;
  Integer get_position_maintenance(AccountIndex account, MarketId market) const;
  Group get_group(AccountIndex account, MarketId market) const;
  std::vector<Group> list_groups(AccountIndex account) const;
  std::vector<MarketId> list_markets(AccountIndex account, Group group) const;
  std::vector<MarketId> list_fresh_markets(AccountIndex account, Group group) const;
  Integer get_equity(AccountIndex account, Group group) const;
  Integer get_maintenance(AccountIndex account, Group group) const;
  bool can_change_settings(AccountIndex account, MarketId market) const;
  Refusal report_settings(AccountIndex account, MarketId market);
  Refusal act(AccountIndex account, const protocol::SetLeverage& action);
  Refusal act(AccountIndex account, const protocol::SetMarginMode& action);
  Refusal act(AccountIndex account, const protocol::TransferIsolatedMargin& action);

  // marks.cpp
  bool is_fresh(MarketId market) const;
  int64_t get_band_limit(MarketId market, int sign) const;
  void expire_recent_marks();
  void close_settled_market(MarketId market);
  bool is_corrected(MarketId market) const;

  // liquidation.cpp
  Integer get_required_equity(AccountIndex account, Group group) const;
  std::array<Integer, 4> get_recent_loss(AccountIndex account, MarketId market) const;
  Integer get_deficit_share(AccountIndex account, MarketId market) const;
  int64_t get_bankruptcy_price(AccountIndex account, MarketId market) const;
  bool needs_backstop(AccountIndex account, Group group) const;
  void sell_slices(AccountIndex account, MarketId market);
  void liquidate(AccountIndex account, Group group);
  void queue_liquidation(AccountIndex account);
  void run_liquidations();

  // deleveraging.cpp
  void rank(MarketId market, int sign);
  bool close_down_ranking(AccountIndex account, MarketId market, int64_t base_price, int64_t& covered_ticks,
                          const Integer& recent_ticks, bool uses_hedges = false);
  void deleverage(AccountIndex account, MarketId market);

  // insurance.cpp
  Integer get_available_fund(MarketId market) const;
  void receive_income(Integer& balance, const Integer& amount);
  void move_fund(MarketId market, const Integer& amount);
  void write_off(AccountIndex account, MarketId market, Integer& balance, const Integer& amount);
  void write_off_unexplained(AccountIndex account, MarketId market, const Integer& older_loss);

  // reserves.cpp
  Integer get_daily_gain(AccountIndex account, MarketId market) const;
  Integer get_deficit_reserve(AccountIndex account, MarketId market) const;
  Integer get_reserve(AccountIndex account, MarketId market) const;
  Integer get_usable_equity(AccountIndex account, Group group) const;
  Integer get_unpriced_notional(AccountIndex account) const;
  std::pair<Integer, TradingRefusal> get_free_equity(AccountIndex account, Group group) const;
  Refusal check_removal(AccountIndex account, Group group, const Integer& amount) const;
  void find_bankrupt_positions();
  Integer get_recoverable_loss(AccountIndex account, MarketId market) const;
  void add_hedges();
  bool is_suspended(MarketId market) const;
  bool has_pending_bankruptcy() const;
  bool has_deficit(MarketId market) const;

  // funding.cpp
  Integer get_owed_funding(AccountIndex account, MarketId market) const;
  void pay_funding(AccountIndex account, MarketId market);
  Integer get_impact_excess(MarketId market, int sign, Integer lots) const;
  void run_funding();

  // triggers.cpp
  Refusal add_trigger(AccountIndex account, const PlaceOrder& order);
  bool is_due(const PlaceOrder& order) const;
  void fire_trigger(const OpenOrder& open);
  void run_triggers();
  void run_account_triggers(AccountIndex account);

  // switches.cpp
  Refusal act(AccountIndex account, const protocol::SetDeadManSwitch& action);
  bool has_switch_fired(AccountIndex account, const PlaceOrder& order) const;
  void fire_switches();

  // ids.cpp
  Refusal check_id(AccountIndex account, ClientOrderId id) const;
  void use_id(AccountIndex account, ClientOrderId id);
  void block_unused_id(AccountIndex account, ClientOrderId id);
  void expire_blocked_ids();

  // budgets.cpp
  Integer get_collateral(AccountIndex account) const;
  bool can_add_entry(AccountIndex account, int64_t entry_count) const;
  void trim_unbacked_state();

  Bug bug_;
  bool has_found_bankrupt_positions_ = false;  // At the current marks, in this block.
  std::map<AccountIndex, Integer> liquidation_priorities_;
  uint64_t height_ = 0;
  uint64_t time_ms_ = 0;
  uint64_t previous_block_time_ms_ = 0;
  std::vector<Listing> listings_;
  std::vector<Trader> traders_;
  std::vector<OpenOrder> orders_;  // Resting and trigger orders, oldest first.
  Integer net_deposits_, fund_, fees_, bad_debt_, funding_dust_;
};

}  // namespace tuvalo::reference
