// The links between an account's updates, as far as searches have followed them. Links lead only backwards, so without
// this cache each page of a long gap would follow them again from the latest update.
#pragma once

#include <deque>
#include <map>

#include "protocol/action.hpp"

namespace tuvalo::ledger {

struct UpdateLinks {
  // Ascending and never empty. Each is the previous_height of the account's update at the next.
  std::deque<protocol::Height> heights;
  // The account has no stored update above `scan_start` and at or below `scan_end`.
  protocol::Height scan_start{};
  protocol::Height scan_end{};
  bool has_background_search = false;

  // Past the size limit it evicts the highest, which a reader needs last.
  void add_previous_height(protocol::Height height);
};
using UpdateLinksPtr = std::shared_ptr<UpdateLinks>;

// It holds at most 128 MiB, and evicts the account that was stored longest ago.
class UpdateLinkCache {
 public:
  // Null if there are none.
  UpdateLinksPtr find_links(const protocol::AccountId& account) const;
  void put_links(const protocol::AccountId& account, UpdateLinksPtr links);

 private:
  struct Entry {
    UpdateLinksPtr links;
    uint64_t put_number = 0;
  };

  std::map<protocol::AccountId, Entry> entries_;
  uint64_t put_count_ = 0;
};

}  // namespace tuvalo::ledger
