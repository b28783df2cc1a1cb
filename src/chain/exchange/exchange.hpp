// The perpetual futures exchange: order books, margin, funding and liquidation as one deterministic state machine.
// It uses integers only and reads no clock, so equal calls give equal events and an equal encoding on every host.
// It knows accounts by dense index; keys, signatures and oracle aggregation belong to the caller.
//
// For each block call begin_block(), then set the prices and call update_marks(), then any deposits and actions in
// order, then end_block(), and read get_events(). Encode only between end_block() and the next begin_block(). Const
// functions may run concurrently.
#pragma once

#include <memory>
#include <span>

#include "exchange/limits.hpp"
#include "protocol/trading.hpp"
#include "protocol/version.hpp"

namespace tuvalo::exchange {

using AccountIndex = uint32_t;
using TradingResult = Result<void, protocol::TradingRefusal>;

// The two sides of a trade are adjacent events, the maker's (or the deleveraged account's) first.
struct AccountEvent {
  AccountIndex account = 0;
  protocol::TradingEvent event;
  bool operator==(const AccountEvent&) const = default;
};

struct PendingAction {
  AccountIndex account = 0;
  const protocol::TradingAction* action = nullptr;
};

// The order at `index` of a list was refused, so none of the list was placed.
struct PlacementFailure {
  size_t index = 0;
  protocol::TradingRefusal refusal{};
  bool operator==(const PlacementFailure&) const = default;
};

// How many actions to pass to Exchange::prefetch() at a time.
inline constexpr size_t prefetch_batch_size = 32;

// Where the money is. Always: equity + insurance_fund + fees - bad_debt = net_deposits.
struct Totals {
  __int128 equity = 0;
  __int128 insurance_fund = 0;
  __int128 fees = 0;
  __int128 bad_debt = 0;
  __int128 net_deposits = 0;  // Deposits, including those to the fund, minus withdrawals and taken fees.
  bool operator==(const Totals&) const = default;
};

// The work of one block on the groups at risk. A chain always uses these values. Smaller ones let a small state
// reach every path of a long cascade.
struct CascadeLimits {
  int64_t discovery_work = discovery_work_per_block;
  int64_t review_work = review_work_per_block;
  int64_t liquidation_work = liquidation_work_per_block;
  int64_t liquidation_steps = liquidation_match_steps_per_block;
};

// Returns an error that names the first invalid field.
[[nodiscard]] Result<> validate_market_parameters(const protocol::MarketParameters& parameters);

struct State;

class Exchange {
 public:
  Exchange();
  Exchange(const Exchange& other);
  Exchange(Exchange&& other) noexcept;
  Exchange& operator=(Exchange other) noexcept;
  ~Exchange();

  // Selects the rules and the encoding. Call it between blocks. A new exchange has the latest version, and a decoded
  // one the version of its encoding.
  void set_version(protocol::ProtocolVersion version);

  // Returns the next index, starting at 0.
  AccountIndex add_account();
  [[nodiscard]] Result<protocol::MarketId> add_market(const protocol::MarketParameters& parameters);
  // The name, tick and lot cannot change. The market's insurance budget starts anew.
  [[nodiscard]] Result<> update_market(protocol::MarketId market, const protocol::MarketParameters& parameters);
  // Call it inside a block. `settled` is final, and closes every position at `settlement_price`, or at the last report
  // if that is zero. `delisted` and `paused` may announce such a price. `trading` requires a `settlement_price` of
  // zero.
  [[nodiscard]] Result<> set_market_state(protocol::MarketId market, protocol::MarketState market_state,
                                          protocol::Price settlement_price = {});
  // The error that set_market_state() would return.
  [[nodiscard]] Result<> check_market_state(protocol::MarketId market, protocol::MarketState market_state,
                                            protocol::Price settlement_price) const;

  // Discards the previous block's events, fires expired dead-man switches and cancels expired orders. `height` and
  // `time_ms` never decrease.
  void begin_block(uint64_t height, uint64_t time_ms, const CascadeLimits& limits = {});
  // Does a bounded amount of funding, liquidation and trigger work. The rest waits for the next block.
  void end_block();

  // Reports a price, fresh as of this block's time. Repeat an unchanged price to keep it fresh. A paused market refuses
  // any other price.
  [[nodiscard]] TradingResult set_oracle_price(protocol::MarketId market, protocol::Price price);
  // Moves all marks together to the reported prices, and closes on the way each group that they would bankrupt. If that
  // exceeds the block's work, later calls continue it.
  void update_marks();
  [[nodiscard]] TradingResult deposit(AccountIndex account, protocol::Money amount);
  [[nodiscard]] TradingResult withdraw(AccountIndex account, protocol::Money amount);
  // Moves `amount` within the limits of withdraw(). `recipient` is another account, or empty if it does not exist. It
  // pays `fee`, which is at most `amount`.
  [[nodiscard]] TradingResult transfer(AccountIndex sender, std::optional<AccountIndex> recipient,
                                       protocol::Money amount, protocol::Money fee = {});
  [[nodiscard]] TradingResult deposit_to_insurance_fund(protocol::Money amount);
  // A refusal emits no event. Events for other accounts (makers) may be among those of a success.
  // `keeps_hashed_ids` is protocol::is_id_keeping_stream() of the action's stream. `key_id` identifies its signer for
  // disarm_switches().
  [[nodiscard]] TradingResult apply(AccountIndex account, const protocol::TradingAction& action,
                                    bool keeps_hashed_ids = false, uint64_t key_id = 0);
  // Disarms the dead-man switches of `account` that were last set with `key_id`.
  void disarm_switches(AccountIndex account, uint64_t key_id);
  // Places all of `orders`, with one event each, or none. Each is checked with those before it in the book. They must
  // be post-only and have no trigger.
  [[nodiscard]] Result<void, PlacementFailure> place_all_or_none(AccountIndex account,
                                                                 std::span<const protocol::PlaceOrder> orders,
                                                                 bool keeps_hashed_ids = false);
  // Whether `cancel` names an open order in a book.
  bool is_resting(AccountIndex account, const protocol::CancelOrder& cancel) const;
  // Loads what the next actions will read into the processor's cache, all at once instead of one miss after another.
  // It is optional, accepts invalid actions, and changes no result.
  void prefetch(std::span<const PendingAction> actions) const;
  // The same for the reads of an existing account.
  void prefetch_account(AccountIndex account) const;
  // The same for their views. Pass about 16 accounts.
  void prefetch_views(std::span<const AccountIndex> accounts) const;
  // Removes and returns the trading fees collected since the last call. Fees that repaid bad debt are not among them.
  protocol::Money take_collected_fees();

  // The events since begin_block() or clear_events(), in order. Any non-const call invalidates the span.
  std::span<const AccountEvent> get_events() const;
  // For a caller that takes the events after each action, while they are in the cache.
  void clear_events();

  uint32_t get_account_count() const;
  size_t get_market_count() const;
  // These require an existing `market` or `account`.
  const protocol::MarketParameters& get_market_parameters(protocol::MarketId market) const;
  protocol::MarketStatus get_market_status(protocol::MarketId market) const;
  protocol::Money get_balance(AccountIndex account) const;
  // The view without `open_orders`, whose cost does not depend on the number of orders.
  protocol::AccountView get_account_summary(AccountIndex account) const;
  protocol::AccountView get_account_view(AccountIndex account) const;
  size_t get_open_order_count(AccountIndex account) const;
  std::vector<protocol::OpenOrderView> list_open_orders(AccountIndex account) const;
  // Those of `ids` that are open, in the same order.
  std::vector<protocol::OpenOrderView> find_open_orders(AccountIndex account,
                                                        std::span<const protocol::ClientOrderId> ids) const;
  // The ids, unsorted, of the orders that are no longer open although their events are still to come: the resting
  // orders cancelled above `after_height`, and all trigger orders. Every other change of an open order has an event
  // with its id in the same block.
  std::vector<protocol::ClientOrderId> list_deferred_cancels(AccountIndex account, uint64_t after_height) const;
  size_t get_used_id_run_count(AccountIndex account) const;
  // The first and last id of each run of remembered client order ids.
  std::vector<std::pair<protocol::ClientOrderId, protocol::ClientOrderId>> list_used_id_runs(
      AccountIndex account) const;
  // Cross equity plus isolated margin, never negative. It backs the account's state and its share of a block's work.
  protocol::Money get_collateral(AccountIndex account) const;
  // The work that the account's actions caused since begin_block(), refused or not. A plain action costs 1, and so does
  // each resting order that it visits or cancels in bulk.
  uint32_t get_block_work(AccountIndex account) const;

  uint64_t get_resting_order_count() const;
  protocol::Money get_insurance_fund() const;
  protocol::Money get_bad_debt() const;
  // Whether an account that the rules before version 4 left bankrupt has yet to be written off.
  bool has_inherited_bankruptcies() const;
  // Visits every account.
  Totals compute_totals() const;

  void encode_to(Encoder& encoder) const;
  // Fails `decoder` unless the state is canonical, within limits, and conserves positions and money.
  void decode_from(Decoder& decoder);
  // SHA-256 of the encoding.
  FixedBytes<32> compute_state_hash() const;

  // For tests that count work.
  const State& get_state() const { return *state_; }

 private:
  std::unique_ptr<State> state_;
};

}  // namespace tuvalo::exchange
