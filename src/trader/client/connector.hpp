// Keeps one link, the primary, open to some validator. Each client tries the validators in its own random order, so
// the clients of a failed validator spread over the rest.
#pragma once

#include <set>

#include "client/leader_links.hpp"

namespace tuvalo::client {

class Connector {
 public:
  Connector(Context& context, LinkListener& listener) : context_(context), listener_(listener) {}

  // Null between connections.
  Link* get_primary() const { return primary_.get(); }
  // The latest validator set, in this client's order of preference.
  std::vector<protocol::ValidatorInfo> get_ranked_validators();

  // A slow attempt is hedged by another, almost at once if `is_urgent`, so that a second silent validator costs little
  // time.
  void poll(bool is_urgent, Duration connect_timeout);
  Instant get_next_deadline(bool is_urgent) const;
  void set_next_target(protocol::ValidatorIndex validator);

  // Call it with each Status. Returns true if `link` has just become the primary.
  bool on_status(Link& link);
  // Between connections, makes the next of `links` that is usable the primary, and returns it. Null otherwise.
  Link* promote_link(LeaderLinks& links);
  // Releases `link`. Returns true if it was the primary or an attempt to get one.
  bool release(Link& link);
  // Keeps `link`, the primary that was just released for its silence, open until another link is the primary.
  void retain_link(LinkPtr link);
  // Call it with each message. If `link` is the retained one, makes it the primary again and returns true.
  bool try_restore_primary(const Link& link);

 private:
  Instant get_attempt_time(bool is_urgent) const;
  void open_next_attempt(Duration connect_timeout);

  Context& context_;
  LinkListener& listener_;
  std::optional<uint64_t> rank_seed_;
  LinkPtr primary_;
  LinkPtr retained_link_;  // Null while there is a primary.
  bool has_connected_ = false;
  std::vector<LinkPtr> attempts_;
  std::set<protocol::ValidatorIndex> rejecting_validators_;  // whose handshake failed since the last status
  size_t next_target_index_ = 0;
  size_t retained_target_index_ = 0;  // `next_target_index_` at retain_link().
  size_t failure_count_ = 0;
  Duration retry_delay_{};
  Instant attempt_time_ = Instant::min();
  Instant backlog_end_time_ = Instant::min();
};

}  // namespace tuvalo::client
