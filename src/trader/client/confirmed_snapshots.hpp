// The last confirmed answer about each account and the markets, for a halt in which too little stake can confirm
// another.
#pragma once

#include <map>

#include "protocol/client_messages.hpp"

namespace tuvalo::client {

class ConfirmedSnapshots {
 public:
  // Empty for the markets.
  using Subject = std::optional<protocol::AccountId>;

  void add_snapshot(const Subject& subject, protocol::AccountDetail detail, const protocol::Snapshot& snapshot);
  // Nothing if it is below `update_height`, or if it holds prices and is below `price_height`.
  std::optional<protocol::Snapshot> find_snapshot(const Subject& subject, protocol::AccountDetail detail,
                                                  protocol::Height update_height, protocol::Height price_height) const;

 private:
  struct Entry {
    protocol::AccountDetail detail = protocol::AccountDetail::summary;
    protocol::Snapshot snapshot;
  };

  std::map<Subject, Entry> entries_;
};

}  // namespace tuvalo::client
