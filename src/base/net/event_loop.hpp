// One thread that runs tasks, timers and socket handlers. Each iteration runs the ready sockets' handlers, the due
// timers, the posted tasks and then the flushes. What these add waits for the next, so nothing starves.
#pragma once

#include <map>
#include <thread>

#include "net/poller.hpp"
#include "net/runtime.hpp"
#include "net/task_queue.hpp"

namespace tuvalo::net {

class Resolver;
class TcpNetwork;

class EventLoop final : public Loop {
 public:
  // TLS handshakes are computed on `handshake_pool`.
  EventLoop(std::string_view name, Priority priority, WorkerPool& handshake_pool, Resolver& resolver);
  ~EventLoop() override;

  void post(Task task) override;
  void post_after(Duration delay, Task task) override;
  Network& get_network() override;
  void defer(Task task) override;

  Poller& get_poller() { return poller_; }
  // True on the loop's thread, and on every thread after join().
  bool is_accessible() const { return is_joined_ || is_current(); }
  bool is_stopping() const { return is_stopping_; }

  // Runs `flush` once the tasks that are ready now have run, so that their frames share packets, but no later than
  // at the end of the first task that finishes after max_flush_delay.
  void defer_flush(Task flush);

  void request_stop();
  void join();
  // Closes the connections and destroys the tasks that never ran. Requires join().
  void discard_tasks();

 private:
  using TimePoint = Poller::TimePoint;
  static constexpr Duration max_flush_delay = 200us;

  bool is_current() const { return current_loop == this; }
  void run_thread();
  std::vector<Task> wait_for_events();
  void run_due_timers();
  void run_posted_tasks();
  void run_task(Task task);
  void run_deferred_tasks();
  void run_flushes();
  void run_overdue_flushes();

  static inline thread_local const EventLoop* current_loop = nullptr;

  TaskQueue queue_;
  Poller poller_;
  // Odd while the thread may block. One interrupt per such value suffices.
  std::atomic<uint64_t> wait_number_ = 0;
  std::atomic<uint64_t> interrupted_wait_number_ = 0;
  std::multimap<TimePoint, Task> timers_;
  std::vector<Task> deferred_tasks_;
  std::vector<Task> flushes_;
  TimePoint flush_deadline_;
  std::unique_ptr<TcpNetwork> network_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> is_joined_ = false;
  std::thread thread_;
};

}  // namespace tuvalo::net
