// Spreads requests for numbered items (heights, chunks, batches, witnesses) over peers, on links of any speed.
//
// - A peer gets work in proportion to its measured speed, and never more than `max_requests_per_peer` at once.
// - An item has one request pending at a peer. It times out only while that peer sends no replies and
//   LinkMonitor shows that its own is not queued. The reply is awaited even then.
// - After a growing delay another peer is asked too, whatever the progress, so no peer can stall a transfer.
// - A peer that sends bad data is skipped for an exponentially growing time.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "catch_up/link_monitor.hpp"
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
  auto operator<=>(const ScheduledRequest&) const = default;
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
  // `items` are those still needed, ascending, and the first is the most urgent. The caller sends the returned
  // requests.
  std::vector<ScheduledRequest> schedule(std::span<const uint64_t> items,
                                         std::span<const protocol::ValidatorIndex> peers, const PeerFilter& has_item,
                                         Instant now, const LinkMonitor& links = {});
  bool is_pending(ScheduledRequest request) const;
  bool has_requests(uint64_t item) const;
  // Also true for a request that has timed out, while its item is needed.
  bool is_awaited(ScheduledRequest request) const { return is_pending(request) || overdue_.contains(request); }
  // False while the peer is skipped after a refusal or bad data.
  bool is_usable(protocol::ValidatorIndex peer, Instant now) const;
  bool has_room(protocol::ValidatorIndex peer) const { return count_requests(peer) < limits_.max_requests_per_peer; }
  // Restarts the timeout of a request whose reply comes in parts.
  void record_progress(ScheduledRequest request, Instant now);
  // Call it for every reply, because even one that is not awaited shows that the peer's later replies may follow.
  void finish(ScheduledRequest request, RequestOutcome outcome, Instant now);
  // For bad data that is detected after its request has finished.
  void penalize(protocol::ValidatorIndex peer, Instant now);
  // For an item that is no longer needed, or is to be requested afresh. A request whose reply may be arriving stays.
  void cancel_requests(uint64_t item);

 private:
  struct PendingRequest {
    ScheduledRequest request;
    Instant sent_at;
    Instant continued_at;      // when the last part was requested
    bool is_arriving = false;  // LinkMonitor::may_be_arriving() at the last schedule()
  };
  struct Peer {
    Duration latency = 10ms;
    Duration backoff{};
    Instant usable_at{};
    Instant reply_time{};  // of its last reply
  };

  void expire_requests(Instant now, const LinkMonitor& links);
  // The time since the item's last request, which is the maximum if it has none. Empty if no further one is due.
  std::optional<Duration> find_due_wait(uint64_t item, Instant now) const;
  size_t count_requests(protocol::ValidatorIndex peer) const;

  RequestLimits limits_;
  Duration network_delay_{};
  std::vector<PendingRequest> pending_;
  std::set<ScheduledRequest> overdue_;  // presumed lost; one that has been repeated is pending too
  std::map<protocol::ValidatorIndex, Peer> peers_;
};

}  // namespace tuvalo::catch_up
