#include "frozen/exchange/views.hpp"

#include "frozen/exchange/margin.hpp"

namespace tuvalo::frozen::exchange {
namespace {

Wide compute_equity(const State& state, const Account& account) {
  Wide equity = account.cash;
  for (const Position& position : account.positions) {
    equity += compute_position_margins(state.markets[position.market], position).equity;
  }
  return equity;
}

}  // namespace

Wide compute_balance(const Account& account) {
  Wide balance = account.cash;
  if (account.isolated_margin_count == 0) return balance;
  for (const Position& position : account.positions) balance += position.isolated_margin;
  return balance;
}

Totals compute_totals(const State& state) {
  const Treasury& treasury = state.treasury;
  Totals totals{0, treasury.insurance_fund, treasury.fees, treasury.bad_debt, treasury.net_deposits};
  Wide remainders = treasury.funding_remainder;
  for (AccountIndex index = 0; index < state.accounts.get_count(); ++index) {
    totals.equity += compute_equity(state, state.accounts[index]);
    for (const Position& position : state.accounts[index].positions) {
      const Market& market = state.markets[position.market];
      remainders += compute_unsettled_funding(market, position) * ppb_scale - compute_exact_funding(market, position);
    }
  }
  totals.insurance_fund += remainders / ppb_scale;
  return totals;
}

}  // namespace tuvalo::frozen::exchange
