// Decides when this process must stop because another one runs with its consensus key.
//
// A peer talks to one process per validator, and refuses a second while the first answers (transport/peer_mesh.hpp). So
// a second process reaches no quorum, and the restart rule lets it sign nothing. This guard makes that process exit,
// and also a first process that wakes from a pause to find itself replaced.
#pragma once

#include <map>

#include "protocol/committee.hpp"
#include "util/time.hpp"

namespace tuvalo::node {

class DuplicateGuard {
 public:
  // `peer` has refused a connection in favor of another process. Fails if this process must stop.
  [[nodiscard]] Result<> on_refusal(Instant now, protocol::ValidatorIndex peer, const protocol::Committee& committee,
                                    bool may_sign);

 private:
  struct Refusals {
    Instant first_time;
    Instant last_time;
  };

  std::map<protocol::ValidatorIndex, Refusals> refusals_;
};

}  // namespace tuvalo::node
