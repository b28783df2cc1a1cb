// Orders the steps of one loop's TLS handshakes for the worker pool.
//
// In arrival order, a backlog longer than the clients' timeout would let no handshake finish, and their retries would
// keep it that long. So started handshakes go first, then the newest, and an abandoned one is not computed.
#pragma once

#include <deque>

#include "util/task_runner.hpp"

namespace tuvalo::net {

// It must be used on `loop`, and outlive the tasks of `loop` and `pool`.
class HandshakeQueue {
 public:
  struct Step {
    std::function<bool()> is_needed;  // on the loop
    Task compute;                     // on the pool
    Task on_computed;                 // on the loop
  };
  // About 10 ms of work, which keeps the pool busy between two turns of the loop.
  static constexpr size_t max_running_count = 32;

  HandshakeQueue(TaskRunner& loop, WorkerPool& pool) : loop_(loop), pool_(pool) {}

  // `has_started` says that this end has already sent its first message.
  void add_step(Step step, bool has_started);
  void discard_steps();
  size_t get_step_count() const { return first_steps_.size() + later_steps_.size() + running_count_; }

 private:
  void start_steps();

  TaskRunner& loop_;
  WorkerPool& pool_;
  std::deque<Step> first_steps_;  // Both have the next to run at the back.
  std::deque<Step> later_steps_;
  size_t running_count_ = 0;
};

}  // namespace tuvalo::net
