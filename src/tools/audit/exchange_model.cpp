#include "audit/exchange_model.hpp"

#include "reference/model.hpp"

namespace tuvalo::audit {
namespace {

class ReferenceModel final : public ExchangeModel {
 public:
  ReferenceModel(const Genesis& genesis, uint32_t account_count) : model_(genesis.markets, account_count) {}

  void begin_block(const Block& block) override {
    model_.set_version(block.version);
    model_.begin_block(block.height.value, block.time_ms);
  }
  void update_marks() override { model_.update_marks(); }
  void end_block() override { model_.end_block(); }
  void take_collected_fees() override { model_.take_collected_fees(); }
  void set_market(MarketId market, const protocol::MarketParameters& parameters) override {
    market == model_.get_market_count() ? model_.add_market(parameters) : model_.update_market(market, parameters);
  }
  bool set_market_state(MarketId market, protocol::MarketState state, protocol::Price price) override {
    return model_.set_market_state(market, state, price.value);
  }
  TradingResult set_oracle_price(MarketId market, protocol::Price price) override {
    return model_.set_oracle_price(market, price.value);
  }
  TradingResult deposit(std::optional<AccountIndex> account, Money amount) override {
    return model_.deposit(account, amount.value);
  }
  TradingResult withdraw(AccountIndex account, Money amount) override { return model_.withdraw(account, amount.value); }
  TradingResult transfer(AccountIndex sender, std::optional<AccountIndex> recipient, Money amount, Money fee) override {
    return model_.transfer(sender, recipient, amount.value, fee.value);
  }
  TradingResult apply(AccountIndex account, const TradingAction& action) override {
    return model_.apply(account, action);
  }
  std::optional<std::pair<size_t, TradingRefusal>> place_all_or_none(AccountIndex account,
                                                                     std::span<const PlaceOrder> orders) override {
    return model_.place_all_or_none(account, orders);
  }

  size_t get_market_count() const override { return model_.get_market_count(); }
  bool is_resting(AccountIndex account, const protocol::CancelOrder& cancel) const override {
    return model_.is_resting(account, cancel);
  }
  bool may_be_too_old(AccountIndex account, protocol::ClientOrderId id) const override {
    return model_.may_be_too_old(account, id);
  }
  bool is_due_for_backstop(AccountIndex account) const override { return model_.is_due_for_backstop(account); }
  Money get_balance(AccountIndex account) const override { return reference::to_money(model_.get_balance(account)); }
  PositionUpdate get_position(AccountIndex account, MarketId market) const override {
    const reference::Holding& holding = model_.get_holding(account, market);
    return {market, Size(static_cast<int64_t>(holding.size)), reference::to_money(holding.entry_notional)};
  }

  std::vector<reference::AccountEvent>& get_events() override { return model_.events; }
  std::vector<std::pair<MarketId, int64_t>>& get_funding_rates_ppb() override { return model_.funding_rates_ppb; }

 private:
  reference::Model model_;
};

}  // namespace

std::unique_ptr<ExchangeModel> make_reference_model(const Genesis& genesis, uint32_t account_count) {
  return std::make_unique<ReferenceModel>(genesis, account_count);
}

}  // namespace tuvalo::audit
