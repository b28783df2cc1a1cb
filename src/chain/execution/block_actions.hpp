// The bundles that one block executes, after the replay window, with their accounts looked up. The cancels of resting
// orders execute here, before every other action. They get their outcomes in the order of arrival, because a position
// among the cancels would show which of the block's other orders are cancels.
#pragma once

#include "execution/state_data.hpp"

namespace tuvalo::execution {

struct AdmittedBundle {
  const OpenedOrder* first_order = nullptr;
  std::optional<exchange::AccountIndex> account;  // absent if it did not exist when the block began
  uint32_t action_begin = 0;                      // into BlockActions::actions
  uint32_t action_count = 0;                      // zero for a Register and for a malformed bundle
};

struct BlockActions {
  std::vector<AdmittedBundle> bundles;
  std::vector<ActionRef> actions;
};

// Adds the bundles that are valid, unexpired and new to the replay window, and returns them.
BlockActions admit_bundles(StateData& state, std::span<const BundleSlots> bundles);
// Sets ActionRef::removed_size of each cancel that it executes. The exchange must have no events, and is left with
// none.
void execute_resting_cancels(StateData& state, BlockActions& block);

// Overlaps the cache misses of the next actions, which would otherwise follow one another.
class ActionPrefetcher {
 public:
  ActionPrefetcher(const StateData& state, const BlockActions& block) : state_(state), block_(block) {}

  // Call it before each bundle, in order.
  void prefetch_bundle(size_t index) {
    if (index == end_index_) prefetch_next_bundles();
  }

 private:
  void prefetch_next_bundles();

  const StateData& state_;
  const BlockActions& block_;
  size_t end_index_ = 0;
};

}  // namespace tuvalo::execution
