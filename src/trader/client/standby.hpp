// A busy client's second connection, open and without logins, so that a move costs no handshake. Probes on both
// connections show whether a move would help. They follow the client's orders, and the standby closes when those end.
// See journal/client-failover.md.
#pragma once

#include "client/link.hpp"

namespace tuvalo::client {

// Of two probes that were sent together.
struct RoundTrips {
  Duration primary{};
  Duration standby{};
};

class Standby {
 public:
  explicit Standby(Context& context) : context_(context) {}

  // Null if there is none. It may still be connecting.
  Link* get_link() const { return link_.get(); }
  bool needs_link() const;
  void set_link(LinkPtr link);
  // Returns the link only if it is usable.
  LinkPtr take_link();
  // Whether the link is ready and its validator has answered in time.
  bool is_usable() const;
  // Whether the link's validator has stopped answering, or was far behind the client in its last answer.
  bool has_failed() const;

  void on_orders_sent(size_t order_count);
  void close_if_idle();

  bool is_probe_due() const;
  // Call it whenever the primary is probed.
  void send_probe();
  // Each returns a sample if this status completes one.
  std::optional<RoundTrips> on_primary_status();
  std::optional<RoundTrips> on_status(const protocol::Status& status);

 private:
  bool is_reply_overdue(Duration timeout) const;
  std::optional<RoundTrips> take_sample();

  Context& context_;
  LinkPtr link_;
  Instant next_open_time_;
  Instant window_start_time_;
  size_t window_order_count_ = 0;
  size_t unprobed_order_count_ = 0;
  Instant probe_time_;
  std::optional<Duration> round_trip_;         // Of the latest probe. Empty until its reply.
  std::optional<Instant> primary_probe_time_;  // Of the oldest probe that the primary has not answered.
  std::optional<Duration> primary_round_trip_;
  bool is_behind_ = false;
};

}  // namespace tuvalo::client
