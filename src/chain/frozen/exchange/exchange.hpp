// The perpetual futures exchange: order books, margin, funding and liquidation as one deterministic state machine.
// It uses integers only and reads no clock, so equal calls give equal events and an equal encoding on every host.
// It knows accounts by dense index; keys, signatures and oracle aggregation belong to the caller.
//
// For each block call begin_block(), then any prices, transfers and actions in order, then end_block(), and read
// get_events(). Encode only between end_block() and the next begin_block(). Const functions may run concurrently.
#pragma once

#include <memory>
#include <span>

#include "protocol/trading.hpp"

namespace tuvalo::frozen::exchange {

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

  // Returns the next index, starting at 0.
  AccountIndex add_account();
  [[nodiscard]] Result<protocol::MarketId> add_market(const protocol::MarketParameters& parameters);
  // The name, tick and lot cannot change. The market's insurance budget starts anew.
  [[nodiscard]] Result<> update_market(protocol::MarketId market, const protocol::MarketParameters& parameters);
  // Call it inside a block of version 2 or later. `settled` is final, and closes every position at `settlement_price`,
  // or at the last mark if that is zero. From version 3, `delisted` may announce such a price. The other states require
  // a `settlement_price` of zero.
  [[nodiscard]] Result<> set_market_state(protocol::MarketId market, protocol::MarketState market_state,
                                          protocol::Price settlement_price = {});
  // The error that set_market_state() would return.
  [[nodiscard]] Result<> check_market_state(protocol::MarketId market, protocol::MarketState market_state,
                                            protocol::Price settlement_price) const;

  // Converts the state to the rules and the encoding of `version`, which may not decrease.
  void set_version(protocol::ProtocolVersion version);
  // Discards the previous block's events and fires expired dead-man switches. `version` selects the rules.
  // No argument may decrease.
  void begin_block(uint64_t height, uint64_t time_ms,
                   protocol::ProtocolVersion version = protocol::last_frozen_version);
  // Does a bounded amount of funding, liquidation and trigger work. The rest waits for the next block.
  void end_block();

  // Sets the mark, fresh as of this block's time. Repeat an unchanged price to keep it fresh. A paused market refuses
  // any other price.
  [[nodiscard]] TradingResult set_oracle_price(protocol::MarketId market, protocol::Price price);
  [[nodiscard]] TradingResult deposit(AccountIndex account, protocol::Money amount);
  [[nodiscard]] TradingResult withdraw(AccountIndex account, protocol::Money amount);
  [[nodiscard]] TradingResult deposit_to_insurance_fund(protocol::Money amount);
  // A refusal emits no event. Events for other accounts (makers) may be among those of a success.
  // `keeps_hashed_ids` is protocol::is_id_keeping_stream() of the action's stream.
  [[nodiscard]] TradingResult apply(AccountIndex account, const protocol::TradingAction& action,
                                    bool keeps_hashed_ids = false);
  // Loads what the next actions will read into the processor's cache, all at once instead of one miss after another.
  // It is optional, accepts invalid actions, and changes no result.
  void prefetch(std::span<const PendingAction> actions) const;
  // The same for the reads of an existing account.
  void prefetch_account(AccountIndex account) const;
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
  // Cross equity plus isolated margin, never negative. It backs the account's state and its share of a block's work.
  protocol::Money get_collateral(AccountIndex account) const;
  // The work that the account's actions caused since begin_block(), refused or not. A plain action costs 1, and so does
  // each resting order that it visits or cancels in bulk.
  uint32_t get_block_work(AccountIndex account) const;

  protocol::Money get_insurance_fund() const;
  protocol::Money get_bad_debt() const;

  void encode_to(Encoder& encoder) const;
  // Fails `decoder` unless the state is canonical, within limits, and conserves positions and money.
  void decode_from(Decoder& decoder);

  // For tests that count work.
  const State& get_state() const { return *state_; }

 private:
  std::unique_ptr<State> state_;
};

}  // namespace tuvalo::frozen::exchange
