// Finds that the client's validator withholds the heartbeats of one account. A pure state machine, whose TypeScript
// twin runs the same scenarios.
//
// A login starts a period in which a heartbeat must come. If none does, either the account is not registered or the
// validator is faulty, and only a verified update or more than a third of stake can tell which.
#pragma once

#include "protocol/heartbeat.hpp"

namespace tuvalo::client {

// `missing`: one is overdue for the first time since the login, and nothing shows that the account is registered.
TUVALO_NAMED_ENUM(HeartbeatFinding, none, missing, withheld)

class HeartbeatMonitor {
 public:
  // The account's login has ended.
  void on_logout();
  // A status after the login shows the verified block of `height` and `time_ms` as the validator's newest.
  void on_status(protocol::Height height, uint64_t time_ms);
  void on_heartbeat(protocol::Height height, uint64_t time_ms);
  // It is proven that the account was registered at `height`.
  void on_registered(protocol::Height height);
  // The validator must have pushed all heartbeats up to the block time `time_ms`.
  HeartbeatFinding check_heartbeats(uint64_t time_ms);

  bool is_registered() const { return registered_height_.has_value(); }
  bool is_missing() const { return is_missing_; }
  // Whether a withheld update would show. Otherwise the client must ask other validators.
  bool is_watching() const { return period_start_ && !is_missing_; }

 private:
  struct PeriodStart {
    protocol::Height height;
    uint64_t time_ms = 0;
  };

  std::optional<PeriodStart> period_start_;
  std::optional<protocol::Height> registered_height_;
  bool is_missing_ = false;
};

}  // namespace tuvalo::client
