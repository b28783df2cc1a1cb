// Spreads requests for numbered items (heights, chunks) over peers. A peer gets work in proportion to its measured
// speed and never more than `max_requests_per_peer` at once, a slow request is repeated at another peer before it times
// out, and a peer that sends bad data is skipped for an exponentially growing time. So no peer can stall a transfer.
#pragma once

#include <functional>
#include <map>
#include <span>
#include <vector>

#include "protocol/types.hpp"
#include "util/time.hpp"

namespace tuvalo::catch_up {

struct RequestLimits {
  size_t max_requests_per_peer = 4;
  Duration hedge_delay = 300ms;
  // A request times out after ten times its peer's latency, within these bounds.
  Duration min_timeout = 1s;
  Duration max_timeout = 5s;
};

struct ScheduledRequest {
  protocol::ValidatorIndex peer = 0;
  uint64_t item = 0;
  bool operator==(const ScheduledRequest&) const = default;
};

enum class RequestOutcome : uint8_t {
  succeeded,
  unavailable,  // the peer answered that it lacks the item or is busy
  failed,       // the peer sent bad data
};

class RequestScheduler {
 public:
  using PeerFilter = std::function<bool(protocol::ValidatorIndex peer, uint64_t item)>;

  explicit RequestScheduler(RequestLimits limits) : limits_(limits) {}

  // A request and its reply each wait this long in the network's queues, so hedges and timeouts come later.
  void set_network_delay(Duration delay) { network_delay_ = delay; }
  // `items` are those still needed, most urgent first. The caller sends the returned requests.
  std::vector<ScheduledRequest> schedule(std::span<const uint64_t> items,
                                         std::span<const protocol::ValidatorIndex> peers, const PeerFilter& has_item,
                                         Instant now);
  bool is_pending(ScheduledRequest request) const;
  // False while the peer is skipped after a refusal or bad data.
  bool is_usable(protocol::ValidatorIndex peer, Instant now) const;
  bool has_room(protocol::ValidatorIndex peer) const { return count_requests(peer) < limits_.max_requests_per_peer; }
  // Restarts the timeout of a request whose reply comes in parts.
  void record_progress(ScheduledRequest request, Instant now);
  // Does nothing unless the request is pending.
  void finish(ScheduledRequest request, RequestOutcome outcome, Instant now);
  // For bad data that is detected after its request has finished.
  void penalize(protocol::ValidatorIndex peer, Instant now);
  // For an item that is no longer needed, or is to be requested afresh.
  void cancel_requests(uint64_t item);
  void forget_requests() { pending_.clear(); }

 private:
  struct PendingRequest {
    ScheduledRequest request;
    Instant sent_at;
    Instant continued_at;  // when the last part was requested
  };
  struct Peer {
    Duration latency = 10ms;
    Duration backoff{};
    Instant usable_at{};
  };

  void expire_requests(Instant now);
  bool needs_request(uint64_t item, Instant now) const;
  size_t count_requests(protocol::ValidatorIndex peer) const;

  RequestLimits limits_;
  Duration network_delay_{};
  std::vector<PendingRequest> pending_;
  std::map<protocol::ValidatorIndex, Peer> peers_;
};

}  // namespace tuvalo::catch_up
