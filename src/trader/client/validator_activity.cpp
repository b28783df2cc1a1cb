#include "client/validator_activity.hpp"

namespace tuvalo::client {

void ValidatorActivity::record_head(const ObservedHead& head) {
  if (head.header.height <= height_.load()) return;
  const std::lock_guard lock(mutex_);
  if (head.header.height <= height_.load()) return;
  head_ = head;
  height_ = head.header.height;
}

std::optional<ObservedHead> ValidatorActivity::find_head_above(protocol::Height height) const {
  if (height_.load() <= height) return std::nullopt;
  const std::lock_guard lock(mutex_);
  return head_;
}

ValidatorActivity& SharedActivity::get_validator_activity(protocol::ValidatorIndex validator) {
  const std::lock_guard lock(mutex_);
  return validators_[validator];
}

Duration SharedActivity::stagger_delay(Duration delay) {
  // A step of the golden ratio spreads any number of calls evenly.
  constexpr int64_t step = 633;
  constexpr int64_t period = 1024;
  return delay - delay * (stagger_count_++ * step % period) / (4 * period);
}

}  // namespace tuvalo::client
