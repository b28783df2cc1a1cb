// Each account's holdings, and the cached sum of their valuations.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

const Holding& Model::get_holding(AccountIndex account, MarketId market) const {
  static const Holding empty;
  const auto entry = traders_[account].holdings.find(market);
  return entry == traders_[account].holdings.end() ? empty : entry->second;
}

void Model::set_holding(AccountIndex account, MarketId market, Holding holding) {
  Trader& trader = traders_[account];
  Holding& stored = trader.holdings[market];
  Listing& listing = listings_[market];
  listing.long_lots += std::max<Integer>(holding.size, 0) - std::max<Integer>(stored.size, 0);
  if (holding.size.sign() != stored.size.sign()) {
    listing.holders[stored.size.sign()].erase(account);
    if (holding.size != 0) listing.holders[holding.size.sign()].insert(account);
  }
  if (holding.is_empty()) emptied_holdings_.emplace_back(account, market);
  const bool is_cached = trader.valuation_epoch == valuation_epoch_;
  if (is_cached) trader.valuation.add_valuation(value_holding(account, market), -1);
  stored = std::move(holding);
  if (is_cached) trader.valuation.add_valuation(value_holding(account, market), 1);
}

void Model::erase_empty_holdings() {
  for (const auto& [account, market] : std::exchange(emptied_holdings_, {})) {
    if (get_holding(account, market).is_empty()) traders_[account].holdings.erase(market);
  }
}

Valuation Model::value_holding(AccountIndex account, MarketId market) const {
  const Holding& holding = get_holding(account, market);
  Valuation valuation{.initial = get_initial(account, market, holding.get_exposure()),
                      .position_count = holding.size == 0 ? 0 : 1};
  if (holding.is_isolated) {
    valuation.initial -= get_initial(account, Group(market));
    valuation.isolated_margin = holding.margin;
    valuation.isolated_collateral = std::max<Integer>(holding.margin, 0);
  } else if (holding.size != 0) {
    valuation.profit = get_profit(account, market);
    valuation.maintenance = get_position_maintenance(account, market);
    valuation.held = get_held_equity(account, market);
    valuation.held_loss = get_held_loss(account, market);
    valuation.kept_profit = get_kept_profit(account, market);
  }
  return valuation;
}

const Valuation& Model::get_valuation(AccountIndex account) const {
  const Trader& trader = traders_[account];
  if (std::exchange(trader.valuation_epoch, valuation_epoch_) != valuation_epoch_) {
    trader.valuation = {};
    for (const auto& [market, holding] : trader.holdings)
      trader.valuation.add_valuation(value_holding(account, market), 1);
  }
  return trader.valuation;
}

void Model::Trial::save_account(AccountIndex account) {
  const auto& protections = model_.traders_[account].protections;
  saved_.emplace_back(account, model_.traders_[account].cash, model_.get_holding(account, market_),
                      protections.contains(market_) ? std::optional(protections.at(market_)) : std::nullopt);
}

Model::Trial::~Trial() {
  for (; !saved_.empty(); saved_.pop_back()) {
    auto& [account, cash, holding, protection] = saved_.back();
    if (protection) model_.traders_[account].protections[market_] = *protection;
    model_.traders_[account].cash = std::move(cash);
    model_.set_holding(account, market_, std::move(holding));
  }
}

}  // namespace tuvalo::reference
