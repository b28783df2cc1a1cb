// The last answer about each account, for a halt in which no heartbeat serves and too little stake can confirm another.
#pragma once

#include <map>

#include "protocol/client_messages.hpp"

namespace tuvalo::client {

class ConfirmedSnapshots {
 public:
  void add_snapshot(const protocol::AccountId& account, protocol::AccountDetail detail,
                    const protocol::AccountSnapshot& snapshot);
  // It has `detail` or more. Null if it is below `update_height`, or if it holds prices and is below `price_height`.
  const protocol::AccountSnapshot* find_snapshot(const protocol::AccountId& account, protocol::AccountDetail detail,
                                                 protocol::Height update_height, protocol::Height price_height) const;

 private:
  struct Entry {
    protocol::AccountDetail detail = protocol::AccountDetail::summary;
    protocol::AccountSnapshot snapshot;
  };

  std::map<protocol::AccountId, Entry> entries_;
};

}  // namespace tuvalo::client
