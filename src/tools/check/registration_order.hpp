// The order in which a devnet's traders got their accounts.
//
// A devnet sends registrations in index order, but one that an overloaded validator refuses is sent again and lands in
// a later block. Each trader's first update in the histories links to the block of its registration.
#pragma once

#include "load/history.hpp"
#include "util/task_runner.hpp"

namespace tuvalo::check {

// Reads the files again, so `histories` do not advance. A trader without an update comes last: no result depends on it.
[[nodiscard]] Result<std::vector<uint32_t>> find_registration_order(std::span<const load::HistoryReader> histories,
                                                                    uint32_t trader_count, WorkerPool& pool);

}  // namespace tuvalo::check
