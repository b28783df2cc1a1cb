// Chooses the validator whose leader schedule a direct client follows. A pure state machine, whose TypeScript twin runs
// the same scenarios.
//
// That is the primary at first. A starved or silent one names leaders whose turns have passed, and those then decline.
// The client takes its schedules from the second such leader, so no single validator can make itself the source.
#pragma once

#include <optional>
#include <utility>

#include "protocol/types.hpp"

namespace tuvalo::client {

class ScheduleSource {
 public:
  // Empty while the source is the primary.
  const std::optional<protocol::ValidatorIndex>& get_leader() const { return leader_; }

  void on_promised() { declining_leader_.reset(); }
  // `leader` is not the primary, and has declined a request with `not_leading`.
  void on_not_leading(protocol::ValidatorIndex leader) {
    if (std::exchange(declining_leader_, leader).value_or(leader) == leader) return;
    leader_ = leader;
    declining_leader_.reset();
  }
  // `sender` is empty for the primary, whose empty schedule always counts: it sends the client to the light path.
  // Returns whether to follow the schedule.
  bool accept_schedule(std::optional<protocol::ValidatorIndex> sender, bool is_empty) {
    if (!is_empty) return sender == leader_;
    if (!sender || sender == leader_) leader_.reset();
    return !sender;
  }
  void on_close(protocol::ValidatorIndex validator) {
    if (leader_ == validator) leader_.reset();
  }
  void reset_to_primary() { *this = {}; }

 private:
  std::optional<protocol::ValidatorIndex> leader_;
  std::optional<protocol::ValidatorIndex> declining_leader_;  // The last one since a promise.
};

}  // namespace tuvalo::client
