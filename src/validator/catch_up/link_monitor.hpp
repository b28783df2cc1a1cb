// Tells a reply that is queued on a slow link from one that is lost. A connection delivers in order, so a reply may be
// arriving while its peer sends a slow frame, or frames that it queued before it got the request.
#pragma once

#include <map>
#include <optional>

#include "protocol/types.hpp"
#include "util/time.hpp"

namespace tuvalo::catch_up {

class LinkMonitor {
 public:
  // More bytes have arrived of a frame that began `frame_age` ago.
  void on_partial_frame(Instant now, protocol::ValidatorIndex peer, Duration frame_age);
  void on_frame(Instant now, protocol::ValidatorIndex peer) { links_[peer].frame_time = now; }
  // When the peer sent its latest frame, it had received everything that was sent to it until `echo_time`.
  void on_echo(protocol::ValidatorIndex peer, Instant echo_time);
  bool has_echo(protocol::ValidatorIndex peer) const { return find_link(peer).echo_time.has_value(); }

  bool is_frame_slow(protocol::ValidatorIndex peer, Instant now) const;
  bool may_be_arriving(protocol::ValidatorIndex peer, Instant request_time, Instant now) const;
  // Of a new request behind `request_count` others. It is zero unless the link is slow or long.
  Duration estimate_reply_delay(protocol::ValidatorIndex peer, size_t request_count, Instant now) const;

 private:
  struct Link {
    Instant frame_time = Instant::min();  // of the last whole frame
    std::optional<Instant> echo_time;
    Instant partial_frame_time = Instant::min();
    Duration frame_age{};
    Duration previous_frame_age{};

    // How long the latest frames have taken. It is zero if none has been slow for twice that time.
    Duration get_frame_duration(Instant now) const;
    // How far the frames that are arriving trail the requests. It is zero if that is usual, or if none arrive.
    Duration get_lag(Instant now) const;
  };

  const Link& find_link(protocol::ValidatorIndex peer) const;

  std::map<protocol::ValidatorIndex, Link> links_;
};

}  // namespace tuvalo::catch_up
