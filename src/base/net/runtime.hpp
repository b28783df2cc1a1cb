// The source of a process's clock, event loops and worker pools. SystemRuntime implements it with threads, and the
// simulator on one thread with a virtual clock.
#pragma once

#include <string_view>

#include "net/network.hpp"
#include "util/task_runner.hpp"

namespace tuvalo::net {

enum class Priority : uint8_t {
  // Short tasks that a trader waits for: promises, and clients' connections.
  latency_critical,
  // Short tasks that a block waits for: consensus, the peers' connections, syncs.
  block_critical,
  // Long tasks that must keep up but should not preempt the above: execution, storage.
  normal,
  // Runs only on processor time that the others leave: verification, snapshots.
  background,
};

// A task runner with the sockets that it serves.
class Loop : public TaskRunner {
 public:
  virtual Network& get_network() = 0;
  // Like post(), but when called on the loop, `task` may overtake waiting tasks and sockets. It saves a message a pass
  // through the queue. A task must not defer itself without end.
  virtual void defer(Task task) { post(std::move(task)); }

  // Which of a ShardedLoop's threads runs the calling task or callback.
  virtual size_t get_shard_index() const { return 0; }
  // Runs `task` now. On a ShardedLoop, any other task or callback may run meanwhile.
  virtual void run_unlocked(const Task& task) { task(); }
  // On a ShardedLoop, runs a waiting task or callback of another thread, if there is one. A long task calls it often.
  virtual void yield_lock() {}
};

// Loops and pools start at once and live as long as the runtime.
class Runtime {
 public:
  virtual ~Runtime() = default;
  virtual const Clock& get_clock() const = 0;
  virtual Loop& create_loop(std::string_view name, Priority priority) = 0;
  virtual WorkerPool& create_pool(std::string_view name, size_t thread_count, Priority priority) = 0;
};

}  // namespace tuvalo::net
