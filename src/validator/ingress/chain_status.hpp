// What the ingress knows of the chain's progress, and which expiries that allows.
#pragma once

#include "protocol/client_messages.hpp"
#include "util/time.hpp"

namespace tuvalo::ingress {

// `live` becomes `stalled` once the newest certified block is too old. Readers apply it to the current age, because the
// thread that sets the state may be paused or blocked.
protocol::ChainState get_state_at_age(protocol::ChainState state, Duration age);

struct ChainStatus {
  protocol::ChainState state = protocol::ChainState::catching_up;
  protocol::Height finalized_height;
  // The block became final no earlier. An age would be too low by the time that this status waits for the ingress.
  Instant finality_time{};
  bool is_behind_quorum = false;  // This validator's execution trails that of a quorum by several blocks.
  bool is_quorum_lost = false;    // As protocol::Status::is_quorum_lost.
};

struct ExpiryWindow {
  protocol::Expiry last_result;
  // The newest height that consensus has finalized. Results trail it when execution is behind.
  protocol::Height ordered_height;
  bool is_stalled = false;

  protocol::Height get_final_height() const { return std::max(last_result.height, ordered_height); }
  std::optional<protocol::AdmissionRefusal> check_expiry(const protocol::Expiry& expiry) const;
};

}  // namespace tuvalo::ingress
