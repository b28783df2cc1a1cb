#include "net/handshake_queue.hpp"

namespace tuvalo::net {

void HandshakeQueue::add_step(Step step, bool has_started) {
  if (has_started) {
    later_steps_.push_front(std::move(step));
  } else {
    // Under lasting overload, start_steps() never reaches the oldest.
    while (!first_steps_.empty() && !first_steps_.front().is_needed()) first_steps_.pop_front();
    first_steps_.push_back(std::move(step));
  }
  start_steps();
}

void HandshakeQueue::discard_steps() {
  first_steps_.clear();
  later_steps_.clear();
}

void HandshakeQueue::start_steps() {
  while (running_count_ < max_running_count) {
    std::deque<Step>& steps = later_steps_.empty() ? first_steps_ : later_steps_;
    if (steps.empty()) return;
    Step step = std::move(steps.back());
    steps.pop_back();
    if (!step.is_needed()) continue;
    ++running_count_;
    pool_.post([this, step = std::move(step)]() mutable {
      step.compute();
      // The step owns a socket, so it must be destroyed on the loop.
      loop_.post([this, step = std::move(step)] {
        --running_count_;
        step.on_computed();
        start_steps();
      });
    });
  }
}

}  // namespace tuvalo::net
