#include "execution/bundle_execution.hpp"

namespace tuvalo::execution {

using namespace protocol;

namespace {

bool is_cancel(const ActionRef& action) { return is_named_cancel(action.body->operation); }

bool is_passive_placement(const ActionRef& action) {
  const auto* order = std::get_if<PlaceOrder>(std::get_if<TradingAction>(&action.body->operation));
  return order != nullptr && is_passive(*order);
}

bool has_atomic_shape(std::span<const ActionRef> actions) {
  return std::all_of(std::ranges::find_if_not(actions, is_cancel), actions.end(), is_passive_placement);
}

}  // namespace

bool execute_bundle(const BundleRef& bundle, bool has_predecessor, ActionExecutor& executor) {
  const bool has_invalid_shape = bundle.is_atomic && !has_atomic_shape(bundle.actions);
  bool has_failed = false;
  const auto refuse_action = [&](const ActionRef& action, ActionRefusal refusal) {
    executor.refuse_action(bundle, action, refusal);
    return false;
  };
  for (size_t index = 0; index < bundle.actions.size(); ++index) {
    const ActionRef& action = bundle.actions[index];
    if (is_cancel(action)) {
      has_predecessor = action.cancel_result ? *action.cancel_result : executor.execute_action(bundle, action);
    } else if (has_invalid_shape) {
      has_predecessor = refuse_action(action, ActionRefusal::invalid_atomic_bundle);
    } else if (bundle.is_atomic && has_failed) {
      has_predecessor = refuse_action(action, ActionRefusal::bundle_failed);
    } else if (action.body->stream.requires_predecessor && !has_predecessor) {
      has_predecessor = refuse_action(action, ActionRefusal::predecessor_failed);
    } else if (bundle.is_atomic) {
      return executor.place_all_or_none(bundle, bundle.actions.subspan(index));
    } else {
      has_predecessor = executor.execute_action(bundle, action);
    }
    has_failed = has_failed || !has_predecessor;
  }
  return has_predecessor;
}

void refuse_bundle(const BundleRef& bundle, ActionRefusal refusal, ActionExecutor& executor) {
  for (const ActionRef& action : bundle.actions) {
    if (is_cancel(action)) {
      executor.execute_action(bundle, action);
    } else {
      executor.refuse_action(bundle, action, refusal);
    }
  }
}

}  // namespace tuvalo::execution
