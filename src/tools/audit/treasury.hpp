// The money that belongs to no account: the insurance fund, each market's use of it, and bad debt.
#pragma once

#include <map>

#include "audit/margin_model.hpp"

namespace tuvalo::audit {

struct Treasury {
  Int128 fund = 0;
  Int128 bad_debt = 0;
  Int128 funding_remainder = 0;  // In 10^-9 micro-USD.
  Int128 min_net_deposits = 0;   // As if the validators had taken every fee.
  std::map<MarketId, Int128> drawn_amounts{};

  // Returns the rest of `amount`.
  Int128 repay_debt(Int128 amount) {
    const Int128 repayment = std::clamp<Int128>(amount, 0, bad_debt);
    bad_debt -= repayment;
    return amount - repayment;
  }

  // A negative `amount` is a payment by the fund.
  void add_to_fund(MarketId market, Int128 amount) {
    fund += repay_debt(amount);
    drawn_amounts[market] = std::max<Int128>(drawn_amounts[market] - amount, 0);
  }

  void round_funding(Int128 exact_funding) {
    if (exact_funding == 0) return;
    funding_remainder += divide_ceiling(exact_funding, ppb_scale) * ppb_scale - exact_funding;
    fund += repay_debt(funding_remainder / ppb_scale);
    funding_remainder %= ppb_scale;
  }

  void collect_fee(const FillEvent& fill) {
    if (fill.type == FillType::liquidation) return add_to_fund(fill.market, fill.fee);
    min_net_deposits -= repay_debt(fill.fee);
  }
};

}  // namespace tuvalo::audit
