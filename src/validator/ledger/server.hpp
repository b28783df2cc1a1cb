// Answers peers' requests from the stores. One request is read at a time, so the validator's own work on the archive
// runner waits for at most one; peers take turns, each has a bounded queue, and replies are limited in bytes per
// second. History can wait, so the bytes of a large history reply take only half of the rate from other requests.
#pragma once

#include <deque>

#include "ledger/snapshotter.hpp"

namespace tuvalo::ledger {

class Server {
 public:
  using Request = std::variant<catch_up::CertificateRequest, catch_up::EpochProofRequest, catch_up::AncestorRequest,
                               catch_up::BlockRequest, catch_up::ManifestRequest, catch_up::ChunkRequest,
                               catch_up::HistoryRequest, catch_up::ForkCheckRequest>;

  Server(Context& context, Snapshotter& snapshotter) : context_(context), snapshotter_(snapshotter) {}

  // A request past the peer's limit is dropped, and times out at the peer.
  void on_request(protocol::ValidatorIndex peer, const Request& request);
  // Call it on each tick.
  void serve_next();

 private:
  Context& context_;
  Snapshotter& snapshotter_;
  std::map<protocol::ValidatorIndex, std::deque<Request>> queues_;  // none is empty
  protocol::ValidatorIndex last_peer_ = 0;
  // A peer awaits only its newest request for history.
  std::map<protocol::ValidatorIndex, std::deque<Request>> history_queues_;
  protocol::ValidatorIndex last_history_peer_ = 0;
  bool was_history_served_ = false;  // by the last reply
  Instant serve_at_{};
  Instant serve_history_at_{};  // when the rate has covered every reply
  bool is_serving_ = false;
  std::map<protocol::ValidatorIndex, Instant> fork_check_times_;  // from which the peer's next one skips the queue
};

}  // namespace tuvalo::ledger
