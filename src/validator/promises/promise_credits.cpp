#include "promises/promise_credits.hpp"

namespace tuvalo::promises {

// So in the long run a leader carries 200 orders a second for one payer.
constexpr Duration debt_per_carried_order = 5ms;

bool PromiseCredits::take_credit(Instant now, const PayerId& payer) {
  if (held_count_ >= max_credit_count) return false;
  Payer& entry = payers_[payer];
  const int64_t debt_count = entry.debt_end_time > now ? (entry.debt_end_time - now) / debt_per_carried_order : 0;
  if (entry.held_count + 2 * debt_count >= max_credit_count - held_count_) return false;
  ++entry.held_count;
  ++held_count_;
  return true;
}

void PromiseCredits::return_credits(Instant now, const CreditReturn& returned) {
  Payer& entry = payers_.at(returned.payer);
  entry.held_count -= returned.order_count;
  held_count_ -= returned.order_count;
  if (!returned.is_carried) return;
  entry.debt_end_time = std::max(entry.debt_end_time, now) + debt_per_carried_order * returned.order_count;
}

void PromiseCredits::forget_idle_payers(Instant now) {
  erase_if(payers_,
           [now](const auto& entry) { return entry.second.held_count == 0 && entry.second.debt_end_time <= now; });
}

}  // namespace tuvalo::promises
