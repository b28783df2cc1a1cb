// The links over which a client asks other validators for what it does not take on its own validator's word. A direct
// client uses its leader links. A light one opens links on demand, which close when idle or silent.
#pragma once

#include "client/connector.hpp"

namespace tuvalo::client {

class WitnessLinks {
 public:
  WitnessLinks(Context& context, Connector& connector, const LeaderLinks& leader_links, LinkListener& listener)
      : context_(context), connector_(connector), leader_links_(leader_links), listener_(listener) {}

  bool uses_leader_links() const { return leader_links_.is_enabled(); }
  bool is_primary(const Link& link) const { return &link == connector_.get_primary(); }
  // The ranked validators, the primary's first.
  std::vector<protocol::ValidatorInfo> get_targets();
  // Null unless the primary or a leader link to `validator` is ready.
  Link* find_shared_link(protocol::ValidatorIndex validator) const;
  // A light client opens a link if there is none. Null until it is ready.
  Link* find_ready_link(const protocol::ValidatorInfo& validator, Duration reply_timeout);
  bool is_receiving_from(protocol::ValidatorIndex validator) const;
  bool are_handshakes_slow() const;
  bool is_unreachable(protocol::ValidatorIndex validator) const;

  void poll();
  Instant get_next_deadline() const { return witnesses_.empty() ? Instant::max() : next_poll_time_; }
  void release(const Link& link);

 private:
  struct Witness {
    LinkPtr link;
    Instant use_time;
    int timeout_count = 0;  // Each doubles the timeout of the next attempt.
  };

  Context& context_;
  Connector& connector_;
  const LeaderLinks& leader_links_;
  LinkListener& listener_;
  std::map<protocol::ValidatorIndex, Witness> witnesses_;
  Instant next_poll_time_ = Instant::min();
};

}  // namespace tuvalo::client
