// Money that leaves an account: withdrawals, and transfers to other accounts. Both pass one check.
#pragma once

#include "exchange/state.hpp"

namespace tuvalo::exchange {

// See the functions of the same names in Exchange. `account` and `sender` exist.
[[nodiscard]] TradingResult withdraw(State& state, AccountIndex account, Money amount);
[[nodiscard]] TradingResult transfer(State& state, AccountIndex sender, std::optional<AccountIndex> recipient,
                                     Money amount, Money fee);

// Ends the holds that have lasted `transfer_hold_blocks`.
void expire_transfer_holds(State& state);
void decode_transfer_holds(Decoder& decoder, State& state);

}  // namespace tuvalo::exchange
