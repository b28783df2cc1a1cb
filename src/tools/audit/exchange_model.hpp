// The trading rules by which BlockReplayer recomputes updates. reference/model.hpp describes the functions.
#pragma once

#include <memory>
#include <span>

#include "audit/chain_types.hpp"
#include "reference/state.hpp"

namespace tuvalo::audit {

class ExchangeModel {
 public:
  using AccountIndex = reference::AccountIndex;
  using TradingResult = reference::Refusal;  // empty for a success

  virtual ~ExchangeModel() = default;

  virtual void begin_block(const Block& block) = 0;
  virtual void update_marks() = 0;
  virtual void end_block() = 0;
  virtual void take_collected_fees() = 0;
  // Lists the market if `market` is the count of markets.
  virtual void set_market(MarketId market, const protocol::MarketParameters& parameters) = 0;
  virtual bool set_market_state(MarketId market, protocol::MarketState state, protocol::Price price) = 0;
  virtual TradingResult set_oracle_price(MarketId market, protocol::Price price) = 0;
  // Without `account`, the deposit goes to the insurance fund.
  virtual TradingResult deposit(std::optional<AccountIndex> account, Money amount) = 0;
  virtual TradingResult withdraw(AccountIndex account, Money amount) = 0;
  virtual TradingResult transfer(AccountIndex sender, std::optional<AccountIndex> recipient, Money amount,
                                 Money fee) = 0;
  virtual TradingResult apply(AccountIndex account, const TradingAction& action) = 0;
  virtual std::optional<std::pair<size_t, TradingRefusal>> place_all_or_none(AccountIndex account,
                                                                             std::span<const PlaceOrder> orders) = 0;

  virtual size_t get_market_count() const = 0;
  virtual bool is_resting(AccountIndex account, const protocol::CancelOrder& cancel) const = 0;
  // Whether the rules allow a refusal as `client_order_id_too_old` that the model would not return.
  virtual bool may_be_too_old(AccountIndex account, protocol::ClientOrderId id) const = 0;
  // The fund paid under the rules before version 4, and pays for the bankruptcies that they have left.
  virtual bool may_fund_pay() const { return false; }
  virtual bool is_due_for_backstop(AccountIndex account) const = 0;
  virtual Money get_balance(AccountIndex account) const = 0;
  // Requires that the account has had a fill in `market`.
  virtual PositionUpdate get_position(AccountIndex account, MarketId market) const = 0;

  // The caller clears both.
  virtual std::vector<reference::AccountEvent>& get_events() = 0;
  virtual std::vector<std::pair<MarketId, int64_t>>& get_funding_rates_ppb() = 0;
};

// Makes a model that has the genesis's markets and `account_count` empty accounts.
using ModelFactory = std::unique_ptr<ExchangeModel> (*)(const Genesis& genesis, uint32_t account_count);

std::unique_ptr<ExchangeModel> make_reference_model(const Genesis& genesis, uint32_t account_count);

}  // namespace tuvalo::audit
