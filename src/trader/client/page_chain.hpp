// Builds an account's open orders and used ids from the verified pages of its heartbeats. A pure state machine, whose
// TypeScript twin runs the same scenarios.
#pragma once

#include "protocol/heartbeat.hpp"

namespace tuvalo::client {

class PageChain {
 public:
  // `page` belongs to the heartbeat of `height`, which names `update_height`. Fails unless the first page is complete,
  // and each later one directly follows its predecessor.
  [[nodiscard]] Result<> add_page(protocol::Height height, protocol::Height update_height, protocol::ListPage page);
  protocol::ListPage take_lists() && { return std::move(lists_); }

 private:
  protocol::ListPage lists_;
  protocol::Height height_;
  std::optional<protocol::Height> update_height_;
};

}  // namespace tuvalo::client
