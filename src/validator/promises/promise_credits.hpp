// Bounds what a leader may have to carry itself. A promise holds one credit until its order is in a lane. An order
// that the leader had to carry leaves a debt, so a trader who skips its ingress uses up only its own credit.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "promises/promised_orders.hpp"

namespace tuvalo::promises {

class PromiseCredits {
 public:
  // A payer may hold as many credits as remain for the others, less its debt.
  [[nodiscard]] bool take_credit(Instant now, const PayerId& payer);
  void return_credits(Instant now, const CreditReturn& returned);
  void forget_idle_payers(Instant now);

 private:
  struct Payer {
    int64_t held_count = 0;
    Instant debt_end_time = Instant::min();
  };

  boost::unordered_flat_map<PayerId, Payer, FixedBytesHash> payers_;
  int64_t held_count_ = 0;
};

}  // namespace tuvalo::promises
