// Makes the protocol::ListPage of an account's heartbeat. Its cost follows the account's events in the block, except
// once per heartbeat period and once per deferred bulk cancel. It keeps nothing between blocks, so a page depends only
// on the state and the block's effects.
#pragma once

#include "execution/state_data.hpp"

namespace tuvalo::execution {

// The open orders and the runs of used ids that a complete page of the account lists.
inline size_t count_list_entries(const exchange::Exchange& exchange, exchange::AccountIndex index) {
  return exchange.get_open_order_count(index) + exchange.get_used_id_run_count(index);
}

class ListPageMaker {
 public:
  // Call it after the block of `effects` has been applied. Both must outlive the object.
  ListPageMaker(const StateData& state, const Effects& effects);

  // Thread-safe.
  protocol::ListPage make_page(exchange::AccountIndex index, bool is_scheduled) const;

 private:
  const StateData& state_;
  const Effects& effects_;
  // The indexes into Effects::events, grouped by RawEvent::slot, and where each group starts.
  std::vector<uint32_t> event_indexes_;
  std::vector<uint32_t> group_offsets_;
};

}  // namespace tuvalo::execution
