// The insurance fund pays nobody. This check reads only the updates, so it holds even if the engine and the reference
// model share a wrong rule.
#pragma once

#include <span>

#include "audit/history.hpp"

namespace tuvalo::audit {

// Describes the first negative fee or write-off.
std::optional<std::string> find_fund_payment(std::span<const UpdateRecord* const> updates);

}  // namespace tuvalo::audit
