// What each trader is guaranteed against forced closes and other traders' orders, as conditions on views and events. It
// knows no rule of the engine or of the reference model, and only bounds the marks and the margins.
#pragma once

#include "exchange/promise_checker_testing.hpp"

namespace tuvalo::exchange::promises {

// Returns the violated guarantees. `floors` has, for each account, the most that a pause can keep of its cross equity.
// `has_funding` is true if `step` charged any.
std::set<std::string> check_guarantees(const Step& step, std::span<const protocol::Money> floors, bool has_funding);

// Requires that `exchange` has just refused `order` with `post_only_would_cross`. It sends the order to a copy as an
// `ioc`, which must meet an order that can fill.
[[nodiscard]] Result<> check_post_only_refusal(Exchange exchange, AccountIndex account, protocol::PlaceOrder order);

}  // namespace tuvalo::exchange::promises
