// Closes the positions of margin groups, on the book and then by deleveraging, with bounded work per block. No trade is
// worse for a group than its bankruptcy price or the price band around the mark, and none follows once it is safe.
#pragma once

#include <absl/functional/function_ref.h>

#include "exchange/state.hpp"

namespace tuvalo::exchange {

// Groups of one account: the market of each isolated position in ascending order, then nothing for the cross positions.
using GroupList = boost::container::small_vector<std::optional<MarketId>, 4>;

// Returns the step of the current move at which a group must close, if there is one.
using ClosingStepFinder = absl::FunctionRef<std::optional<int64_t>(std::optional<MarketId>)>;

// The fixed cost of one turn of `account`, in the units of `liquidation_work_per_block`.
inline int64_t compute_turn_work(const Account& account) { return 4 + account.open_position_count; }

// Fires the account's due trigger orders, and then reduces the groups that `list_groups` returns. Unless the block's
// budget ends first, none of them must close at the current step any more.
void close_groups(State& state, AccountIndex index, absl::FunctionRef<GroupList()> list_groups,
                  ClosingStepFinder find_closing_step);

// Closes the groups of `State::inherited_bankruptcies` that have a fresh mark, whatever work that takes.
void close_inherited_bankruptcies(State& state);

// Liquidates the accounts under water, worst first.
void run_liquidations(State& state);

}  // namespace tuvalo::exchange
