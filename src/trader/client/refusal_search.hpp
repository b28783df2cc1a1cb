// No update links to one of an unregistered account, so a client that missed such a refusal would report a drop. Before
// it does, it asks more than a third of stake for the account's updates in the blocks that could hold the action.
#pragma once

#include "client/witness_links.hpp"

namespace tuvalo::client {

class RefusalSearch {
 public:
  // An account, and the expiry height of its actions.
  using Key = std::pair<AccountIndex, protocol::Height>;

  RefusalSearch(Context& context, WitnessLinks& links) : context_(context), links_(links) {}

  // Does nothing if that search is under way.
  void start_search(const Key& key);
  bool has_finished_keys() const { return !finished_keys_.empty(); }
  std::set<Key> take_finished_keys() { return std::exchange(finished_keys_, {}); }

  void poll(Duration reply_timeout);
  Instant get_next_deadline() const { return searches_.empty() ? Instant::max() : next_poll_time_; }
  // Call it after the reply's outcomes have been reported.
  void on_updates_reply(const Link& link, AccountIndex account, const protocol::UpdatesReply& reply);

 private:
  struct Search {
    Instant start_time;
    protocol::Height first_after_height;
    protocol::Height last_height;
    std::map<protocol::ValidatorIndex, protocol::Height> searched_heights;
    std::set<protocol::ValidatorIndex> finished_validators;
    std::set<protocol::ValidatorIndex> answering_validators;  // Also those that lack the blocks.
  };
  struct Request {
    protocol::Height expiry_height;
    Instant deadline;
    std::weak_ptr<Link> link;  // A link that replaces it never brings the reply.
  };

  bool has_ended(const Search& search) const;
  void send_requests(const Key& key, Search& search, Duration reply_timeout);

  Context& context_;
  WitnessLinks& links_;
  std::map<Key, Search> searches_;
  // A reply does not name its request, so each validator has one per account at most.
  std::map<std::pair<AccountIndex, protocol::ValidatorIndex>, Request> requests_;
  std::set<Key> finished_keys_;
  Instant next_poll_time_ = Instant::min();
};

}  // namespace tuvalo::client
