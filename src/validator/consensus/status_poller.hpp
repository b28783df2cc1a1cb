// Chooses the peer to ask for certificates when this validator has missed some. Peers' claims are unverified, so it
// asks them in turn, and a false claim costs one request.
#pragma once

#include <boost/container/flat_map.hpp>

#include "consensus/messages.hpp"
#include "util/time.hpp"

namespace tuvalo::consensus {

class StatusPoller {
 public:
  void on_progress(Instant now, ValidatorIndex peer, const Progress& claimed, const Progress& own);
  // A peer whose claim has stayed ahead of `own` for longer than messages in transit explain.
  std::optional<ValidatorIndex> take_peer_to_ask(Instant now, const Progress& own);

 private:
  struct Claim {
    Progress progress;
    Instant received_at;
  };

  boost::container::flat_map<ValidatorIndex, Claim> claims_;
  Instant asked_at_;
};

}  // namespace tuvalo::consensus
