// Numbers one account's actions, and knows which of them a later one should still wait for. A pure state machine.
#pragma once

#include <set>

#include "protocol/action.hpp"

namespace tuvalo::client {

class ActionStream {
 public:
  ActionStream() = default;
  explicit ActionStream(uint64_t id) : id_(id) {}

  uint64_t get_id() const { return id_; }
  protocol::StreamPosition take_position(bool requires_predecessor);
  // As Client::assign_stream_position().
  void assign_position(protocol::AccountAction& action, protocol::Expiry& expiry, bool requires_predecessor);
  // Whether these sequences were taken, and are above every one submitted so far.
  bool can_submit(uint64_t first_sequence, size_t count) const {
    return first_sequence > submitted_sequence_ && first_sequence + count - 1 <= last_sequence_;
  }
  // Returns false unless can_submit(sequence, 1).
  bool record_submission(uint64_t sequence);

  // For an action that was refused, dropped or never submitted. Later actions go on waiting for it while they wait for
  // an earlier one, because a position cannot give up one without the other.
  void stop_waiting_for(uint64_t sequence);
  // `is_ordered`: the outcome shows that the chain's stream has passed `sequence`.
  void record_outcome(uint64_t sequence, bool has_taken_effect, bool is_ordered);
  // Whether a later outcome proves that the action at `sequence` can no longer execute, unless it is a named cancel.
  bool is_skipped(uint64_t sequence) const { return sequence != 0 && sequence < passed_sequence_; }

 private:
  uint64_t id_ = 0;
  uint64_t last_sequence_ = 0;
  uint64_t submitted_sequence_ = 0;
  uint64_t passed_sequence_ = 0;
  uint64_t effective_sequence_ = 0;  // The highest that is known to have taken effect.
  uint64_t first_awaited_ = 1;
  protocol::Height awaited_expiry_height_;  // No awaited action expires later, named cancels aside.
  std::set<uint64_t> unawaited_sequences_;  // Above `first_awaited_`.
};

}  // namespace tuvalo::client
