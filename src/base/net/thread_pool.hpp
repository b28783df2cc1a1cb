// A fixed number of worker threads. Posting never blocks.
#pragma once

#include <semaphore.h>

#include <mutex>
#include <thread>
#include <vector>

#include "net/runtime.hpp"
#include "net/task_queue.hpp"

namespace tuvalo::net {

class ThreadPool final : public WorkerPool {
 public:
  ThreadPool(std::string_view name, size_t thread_count, Priority priority);
  ~ThreadPool() override;

  size_t get_thread_count() const override { return threads_.size(); }
  void post(Task task) override;
  void run_parallel(size_t count, size_t grain, const std::function<void(size_t, size_t)>& body) override;

  void request_stop();
  void join();
  // Destroys the tasks that never ran. Requires join().
  void discard_tasks() { queue_.clear(); }

 private:
  void run_worker();
  Task take_task();

  TaskQueue queue_;
  std::mutex consumer_mutex_;
  sem_t task_count_{};
  std::atomic<bool> is_stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace tuvalo::net
