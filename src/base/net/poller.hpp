// Waits for descriptors, a deadline or another thread, with edge-triggered epoll. A descriptor is registered once, so a
// packet costs no system call but the wait and its own read (journal/decisions/message-costs.md).
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "net/file_descriptor.hpp"
#include "util/task_runner.hpp"

namespace tuvalo::net {

// Apart from interrupt(), it must be used by one thread at a time.
class Poller {
 public:
  using TimePoint = std::chrono::steady_clock::time_point;
  enum class Direction : uint8_t { read, write };

  Poller();

  // The descriptor's readiness at this moment counts as an edge. If the kernel refuses it, it is shut down.
  void add_descriptor(int descriptor);
  // Its handlers become ready. A descriptor that has no handler may be closed without this call.
  void remove_descriptor(int descriptor);
  // `handler` becomes ready at the next edge. It does so at once if `is_ready`, if an edge has passed with no handler,
  // or if the input has ended. Each direction has at most one handler.
  void set_handler(int descriptor, Direction direction, bool is_ready, Task handler);

  // Returns the ready handlers. While there are none, it blocks until `deadline` or interrupt().
  std::vector<Task> wait(TimePoint deadline);
  // Ends the current wait(), or else the next one.
  void interrupt();
  void discard_handlers();

 private:
  struct Waiter {
    Task handler;
    bool has_missed_edge = false;
  };
  struct Registration {
    // Unlike the descriptor, it is never reused. A child process can keep a closed descriptor's events coming.
    uint64_t key = 0;
    std::array<Waiter, 2> waiters;  // by Direction
    // A read that returns the last bytes does not report the end, and no further edge comes.
    bool is_input_ended = false;
  };

  bool try_watch(int descriptor, uint32_t events, uint64_t key);
  void dispatch_event(uint64_t key, uint32_t events);
  void notify_waiter(Waiter& waiter);
  void set_timer(TimePoint deadline);

  FileDescriptor epoll_;
  // Neither is ever read: each write to the first and each expiry of the second is an edge.
  FileDescriptor interrupter_;
  FileDescriptor timer_;  // Unlike epoll's own timeout, it has no timer slack and stays set across waits.
  TimePoint timer_deadline_ = TimePoint::max();
  boost::unordered_flat_map<int, Registration> registrations_;
  uint64_t registration_count_ = 0;
  std::vector<Task> ready_handlers_;
};

}  // namespace tuvalo::net
