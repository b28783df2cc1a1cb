// The rules of docs/trading-rules.md, written for clarity. The exchange's property test and the audit compare the
// engine with it, so it shares no logic with the engine, and computes in unbounded integers. Each topic has its own
// source file.
//
// It lacks the bounds on the chain-wide tables of orders, and remembers every client order id. It starts from genesis,
// so no equity in it is ever negative, and it has no bad debt.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <functional>
#include <numeric>
#include <span>

#include "reference/state.hpp"

namespace tuvalo::reference {

class Model {
 public:
  Model(const std::vector<protocol::MarketParameters>& markets, uint32_t account_count, Bug bug = Bug::none);

  // Call it between blocks. A new model has the latest version.
  void set_version(protocol::ProtocolVersion version) {
    rules_ = Rules(version);
    invalidate_valuations();
  }
  void begin_block(uint64_t height, uint64_t time_ms, const RiskWork& work = {});
  void end_block();
  void add_market(const protocol::MarketParameters& parameters);
  void update_market(MarketId market, const protocol::MarketParameters& parameters);
  bool set_market_state(MarketId market, protocol::MarketState state, int64_t price);
  Refusal set_oracle_price(MarketId market, int64_t price);
  void update_marks();
  Refusal deposit(std::optional<AccountIndex> account, int64_t amount);
  Refusal withdraw(AccountIndex account, int64_t amount);
  // `recipient` pays `fee`. It is empty if it does not exist.
  Refusal transfer(AccountIndex sender, std::optional<AccountIndex> recipient, int64_t amount, int64_t fee);
  void take_collected_fees();
  Refusal apply(AccountIndex account, const protocol::TradingAction& action);
  // Returns the index and the refusal of the first refused order, and then places none. They must be post-only.
  std::optional<std::pair<size_t, TradingRefusal>> place_all_or_none(AccountIndex account,
                                                                     std::span<const PlaceOrder> orders);
  bool is_resting(AccountIndex account, const protocol::CancelOrder& cancel) const;

  // Without positions.
  protocol::AccountView get_view(AccountIndex account) const;
  // A copy in which each fresh mark is its report, as reads show it while a mark lags.
  Model copy_at_reports() const;
  const Holding& get_holding(AccountIndex account, MarketId market) const;
  Integer get_balance(AccountIndex account) const;
  // Whether the rules allow the refusal `client_order_id_too_old`, which the model never returns.
  bool may_be_too_old(AccountIndex account, ClientOrderId id) const;
  size_t get_market_count() const { return listings_.size(); }
  // Whether a group with a fresh mark is so far below its margin that deleveraging must close what the book does not.
  bool is_due_for_backstop(AccountIndex account) const;
  // Without the fractions of funding that is still unsettled.
  Integer get_fund() const { return fund_; }
  bool has_negative_equity(AccountIndex account) const;
  int64_t get_mark(MarketId market) const { return listings_[market].mark; }
  Integer get_fees() const { return fees_; }

  // Outputs, which the caller clears.
  std::vector<AccountEvent> events;
  std::vector<std::pair<MarketId, int64_t>> funding_rates_ppb;

 private:
  // Restores the cash, and the holding and the protection in one market, of each saved account when it goes out of
  // scope.
  class Trial {
   public:
    Trial(Model& model, MarketId market) : model_(model), market_(market) {}
    Trial(const Trial&) = delete;
    Trial& operator=(const Trial&) = delete;
    ~Trial();

    // Call it before the account changes.
    void save_account(AccountIndex account);

   private:
    Model& model_;
    MarketId market_;
    std::vector<std::tuple<AccountIndex, Integer, Holding, std::optional<Protection>>> saved_;
  };

  // holdings.cpp
  void set_holding(AccountIndex account, MarketId market, Holding holding);
  void erase_empty_holdings();
  Valuation value_holding(AccountIndex account, MarketId market) const;
  const Valuation& get_valuation(AccountIndex account) const;
  int64_t count_positions(AccountIndex account) const { return get_valuation(account).position_count; }
  // Call it after any change of the time or of a listing that value_holding() reads.
  void invalidate_valuations() { ++valuation_epoch_; }

  // books.cpp
  const OpenOrder* find_order(AccountIndex account, ClientOrderId id) const;
  bool is_id_taken(AccountIndex account, ClientOrderId id) const;
  int64_t get_price(const PlaceOrder& order) const;
  void visit_book(MarketId market, int sign, absl::FunctionRef<bool(const OpenOrder&)> visit) const;
  OrderQueue& get_queue(const PlaceOrder& order);
  void add_open_lots(AccountIndex account, const PlaceOrder& order, int64_t lots);
  void insert_order(AccountIndex account, const PlaceOrder& order, int64_t filled = 0,
                    std::optional<int64_t> sequence = std::nullopt);
  void store_order(const OpenOrder& open);
  void dequeue_order(const OpenOrder& open);
  void reduce_order(AccountIndex account, ClientOrderId id, int64_t lots, int64_t filled_lots);
  OpenOrder erase_order(AccountIndex account, ClientOrderId id);
  void report_cancel(AccountIndex account, const protocol::OrderCancelledEvent& event);
  void cancel_order(AccountIndex account, ClientOrderId id, CancelReason reason);
  int64_t cancel_where(AccountIndex account, CancelReason reason,
                       const std::function<bool(const PlaceOrder&)>& predicate);
  int64_t defer_cancels(AccountIndex account, CancelReason reason, std::vector<OpenOrder> orders);
  bool finish_trigger_cancel(AccountIndex account, ClientOrderId id);
  void finish_deferred_cancels();
  bool has_expired(const PlaceOrder& order) const;
  void cancel_expired_orders();
  void cancel_unfillable_orders();
  bool has_resting_order(AccountIndex account, MarketId market) const;
  int64_t count_orders(AccountIndex account, bool counts_triggers) const;

  // orders.cpp
  Refusal check_price(MarketId market, int64_t price) const;
  Refusal check_extension(const PlaceOrder& order) const;
  Refusal check_fields(const PlaceOrder& order) const;
  bool is_closing(AccountIndex account, const PlaceOrder& order) const;
  Refusal check_market(AccountIndex account, const PlaceOrder& order) const;
  int64_t get_limit_price(const PlaceOrder& order) const;
  bool must_wait(const PlaceOrder& order) const;
  Refusal check_margin(AccountIndex account, const PlaceOrder& order, bool is_market_order) const;
  Refusal check_entry(AccountIndex account, const PlaceOrder& order, bool is_market_order = false);
  Refusal check_book_entry(AccountIndex account) const;
  std::optional<CancelReason> match_order(AccountIndex account, PlaceOrder& order);
  PlaceOrder to_limit_order(const PlaceOrder& order) const;
  void enter(AccountIndex account, PlaceOrder order, int64_t filled);
  Refusal enter_new(AccountIndex account, const PlaceOrder& order, const std::optional<protocol::TradingEvent>& event);
  Refusal accept_order(AccountIndex account, const PlaceOrder& action);
  Refusal act(AccountIndex account, const PlaceOrder& action);
  Refusal act(AccountIndex account, const protocol::CancelOrder& action);
  Refusal act(AccountIndex account, const protocol::ModifyOrder& action);
  Refusal act(AccountIndex account, const protocol::AmendOrder& action);
  Refusal act(AccountIndex account, const protocol::CancelAll& action);

  // matching.cpp
  const OpenOrder* find_best(MarketId market, int sign, int64_t limit) const;
  Step plan_step(AccountIndex account, const PlaceOrder& order, const OpenOrder& resting, bool is_liquidation);
  Step plan_fill(AccountIndex account, const PlaceOrder& order, const OpenOrder& resting, int64_t size,
                 bool is_liquidation);
  Leg make_maker_leg(const OpenOrder& resting, int64_t size) const;
  std::optional<CancelReason> match(AccountIndex account, PlaceOrder& order, bool is_liquidation, int64_t& steps_left);
  std::pair<bool, int64_t> simulate_match(AccountIndex account, PlaceOrder order, int64_t step_limit);
  Refusal check_post_only(AccountIndex account, const PlaceOrder& order);
  Refusal check_fill_or_kill(AccountIndex account, const PlaceOrder& order);

  // fees.cpp
  Integer get_fee(MarketId market, int64_t price, int64_t size, int64_t ppm) const;
  Integer sum_volume(const std::map<uint64_t, Integer>& daily_volumes) const;
  protocol::FeeTier get_rates(AccountIndex account, MarketId market) const;
  int64_t get_least_liquidation_ppm(MarketId market) const;
  void add_volume(AccountIndex account, const Integer& notional);

  // pegs.cpp
  Refusal check_peg(const PlaceOrder& order) const;
  std::optional<CancelReason> find_lapse(const OpenOrder& resting) const;
  std::optional<CancelReason> find_violated_term(const PlaceOrder& order) const;
  void resolve_crossed_order(OpenOrder open);
  void match_crossed_pegs();

  // protections.cpp
  Refusal act(AccountIndex account, const protocol::SetMakerProtection& action);
  bool is_protection_tripped(AccountIndex account, const PlaceOrder& order) const;
  int64_t cap_quote_fill(const OpenOrder& resting, int64_t size) const;
  bool count_quote_fill(const OpenOrder& resting, int64_t size);
  void simulate_quote_fill(const OpenOrder& resting, int64_t size);
  void cancel_quotes(AccountIndex account, MarketId market);
  void trim_protections(AccountIndex account);

  // attachments.cpp
  bool is_due_at_entry(const PlaceOrder& attachment, const PlaceOrder& entry) const;
  Refusal check_entry_price(AccountIndex account, const PlaceOrder& entry) const;
  void report_change(AccountIndex account, const protocol::OrderModifiedEvent& event);
  Refusal check_attachments(AccountIndex account, const PlaceOrder& entry) const;
  void add_attachments(AccountIndex account, const PlaceOrder& entry);
  std::vector<OpenOrder> list_attachments(AccountIndex account, ClientOrderId entry_id) const;
  void resize_attachment(OpenOrder open, bool is_unfilled, int64_t size);
  void cover_fill(const Leg& leg, int64_t opened_size);
  void cancel_unfilled_attachments();
  void disarm_attachments(AccountIndex account, MarketId market, int closing_sign);
  void cancel_linked_orders(const OpenOrder& fired);

  // fills.cpp
  protocol::FillEvent apply_fill(const Leg& leg, MarketId market, int64_t price, int64_t size);
  bool would_allow_fill(const Leg& leg, const PlaceOrder& order, int64_t price, int64_t size);
  void book_fill(const Leg& leg, MarketId market, int64_t price, int64_t size);
  void execute_trade(const Leg& maker, const Leg& taker, MarketId market, int64_t price, int64_t size);
  void finish_position(AccountIndex account, MarketId market, int closing_sign);

  // margin.cpp
  Integer get_value(MarketId market, const Integer& price, const Integer& size) const;
  Integer get_notional(AccountIndex account, MarketId market) const;
  Integer get_initial(AccountIndex account, MarketId market, const Integer& lots) const;
  Integer get_initial_at(AccountIndex account, MarketId market, int64_t price, const Integer& lots) const;
  Integer get_initial(AccountIndex account, Group group) const;
  Integer get_profit(AccountIndex account, MarketId market) const;
  Integer get_position_maintenance(AccountIndex account, MarketId market) const;
  Integer get_maintenance_of(MarketId market, Integer notional) const;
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
  int64_t get_band_limit(MarketId market, int sign) const {
    return get_band_limit(market, sign, listings_[market].report);
  }
  int64_t get_band_limit(MarketId market, int sign, int64_t center) const;
  Refusal check_mark(MarketId market, int64_t price) const;
  void expire_recent_marks();
  void update_freeze(MarketId market);
  bool is_trusted(MarketId market) const { return is_fresh(market) && !listings_[market].awaits_report; }
  bool has_final_mark(MarketId market) const;
  int64_t get_lag_tolerance(MarketId market) const;
  bool is_suspended(MarketId market) const;
  bool run_settlement_step(MarketId market);
  void close_settled_markets();

  // moves.cpp
  int64_t get_mark_at_step(MarketId market, int64_t step) const;
  std::optional<int64_t> find_closing_step(AccountIndex account, Group group) const;
  void check_account(AccountIndex account);
  int64_t check_changed_accounts();
  void start_move();
  int64_t find_last_step() const;
  void advance_marks(int64_t step);
  bool continue_move();

  // reviews.cpp
  bool add_to_review_queue(AccountIndex account);
  void queue_review(AccountIndex account);
  void erase_level(AccountIndex account, MarketId market);
  bool discover_accounts();
  void set_levels(AccountIndex account, Group group, const std::vector<MarketId>& markets);
  void review_account(AccountIndex account);
  bool review_accounts();

  // liquidation.cpp
  Integer get_required_equity(AccountIndex account, Group group) const;
  bool is_under_water(AccountIndex account, Group group) const;
  bool needs_backstop(AccountIndex account, Group group) const;
  int64_t get_bankruptcy_price(AccountIndex account, MarketId market) const;
  bool can_liquidate() const { return work_.steps > 0 && work_.liquidation > 0; }
  void charge_valuation(AccountIndex account);
  int64_t get_closing_limit(AccountIndex account, MarketId market) const;
  Integer get_slice(AccountIndex account, MarketId market) const;
  Integer get_equity_at_reports(AccountIndex account, Group group) const;
  bool is_under_water_at_reports(AccountIndex account, Group group) const;
  bool check_safety(AccountIndex account, Group group, Turn turn);
  void sell_slices(AccountIndex account, MarketId market, Turn turn, int64_t& fills_left);
  void liquidate(AccountIndex account, Group group, Turn turn);
  void run_turn(AccountIndex account, Turn turn, const std::function<bool(Group)>& is_selected);
  void run_liquidations();

  // deleveraging.cpp
  Integer get_ranking_equity(AccountIndex account, MarketId market);
  void rank_holders(MarketId market, int sign);
  void expire_rankings();
  void set_hedge_floor(AccountIndex account);
  Integer get_hedge_floor(AccountIndex account, Group group) const;
  void deleverage(AccountIndex account, MarketId market, Turn turn);

  // withdrawals.cpp
  Integer get_held_equity(AccountIndex account, MarketId market) const;
  Integer get_held_loss(AccountIndex account, MarketId market) const;
  Integer get_doubtful_gain(AccountIndex account, MarketId market, int64_t mark, int sign = 1) const;
  Integer get_kept_profit(AccountIndex account, MarketId market) const;
  Integer get_floor(AccountIndex account) const;
  void set_floor(AccountIndex account, const Integer& floor);
  Integer get_spendable_equity(AccountIndex account, Group group) const;
  Integer get_usable_equity(AccountIndex account, Group group) const;
  TradingRefusal get_held_refusal(AccountIndex account) const;
  std::pair<Integer, TradingRefusal> get_free_equity(AccountIndex account, Group group) const;
  Refusal check_removal(AccountIndex account, Group group, const Integer& amount) const;

  // funding.cpp
  Integer get_owed_funding(AccountIndex account, MarketId market) const;
  void deduct_funding(AccountIndex account, MarketId market);
  void pay_funding(AccountIndex account, MarketId market);
  Integer get_free_margin(AccountIndex account) const;
  void record_free_margin(AccountIndex account);
  Integer get_impact_excess(MarketId market, int sign, Integer lots, int64_t& orders_left);
  Integer measure_premium(MarketId market, int64_t& shared_orders);
  void settle_funding_hour(MarketId market);
  void run_funding();

  // triggers.cpp
  Refusal check_trigger_entries(AccountIndex account, int64_t count) const;
  Refusal add_trigger(AccountIndex account, const PlaceOrder& order);
  bool is_due(const OpenOrder& open, int64_t price) const;
  void start_trailing(OpenOrder open);
  void update_trailing_stops(MarketId market);
  bool is_protective(AccountIndex account, const PlaceOrder& order) const;
  bool is_active(MarketId market) const;
  void arm_triggers(AccountIndex account, MarketId market);
  void queue_retry(OpenOrder open);
  void close_position(OpenOrder open);
  void retry_fired_triggers();
  void fire_trigger(AccountIndex account, ClientOrderId id);
  int64_t fire_market_triggers(MarketId market, int64_t max_count);
  bool has_due_trigger(MarketId market) const;
  int64_t fire_large_position_stops(AccountIndex account, MarketId market);
  void fire_large_stops();
  void run_triggers();
  // Skips an order that an earlier one has cancelled or disarmed by closing the position.
  void fire_remaining_trigger(AccountIndex account, ClientOrderId id);
  int64_t run_account_triggers(AccountIndex account, const std::vector<Group>& closing_groups);

  // switches.cpp
  Refusal act(AccountIndex account, const protocol::SetDeadManSwitch& action);
  bool has_switch_fired(AccountIndex account, const PlaceOrder& order) const;
  bool has_switch_expired(AccountIndex account, const PlaceOrder& order) const;
  int64_t cancel_covered_orders(AccountIndex account, std::optional<MarketId> market, protocol::DeadManScope scope);
  void fire_switches();

  // ids.cpp
  Refusal check_id(AccountIndex account, ClientOrderId id) const;
  void use_id(AccountIndex account, ClientOrderId id);
  void block_unused_id(AccountIndex account, ClientOrderId id);
  void expire_blocked_ids();

  // budgets.cpp
  Integer get_collateral(AccountIndex account) const;
  bool can_add_entry(AccountIndex account, int64_t entry_count) const;
  int64_t count_own_steps(AccountIndex account, bool is_check) const;
  int64_t get_step_limit(AccountIndex account, bool is_check) const;
  void charge_steps(AccountIndex account, int64_t step_count, bool is_check);
  void cancel_orders_above(AccountIndex account, const Integer& max_count);
  void reset_idle_settings(AccountIndex account);
  void trim_unbacked_state();
  int64_t get_turn_steps(AccountIndex account, const std::vector<MarketId>& markets) const;
  uint64_t get_retry_deadline(const Integer& required_usd, const Integer& notional) const;

  Bug bug_;
  Rules rules_{protocol::latest_protocol_version};
  Move move_;
  RiskWork work_;
  int64_t last_turn_step_ = INT64_MAX;  // In a turn, the highest `steps_.total` that its trigger orders may reach.
  RiskWork block_work_;                 // What the block began with.
  int64_t turn_position_count_ = 0;  // The positions with a fresh mark that the current group had when its turn began.
  std::deque<AccountIndex> review_queue_;
  bool is_review_behind_ = false;
  std::set<std::pair<int64_t, AccountIndex>> liquidation_queue_;
  std::optional<AccountIndex> interrupted_account_;
  std::map<AccountIndex, Integer> ranking_equities_;
  bool has_settled_market_ = false;
  uint64_t block_count_ = 0;
  uint64_t height_ = 0;
  uint64_t time_ms_ = 0;
  uint64_t previous_block_time_ms_ = 0;
  std::vector<Listing> listings_;
  std::vector<Trader> traders_;
  uint64_t valuation_epoch_ = 1;
  std::vector<std::pair<AccountIndex, MarketId>> emptied_holdings_;
  int64_t next_sequence_ = 0;
  int64_t last_old_sequence_ = 0;  // Orders with a later sequence entered in this block.
  std::map<std::pair<uint64_t, int64_t>, std::pair<AccountIndex, ClientOrderId>>
      fired_triggers_;                                                 // By deadline and sequence.
  std::vector<std::pair<OpenOrder, CancelReason>> unfillable_orders_;  // The end of the block cancels them.
  std::set<std::tuple<uint64_t, AccountIndex, ClientOrderId>> expiries_;
  std::vector<std::tuple<AccountIndex, ClientOrderId, CancelReason>> ended_orders_;  // In this block.
  std::map<AccountIndex, DeferredCancels> deferred_cancels_;
  AccountIndex next_deferred_account_ = 0;
  int64_t bulk_cancels_left_ = 0;                                                       // In this block.
  StepCounts steps_;                                                                    // In this phase of the block.
  std::set<std::tuple<uint64_t, AccountIndex, std::optional<MarketId>>> switch_queue_;  // By deadline.
  std::deque<std::tuple<uint64_t, AccountIndex, ClientOrderId>> blocked_id_queue_;      // By height.
  Integer net_deposits_, fund_, fees_, funding_dust_;
};

}  // namespace tuvalo::reference
