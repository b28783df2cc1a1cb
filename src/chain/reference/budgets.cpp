// What an account's collateral backs: its state and its match steps.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

Integer Model::get_collateral(AccountIndex account) const {
  return std::max<Integer>(get_equity(account, Group()), 0) + get_valuation(account).isolated_collateral;
}

bool Model::can_add_entry(AccountIndex account, int64_t entry_count) const {
  const Integer collateral = get_collateral(account);
  return entry_count < (collateral == 0 ? 2 : 16 + collateral / 1'000'000);
}

// The steps that no other account can use up.
int64_t Model::count_own_steps(AccountIndex account, bool is_check) const {
  const Integer collateral_usd = get_collateral(account) / 1'000'000;
  const bool has_full_share = steps_.own < 4'096 && (!is_check || steps_.own_check < 65'536);
  const Integer step_count = has_full_share ? std::min<Integer>(64 + collateral_usd / 25, 1'024)
                                            : std::min<Integer>(8 + collateral_usd / 100'000, 64);
  const Trader& trader = traders_[account];
  return std::max<int64_t>(
      static_cast<int64_t>(step_count) - (trader.step_block == block_count_ ? trader.own_step_count : 0), 0);
}

// `is_check` selects the steps of a fill-or-kill check.
int64_t Model::get_step_limit(AccountIndex account, bool is_check) const {
  int64_t shared_count = steps_.shared < 8'192 ? 8'192 : 0;
  if (is_check) shared_count = std::clamp<int64_t>(16'384 - steps_.check, 0, shared_count);
  return std::max<int64_t>(std::min(count_own_steps(account, is_check) + shared_count, last_turn_step_ - steps_.total),
                           1);
}

// 16 steps, and one for each 25 USD of the account's positions in `markets`.
int64_t Model::get_turn_steps(AccountIndex account, const std::vector<MarketId>& markets) const {
  Integer notional;
  for (const MarketId market : markets) notional += get_notional(account, market);
  return 16 + static_cast<int64_t>(std::min<Integer>(notional / 25'000'000, 65'536));
}

void Model::charge_steps(AccountIndex account, int64_t step_count, bool is_check) {
  if (step_count == 0) return;
  const int64_t own_count = std::min(step_count, count_own_steps(account, is_check));
  Trader& trader = traders_[account];
  if (std::exchange(trader.step_block, block_count_) != block_count_) trader.own_step_count = 0;
  trader.own_step_count += own_count;
  (is_check ? steps_.own_check : steps_.own) += own_count;
  (is_check ? steps_.check : steps_.shared) += step_count - own_count;
  if (!is_check) steps_.total += step_count;
}

// A notional of `required_usd` gets another attempt in every block, and a smaller one proportionally later.
uint64_t Model::get_retry_deadline(const Integer& required_usd, const Integer& notional) const {
  return height_ +
         static_cast<int64_t>(std::min<Integer>(required_usd * 1'000'000 / std::max<Integer>(notional, 1), 16'384));
}

// Cancels each kind of order of which the account has more than `max_count`, protective orders aside.
void Model::cancel_orders_above(AccountIndex account, const Integer& max_count) {
  for (const bool cancels_triggers : {false, true}) {
    if (count_orders(account, cancels_triggers) <= max_count) continue;
    const auto is_selected = [&](const PlaceOrder& order) {
      return is_trigger(order) == cancels_triggers && !is_protective(account, order);
    };
    const auto& orders = cancels_triggers ? traders_[account].triggers : traders_[account].resting_orders;
    if (std::ranges::count_if(orders, [&](const auto& entry) { return is_selected(entry.second.order); }) <= max_count)
      continue;
    const bool has_entries = std::ranges::any_of(orders, [](const auto& entry) { return entry.second.is_unfilled; });
    cancel_where(account, CancelReason::insufficient_collateral,
                 [&](const PlaceOrder& order) { return is_selected(order) || (has_entries && !is_trigger(order)); });
  }
}

void Model::reset_idle_settings(AccountIndex account) {
  const Trader& trader = traders_[account];
  Integer kept_count = 16 + 4 * (get_collateral(account) / 1'000'000);
  for (const auto& [market, holding] : trader.holdings) {
    const auto is_in_market = [&, id = market](const auto& entry) { return entry.second.order.market == id; };
    if (!holding.has_settings() || holding.size != 0 || has_resting_order(account, market) ||
        std::ranges::any_of(trader.triggers, is_in_market))
      continue;
    kept_count -= 1;
    if (kept_count >= 0) continue;
    set_holding(account, market, {});
    report_settings(account, market);
  }
}

// Each account has its turn once in 1,024 blocks.
void Model::trim_unbacked_state() {
  for (AccountIndex account = height_ % 1'024; account < traders_.size(); account += 1'024) {
    reset_idle_settings(account);
    trim_protections(account);
    if (get_collateral(account) < 1'000'000 && get_valuation(account).position_count == 0)
      cancel_orders_above(account, 0);
  }
}

}  // namespace tuvalo::reference
