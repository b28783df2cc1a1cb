// A direct client's links to every validator other than its own, with all its accounts logged in, so that asking a
// leader for a promise takes one round trip. One of them also replaces a lost primary without a handshake.
#pragma once

#include <map>

#include "client/link.hpp"

namespace tuvalo::client {

class LeaderLinks {
 public:
  LeaderLinks(Context& context, LinkListener& listener) : context_(context), listener_(listener) {}

  // Whether the client is to use the direct path, by its options and its recent rate.
  bool is_enabled() const;
  // Whether is_enabled(), and the links to a quorum have not all failed. Only then is the schedule subscribed to,
  // because a lagging validator disconnects its subscribers, and they must be able to reach one that does not lag.
  bool is_usable() const { return is_enabled() && !is_quorum_unreachable_; }
  void on_orders_sent(size_t order_count);
  // Opens, logs in, keeps alive and closes links. `primary` may be null.
  void poll(const Link* primary, bool is_busy, Duration connect_timeout);
  Instant get_next_deadline() const { return links_.empty() && !is_enabled() ? Instant::max() : next_poll_time_; }

  // Subscribes to the schedule of `source`, and to no other.
  void set_schedule_source(std::optional<protocol::ValidatorIndex> source);

  // Null unless the link is ready.
  Link* find_link(protocol::ValidatorIndex validator) const;
  // Whether each link has failed, or has all accounts logged in.
  bool is_settled() const;
  // Until a link has answered, take_link() passes over it.
  void probe_links();
  void on_frame() { frame_time_ = context_.get_now(); }
  // Of the latest frame on any link. Empty without links.
  std::optional<Instant> get_frame_time() const { return links_.empty() ? std::nullopt : frame_time_; }
  void on_status(const Link& link, const protocol::Status& status);
  void on_login_reply(Link& link, bool is_busy);
  // Returns the link if it is ready and its validator last said that it was live.
  LinkPtr take_link(protocol::ValidatorIndex validator);
  void release(const Link& link);

 private:
  struct Entry {
    LinkPtr link;
    Instant next_open_time = Instant::min();
    Instant probe_time;
    int failure_count = 0;
    bool is_live = false;
  };

  Entry* find_entry(const Link& link);
  void probe_link(Entry& entry);

  Context& context_;
  LinkListener& listener_;
  std::map<protocol::ValidatorIndex, Entry> links_;
  bool is_quorum_unreachable_ = false;
  std::optional<protocol::ValidatorIndex> schedule_source_;
  Instant next_poll_time_ = Instant::min();
  std::optional<Instant> frame_time_;
  Instant window_start_time_;
  size_t window_order_count_ = 0;
  Instant busy_end_time_ = Instant::min();
};

}  // namespace tuvalo::client
