// What the clients of one process last received from each validator. A client whose own connection is quiet uses it in
// place of a status request, so thousands of connections to one validator cost about as many probes as one.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "protocol/result.hpp"
#include "util/time.hpp"

namespace tuvalo::client {

// The equivalent of a Status whose certificate has been verified.
struct ObservedHead {
  protocol::Hashed<protocol::ResultHeader> header;
  protocol::Epoch key_epoch;
  Duration age{};  // Of the block, at `time`.
  Instant time;
};

// Of one validator. Thread-safe.
class ValidatorActivity {
 public:
  void record_frame(Instant time) { frame_time_.store(time, std::memory_order_relaxed); }
  Instant get_frame_time() const { return frame_time_.load(std::memory_order_relaxed); }

  // Keeps the first observation of the highest result.
  void record_head(const ObservedHead& head);
  std::optional<ObservedHead> find_head_above(protocol::Height height) const;

 private:
  std::atomic<Instant> frame_time_{};
  std::atomic<protocol::Height> height_{};  // Of `head_`, to be read without the lock.
  mutable std::mutex mutex_;
  std::optional<ObservedHead> head_;
};

// Thread-safe. The clients that share it must share a chain, a clock and a network.
class SharedActivity {
 public:
  // The reference is valid as long as this object.
  ValidatorActivity& get_validator_activity(protocol::ValidatorIndex validator);
  // Returns 75% to 100% of `delay`, a different share for each call. Clients that took the same head would otherwise
  // all probe at once, before the first reply.
  Duration stagger_delay(Duration delay);

 private:
  std::atomic<int64_t> stagger_count_ = 0;
  std::mutex mutex_;
  std::map<protocol::ValidatorIndex, ValidatorActivity> validators_;
};

}  // namespace tuvalo::client
