#include "ingress/chain_status.hpp"

#include "protocol/limits.hpp"

namespace tuvalo::ingress {

using protocol::AdmissionRefusal;

// The block that carries an order lies this far, at most, past the last result that the ingress has seen.
constexpr uint64_t result_lag_blocks = 8;
// The block after the finalized one may be proposed already.
constexpr uint64_t inclusion_blocks = 2;

protocol::ChainState get_state_at_age(protocol::ChainState state, Duration age) {
  constexpr Duration stall_age = 1500ms;
  return state == protocol::ChainState::live && age > stall_age ? protocol::ChainState::stalled : state;
}

std::optional<AdmissionRefusal> ExpiryWindow::check_expiry(const protocol::Expiry& expiry) const {
  // It is refused rather than pre-confirmed and then dropped.
  if (expiry.height < std::max(last_result.height + 1, ordered_height + inclusion_blocks) ||
      expiry.time_ms < last_result.time_ms) {
    return AdmissionRefusal::expired;
  }
  if (expiry.height <= get_final_height() + protocol::max_expiry_blocks + result_lag_blocks) return std::nullopt;
  // During a halt this validator may be the one that is behind.
  return is_stalled ? AdmissionRefusal::stalled : AdmissionRefusal::expiry_too_far;
}

}  // namespace tuvalo::ingress
