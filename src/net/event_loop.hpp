// One thread that runs tasks, timers and socket handlers.
#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <thread>

#include "net/runtime.hpp"
#include "net/sockets.hpp"
#include "net/task_queue.hpp"

namespace tuvalo::net {

class TcpNetwork;

class EventLoop final : public Loop {
 public:
  // TLS handshakes are computed on `handshake_pool`.
  EventLoop(std::string_view name, Priority priority, WorkerPool& handshake_pool);
  ~EventLoop() override;

  void post(Task task) override;
  void post_after(Duration delay, Task task) override;
  Network& get_network() override;
  void defer(Task task) override;

  asio::io_context& get_context() { return context_; }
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
  static constexpr Duration max_flush_delay = 200us;

  // Unlike Asio's own test, it also holds between two handlers, where deferred tasks and flushes run.
  bool is_current() const { return current_loop == this; }
  void run_thread();
  void wait_for_wakeup();
  void run_posted_tasks();
  void run_deferred_tasks();
  void run_flushes();
  void run_overdue_flushes();

  static inline thread_local const EventLoop* current_loop = nullptr;

  TaskQueue queue_;
  IoContext context_{1};
  asio::posix::stream_descriptor wakeup_;
  int wakeup_descriptor_;
  uint64_t wakeup_count_ = 0;
  // A round collects and runs the posted tasks. One signal during a round suffices to start the next.
  std::atomic<uint64_t> round_ = 1;
  std::atomic<uint64_t> signaled_round_ = 0;
  bool is_round_posted_ = false;
  std::vector<Task> deferred_tasks_;
  std::vector<Task> flushes_;
  std::chrono::steady_clock::time_point flush_deadline_;
  std::unique_ptr<TcpNetwork> network_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> is_joined_ = false;
  std::thread thread_;
};

}  // namespace tuvalo::net
