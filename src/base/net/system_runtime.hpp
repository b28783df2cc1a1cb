// The runtime of a real process: one named thread per loop and per pool worker, TCP sockets and the system's clocks.
//
// To shut down, call stop(), destroy the objects that use the runtime, and destroy the runtime last.
#pragma once

#include <memory>
#include <thread>

#include "net/runtime.hpp"

namespace tuvalo::net {

class SystemRuntime final : public Runtime {
 public:
  // Also raises the process's open-file limit to its hard limit.
  SystemRuntime();
  ~SystemRuntime() override;

  const Clock& get_clock() const override;
  Loop& create_loop(std::string_view name, Priority priority) override;
  WorkerPool& create_pool(std::string_view name, size_t thread_count, Priority priority) override;

  // Waits for running tasks and joins every thread. Tasks that have not started, and tasks posted later, never run.
  // It must not be called from a task.
  void stop();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Catches SIGINT and SIGTERM from construction to destruction. At most one may exist at a time.
class ShutdownSignal {
 public:
  ShutdownSignal();
  ~ShutdownSignal();

  // Blocks until a signal has arrived or request_shutdown() has been called.
  void wait();
  // As wait(), but returns false after `timeout`.
  bool wait_for(Duration timeout);
  // May be called from any thread.
  void request_shutdown();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Calls `on_signal` on a thread of its own at the first SIGINT or SIGTERM, for programs whose main thread is busy.
class ShutdownWatcher {
 public:
  explicit ShutdownWatcher(Task on_signal);
  ~ShutdownWatcher();

 private:
  ShutdownSignal signal_;
  std::jthread thread_;
};

// The number of cores that this process may use, given its affinity mask and its control group's quota.
size_t get_available_core_count();

}  // namespace tuvalo::net
