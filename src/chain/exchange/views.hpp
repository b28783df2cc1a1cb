// Read-only reports of the state. They use no cache, so they may run concurrently.
#pragma once

#include "exchange/state.hpp"

namespace tuvalo::exchange {

Wide compute_balance(const Account& account);
protocol::AccountView make_account_summary(const State& state, AccountIndex account);
std::vector<protocol::OpenOrderView> list_open_orders(const State& state, AccountIndex account);
std::vector<protocol::OpenOrderView> find_open_orders(const State& state, AccountIndex account,
                                                      std::span<const ClientOrderId> ids);
std::vector<ClientOrderId> list_deferred_cancels(const State& state, AccountIndex account, uint64_t after_height);
// Also counts, as part of the fund, the rounding remainders that unsettled funding will pay into it.
Totals compute_totals(const State& state);

}  // namespace tuvalo::exchange
