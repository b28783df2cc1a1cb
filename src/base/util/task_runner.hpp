// Where code runs. Services hold these interfaces instead of threads, so the simulator can run them on one thread.
#pragma once

#include <algorithm>
#include <cstddef>
#include <functional>

#include "util/time.hpp"

namespace tuvalo {

using Task = std::function<void()>;

// Runs tasks one at a time, in the order posted. Both functions may be called from any thread.
class TaskRunner {
 public:
  virtual ~TaskRunner() = default;
  virtual void post(Task task) = 0;
  virtual void post_after(Duration delay, Task task) = 0;
};

// Runs tasks concurrently, starting them in the order posted. Both functions may be called from any thread.
class WorkerPool {
 public:
  virtual ~WorkerPool() = default;
  virtual size_t get_thread_count() const = 0;
  virtual void post(Task task) = 0;
  // Calls `body(begin, end)` on ranges of at most `grain` indexes that cover [0, count), and returns when all have run.
  // The calling thread takes part, so a busy pool cannot block it.
  virtual void run_parallel(size_t count, size_t grain, const std::function<void(size_t, size_t)>& body) = 0;

  // As run_parallel(), but calls `body(index)` for each index.
  void run_for_each(size_t count, size_t grain, const auto& body) {
    run_parallel(count, grain, [&](size_t begin, size_t end) {
      for (size_t index = begin; index < end; ++index) body(index);
    });
  }
};

// A pool that runs everything on the calling thread.
class InlinePool final : public WorkerPool {
 public:
  size_t get_thread_count() const override { return 1; }
  void post(Task task) override { task(); }
  void run_parallel(size_t count, size_t grain, const std::function<void(size_t, size_t)>& body) override {
    grain = std::max<size_t>(grain, 1);
    for (size_t begin = 0; begin < count; begin += grain) body(begin, std::min(count, begin + grain));
  }
};

inline WorkerPool& get_inline_pool() {
  static InlinePool pool;
  return pool;
}

}  // namespace tuvalo
