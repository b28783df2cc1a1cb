// What consensus currently expects of the coming rounds.
#pragma once

#include "protocol/promise.hpp"
#include "util/time.hpp"

namespace tuvalo::ingress {

struct LeaderView {
  struct Slot {
    protocol::ValidatorIndex leader = 0;
    Instant cutoff_time;
  };
  protocol::CommitteePtr committee;
  protocol::ValidatorIndex own_index = 0;
  crypto::SigningKey key;  // this validator's, in `committee`
  std::vector<Slot> slots;
};

}  // namespace tuvalo::ingress
