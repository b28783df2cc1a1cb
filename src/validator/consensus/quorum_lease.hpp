// Tells whether a quorum has been heard from so recently that it still refuses any other process with this validator's
// key (transport/peer_mesh.hpp). Time in which this process did not run counts as silence.
#pragma once

#include <boost/container/flat_map.hpp>

#include "consensus/messages.hpp"
#include "util/time.hpp"

namespace tuvalo::consensus {

// Below the silence after which a peer accepts another process.
inline constexpr Duration lease_duration = 1200ms;

class QuorumLease {
 public:
  // A new member counts as heard from at `now`.
  void set_committee(Instant now, CommitteePtr committee, std::optional<ValidatorIndex> own_index);
  void on_message(Instant now, ValidatorIndex peer);
  void on_connection_lost(ValidatorIndex peer);
  // Call it before on_message() for the same `now`, or it misses a pause of this process.
  bool is_valid(Instant now);

 private:
  CommitteePtr committee_;
  std::optional<ValidatorIndex> own_index_;
  boost::container::flat_map<ValidatorIndex, Instant> expiry_times_;  // by peer
  Instant min_expiry_time_;                                           // a lower bound of the quorum's
};

}  // namespace tuvalo::consensus
