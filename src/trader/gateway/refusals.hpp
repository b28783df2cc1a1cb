// The chain's refusals as Binance's error codes, each with a sentence that names the broken limit and its value.
#pragma once

#include "gateway/markets.hpp"

namespace tuvalo::gateway {

// `reason` is the name of a refusal. Returns an empty string for a reason without an explanation.
std::string explain_refusal(std::string_view reason, const Market& market);

ApiError make_refusal_error(const protocol::Refusal& refusal, const Market& market);
// For an action that a validator did not admit, once it is proven dropped.
ApiError make_admission_error(protocol::AdmissionRefusal reason);

}  // namespace tuvalo::gateway
