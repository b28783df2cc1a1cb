#include "load/upgrade_model.hpp"

#include <map>

#include "exchange/exchange.hpp"
#include "frozen/exchange/exchange.hpp"

namespace tuvalo::load {

using namespace protocol;

namespace {

class UpgradeModel final : public audit::ExchangeModel {
 public:
  UpgradeModel(const Genesis& genesis, uint32_t account_count) {
    for (const MarketParameters& parameters : genesis.markets) set_market(get_market_count(), parameters);
    for (uint32_t count = 0; count < account_count; ++count) std::get<FrozenExchange>(exchange_).add_account();
  }

  void begin_block(const Block& block) override {
    auto* old_exchange = std::get_if<FrozenExchange>(&exchange_);
    if (old_exchange != nullptr && block.version <= last_frozen_version) {
      old_exchange->begin_block(block.height.value, block.time_ms, block.version);
    } else {
      if (old_exchange != nullptr) {
        old_exchange->set_version(last_frozen_version);
        exchange_ = decode_trusted<exchange::Exchange>(encode(*old_exchange)).value();
      }
      std::get<exchange::Exchange>(exchange_).set_version(block.version);
      std::get<exchange::Exchange>(exchange_).begin_block(block.height.value, block.time_ms);
    }
    take_events();
  }

  void update_marks() override {
    if (auto* live_exchange = std::get_if<exchange::Exchange>(&exchange_)) live_exchange->update_marks();
    take_events();
  }

  void end_block() override {
    std::visit([](auto& exchange) { exchange.end_block(); }, exchange_);
    take_events();
    for (size_t market = 0; market < funding_times_ms_.size(); ++market) {
      const MarketStatus status =
          std::visit([&](auto& exchange) { return exchange.get_market_status(market); }, exchange_);
      if (std::exchange(funding_times_ms_[market], status.funding_time_ms) != status.funding_time_ms)
        funding_rates_ppb_.emplace_back(market, status.funding_rate_ppb);
    }
  }

  void take_collected_fees() override {
    std::visit([](auto& exchange) { exchange.take_collected_fees(); }, exchange_);
  }

  void set_market(MarketId market, const MarketParameters& parameters) override {
    const bool is_new = market == get_market_count();
    const auto change_market = [&](auto& exchange) {
      return is_new ? exchange.add_market(parameters).has_value()
                    : exchange.update_market(market, parameters).has_value();
    };
    if (!std::visit(change_market, exchange_))
      throw std::runtime_error(fmt::format("market {} has invalid parameters", parameters.name));
    if (is_new) funding_times_ms_.push_back(0);
  }

  bool set_market_state(MarketId market, MarketState state, Price price) override {
    return std::visit([&](auto& exchange) { return exchange.set_market_state(market, state, price).has_value(); },
                      exchange_);
  }
  TradingResult set_oracle_price(MarketId market, Price price) override {
    return run_step([&](auto& exchange) { return exchange.set_oracle_price(market, price); });
  }
  TradingResult deposit(std::optional<AccountIndex> account, Money amount) override {
    return run_step([&](auto& exchange) {
      return account ? exchange.deposit(*account, amount) : exchange.deposit_to_insurance_fund(amount);
    });
  }
  TradingResult withdraw(AccountIndex account, Money amount) override {
    return run_step([&](auto& exchange) { return exchange.withdraw(account, amount); });
  }
  TradingResult transfer(AccountIndex sender, std::optional<AccountIndex> recipient, Money amount, Money fee) override {
    auto* live_exchange = std::get_if<exchange::Exchange>(&exchange_);
    if (live_exchange == nullptr) throw std::runtime_error("a history holds a transfer before protocol version 4");
    return run_step([&](auto& /*exchange*/) { return live_exchange->transfer(sender, recipient, amount, fee); });
  }
  TradingResult apply(AccountIndex account, const TradingAction& action) override {
    return run_step([&](auto& exchange) { return exchange.apply(account, action); });
  }

  std::optional<std::pair<size_t, TradingRefusal>> place_all_or_none(AccountIndex account,
                                                                     std::span<const PlaceOrder> orders) override {
    auto* live_exchange = std::get_if<exchange::Exchange>(&exchange_);
    if (live_exchange == nullptr)
      throw std::runtime_error("a history holds an atomic bundle before protocol version 4");
    const auto result = live_exchange->place_all_or_none(account, orders);
    take_events();
    return result ? std::nullopt : std::optional(std::pair(result.error().index, result.error().refusal));
  }

  size_t get_market_count() const override { return funding_times_ms_.size(); }
  bool is_resting(AccountIndex account, const CancelOrder& cancel) const override {
    return std::get<exchange::Exchange>(exchange_).is_resting(account, cancel);
  }
  bool may_be_too_old(AccountIndex /*account*/, ClientOrderId /*id*/) const override { return false; }
  bool may_fund_pay() const override {
    const auto* live_exchange = std::get_if<exchange::Exchange>(&exchange_);
    return live_exchange == nullptr || live_exchange->has_inherited_bankruptcies();
  }
  // That check is of the rules themselves.
  bool is_due_for_backstop(AccountIndex /*account*/) const override { return false; }
  Money get_balance(AccountIndex account) const override {
    return std::visit([&](const auto& exchange) { return exchange.get_balance(account); }, exchange_);
  }
  PositionUpdate get_position(AccountIndex account, MarketId market) const override {
    return positions_.at({account, market});
  }

  std::vector<reference::AccountEvent>& get_events() override { return events_; }
  std::vector<std::pair<MarketId, int64_t>>& get_funding_rates_ppb() override { return funding_rates_ppb_; }

 private:
  using FrozenExchange = frozen::exchange::Exchange;

  TradingResult run_step(const auto& step) {
    const Result<void, TradingRefusal> result = std::visit(step, exchange_);
    take_events();
    return result ? TradingResult() : result.error();
  }

  void take_events() {
    const auto take = [&](auto& exchange) {
      for (const auto& [account, event] : exchange.get_events()) {
        events_.push_back({account, event});
        if (const auto* fill = std::get_if<FillEvent>(&event))
          positions_[{account, fill->market}] = {fill->market, fill->position_size, fill->entry_notional};
      }
      exchange.clear_events();
    };
    std::visit(take, exchange_);
  }

  std::variant<FrozenExchange, exchange::Exchange> exchange_;
  std::vector<uint64_t> funding_times_ms_;  // by market
  std::map<std::pair<AccountIndex, MarketId>, PositionUpdate> positions_;
  std::vector<reference::AccountEvent> events_;
  std::vector<std::pair<MarketId, int64_t>> funding_rates_ppb_;
};

}  // namespace

std::unique_ptr<audit::ExchangeModel> make_upgrade_model(const Genesis& genesis, uint32_t account_count) {
  return std::make_unique<UpgradeModel>(genesis, account_count);
}

}  // namespace tuvalo::load
