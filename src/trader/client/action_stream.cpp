#include "client/action_stream.hpp"

#include <algorithm>

namespace tuvalo::client {

protocol::StreamPosition ActionStream::take_position(bool requires_predecessor) {
  // The chain may have forgotten a predecessor that is known to have taken effect.
  const bool is_conditional = requires_predecessor && effective_sequence_ != last_sequence_;
  const uint64_t sequence = ++last_sequence_;
  const auto awaited_count = static_cast<uint16_t>(std::min<uint64_t>(sequence - first_awaited_, UINT16_MAX));
  return {id_, sequence, is_conditional, awaited_count};
}

void ActionStream::assign_position(protocol::AccountAction& action, protocol::Expiry& expiry,
                                   bool requires_predecessor) {
  action.stream = take_position(requires_predecessor);
  if (action.stream.awaited_count == 0) awaited_expiry_height_ = {};
  if (!protocol::is_named_cancel(action.operation))
    expiry.height = awaited_expiry_height_ = std::max(expiry.height, awaited_expiry_height_);
}

bool ActionStream::record_submission(uint64_t sequence) {
  if (!can_submit(sequence, 1)) return false;
  while (++submitted_sequence_ < sequence) stop_waiting_for(submitted_sequence_);
  return true;
}

void ActionStream::stop_waiting_for(uint64_t sequence) {
  if (sequence > first_awaited_) unawaited_sequences_.insert(sequence);
  if (sequence == first_awaited_) ++first_awaited_;
  while (!unawaited_sequences_.empty() && *unawaited_sequences_.begin() <= first_awaited_) {
    if (unawaited_sequences_.extract(unawaited_sequences_.begin()).value() == first_awaited_) ++first_awaited_;
  }
}

void ActionStream::record_outcome(uint64_t sequence, bool has_taken_effect, bool is_ordered) {
  if (has_taken_effect) effective_sequence_ = std::max(effective_sequence_, sequence);
  if (is_ordered) passed_sequence_ = std::max(passed_sequence_, sequence);
  first_awaited_ = std::max(first_awaited_, passed_sequence_ + 1);
  stop_waiting_for(sequence);
}

}  // namespace tuvalo::client
